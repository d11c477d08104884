// The narrowest bound that a node's clock could have over the links that are up.
#pragma once

#include "clock/ranking.h"
#include "plant/cheapest.h"
#include "plant/paths.h"

namespace fabric::clock {

// By asymmetries alone: from the nearest host clock, or else from the root that the node would have.
// `asymmetry_of(link)` gives nothing for a link that is not to be used.
inline Nanos least_bound(const Plant& plant, const Paths& paths, const Ranking& ranking, ProcessId node,
                         const auto& asymmetry_of) {
  const auto step = [&](ProcessId at, const Port& port, Nanos so_far) -> std::optional<Nanos> {
    const Link& link = plant.links[port.link];
    const bool relays = at == node || plant.processes[at].role == Role::router;
    if (!relays || link.removed || !paths.link_up(port.link)) return std::nullopt;
    const std::optional<Nanos> asymmetry = asymmetry_of(link);
    return asymmetry ? std::optional(so_far + *asymmetry / 2) : std::nullopt;
  };
  const auto ways = cheapest_ways<Nanos>(plant, node, step);
  std::optional<Nanos> from_host;
  ProcessId root = node;
  for (ProcessId id = 0; id < ways.size(); ++id) {
    if (!ways[id]) continue;
    if (const auto& host = plant.processes[id].clock.host)
      from_host = std::min(from_host.value_or(Nanos::max()), ways[id]->cost + host->within);
    if (ranking.as_root(id) < ranking.as_root(root)) root = id;
  }
  return from_host.value_or(ways[root]->cost);
}

}  // namespace fabric::clock
