#include "mesh/far_links.h"

#include <set>

#include "plant/region.h"

namespace fabric {

void FarLinks::take_edition(const Plant& plant) {
  plant_ = &plant;
  ends_.clear();
  if (!plant.region) return;
  for (const LinkId id : present(plant.links)) {
    const Link& link = plant.links[id];
    if (!is_tie_line(plant, link)) continue;
    const auto [near, far] =
        plant.processes[link.a].remote ? std::pair(link.b, link.a) : std::pair(link.a, link.b);
    ends_.push_back({near, id, plant.processes[far].region});
  }
}

// Nobody says that a dead router's tie lines are down, but its neighbours here do of their links.
bool FarLinks::is_in_touch(const Paths& paths, const End& end) const {
  return paths.link_up(end.line) &&
         std::ranges::any_of(plant_->processes[end.border].ports, [&](const Port& port) {
           return !plant_->processes[port.peer].remote && paths.link_up(port.link);
         });
}

void FarLinks::judge(Paths& paths, const Said& said) {
  std::map<std::uint16_t, std::set<ProcessId>> tellers;  // by region
  for (const End& end : ends_) {
    if (is_in_touch(paths, end)) tellers[end.region].insert(end.border);
  }
  std::vector<LinkId> down;
  for (const auto& [region, borders] : tellers) {
    for (const LinkId id : said(*borders.begin())) {
      const auto agrees = [&](ProcessId border) { return std::ranges::binary_search(said(border), id); };
      // It may be of a later edition.
      if (id < plant_->links.size() && is_far(*plant_, plant_->links[id]) &&
          plant_->processes[plant_->links[id].a].region == region && std::ranges::all_of(borders, agrees))
        down.push_back(id);
    }
  }
  for (const LinkId id : down_) paths.set_link_up(id, std::ranges::count(down, id) == 0);
  for (const LinkId id : down) paths.set_link_up(id, false);
  down_ = std::move(down);
}

}  // namespace fabric
