// Things waiting for their time. Those due at the same instant leave in the order they came.
#pragma once

#include <algorithm>
#include <tuple>
#include <vector>

#include "base/time/instant.h"

namespace fabric::runtime {

template <class Item>
class DueQueue {
 public:
  void push(TrueTime due, Item item) {
    heap_.push_back({due, pushed_++, std::move(item)});
    std::push_heap(heap_.begin(), heap_.end(), kLater);
  }

  // Calls `each(TrueTime due, Item&)` for all that are due, and drops them.
  template <class Each>
  void release(TrueTime now, Each&& each) {
    while (next_due() <= now) {
      std::pop_heap(heap_.begin(), heap_.end(), kLater);
      Entry entry = std::move(heap_.back());
      heap_.pop_back();
      each(entry.due, entry.item);
    }
  }

  TrueTime next_due() const { return heap_.empty() ? TrueTime::max() : heap_.front().due; }
  std::size_t size() const { return heap_.size(); }

 private:
  struct Entry {
    TrueTime due;
    std::uint64_t order;
    Item item;
  };
  static constexpr auto kLater = [](const Entry& a, const Entry& b) {
    return std::tie(a.due, a.order) > std::tie(b.due, b.order);
  };

  std::vector<Entry> heap_;
  std::uint64_t pushed_ = 0;
};

}  // namespace fabric::runtime
