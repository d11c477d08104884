// Draws ranks by Zipf's law.
#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

#include "host/faults/dice.h"

namespace fabric::lab {

class Popularity {
 public:
  Popularity(std::size_t most_ranks, double exponent) {
    double total = 0;
    for (std::size_t rank = 1; rank <= most_ranks; ++rank)
      cumulative_.push_back(total += std::pow(rank, -exponent));
  }

  // From 0, the most popular, to `ranks` - 1.
  std::size_t draw(std::size_t ranks, Dice& dice) const {
    return std::ranges::lower_bound(cumulative_, dice.fraction() * cumulative_[ranks - 1]) -
           cumulative_.begin();
  }

 private:
  std::vector<double> cumulative_;
};

// Puts `count` items, drawn at random, at the front.
template <class Item>
void shuffle_front(std::vector<Item>& items, std::size_t count, Dice& dice) {
  for (std::size_t i = 0; i < count; ++i) std::swap(items[i], items[i + dice.below(items.size() - i)]);
}

}  // namespace fabric::lab
