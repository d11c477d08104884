// Splice messages, which say where breaks begin and end. A feed has them as SCTE 35 sections, timed by its
// own clock. The plant has them as SCTE 104 messages, timed from the frame that carries them. It does no I/O.
#pragma once

#include <optional>
#include <vector>

#include "base/io/bytes.h"
#include "base/time/rate.h"

namespace fabric::gateway {

using SpliceBytes = std::vector<std::uint8_t>;

// Each gives nothing for a message that asks for nothing, such as a heartbeat, and throws std::runtime_error
// for one that it cannot pass on. Ticks are those of the picture that has the SCTE 104 message.

// SCTE 104 looks only about a minute ahead, so a section that is further off must be offered again later.
struct Scte104 {
  SpliceBytes message;
  bool too_early = false;
};
Scte104 to_scte104(Bytes section, std::int64_t ticks, std::uint8_t number);

struct Scte35 {
  SpliceBytes section;
  Nanos pre_roll{0};
};
std::vector<Scte35> to_scte35(Bytes message, std::int64_t ticks);

// Adds SCTE 35 to a transport stream whose multiplexer has none.
class SpliceInserter {
 public:
  // Of whole packets. The programme's map comes to list the PID.
  void list_in(MutableBytes packets) const;
  SpliceBytes packets_of(Bytes section);

 private:
  std::uint8_t continuity_ = 0;
};

}  // namespace fabric::gateway
