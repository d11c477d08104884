// What a restore puts in place of the registry's state.
#pragma once

#include "plant/plant.h"
#include "registry/core/library.h"
#include "registry/core/locks.h"

namespace fabric::registry {

struct Restored {
  std::vector<Route> routes;  // by destination

  // A backup that does not mention these leaves them as they are.
  std::optional<std::map<DestinationId, std::shared_ptr<const pb::Lock>>> locks;
  ThirdPartyLocks third_party_locks;  // go with `locks`
  std::optional<Library> library;
  std::optional<std::vector<pb::Setting>> settings;
};

}  // namespace fabric::registry
