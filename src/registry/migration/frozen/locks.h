// Locks on destinations, and the record of those that were overridden.
#pragma once

#include <fmt/core.h>

#include <map>

#include "registry/migration/frozen/stored.pb.h"
#include "registry/state/paged.h"

namespace fabric::frozen {

inline constexpr std::size_t kMaxOverrides = 10'000;  // the oldest are forgotten

using Overrides = registry::Paged<std::shared_ptr<const pb::Override>>;

// By the receiver's id. A lock outlasts the registration, so that a device comes back locked from a restart.
using ThirdPartyLocks = std::map<std::string, std::shared_ptr<const pb::ThirdPartyLock>>;

inline std::shared_ptr<const pb::ThirdPartyLock> third_party_lock(std::string id, std::string name,
                                                                  pb::Lock lock) {
  const auto made = std::make_shared<pb::ThirdPartyLock>();
  made->set_id(std::move(id));
  made->set_name(std::move(name));
  *made->mutable_lock() = std::move(lock);
  return made;
}

inline const pb::Lock* find_lock(const ThirdPartyLocks& locks, const std::string& id) {
  const auto found = locks.find(id);
  return found == locks.end() ? nullptr : &found->second->lock();
}

inline std::string describe(const pb::Lock& lock) {
  return fmt::format("locked by {}: {}", lock.owner(), lock.reason());
}

}  // namespace fabric::frozen
