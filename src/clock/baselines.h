// What a process knows of its links' first round trips is left with all of its neighbours, who hand it back.
// So it outlasts a restart of both ends of a link.
#pragma once

#include <boost/container/static_vector.hpp>
#include <map>
#include <optional>

#include "base/io/ids.h"
#include "clock/estimate.h"

namespace fabric::clock {

// The round trips at which a link was as symmetric as declared, as one end measures them.
struct Baseline {
  std::optional<RoundTrip> first;
  std::optional<RoundTrip> home;  // what that was before the path first changed alike both ways
};

// One process's, by its ports.
class Baselines {
 public:
  // As many as a message has room for.
  using Batch = boost::container::static_vector<std::pair<PortId, Baseline>, 10>;

  void put(PortId port, const Baseline& baseline) {
    if (baseline.first) held_[port] = baseline;
  }

  // Those that come after the port `last`, which is moved on.
  Batch next_batch(PortId& last) const {
    Batch batch;
    for (auto next = held_.upper_bound(last); batch.size() < std::min(held_.size(), Batch::capacity());) {
      if (next == held_.end()) next = held_.begin();
      last = next->first;
      batch.emplace_back(*next++);
    }
    return batch;
  }

 private:
  std::map<PortId, Baseline> held_;
};

}  // namespace fabric::clock
