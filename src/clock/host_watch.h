// Decides when a host's own disciplined clock may be believed.
#pragma once

#include <optional>

#include "base/io/io.h"
#include "clock/estimate.h"

namespace fabric::clock {

class HostWatch {
 public:
  HostWatch(const std::optional<HostClockSpec>& spec, Io& io) : spec_(spec), io_(io) {}

  bool in_use() const { return spec_.has_value(); }

  // Call at each wake-up, so that a step is seen before any more media is vouched for.
  void poll(LocalTime now);

  // Something says that the host is wrong, so it must hold steady for a while before it is believed again.
  void suspect(LocalTime now) { suspected_ = now; }

  // TAI, while the host is disciplined and not under suspicion.
  std::optional<Estimate<BaseTime>> time(LocalTime now) const;

  bool disciplined() const { return last_ && last_->disciplined; }
  std::uint64_t steps() const { return steps_; }

 private:
  std::optional<HostClockSpec> spec_;
  Io& io_;
  std::optional<HostTime> last_;
  std::optional<LocalTime> suspected_;
  std::uint64_t steps_ = 0;
};

}  // namespace fabric::clock
