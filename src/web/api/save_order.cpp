#include "web/api/save_order.h"

#include <algorithm>

namespace fabric::api {

SaveOrder::Task SaveOrder::hold(const std::string& name) {
  const std::lock_guard lock(mutex_);
  return [this, held = held_.insert(held_.begin(), {name})] {
    const std::lock_guard releasing(mutex_);
    for (const Task& submit : held->followers) submit();
    held_.erase(held);
  };
}

void SaveOrder::in_turn(const std::string& name, Task submit) {
  std::unique_lock lock(mutex_);
  const auto held = std::ranges::find_if(
      held_, [&](const Held& each) { return each.name == name || !each.followers.empty(); });
  if (held != held_.end()) return held->followers.push_back(std::move(submit));
  lock.unlock();
  submit();
}

}  // namespace fabric::api
