// What the leader's parts must ask about takes after the plant's time has gone back. StrandedTakes answers,
// and cannot be named here, since it proposes its own entries through the leader.
#pragma once

#include <functional>

#include "control/timeline.h"

namespace fabric::registry {

struct SetBackDoubts {
  std::function<bool(DestinationId)> is_out_of_order;
  std::function<bool(DestinationId, const Take&)> may_have_aired;
};

}  // namespace fabric::registry
