// Cancels the scheduled salvos of people who have since lost the right to them. Each new leader looks again,
// so a failover just after a revocation leaves none behind.
#pragma once

#include "registry/core/request_tracker.h"

namespace fabric::registry {

class CueSweeper {
 public:
  void poll(const Context& context, bool leads, RequestTracker& tracker);

 private:
  std::uint64_t swept_ = 0;  // the version of the users
  SteadyTime not_before_;
};

}  // namespace fabric::registry
