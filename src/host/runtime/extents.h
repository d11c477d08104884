// Which parts of a range of addresses are in use.
#pragma once

#include <map>
#include <set>
#include <vector>

namespace fabric::runtime {

struct Extent {
  std::size_t start;
  std::size_t size;
};

// Free neighbours are joined, and gaps are filled before the top is raised.
class Extents {
 public:
  std::size_t top() const { return top_; }  // all from here on is free

  std::size_t take(std::size_t size);  // returns the start
  void give(Extent extent);

  // Takes every gap of at least `least`, and what lies between the top and `end`.
  std::vector<Extent> take_all(std::size_t least, std::size_t end);

 private:
  void add_gap(Extent gap);
  void remove_gap(Extent gap);

  std::map<std::size_t, std::size_t> gaps_;                // their sizes, by start
  std::set<std::pair<std::size_t, std::size_t>> by_size_;  // their sizes and starts
  std::size_t top_ = 0;
};

}  // namespace fabric::runtime
