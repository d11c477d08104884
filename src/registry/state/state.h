// What the log's entries add up to. It depends on nothing else, not even on this replica's plant file.
#pragma once

#include <set>

#include "control/catalog.pb.h"
#include "registry/admission/prefetch.h"
#include "registry/log/log.h"
#include "registry/state/destination_set.h"
#include "registry/state/drafts.h"
#include "registry/state/library.h"
#include "registry/state/locks.h"
#include "registry/state/settings.h"
#include "registry/state/stored.pb.h"

namespace fabric::registry {

// Of entries and snapshots. A replica migrates the first, and stops rather than misread a later one.
inline constexpr std::uint32_t kStoredFormat = 2;

struct FormatError : std::runtime_error {
  FormatError()
      : std::runtime_error("the registry's data is damaged, or was written by a later version of fabric") {}
};

using Timelines = Paged<std::shared_ptr<const Timeline>>;

// The processes that are out of service for maintenance.
struct Drains {
  Revision revision = 0;  // of the last entry that changed them
  std::set<std::string> names;
};

class State {
 public:
  explicit State(HistoryLimits limits = {}) : limits_(limits), history_(limits) {}

  // Returns the destinations whose timelines changed. Throws FormatError.
  std::vector<DestinationId> apply(const pb::Entry& entry);

  // Outside the log, for a new epoch's first state: `routes` play, and only takes scheduled for later stay.
  void rebase(const std::map<DestinationId, Flows>& routes, PlantTime now);

  void set_lock(DestinationId destination, std::shared_ptr<const pb::Lock> lock);
  void set_locks(ThirdPartyLocks locks) {
    third_party_locks_ = std::make_shared<const ThirdPartyLocks>(std::move(locks));
  }
  void set_library(Library library) { library_ = std::make_shared<const Library>(std::move(library)); }
  void set_settings(Settings settings) { settings_ = std::move(settings); }

  log::SnapshotPieces snapshot();
  void restore(std::span<const std::string> pieces);

  Revision revision() const { return revision_; }
  std::uint64_t lineage() const { return lineage_; }
  std::uint64_t catalog_digest() const { return catalog_digest_; }  // 0 while nothing is stored
  const pb::Catalog& catalog() const { return *catalog_; }

  std::size_t destinations() const { return timelines_.size(); }
  std::size_t flows() const { return flows_; }

  const Timeline& timeline(DestinationId destination) const { return *timelines_[destination]; }
  void expect(DestinationId destination) const {  // its timeline will soon be read
    if (destination < timelines_.size()) prefetch(timeline(destination));
  }
  Timelines freeze_timelines() { return timelines_.freeze(); }
  const DestinationSet& busy() const { return busy_; }                   // those with takes
  const std::set<DestinationId>& in_doubt() const { return in_doubt_; }  // those with withdrawals
  const std::set<SalvoKey>& closing() const { return closing_; }         // salvos with a take in that state
  const History& history() const { return history_; }
  const Settings& settings() const { return settings_; }
  const std::shared_ptr<const Library>& library() const { return library_; }
  const std::shared_ptr<const Drains>& drains() const { return drains_; }
  const std::shared_ptr<const ThirdPartyLocks>& third_party_locks() const { return third_party_locks_; }
  History::Records freeze_records() { return history_.freeze_records(); }
  Overrides freeze_overrides() { return overrides_.freeze(); }

 private:
  using Changed = std::vector<DestinationId>;

  Changed apply_catalog(const pb::CatalogEntry& entry, PlantTime made);
  Changed apply_salvo(const pb::SalvoEntry& entry);
  Changed apply_cancel(const pb::CancelEntry& entry);
  Changed apply_amend(const pb::AmendEntry& entry);
  Changed apply_settle(const pb::SettleEntry& entry);

  Changed add_takes(const pb::SalvoEntry& entry, const Record& record);
  Changed apply_edit(const pb::SalvoEntry& entry, SalvoResult& result);
  Changed apply_locks(const pb::SalvoEntry& entry, SalvoResult& result);

  // Each returns any refusal.
  std::string apply_save(const ask::Save& save, const SalvoResult& result);
  std::string apply_acknowledge(const SalvoResult& result);
  std::string apply_erase(const ask::Erase& erase);
  std::string apply_drain(const ask::Drain& drain);
  std::string apply_undrain(const ask::Undrain& undrain);
  std::string apply_edition(const ask::NewEdition& edition, const pb::SalvoEntry& entry, Changed& changed);

  void forget_removed(const pb::Catalog& before, const std::vector<DestinationId>& destinations);
  bool pass_lock(const pb::Lock* held, const pb::Intent& intent, const SalvoResult& result,
                 RouteResult& route);
  Changed stop_takes(const pb::Lock& lock, const pb::SalvoEntry& entry, SalvoResult& result);
  void note_override(const SalvoResult& by, const RouteResult& route, const pb::Lock& lock);
  const std::string& name_of(const RouteResult& route) const;

  using Waiting = std::map<SalvoKey, std::map<std::pair<DestinationId, std::string>, std::uint32_t>>;
  Waiting find_waiting(const pb::SalvoEntry& entry, const SalvoResult& lock) const;
  void stop(Record& record, RouteResult& route, const std::string& cause, bool near, Changed& changed);
  void withdraw(const Record& record, RouteResult& route, const std::string& cause, Changed& changed);
  void set_closing(const Record& record, RouteResult& route, bool closing);
  void withdraw_closing(const pb::AmendEntry& entry, Record& record, Drafts& drafts, Changed& changed);
  std::string cause_for_all(const RouteResult& stopped, const std::string& cause) const;
  void confirm(SalvoKey key, const pb::TakeReport& report, Drafts& drafts, Changed& changed);
  void drop_settings_if_void(const Record& record);
  void abandon(DestinationId destination, const Take& take, PlantTime gone_by, std::string_view cause,
               Drafts& drafts);
  void abandon_withdrawals(DestinationId destination, Drafts& drafts);
  void abandon_removed(std::span<const DestinationId> destinations, PlantTime gone_by);
  void commit(Drafts& drafts);
  void update_locks(const Record& salvo);

  void set_catalog(const std::string& bytes);
  void store(DestinationId destination, Timeline timeline);
  void append(Timeline timeline);
  PlantTime due(DestinationId destination, FrameNumber frame) const;
  FrameNumber first_due_at(DestinationId destination, PlantTime time) const;
  bool holds(DestinationId destination, Revision entry) const;

  // Calls `change(timeline, take)` on a copy of the timeline and stores it, if it has a take from `entry`.
  template <class Change>
  bool change_take(DestinationId destination, Revision entry, Change change) {
    if (!holds(destination, entry)) return false;
    Timeline timeline = this->timeline(destination);
    change(timeline, std::ranges::find(timeline.takes, entry, &Take::entry));
    timeline.revision = revision_;
    store(destination, std::move(timeline));
    return true;
  }

  HistoryLimits limits_;
  Revision revision_ = 0;
  std::uint64_t lineage_ = 0;
  std::uint64_t catalog_digest_ = 0;
  std::shared_ptr<const pb::Catalog> catalog_ = std::make_shared<pb::Catalog>();
  std::size_t flows_ = 0;
  Timelines timelines_;
  DestinationSet busy_;
  std::set<DestinationId> in_doubt_;
  std::set<SalvoKey> closing_;
  History history_;
  Settings settings_;
  std::shared_ptr<const Library> library_ = std::make_shared<Library>();
  Overrides overrides_;
  std::shared_ptr<const ThirdPartyLocks> third_party_locks_ = std::make_shared<ThirdPartyLocks>();
  std::shared_ptr<const Drains> drains_ = std::make_shared<Drains>();
};

}  // namespace fabric::registry
