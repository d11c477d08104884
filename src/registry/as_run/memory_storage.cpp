#include <algorithm>

#include "registry/as_run/storage.h"
#include "registry/log/storage.h"

namespace fabric::as_run {

void MemoryStorage::write(std::span<const Block> blocks, const std::string& ledger, Second keep_from) {
  if (full_) throw log::StorageError("the disk is full");
  for (const Block& block : blocks) seconds_[block.second].push_back(block);
  seconds_.erase(seconds_.begin(), seconds_.lower_bound(keep_from));
  ledger_ = ledger;
}

void MemoryStorage::damage_latest() {
  if (!seconds_.empty()) ++seconds_.rbegin()->second.back().data.back();
}

std::optional<Found> MemoryStorage::find(const Search& search) {
  const auto first_in = [&](auto second, auto end) -> std::optional<Found> {
    for (; second != end; ++second) {
      Found found{second->first};
      for (const Block& block : second->second) {
        if (search.terms.empty() ||
            std::ranges::find_first_of(block.terms, search.terms) != block.terms.end())
          found.blocks.push_back(block.data);
      }
      if (!found.blocks.empty()) return found;
    }
    return std::nullopt;
  };
  if (search.first > search.last) return std::nullopt;
  const auto begin = seconds_.lower_bound(search.first);
  const auto end = seconds_.upper_bound(search.last);
  return search.latest_first ? first_in(std::reverse_iterator(end), std::reverse_iterator(begin))
                             : first_in(begin, end);
}

}  // namespace fabric::as_run
