#include "routing/save_order.h"

#include <algorithm>
#include <utility>

namespace fabric::routing {

void SaveOrder::in_turn(const std::string& name, std::function<void()> submit) {
  const std::lock_guard lock(mutex_);
  line_.push_back({name, std::move(submit)});
  advance();
}

void SaveOrder::save_in_turn(const std::string& name, std::function<void(Place)> begin) {
  const std::lock_guard lock(mutex_);
  const auto place = line_.insert(line_.end(), {.name = name, .is_save = true, .holds_all = true});
  place->begin = std::bind_front(std::move(begin), place);
  advance();
}

void SaveOrder::let_others_pass(Place place) {
  const std::lock_guard lock(mutex_);
  place->holds_all = false;
  advance();
}

void SaveOrder::leave(Place place) {
  const std::lock_guard lock(mutex_);
  line_.erase(place);
  advance();
}

bool SaveOrder::holds_up_others(Place place) {
  const std::lock_guard lock(mutex_);
  return !std::ranges::all_of(place, line_.end(), &Waiting::is_save);
}

// Only saves stay in line once they have begun.
void SaveOrder::advance() {
  for (auto next = line_.begin(); next != line_.end();) {
    if (std::ranges::count(line_.begin(), next, next->name, &Waiting::name) > 0) return;
    if (const auto begin = std::exchange(next->begin, nullptr)) begin();
    if (next->holds_all) return;
    next = next->is_save ? std::next(next) : line_.erase(next);
  }
}

}  // namespace fabric::routing
