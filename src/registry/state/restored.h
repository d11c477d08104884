// What a restore puts in place of the registry's state.
#pragma once

#include <set>

#include "control/salvo.h"
#include "control/setting.h"
#include "registry/state/bookings.h"
#include "registry/state/library.h"
#include "registry/state/locks.h"
#include "registry/state/panel_numbers.h"

namespace fabric::registry {

using Locks = std::map<DestinationId, std::shared_ptr<const pb::Lock>>;

// What a forced recovery would start from.
struct Salvaged {
  std::vector<Route> routes;  // by destination
  Locks locks;
  ThirdPartyLocks third_party_locks;
  std::vector<SettingPtr> settings;

  // Locked destinations that are not known to play those routes.
  std::set<DestinationId> unconfirmed;  // a take there has passed the lock, or the lock may be out of date
  std::set<DestinationId> in_doubt;     // a take there may or may not cut, and the lock must stand either way

  // What only the nodes still hold.
  std::vector<DestinationId> adopted_locks;
  std::vector<SalvoResult> adopted_salvos;  // that are scheduled
};

// Of the salvo that a restore makes at that time.
inline std::string restore_id(PlantTime asked) { return fmt::format("restore-{}", epoch_ns(asked)); }

struct Restored {
  std::vector<Route> routes;     // by destination
  std::set<DestinationId> left;  // as they play, which may be unknown as yet
  std::uint64_t lineage = 0;     // of the log that was backed up, if it says

  // A backup that does not mention these leaves them as they are.
  std::optional<Locks> locks;
  ThirdPartyLocks third_party_locks;  // go with `locks`
  std::optional<Library> library;
  std::optional<Bookings> bookings;
  NumberedNames numbered;
  pb::Users users;
  std::optional<std::vector<pb::Setting>> settings;

  std::string who;
  bool overrides = false;
  Locks seen_locks;  // that stood as it was judged
  Locks overridden;  // those of them that it cuts through
  std::vector<std::pair<std::string, pb::Lock>> overridden_third_parties;  // by name
};

}  // namespace fabric::registry
