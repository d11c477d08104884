#include "host/runtime/true_clock.h"

#include <atomic>
#include <ctime>
#include <fstream>
#include <string>

#include "host/runtime/system.h"

namespace fabric::runtime {
namespace {

constexpr const char* kAnchorFile = "time-anchor";

Nanos read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return to_nanos(time);
}

// The coarse clocks stand still between kernel ticks, so their difference is exact.
Nanos realtime_minus_monotonic() {
  while (true) {
    const Nanos monotonic = read_clock(CLOCK_MONOTONIC_COARSE);
    const Nanos realtime = read_clock(CLOCK_REALTIME_COARSE);
    if (read_clock(CLOCK_MONOTONIC_COARSE) == monotonic) return realtime - monotonic;
  }
}

// True time minus monotonic time.
std::atomic<Nanos>& anchor() {
  static std::atomic<Nanos> value{realtime_minus_monotonic() + kTaiMinusUtc};
  return value;
}

// The monotonic clock starts again at each boot, and an older anchor then means nothing.
std::string boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

}  // namespace

TrueTime true_now() { return TrueTime{read_clock(CLOCK_MONOTONIC) + anchor().load()}; }

TrueTime true_time_of(Nanos unix_time) { return TrueTime{unix_time + kTaiMinusUtc}; }

void save_time_anchor(const std::filesystem::path& dir) {
  std::ofstream file(dir / kAnchorFile);
  if (!(file << anchor().load().count() << ' ' << boot_id() << std::endl))
    throw std::system_error(errno, std::generic_category(), "cannot write " + (dir / kAnchorFile).string());
}

void adopt_time_anchor(const std::filesystem::path& dir) {
  std::int64_t saved = 0;
  std::string boot;
  if (std::ifstream(dir / kAnchorFile) >> saved >> boot && boot == boot_id()) anchor() = Nanos{saved};
}

Nanos time_anchor() { return anchor(); }
void set_time_anchor(Nanos value) { anchor() = value; }

Nanos realtime_to_true() { return anchor().load() - realtime_minus_monotonic(); }

}  // namespace fabric::runtime
