// What a restore puts in place of the registry's state.
#pragma once

#include <set>

#include "control/setting.h"
#include "registry/state/library.h"
#include "registry/state/locks.h"

namespace fabric::registry {

using Locks = std::map<DestinationId, std::shared_ptr<const pb::Lock>>;

// What a forced recovery would start from.
struct Salvaged {
  std::vector<Route> routes;  // by destination
  Locks locks;
  std::vector<SettingPtr> settings;
};

struct Restored {
  std::vector<Route> routes;     // by destination
  std::set<DestinationId> left;  // as they play, which may be unknown as yet
  std::uint64_t lineage = 0;     // of the log that was backed up, if it says

  // A backup that does not mention these leaves them as they are.
  std::optional<Locks> locks;
  ThirdPartyLocks third_party_locks;  // go with `locks`
  std::optional<Library> library;
  std::optional<std::vector<pb::Setting>> settings;

  std::string who;
  std::vector<DestinationId> overridden;                                   // are locked, and cut all the same
  std::vector<std::pair<std::string, pb::Lock>> overridden_third_parties;  // by name
};

}  // namespace fabric::registry
