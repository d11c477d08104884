// What the entries of releases up to 0.6.0 add up to. This folder is frozen: a stored log must replay to what
// it always did, so mend nothing here. ../convert.cpp is the place to change what comes of it.
#pragma once

#include <set>

#include "registry/log/log.h"
#include "registry/migration/frozen/library.h"
#include "registry/migration/frozen/locks.h"
#include "registry/migration/frozen/take_changes.h"

namespace fabric::frozen {

// Of entries and snapshots. Those of format 1 are brought up to it as they are read.
inline constexpr std::uint32_t kStoredFormat = 2;

// Each entry names the rules that it applies by, so that a stored log replays to what it always did. From 1:
// - salvos that wait do not count against the history's limits;
// - the takes of one frame are in the order of the instants named for them;
// - a take that cuts after another has failed clears that failure;
// - a scheduled saved salvo keeps its take to a locked destination, for as long as that would change nothing;
// - a put-back that never played says why.
// From 2:
// - a level that is cancelled out of a take stays on record;
// - a put-back that never played lists its levels;
// - a saved salvo that a lock lets pass, and a take under way then spoils, is stopped whole and named;
// - one that a scheduled override would spoil keeps its take until the override has cut;
// - a take that passed one lock is judged afresh by the next.
// From 3:
// - a setting that is called off says so on its salvo's record;
// - a node is told when a closing take is settled;
// - a salvo that is cancelled while it waits pushes only others like it out of the history;
// - a salvo that a lock lets pass does not keep that lock's id.
// From 4:
// - a saved salvo that passed a lock only by another take is stopped whole if that is cancelled or fails;
// - a setting's value says how it was asked for, and versions grow though the time has gone back;
// - a receiver keeps its last four activations, whatever their times;
// - a lock that reaches the log within a third party's lead does not stop that take;
// - a restating take is kept from its node until the take that it restates has cut;
// - a saved salvo that a closing take would spoil keeps its take until that has cut, if there is time;
// - a take that would change a locked destination is barred only while a cancel could make it harmless.
inline constexpr std::uint32_t kRules = 4;

// The processes that are out of service for maintenance.
struct Drains {
  Revision revision = 0;  // of the last entry that changed them
  std::set<std::string> names;
};

using UnheardNodes = std::map<std::string, pb::Unheard>;  // by name

class State {
 public:
  explicit State(HistoryLimits limits = {}) : limits_(limits), history_(limits) {}

  // Returns the destinations whose timelines changed. Throws FormatError.
  std::vector<DestinationId> apply(const pb::Entry& entry);

  void note_override(const SalvoResult& by, const RouteResult& route, const pb::Lock& lock);
  void set_locks(ThirdPartyLocks locks) {
    third_party_locks_ = std::make_shared<const ThirdPartyLocks>(std::move(locks));
  }
  void set_library(Library library) { library_ = std::make_shared<const Library>(std::move(library)); }

  log::SnapshotPieces snapshot();
  void restore(std::span<const std::string> pieces);

  Revision revision() const { return revision_; }
  std::uint64_t catalog_digest() const { return schedule_.catalog_digest(); }  // 0 while nothing is stored
  const pb::Catalog& catalog() const { return *schedule_.catalog(); }

  std::size_t destinations() const { return schedule_.size(); }
  std::size_t flows() const { return schedule_.flows(); }

  const Timeline& timeline(DestinationId destination) const { return schedule_[destination]; }
  const History& history() const { return history_; }

 private:
  TakeChanges takes() { return {schedule_, history_, settings_, closing_, revision_, rules_}; }

  Changed apply_catalog(const pb::CatalogEntry& entry, PlantTime made);
  Changed apply_salvo(const pb::SalvoEntry& entry);
  Changed apply_adoption(const pb::AdoptEntry& entry, PlantTime made);

  bool waits(const Record& record, PlantTime now) const;
  void insert_in_order(Timeline& timeline, Take take, PlantTime named) const;
  std::uint16_t notice_of(const pb::SalvoEntry& entry, DestinationId destination, FrameNumber place) const;
  Changed add_takes(const pb::SalvoEntry& entry, Record& record);
  Changed apply_edit(const pb::SalvoEntry& entry, SalvoResult& result);
  Changed apply_locks(const pb::SalvoEntry& entry, SalvoResult& result);

  // Each returns any refusal.
  std::string apply_save(const ask::Save& save, const SalvoResult& result);
  std::string apply_acknowledge(const SalvoResult& result);
  std::string apply_erase(const ask::Erase& erase);
  std::string apply_drain(const ask::Drain& drain);
  std::string apply_undrain(const ask::Undrain& undrain);
  std::string apply_edition(const ask::NewEdition& edition, const pb::SalvoEntry& entry, Changed& changed);

  void clear_settings(const pb::Catalog& before, bool ids_stay, PlantTime now);
  void note_called_off(const std::vector<SettingPtr>& before, PlantTime now, const std::string& cause);
  void forget_drains();  // of processes that are gone
  void forget_removed(const pb::Catalog& before, const std::vector<DestinationId>& destinations);
  bool pass_lock(const pb::Lock* held, const pb::Intent& intent, const SalvoResult& result,
                 RouteResult& route);

  HistoryLimits limits_;
  Revision revision_ = 0;
  std::uint32_t rules_ = 0;  // of the entry in hand
  std::uint64_t lineage_ = 0;
  pb::Naming naming_;
  Schedule schedule_;
  std::set<SalvoKey> closing_;
  History history_;
  Settings settings_;
  std::shared_ptr<const Library> library_ = std::make_shared<Library>();
  Overrides overrides_;
  UnheardNodes unheard_;
  std::shared_ptr<const ThirdPartyLocks> third_party_locks_ = std::make_shared<ThirdPartyLocks>();
  std::shared_ptr<const Drains> drains_ = std::make_shared<Drains>();
};

}  // namespace fabric::frozen
