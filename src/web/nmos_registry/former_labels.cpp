#include "web/nmos_registry/former_labels.h"

#include <algorithm>

namespace fabric::nmos {

bool FormerLabels::contains(std::uint64_t key) const {
  const auto& shelf = shelves_[shelf_of(key)];
  return shelf && std::ranges::binary_search(*shelf, key);
}

std::vector<std::uint64_t> FormerLabels::sorted() const {
  Keys all;
  for (const auto& shelf : shelves_) {
    if (shelf) all.insert(all.end(), shelf->begin(), shelf->end());
  }
  return all;
}

void FormerLabels::insert(std::uint64_t key) {
  if (contains(key)) return;
  auto& shelf = shelves_[shelf_of(key)];
  Keys keys = shelf ? *shelf : Keys();
  keys.insert(std::ranges::lower_bound(keys, key), key);
  shelf = std::make_shared<const Keys>(std::move(keys));
  ++size_;
}

void FormerLabels::erase(std::uint64_t key) {
  if (!contains(key)) return;
  auto& shelf = shelves_[shelf_of(key)];
  Keys keys = *shelf;
  std::erase(keys, key);
  shelf = keys.empty() ? nullptr : std::make_shared<const Keys>(std::move(keys));
  --size_;
}

void FormerLabels::erase_least() {
  const auto* shelf = std::ranges::find_if(shelves_, [](const auto& each) { return each != nullptr; });
  if (shelf != shelves_.end()) erase((*shelf)->front());
}

}  // namespace fabric::nmos
