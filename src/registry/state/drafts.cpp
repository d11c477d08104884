#include "registry/state/drafts.h"

#include "registry/state/heading.h"

namespace fabric::registry {

Record* Drafts::record(SalvoKey key) {
  if (!drafted_.empty() && drafted_.back()->key == key) return drafted_.back();
  Record* stored = history_.edit(key);
  return stored == nullptr || is_edit(stored->result.verb) ? nullptr : drafted_.emplace_back(stored);
}

std::vector<Record*> Drafts::finish() {
  std::vector<Record*> all = std::exchange(drafted_, {});
  std::erase_if(
      all, [](const Record* each) { return !each->aside && each->closed_by.empty() && each->locks.empty(); });
  std::ranges::sort(all, {}, &Record::key);
  all.erase(std::unique(all.begin(), all.end()), all.end());
  for (Record* each : all) {
    if (each->aside && !has_open_take(each->result)) history_.release(*each);
  }
  return all;
}

RouteResult* Drafts::take(SalvoKey key, DestinationId destination, std::uint32_t likely_place) {
  Record* found = record(key);
  if (found == nullptr) return nullptr;
  std::vector<RouteResult>& routes = found->result.routes;
  const auto is_it = [&](const RouteResult& each) {
    return each.destination == destination && each.state != TakeState::rejected;
  };
  if (likely_place < routes.size() && is_it(routes[likely_place])) return &routes[likely_place];
  constexpr std::size_t kQuickToSearch = 32;
  if (routes.size() <= kQuickToSearch) {
    const auto route = std::ranges::find_if(routes, is_it);
    return route == routes.end() ? nullptr : &*route;
  }
  auto& places = places_[key];
  if (places.empty()) {
    places.reserve(routes.size());
    for (std::uint32_t i = 0; i < routes.size(); ++i) {
      if (routes[i].state != TakeState::rejected) places.emplace(routes[i].destination, i);
    }
  }
  const auto place = places.find(destination);
  return place == places.end() ? nullptr : &routes[place->second];
}

std::uint32_t Drafts::add_take(Record& record, DestinationId destination, std::uint32_t place) {
  std::vector<RouteResult>& routes = record.result.routes;
  if (place >= routes.size() || !is_blank(routes[place])) {
    place = routes.size();
    history_.add_route(record);
  }
  routes[place] = {.destination = destination};
  if (const auto searched = places_.find(record.key); searched != places_.end())
    searched->second[destination] = place;
  return place;
}

}  // namespace fabric::registry
