// Locks on destinations, and the record of those that were overridden.
#pragma once

#include <fmt/core.h>

#include <map>

#include "control/timeline.h"
#include "registry/state/paged.h"
#include "registry/state/stored.pb.h"

namespace fabric::registry {

inline constexpr std::size_t kMaxOverrides = 10'000;  // the oldest are forgotten

using Overrides = Paged<std::shared_ptr<const pb::Override>>;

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

// Whether a saved salvo that meets a lock may count on a take under way, by what its node has said of it.
inline bool is_counted_on(const Take& take, TakeState said) {
  return has_aired(said) || (take.reschedules == 0 && !has_missed(said) && said != TakeState::replaced);
}

inline std::string describe(const pb::Lock& lock) {
  return fmt::format("locked by {}: {}", lock.owner(), lock.reason());
}

}  // namespace fabric::registry
