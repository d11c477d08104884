#include "registry/planning/standby_lists.h"

#include "plant/standby_digest.h"
#include "plant/timing.h"

namespace fabric::registry {
namespace {

// A fetch from this near ends about when a salvo's entry comes, so keeping a flow nearer would gain nothing.
constexpr Nanos kNear = 5ms;

constexpr std::size_t kWalksAtATime = 2000;  // from an end toward a source: some 0.1 ms in all

std::optional<ProcessId> next_toward(const Plant& plant, const Paths& paths, ProcessId at, FlowId flow,
                                     Plane plane) {
  const auto upstream = paths.upstream(at, flow, plane);
  return upstream ? std::optional(plant.processes[at].ports[*upstream].peer) : std::nullopt;
}

}  // namespace

StandbyDraft::StandbyDraft(const Plant& plant, std::vector<ProcessId> ends) : ends_(std::move(ends)) {
  lists_.named = std::ranges::any_of(plant.sources, [](const Source& each) { return !each.standby.empty(); });
  lists_.loads.resize(plant.links.size());
}

std::optional<StandbyLists> StandbyDraft::advance(const Plant& plant, const Paths& paths) {
  for (std::size_t walks = 0; next_ < plant.flows.size(); walks += ends_.size(), ++next_) {
    if (walks >= kWalksAtATime) return std::nullopt;
    if (!lists_.named) {
      add_if_far(plant, paths, next_);
    } else if (!plant.source_of(next_).standby.empty()) {
      for (const Plane plane : kPlanes) add_named(plant, paths, next_, plane);
    }
  }
  const std::uint64_t links = lists_.of_router.empty() ? 0 : standby_digest::of_links(plant, paths);
  for (auto& [id, list] : lists_.of_router) list.flows.set_digest(list.flows.digest() + links);
  return std::move(lists_);
}

// Of parallel routers, a flow uses only those that its id picks.
void StandbyDraft::add_named(const Plant& plant, const Paths& paths, FlowId flow, Plane plane) {
  std::vector<ProcessId> used;
  for (ProcessId at : ends_) {
    while (std::ranges::count(used, at) == 0) {
      const auto next = next_toward(plant, paths, at, flow, plane);
      if (!next) break;
      used.push_back(std::exchange(at, *next));
    }
  }
  std::erase_if(used,
                [&](ProcessId id) { return std::ranges::count(plant.source_of(flow).standby, id) == 0; });
  keep(plant, paths, used, flow, plane);
}

// By the plant file's delays, so that the lists do not change with every measurement.
const StandbyDraft::Distances& StandbyDraft::distances_from(const Plant& plant, const Paths& paths,
                                                            ProcessId node) {
  const auto [known, added] = distances_.try_emplace(node);
  if (!added) return known->second;
  const auto stated = [&](const Port& port) {
    return worst_delay(inbound(plant, {port.link, port.peer, port.peer_port}));
  };
  std::optional<Nanos> least;
  for (const Plane plane : kPlanes) {
    auto to = paths.slowest_from(node, plane, stated);
    std::optional<Nanos> farthest;
    for (const ProcessId end : ends_) farthest = std::max(farthest, to[end]);
    if (!farthest || (least && *least <= *farthest)) continue;
    least = farthest;
    known->second = {plane, std::move(to)};
  }
  return known->second;
}

// One plane is enough to cut on. It is kept as far upstream as is still near, where most ends share it.
void StandbyDraft::add_if_far(const Plant& plant, const Paths& paths, FlowId flow) {
  const Flow& spec = plant.flows[flow];
  if (spec.removed || spec.spare || plant.processes[spec.node].remote) return;
  const auto& [plane, to] = distances_from(plant, paths, spec.node);
  if (to.empty()) return;
  std::vector<ProcessId> routers;
  for (const ProcessId end : ends_) {
    if (to[end] <= kNear) continue;
    ProcessId at = end;
    while (const auto next = next_toward(plant, paths, at, flow, plane)) {
      if (to[*next] < *to[end] - kNear) break;
      at = *next;
    }
    if (std::ranges::count(routers, at) == 0) routers.push_back(at);
  }
  keep(plant, paths, routers, flow, plane);
}

void StandbyDraft::keep(const Plant& plant, const Paths& paths, std::span<const ProcessId> routers,
                        FlowId flow, Plane plane) {
  const auto is_metered = [&](const Port& port) { return plant.links[port.link].metered; };
  std::vector<LinkId> crossed;
  for (const ProcessId id : routers) {
    const std::vector<Port> path = paths.path(id, flow, plane);
    if (!lists_.named && std::ranges::any_of(path, is_metered)) continue;
    StandbyList& list = lists_.of_router[id];
    plane == Plane::red ? list.flows.add_red(flow) : list.flows.add_blue(flow);
    list.flows.set_digest(list.flows.digest() + standby_digest::of_flow(flow, plane, path));
    for (const Port& port : path) {
      if (std::ranges::count(list.links, port.link) == 0) list.links.push_back(port.link);
      if (std::ranges::count(crossed, port.link) != 0) continue;
      crossed.push_back(port.link);
      lists_.loads[port.link] += trunk_bit_rate(plant.flows[flow].format);
    }
  }
}

}  // namespace fabric::registry
