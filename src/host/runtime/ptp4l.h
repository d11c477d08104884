// Asks ptp4l whether it still hears a grandmaster. phc2sys goes on calling the clock synchronised without
// one.
#pragma once

#include <optional>

#include "host/runtime/system.h"
#include "plant/plant.h"

namespace fabric::runtime {

class Ptp4l {
 public:
  enum class Word : std::uint8_t {
    absent,     // no such daemon has been seen
    following,  // it has lately measured a grandmaster, and was within the stated bound
    lost,       // it has not, or it does not answer
  };

  // Reads the answer to the last question, and asks again. It never waits. `tai` is by the host's clock.
  Word ask(const HostClockSpec& spec, TrueTime now, Nanos tai);

 private:
  void read_answers(const HostClockSpec& spec, TrueTime now, Nanos tai);

  Descriptor socket_;
  bool seen_ = false;
  std::optional<TrueTime> vouched_;
};

}  // namespace fabric::runtime
