#include "registry/core/route_budget.h"

#include "registry/planning/rush.h"

namespace fabric::registry {
namespace {

// A plant's machines are sized by its destinations, so the rates are too. A client may switch them all in
// this time, which is 15 times as fast as a match day does, and all clients together twice as fast on one
// node.
constexpr Nanos kClientRound = 1s;
constexpr Nanos kNodeRound = 500ms;

// Any machine has room for a plant, or a node, of so many.
constexpr std::int64_t kLeastPlant = 2250;
constexpr std::int64_t kLeastNode = 1000;

// Either may run this far ahead, so that a few salvos that chance to come together wait for nothing.
constexpr Nanos kClientCredit = 600ms;
constexpr Nanos kNodeCredit = 2s;

constexpr int kCrowdedPrice = 3;

}  // namespace

std::optional<SteadyTime> RouteBudget::reserve(const Plant& plant, SteadyTime now, SteadyTime latest,
                                               const SalvoRequest& request, bool crowded) {
  if (is_small(request.routes.size())) return now;  // Rush and Overload see to those
  std::erase_if(clients_, [&](const auto& client) { return client.second <= now; });
  std::map<ProcessId, std::int64_t> routes;
  std::int64_t known = 0;
  for (const RouteRequest& route : request.routes) {
    if (route.destination >= plant.destinations.size()) continue;  // it will be rejected, and fetch nothing
    ++routes[plant.destinations[route.destination].node];
    ++known;
  }
  SteadyTime& client = clients_.try_emplace(request.who, now).first->second;
  SteadyTime start = std::max(now, client - kClientCredit);
  for (const auto& [node, count] : routes)
    start = std::max(start, nodes_.try_emplace(node, now).first->second - kNodeCredit);
  if (start > std::max(now, latest)) return std::nullopt;

  const int price = crowded ? kCrowdedPrice : 1;
  // No salvo switches a destination twice, so the routes of a bad one cost a round at most.
  const auto charge = [&](Nanos round, std::int64_t count, std::int64_t all) {
    return price * round * std::min(count, all) / all;
  };
  Nanos cost =
      charge(kClientRound, known, std::max<std::int64_t>(std::ssize(plant.destinations), kLeastPlant));
  for (const auto& [node, count] : routes) {
    const Nanos share =
        charge(kNodeRound, count,
               std::max<std::int64_t>(std::ssize(plant.processes[node].destinations), kLeastNode));
    nodes_[node] = std::max(nodes_[node], now) + share;
    // So that one client cannot spend all of a node's budget, and leave the others none.
    cost = std::max(cost, share * (kClientRound / kNodeRound));
  }
  client += cost;
  return start;
}

}  // namespace fabric::registry
