#include "host/runtime/brake.h"

#include <algorithm>
#include <utility>

namespace fabric::runtime {
namespace {

constexpr Nanos kUsualLateness = 5ms;
constexpr Nanos kOneStall = 100ms;  // a pause of any length counts for no more
constexpr Nanos kMostDebt = 250ms;  // half a second of being late on end
constexpr Nanos kBrakeTime = 2s;    // outlasts a starved take

}  // namespace

// It lets go whatever happens meanwhile, since without real time other work can keep a loop late for good.
bool Brake::woke(TrueTime now, Nanos late) {
  const Nanos elapsed = std::min(now - std::exchange(last_, now), kOneStall);
  if (now < until_) return true;
  debt_ = std::max(debt_ + (late > kUsualLateness ? std::min(late, kOneStall) : 0ns) - elapsed / 2, 0ns);
  if (debt_ < kMostDebt) return false;
  debt_ = 0ns;
  until_ = now + kBrakeTime;
  ++uses_;
  return true;
}

}  // namespace fabric::runtime
