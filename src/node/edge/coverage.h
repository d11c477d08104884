// Which samples, bytes or sequence numbers are here.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <utility>

namespace fabric::edge {

struct Extent {
  std::int64_t first = 0;
  std::int64_t end = 0;

  std::int64_t size() const { return end - first; }
};

// A sorted list, and not an interval tree, so that a stream in order is one run and allocates nothing.
class Coverage {
 public:
  // Calls `fresh` with each part of the run that was not here, and returns how much that was.
  std::int64_t add(Extent run, const auto& fresh) {
    if (run.size() <= 0) return 0;
    std::int64_t added = 0;
    std::int64_t at = run.first;
    const auto fill_to = [&](std::int64_t end) {
      if (at >= end) return;
      fresh(Extent{at, end});
      added += end - at;
    };
    const auto first = std::ranges::lower_bound(runs_, run.first, {}, &Extent::end);
    auto last = first;
    for (; last != runs_.end() && last->first <= run.end; at = last++->end) fill_to(last->first);
    fill_to(run.end);
    if (first == last) {
      runs_.insert(first, run);
    } else {
      *first = {std::min(first->first, run.first), std::max(at, run.end)};
      runs_.erase(first + 1, last);
    }
    return added;
  }
  std::int64_t add(Extent run) {
    return add(run, [](Extent) {});
  }

  // The first from `index` on that is not here.
  std::int64_t held_until(std::int64_t index) const {
    const auto run = std::ranges::upper_bound(runs_, index, {}, &Extent::end);
    return run != runs_.end() && run->first <= index ? run->end : index;
  }
  bool holds(Extent run) const { return held_until(run.first) >= run.end; }

  // Just past the highest that is here.
  std::int64_t end_or(std::int64_t otherwise) const { return runs_.empty() ? otherwise : runs_.back().end; }

  // Returns how much was dropped.
  std::int64_t drop_before(std::int64_t index) {
    std::int64_t dropped = 0;
    for (Extent& run : runs_) {
      if (run.first >= index) break;
      dropped += std::min(run.end, index) - std::exchange(run.first, index);
    }
    runs_.erase(runs_.begin(), std::ranges::upper_bound(runs_, index, {}, &Extent::end));
    return dropped;
  }

  void drop_from(std::int64_t index) {
    runs_.erase(std::ranges::lower_bound(runs_, index, {}, &Extent::first), runs_.end());
    if (!runs_.empty()) runs_.back().end = std::min(runs_.back().end, index);
  }

  void clear() { runs_.clear(); }

 private:
  boost::container::small_vector<Extent, 2> runs_;
};

}  // namespace fabric::edge
