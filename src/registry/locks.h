// Locks on destinations, and the record of those that were overridden.
#pragma once

#include <fmt/core.h>

#include "registry/paged.h"
#include "registry/stored.pb.h"

namespace fabric::registry {

inline constexpr std::size_t kMaxOverrides = 10'000;  // the oldest are forgotten

using Overrides = Paged<std::shared_ptr<const pb::Override>>;

inline std::string describe(const pb::Lock& lock) {
  return fmt::format("locked by {}: {}", lock.owner(), lock.reason());
}

}  // namespace fabric::registry
