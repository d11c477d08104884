#include "host/runtime/extents.h"

#include <utility>

namespace fabric::runtime {

// The smallest gap that fits, and of those the lowest.
std::size_t Extents::take(std::size_t size) {
  const auto fit = by_size_.lower_bound({size, 0});
  if (fit == by_size_.end()) return std::exchange(top_, top_ + size);
  const auto [room, start] = *fit;
  remove_gap({start, room});
  if (room > size) add_gap({start + size, room - size});
  return start;
}

void Extents::give(Extent extent) {
  if (const auto after = gaps_.find(extent.start + extent.size); after != gaps_.end()) {
    extent.size += after->second;
    remove_gap({after->first, after->second});
  }
  if (const auto after = gaps_.lower_bound(extent.start); after != gaps_.begin()) {
    if (const auto [start, size] = *std::prev(after); start + size == extent.start) {
      extent = {start, size + extent.size};
      remove_gap({start, size});
    }
  }
  if (extent.start + extent.size == top_) {
    top_ = extent.start;
  } else {
    add_gap(extent);
  }
}

std::vector<Extent> Extents::take_all(std::size_t least, std::size_t end) {
  std::vector<Extent> taken;
  for (auto gap = by_size_.lower_bound({least, 0}); gap != by_size_.end(); ++gap)
    taken.push_back({gap->second, gap->first});
  for (const Extent gap : taken) remove_gap(gap);
  if (end > top_) taken.push_back({top_, end - top_});
  top_ = std::max(top_, end);
  return taken;
}

void Extents::add_gap(Extent gap) {
  gaps_.emplace(gap.start, gap.size);
  by_size_.emplace(gap.size, gap.start);
}

void Extents::remove_gap(Extent gap) {
  gaps_.erase(gap.start);
  by_size_.erase({gap.size, gap.start});
}

}  // namespace fabric::runtime
