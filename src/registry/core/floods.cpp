#include "registry/core/floods.h"

#include <algorithm>

namespace fabric::registry {
namespace {

constexpr Nanos kFloodBurst = 1s;

}  // namespace

void Floods::count(SteadyTime now, const std::string& who, std::int64_t routes) {
  constexpr Nanos kPerRoute = 1ms;  // so a large plant's busy hour fits, from one automation system
  if (now >= next_sweep_) {
    std::erase_if(users_, [&](const auto& each) { return each.second.paid_off <= now; });
    next_sweep_ = now + kFloodBurst;
  }
  SteadyTime& paid_off = users_[who].paid_off;
  paid_off = std::min(std::max(paid_off, now) + kPerRoute * routes, now + 2 * kFloodBurst);
}

bool Floods::refuses(SteadyTime now, const Demand& demand) {
  constexpr Nanos kPerHeldRoute = 10ms;
  constexpr std::size_t kMostRefused = 4096;
  count(now, demand.who, 0);
  User& user = users_.at(demand.who);
  // It lasts while the flood does, though the strain has gone: each try for room would cost frames.
  user.is_held = user.paid_off > now + kFloodBurst && (user.is_held || demand.is_strained);
  // A resend is no new demand, or asking again would keep a user held.
  if (user.refused.erase(demand.key) == 0) count(now, demand.who, demand.routes);
  if (!user.is_held) return false;

  // A request that waits is hinted again and again, so even a few would keep the plant from recovering.
  if (demand.others_wait || now < user.next_turn) {
    if (user.refused.size() == kMostRefused) user.refused.clear();
    user.refused.insert(demand.key);
    return true;
  }
  user.next_turn = now + std::min(kPerHeldRoute * demand.routes, kFloodBurst);
  return false;
}

}  // namespace fabric::registry
