#include "registry/core/floods.h"

#include <algorithm>

namespace fabric::registry {
namespace {

constexpr Nanos kFloodBurst = 1s;

}  // namespace

// A plant's machines are sized by its destinations. A quarter of them a second is nearly four times a match
// day's rate, so its surges and bunches of big salvos fit, from one automation system.
Nanos time_to_earn(std::int64_t routes, std::size_t destinations) {
  constexpr Nanos kRound = 4s;
  constexpr std::size_t kLeastPlant = 4000;  // any machine has room for a plant of so many
  return kRound * routes / static_cast<std::int64_t>(std::max(destinations, kLeastPlant));
}

bool burdens_any(const Plant& plant, const Paths& paths, const SalvoRequest& request,
                 const std::set<ProcessId>& processes) {
  const auto is_among = [&](const Port& port) { return processes.contains(port.peer); };
  for (const RouteRequest& route : request.routes) {
    if (route.destination >= plant.destinations.size()) continue;
    const Destination& destination = plant.destinations[route.destination];
    if (processes.contains(destination.node)) return true;
    for (const FlowId flow : route.flows) {
      if (!is_flow(flow) || !plant.has_flow(flow)) continue;
      for (const Plane plane : kPlanes) {
        if (destination.planes.has(plane) &&
            std::ranges::any_of(paths.path(destination.node, whole_flow(flow), plane), is_among))
          return true;
      }
    }
  }
  return false;
}

void Floods::count(SteadyTime now, const std::string& who, Nanos cost) {
  if (now >= next_sweep_) {
    std::erase_if(users_, [&](const auto& each) { return each.second.paid_off <= now; });
    next_sweep_ = now + kFloodBurst;
  }
  SteadyTime& paid_off = users_[who].paid_off;
  paid_off = std::min(std::max(paid_off, now) + cost, now + 2 * kFloodBurst);
}

bool Floods::refuses(SteadyTime now, const Demand& demand) {
  constexpr int kHeldPrice = 10;
  constexpr std::size_t kMostRefused = 4096;
  count(now, demand.who, 0ns);
  User& user = users_.at(demand.who);
  // It lasts while the flood does, though the strain has gone: each try for room would cost frames.
  if (user.paid_off > now + kFloodBurst) {
    user.spared.insert(demand.strained.begin(), demand.strained.end());
  } else {
    user.spared.clear();
  }
  // A resend is no new demand, or asking again would keep a user held.
  if (user.refused.erase(demand.key) == 0) count(now, demand.who, demand.cost);
  if (user.spared.empty() || !demand.burdens_any(user.spared)) return false;

  // A request that waits is hinted again and again, so even a few would keep the plant from recovering.
  if (demand.others_wait || now < user.next_turn) {
    if (user.refused.size() == kMostRefused) user.refused.clear();
    user.refused.insert(demand.key);
    return true;
  }
  user.next_turn = now + std::min(kHeldPrice * demand.cost, kFloodBurst);
  return false;
}

}  // namespace fabric::registry
