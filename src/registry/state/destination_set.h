// A set of destinations, in order, that costs one bit each and allocates nothing as they come and go.
#pragma once

#include <boost/dynamic_bitset.hpp>

#include "control/salvo.h"

namespace fabric::registry {

class DestinationSet {
 public:
  std::size_t size() const { return size_; }

  void set(DestinationId id, bool member) {
    if (id >= members_.size()) members_.resize(id + 1);
    if (members_.test_set(id, member) != member) member ? ++size_ : --size_;
  }

  // kNoDestination if there is none.
  DestinationId first_from(DestinationId id) const {
    const std::size_t found = id == 0 ? members_.find_first() : members_.find_next(id - 1);
    return found == boost::dynamic_bitset<>::npos ? kNoDestination : static_cast<DestinationId>(found);
  }

  std::vector<DestinationId> all() const {
    std::vector<DestinationId> ids;
    for (DestinationId id = first_from(0); id != kNoDestination; id = first_from(id + 1)) ids.push_back(id);
    return ids;
  }

 private:
  boost::dynamic_bitset<> members_;
  std::size_t size_ = 0;
};

}  // namespace fabric::registry
