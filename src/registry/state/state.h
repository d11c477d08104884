// What the log's entries add up to. It depends on nothing else, not even on this replica's plant file.
#pragma once

#include <set>

#include "registry/log/log.h"
#include "registry/state/bookings.h"
#include "registry/state/enrolment.h"
#include "registry/state/input_flows.h"
#include "registry/state/library.h"
#include "registry/state/locks.h"
#include "registry/state/panel_numbers.h"
#include "registry/state/take_changes.h"

namespace fabric::registry {

// Every entry and snapshot states this. It names both their layout and the rules by which an entry applies,
// so raise it in any release that changes either. A replica stops at a later one, since it would otherwise
// come to differ from the others unseen.
inline constexpr std::uint32_t kStoredFormat = 7;

// Formats since this one have only added fields, and an entry without them applies as it always did. So a new
// rule must hang on a new field, or on the entry's format. Earlier formats are for registry/migration.
inline constexpr std::uint32_t kFirstLiveFormat = 3;

constexpr bool is_live_format(std::uint32_t format) {
  return kFirstLiveFormat <= format && format <= kStoredFormat;
}

// The processes that are out of service for maintenance.
struct Drains {
  Revision revision = 0;  // of the last entry that changed them
  std::set<std::string> names;
  Revision last_drain = 0;  // of the last that added a name; it counts only while there are any
};

using UnadoptedNodes = std::map<std::string, pb::Unadopted>;  // by name

class State {
 public:
  explicit State(HistoryLimits limits = {}) : limits_(limits), history_(limits) {}

  // Returns the destinations whose timelines changed. Throws FormatError.
  std::vector<DestinationId> apply(const pb::Entry& entry);

  // In state_recovery.cpp. Outside the log, for a new epoch's first state.
  void await_adoption(const std::string& node, const pb::Unadopted::Log& recovered);
  // Any user may have sent a later one that is lost, and an undo must not pass over that.
  void forget_last_salvos() { history_.forget_lasts(); }
  void lift_drain(const std::string& process) { apply_undrain({process}); }
  void note_relocked(std::span<const DestinationId> destinations);
  // Cancels every take that waits, but those of the `spared` salvos, and puts these routes on by one salvo.
  void restore_routes(pb::Unadopted::Restore restore, std::vector<RouteRequest> routes,
                      const std::set<DestinationId>& left, const std::set<SalvoKey>& spared = {});

  void note_override(const SalvoResult& by, const RouteResult& route, const pb::Lock& lock);
  void set_lock(DestinationId destination, std::shared_ptr<const pb::Lock> lock);
  void set_locks(ThirdPartyLocks locks) {
    third_party_locks_ = std::make_shared<const ThirdPartyLocks>(std::move(locks));
  }
  void set_library(Library library) { library_ = std::make_shared<const Library>(std::move(library)); }
  void restore_library(Library library);  // from a backup, which may be of another log
  void restore_users(const pb::Users& restored, PlantTime now) { merge_users(users_, restored, now); }
  void set_bookings(Bookings bookings) { bookings_ = std::make_shared<const Bookings>(std::move(bookings)); }
  void set_numbered(NumberedNames names) {
    numbered_ = std::make_shared<const NumberedNames>(std::move(names));
  }
  void set_settings(Settings settings, PlantTime now);
  void skip_revision() { ++revision_; }  // so that what is edited next is newer than the last entry

  log::SnapshotPieces snapshot();
  void restore(std::span<const std::string> pieces);

  Revision revision() const { return revision_; }
  std::uint64_t lineage() const { return lineage_; }
  const pb::Naming& naming() const { return naming_; }
  std::uint64_t catalog_digest() const { return schedule_.catalog_digest(); }  // 0 while nothing is stored
  const Catalog& catalog() const { return *schedule_.catalog(); }
  const std::shared_ptr<const Catalog>& shared_catalog() const { return schedule_.catalog(); }

  std::size_t destinations() const { return schedule_.size(); }
  std::size_t flows() const { return schedule_.flows(); }

  const Timeline& timeline(DestinationId destination) const { return schedule_[destination]; }
  void prefetch_for(DestinationId destination) const { schedule_.prefetch_for(destination); }
  void prefetch_takes(DestinationId destination) const { schedule_.prefetch_takes(destination); }
  Timelines freeze_timelines() { return schedule_.freeze(); }
  const DestinationSet& busy() const { return schedule_.busy(); }
  const std::set<DestinationId>& in_doubt() const { return schedule_.in_doubt(); }
  const std::set<SalvoKey>& closing() const { return closing_; }  // salvos with a take in that state
  const UnadoptedNodes& unadopted() const { return unadopted_; }
  std::shared_ptr<const Record> unsent_restore() const;  // its salvo, until any node has been adopted
  bool may_be_ahead(const std::string& node) const;      // it is one of those, and entries may have been lost
  const History& history() const { return history_; }
  const Settings& settings() const { return settings_; }
  const std::shared_ptr<const Library>& library() const { return library_; }
  const UsersPtr& users() const { return users_; }
  const BookingsPtr& bookings() const { return bookings_; }
  const std::shared_ptr<const Drains>& drains() const { return drains_; }
  const std::shared_ptr<const ThirdPartyLocks>& third_party_locks() const { return third_party_locks_; }
  const std::shared_ptr<const NumberedNames>& numbered() const { return numbered_; }
  History::Records freeze_records() { return history_.freeze_records(); }
  Overrides freeze_overrides() { return overrides_.freeze(); }

 private:
  TakeChanges takes() { return {schedule_, history_, settings_, closing_, revision_, format_}; }

  Changed apply_catalog(const pb::CatalogEntry& entry, PlantTime made);
  Changed apply_salvo(const pb::SalvoEntry& entry);

  // In state_recovery.cpp.
  Changed apply_adoption(const pb::AdoptEntry& entry, PlantTime made);
  Changed send_restore(const pb::AdoptEntry& entry);
  void put_off_inputs(PlantTime restored, Nanos delay);
  void keep_for_unadopted(const pb::CancelEntry& cancel);
  pb::Unadopted* unadopted_of(DestinationId destination);
  void note_relock(DestinationId destination, const pb::Lock& by, const pb::SalvoEntry& entry);
  void judge_relocks(pb::Unadopted& node, const pb::Timeline& held);
  void note_lost_takes(const pb::Record& heading, bool notes_copied);
  LostTakes locked_out() const;
  Record& put_heading(const pb::Record& heading);
  void redate(Record& record, const pb::Result& held) const;
  void note_unseen_overrides(const pb::Unadopted& node, std::span<const DestinationId> adopted);

  bool waits(const Record& record, PlantTime now) const;
  void insert_in_order(Timeline& timeline, Take take, PlantTime named) const;
  std::uint16_t notice_of(const pb::SalvoEntry& entry, DestinationId destination, FrameNumber place) const;
  Changed add_takes(const pb::SalvoEntry& entry, Record& record);
  Changed apply_edit(const pb::SalvoEntry& entry, SalvoResult& result);
  Changed apply_locks(const pb::SalvoEntry& entry, SalvoResult& result);

  // In state_streams.cpp.
  TagsByKey input_tags() const;
  void tag_routes(const TagsByKey& inputs, Changed& changed);

  // Each returns any refusal.
  std::string apply_save(const ask::Save& save, const SalvoResult& result, bool large_library);
  std::string apply_acknowledge(const SalvoResult& result);
  std::string apply_erase(const ask::Erase& erase);
  std::string apply_drain(const ask::Drain& drain);
  std::string apply_undrain(const ask::Undrain& undrain);
  std::string apply_edition(const ask::NewEdition& edition, const pb::SalvoEntry& entry, Changed& changed);

  void clear_settings(const Catalog& before, const Catalog::Next* edition,
                      PlantTime now);  // null: ids do not stay
  void note_called_off(const std::vector<SettingPtr>& before, PlantTime now, const std::string& cause);
  using Retimed = std::vector<std::pair<DestinationId, FrameNumber>>;  // and the frame that each moves from
  std::optional<Retimed> find_retimed(const Catalog::Next& next,
                                      PlantTime now) const;  // nothing if it is too late
  void keep_instants(const Retimed& retimed, Changed& changed);
  void forget_drains();  // of processes that are gone
  void forget_removed(const Catalog& before, const Catalog::Next& edition);
  bool pass_lock(const pb::Lock* held, const pb::Intent& intent, const SalvoResult& result,
                 RouteResult& route);

  HistoryLimits limits_;
  Revision revision_ = 0;
  std::uint32_t format_ = kStoredFormat;  // of the entry that is being applied
  std::uint64_t lineage_ = 0;
  pb::Naming naming_;
  Schedule schedule_;
  std::set<SalvoKey> closing_;
  History history_;
  Settings settings_;
  std::shared_ptr<const Library> library_ = std::make_shared<Library>();
  UsersPtr users_ = std::make_shared<pb::Users>();
  BookingsPtr bookings_ = std::make_shared<Bookings>();
  Overrides overrides_;
  UnadoptedNodes unadopted_;
  std::shared_ptr<const ThirdPartyLocks> third_party_locks_ = std::make_shared<ThirdPartyLocks>();
  std::shared_ptr<const NumberedNames> numbered_ = std::make_shared<NumberedNames>();
  std::shared_ptr<const Drains> drains_ = std::make_shared<Drains>();
};

}  // namespace fabric::registry
