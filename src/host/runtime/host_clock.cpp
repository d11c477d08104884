#include "host/runtime/host_clock.h"

#include "host/runtime/timing.h"
#include "host/runtime/true_clock.h"

namespace fabric::runtime {
namespace {

// The kernel's figure for an error that nobody has estimated. phc2sys leaves `esterror` at this.
constexpr Nanos kNoEstimate = 16s;

// The kernel adds 500 ppm of the time since a daemon's last update to `maxerror`.
constexpr int kAgeing = 2000;

}  // namespace

// The kernel itself calls a clock synchronised for nine hours after its daemon has died.
bool is_disciplined(int state, const timex& status, const HostClockSpec& spec) {
  const Nanos estimated = status.esterror * 1us;
  return state >= 0 && state != TIME_ERROR && (status.status & STA_UNSYNC) == 0 &&
         status.maxerror * 1us <= spec.within + spec.updated_every / kAgeing &&
         (estimated <= spec.within || estimated >= kNoEstimate);
}

// chronyd gives the kernel an estimate. phc2sys gives none, and copies the interface's clock for ever. A
// chronyd that runs beside it, only to watch, has no say.
bool has_source(const timex& status, std::optional<DaemonStatus> ptp4l, std::optional<DaemonStatus> chrony) {
  if (status.esterror * 1us >= kNoEstimate) return !ptp4l || ptp4l == DaemonStatus::following;
  return ptp4l != DaemonStatus::lost && chrony != DaemonStatus::lost;
}

// Where no daemon has set the offset, the kernel's figure counts only the leap seconds since it booted.
Nanos tai_minus_utc(const timex& status) { return status.tai * 1s + (status.tai < 10 ? kTaiMinusUtc : 0s); }

// A step shows at once, as a change between the realtime and monotonic clocks. The rest needs a system call.
HostTime HostClock::read(const HostClockSpec& spec) {
  const TrueTime now = true_now();
  const Nanos to_true = realtime_to_true();
  if (now < ask_at_ && to_true == realtime_to_true_) return known_;
  ask_at_ = now + timing::kHostClockLook;
  realtime_to_true_ = to_true;
  timex status{};
  const int state = adjtimex(&status);
  const Nanos offset = tai_minus_utc(status) - to_true;
  std::optional<DaemonStatus> ptp4l;
  std::optional<DaemonStatus> chrony;
  if (!spec.ptp4l.empty()) ptp4l = ptp4l_.ask(spec, now, now.time_since_epoch() + offset);
  if (spec.chrony_port != 0) chrony = chrony_.ask(spec, now, now.time_since_epoch() - to_true);
  known_ = {.disciplined = is_disciplined(state, status, spec) && has_source(status, ptp4l, chrony),
            .offset = offset};
  return known_;
}

}  // namespace fabric::runtime
