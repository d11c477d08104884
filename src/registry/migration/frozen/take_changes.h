// What one entry does to takes that are on timelines already, and to their records.
#pragma once

#include "registry/migration/frozen/drafts.h"
#include "registry/migration/frozen/schedule.h"
#include "registry/migration/frozen/settings.h"
#include "registry/migration/frozen/stored.pb.h"

namespace fabric::frozen {

using Changed = std::vector<DestinationId>;  // those whose timelines did

// What a node played at one time.
struct Playing {
  std::map<DestinationId, Flows> routes;
  PlantTime as_of;
  std::set<std::pair<DestinationId, Revision>>
      kept;  // takes, by entry, that stay though they were due by then
};

// Each public call is one whole change, and keeps the record and the timelines in step.
class TakeChanges {
 public:
  TakeChanges(Schedule& schedule, History& history, Settings& settings, std::set<SalvoKey>& closing,
              Revision revision, std::uint32_t rules)
      : schedule_(schedule),
        history_(history),
        settings_(settings),
        closing_(closing),
        revision_(revision),
        rules_(rules) {}

  Changed amend(const pb::AmendEntry& entry);
  Changed settle(const pb::SettleEntry& entry);
  void abandon_removed(std::span<const DestinationId> destinations, PlantTime gone_by);
  void rebase(const Playing& playing);  // see State
  // The same by an entry, after which the takes of entries later than `recovered` stay too.
  Changed adopt(const Playing& playing, Revision recovered);

  // In take_stops.cpp.
  Changed cancel(const pb::CancelEntry& entry);
  Changed stop_for(const pb::Lock& lock, const pb::SalvoEntry& entry, SalvoResult& result);

  // In take_restatements.cpp.
  Changed follow_takes(std::span<const DestinationId> locked, SalvoResult& added);  // just now, to these
  Changed unbar(const SalvoResult& unlock);

 private:
  void rebase(DestinationId destination, const Playing& playing, Revision recovered);
  // The entry of a take that has been withdrawn, until `commit` closes all the gaps in its timeline at once.
  static constexpr Revision kGap = 0;

  // A take that waits for one of a lock's destinations.
  struct Waiting {
    SalvoKey key = 0;
    DestinationId destination = kNoDestination;
    std::string_view name;  // of a third party
    std::uint32_t lock_route = 0;
    std::uint32_t likely_place = 0;  // among its salvo's routes

    auto which() const { return std::tuple(key, destination, name); }
  };

  void confirm(SalvoKey key, const pb::TakeReport& report);
  void abandon(DestinationId destination, const Take& take, PlantTime gone_by, std::string_view cause);
  void abandon(DestinationId destination, const Withdrawal& withdrawal);
  Changed commit();

  std::vector<Waiting> find_waiting(const pb::SalvoEntry& entry, const SalvoResult& lock) const;  // sorted
  void cancel_part(const pb::CancelEntry& entry, Record& record, const std::string& cause);
  void stop(Record& record, RouteResult& route, const std::string& cause, bool near);
  void withdraw(const Record& record, RouteResult& route, const std::string& cause);
  void set_closing(const Record& record, RouteResult& route, bool closing);
  void stop_false_restatements();
  void stop_false_restatements(DestinationId destination);
  void spoil(Record& record, RouteResult& route, bool by_lock);
  void note_cut_through(DestinationId destination, SalvoKey salvo);
  void assume_cut(DestinationId destination, SalvoKey salvo);
  void name_spoilt_by_cuts();
  void withdraw_barred(const pb::AmendEntry& entry, Record& record);
  void set_barred(DestinationId destination, std::size_t take, bool barred);
  void set_rests(DestinationId destination, std::size_t take, bool rests);
  void name_spoilt(SalvoResult& cause);
  void name_spoilt_in_locks(const Record& withdrawn);
  void withdraw_closing(const pb::AmendEntry& entry, Record& record);
  void stop_for_refusal(const pb::AmendEntry& entry, Record& record);
  std::string cause_for_all(const RouteResult& stopped, const std::string& cause) const;
  void drop_settings_if_void(Record& record, const std::string& cause = "its routes were stopped");
  void drop_activations(const Record& record, DestinationId destination);
  void drop_setting(Record& record, const SettingPtr& setting, const std::string& cause);
  void update_locks(std::span<Record* const> salvos);

  // Calls `change(timeline, take)` if the timeline has a take from `entry`. Its node is then to be told.
  template <class Change>
  void change_take(const RouteResult& route, Revision entry, Change change) {
    const Take* take = schedule_.find(route, entry);
    if (take == nullptr) return;
    const std::ptrdiff_t at = take - schedule_[route.destination].takes.data();
    schedule_.edit(route.destination, [&](Timeline& timeline) {
      change(timeline, timeline.takes.begin() + at);
      timeline.revision = revision_;
    });
    changed_.push_back(route.destination);
  }

  Schedule& schedule_;
  History& history_;
  Settings& settings_;
  std::set<SalvoKey>& closing_;  // salvos with a take in that state
  Revision revision_;
  std::uint32_t rules_;
  Drafts drafts_{history_};
  Changed changed_;
  std::optional<Settings::BySalvo> settings_by_salvo_;      // made when it is first needed
  std::vector<std::pair<DestinationId, Stoppage>> spoilt_;  // restatements that have become false
  std::map<DestinationId, SalvoKey> cut_through_;           // the lock whose closing take has just cut
  std::set<DestinationId> left_to_node_;                    // those of them where it is only taken to have
  PlantTime leader_started_;                                // from a cancel or lock
  bool has_gaps_ = false;
  bool follows_lock_ = false;  // so a salvo that is spoilt goes whole
  bool takes_away_ = false;    // a cancel, lock or amendment, which puts no new source on any destination
};

}  // namespace fabric::frozen
