#include "registry/state/drafts.h"

namespace fabric::registry {

Drafts::Draft* Drafts::draft(SalvoKey key) {
  if (const auto found = drafts_.find(key); found != drafts_.end()) return &found->second;
  Record* stored = history_.edit(key);
  if (stored == nullptr || is_edit(stored->result.verb)) return nullptr;
  return &drafts_.emplace(key, Draft{stored}).first->second;
}

Record* Drafts::record(SalvoKey key) {
  Draft* found = draft(key);
  return found == nullptr ? nullptr : found->record;
}

RouteResult* Drafts::take(SalvoKey key, DestinationId destination) {
  Draft* found = draft(key);
  if (found == nullptr) return nullptr;
  std::vector<RouteResult>& routes = found->record->result.routes;
  constexpr std::size_t kQuickToSearch = 32;
  if (routes.size() <= kQuickToSearch) {
    const auto route = std::ranges::find_if(routes, [&](const RouteResult& each) {
      return each.destination == destination && each.state != TakeState::rejected;
    });
    return route == routes.end() ? nullptr : &*route;
  }
  if (found->places.empty()) {
    found->places.reserve(routes.size());
    for (std::uint32_t i = 0; i < routes.size(); ++i) {
      if (routes[i].state != TakeState::rejected) found->places.emplace(routes[i].destination, i);
    }
  }
  const auto place = found->places.find(destination);
  return place == found->places.end() ? nullptr : &routes[place->second];
}

}  // namespace fabric::registry
