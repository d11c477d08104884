#include "registry/admission/prospect.h"

#include <algorithm>
#include <bit>
#include <map>
#include <set>

namespace fabric {
namespace {

constexpr std::size_t kMostProspects = 16;
constexpr std::size_t kMostTried = 64;

// What may come back by itself: a router by its id, or a link by its id after those of all processes.
using Parts = std::set<std::size_t>;

// The links that are down, by the parts that each waits for. One that is a node's only link in its plane
// waits for no part of its own: its return moves no flow, and only adds to the load.
std::map<Parts, std::vector<LinkId>> find_down(const Plant& plant, const Paths& paths) {
  const auto is = [&](ProcessId id, Role role) { return plant.processes[id].role == role; };
  const auto has_link = [&](ProcessId id, PlaneSet planes) {
    return std::ranges::any_of(plant.processes[id].ports, [&](const Port& port) {
      const PlaneSet its = plant.links[port.link].planes;
      return paths.carries_media(port.link) && ((its.red && planes.red) || (its.blue && planes.blue));
    });
  };
  std::map<Parts, std::vector<LinkId>> down;
  for (const LinkId id : present(plant.links)) {
    const Link& link = plant.links[id];
    if (paths.carries_media(id) || !link.media || is(link.a, Role::registry) || is(link.b, Role::registry))
      continue;
    Parts parts;
    bool is_only_link = false;
    for (const ProcessId end : {link.a, link.b}) {
      if (is(end, Role::router) && !has_link(end, {})) parts.insert(end);
      is_only_link = is_only_link || (is(end, Role::node) && !has_link(end, link.planes));
    }
    if (parts.empty() && !is_only_link) parts.insert(plant.processes.size() + id);
    down[parts].push_back(id);
  }
  return down;
}

// Where flows begin and end, and the routers that they must pass.
std::set<ProcessId> find_ends(const Plant& plant) {
  std::set<ProcessId> ends;
  for (const ProcessId id : present(plant.processes)) {
    if (plant.processes[id].role == Role::node) ends.insert(id);
  }
  for (const Flow& flow : plant.flows) ends.insert(flow.via.begin(), flow.via.end());
  return ends;
}

// Whether a shortest path between two of `ends` crosses a link that is down in `before`.
bool draws_flows(const Plant& plant, const std::set<ProcessId>& ends, const Paths& before,
                 const Paths& after) {
  std::vector<const Link*> back;
  for (const LinkId id : present(plant.links)) {
    if (after.link_up(id) && !before.link_up(id)) back.push_back(&plant.links[id]);
  }
  const auto from = [&](ProcessId origin, Plane plane) {
    if (std::ranges::none_of(back, [&](const Link* link) { return link->planes.has(plane); })) return false;
    const Paths::Hops& hops = after.hops_to(origin, plane);
    if (std::ranges::all_of(back, [&](const Link* link) { return hops[link->a] == hops[link->b]; }))
      return false;
    std::vector<ProcessId> reached(ends.begin(), ends.end());
    std::vector<bool> is_reached(plant.processes.size());
    for (std::size_t i = 0; i < reached.size(); ++i) {
      for (const Port& port : plant.processes[reached[i]].ports) {
        if (!after.leads_closer(reached[i], port, plane, hops)) continue;
        if (!before.link_up(port.link)) return true;
        if (!is_reached[port.peer]) reached.push_back(port.peer);
        is_reached[port.peer] = true;
      }
    }
    return false;
  };
  return std::ranges::any_of(ends,
                             [&](ProcessId end) { return from(end, Plane::red) || from(end, Plane::blue); });
}

}  // namespace

std::list<Prospect> prospects_of(const Plant& plant, const Paths& paths, const FlowTrees& trees) {
  const std::map<Parts, std::vector<LinkId>> down = find_down(plant, paths);
  if (down.empty() && trees.least_room() >= 0) return {};
  Parts all;
  for (const auto& [parts, links] : down) all.insert(parts.begin(), parts.end());

  const auto with = [&](const Parts& back) {
    Paths mended(plant);
    for (const auto& [parts, links] : down) {
      for (const LinkId id : links) mended.set_link_up(id, std::ranges::includes(back, parts));
    }
    return mended;
  };

  // Each is made from one before it, so those with the fewest returns come first. If not all can be kept,
  // none is spent on a return that draws no flow.
  const bool is_choosy = all.size() >= std::bit_width(kMostProspects);
  const std::set<ProcessId> ends = is_choosy ? find_ends(plant) : std::set<ProcessId>{};
  std::vector<Parts> returns{{}};
  std::set<Parts> tried{{}};
  for (std::size_t i = 0; i < returns.size(); ++i) {
    const Paths before = with(returns[i]);
    for (const auto& [parts, links] : down) {
      Parts more = returns[i];
      more.insert(parts.begin(), parts.end());
      if (returns.size() < kMostProspects - 1 && tried.size() < kMostTried && tried.insert(more).second &&
          (!is_choosy || draws_flows(plant, ends, before, with(more))))
        returns.push_back(more);
    }
  }
  if (std::ranges::count(returns, all) == 0) returns.push_back(all);

  std::list<Prospect> prospects;
  for (const Parts& back : returns) {
    if (back.empty() && !down.empty() && !down.contains(back)) continue;  // that is how things stand
    prospects.emplace_front(plant, with(back), trees);
  }
  return prospects;
}

}  // namespace fabric
