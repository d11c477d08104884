// A forced recovery can end a take a second time, and the two ends may be filed under different times: one
// that played under its frame's, and any other under its salvo's. A question lists only one, and what played
// wins.
#pragma once

#include <set>

#include "registry/as_run/items.h"

namespace fabric::as_run {

// Looks in the file, since the other end may lie just outside the period or the page that was asked for.
class PlayedNearby {
 public:
  PlayedNearby(Storage& storage, std::vector<Term> terms) : storage_(storage), terms_(std::move(terms)) {}

  bool has(const Item& take);

 private:
  using Takes = std::set<std::pair<std::string, std::string>>;  // salvos and destinations

  Takes read(Second second) const;

  Storage& storage_;
  std::vector<Term> terms_;
  std::map<Second, Takes> seconds_;
};

// Of ends that are any time apart. The rest keep their order.
void drop_doubles(Items& items);

}  // namespace fabric::as_run
