// What nodes have said of their takes. Copies are cheap, and any thread may read one.
#pragma once

#include <boost/container/flat_map.hpp>

#include "registry/migration/frozen/stored.pb.h"
#include "registry/migration/frozen/timeline.h"

namespace fabric::frozen {

// A take's state at its node, as far as this replica knows.
struct ReportedTake {
  TakeState state = TakeState::accepted;
  const pb::TakeReport* report = nullptr;  // null where the node's silence says it

  bool aired_on(std::size_t level) const;  // one that the take sets
};

}  // namespace fabric::frozen
