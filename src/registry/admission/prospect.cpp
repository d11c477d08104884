#include "registry/admission/prospect.h"

#include <algorithm>
#include <map>
#include <set>

namespace fabric {
namespace {

constexpr std::size_t kMostProspects = 16;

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

}  // namespace

std::list<Prospect> prospects_of(const Plant& plant, const Paths& paths, const FlowTrees& trees) {
  const std::map<Parts, std::vector<LinkId>> down = find_down(plant, paths);
  if (down.empty() && trees.least_room() >= 0) return {};
  Parts all;
  for (const auto& [parts, links] : down) all.insert(parts.begin(), parts.end());

  // Each is made from one before it, so those with the fewest returns come first.
  std::vector<Parts> returns{{}};
  for (std::size_t i = 0; i < returns.size(); ++i) {
    for (const auto& [parts, links] : down) {
      Parts more = returns[i];
      more.insert(parts.begin(), parts.end());
      if (returns.size() < kMostProspects - 1 && std::ranges::count(returns, more) == 0)
        returns.push_back(more);
    }
  }
  if (std::ranges::count(returns, all) == 0) returns.push_back(all);

  std::list<Prospect> prospects;
  for (const Parts& back : returns) {
    if (back.empty() && !down.empty() && !down.contains(back)) continue;  // that is how things stand
    Paths mended(plant);
    for (const auto& [parts, links] : down) {
      for (const LinkId id : links) mended.set_link_up(id, std::ranges::includes(back, parts));
    }
    prospects.emplace_front(plant, std::move(mended), trees);
  }
  return prospects;
}

}  // namespace fabric
