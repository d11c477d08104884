// What one entry does to takes that are on timelines already, and to their records.
#pragma once

#include "registry/state/drafts.h"
#include "registry/state/schedule.h"
#include "registry/state/settings.h"
#include "registry/state/stored.pb.h"
#include "registry/state/take_reports.h"

namespace fabric::registry {

class Translation;

using Changed = std::vector<DestinationId>;  // those whose timelines did
using LostTakes = std::vector<pb::Unadopted::LostTake>;

// Entries of this format keep its rules for picks, which differ from today's wherever it is named.
inline constexpr std::uint32_t kFirstFormatOfPicks = 6;

// Each public call is one whole change, and keeps the record and the timelines in step.
class TakeChanges {
 public:
  TakeChanges(Schedule& schedule, History& history, Settings& settings, std::set<SalvoKey>& closing,
              Revision revision, std::uint32_t format)
      : schedule_(schedule),
        history_(history),
        settings_(settings),
        closing_(closing),
        revision_(revision),
        has_first_pick_rules_(format == kFirstFormatOfPicks) {}

  Changed amend(const pb::AmendEntry& entry);
  Changed settle(const pb::SettleEntry& entry);
  void abandon_removed(std::span<const DestinationId> destinations, PlantTime gone_by);
  void withdraw_unheard(DestinationId removed, PlantTime gone_by);  // before it is abandoned

  // In take_adoption.cpp. The salvos are on record already.
  Changed adopt(const pb::AdoptEntry& entry, const pb::Unadopted& node, const LostTakes& locked_out,
                PlantTime now);
  void restore(SalvoKey key, std::span<const RouteRequest> routes, const std::set<SalvoKey>& spared);
  Changed put_off(SalvoKey restore, FrameNumber frame, PlantTime time);  // of which no node has heard

  // In take_stops.cpp.
  Changed cancel(const pb::CancelEntry& entry);
  void stop_rest_of_cues(std::span<const DestinationId> removed, PlantTime now);  // `removed` is sorted
  void stop_sourceless(const Translation& translation, PlantTime now);

  // In take_locks.cpp. Each is given the destinations whose locks the entry has just changed.
  Changed stop_for(const pb::Lock& lock, const pb::SalvoEntry& entry, SalvoResult& result, Changed locked,
                   const LostTakes& locked_out);
  Changed release(Changed unlocked, PlantTime since);

 private:
  // The entry of a take that has been withdrawn, until `commit` closes all the gaps in its timeline at once.
  static constexpr Revision kGap = 0;

  class Adoption;
  class Locking;

  void pick(const pb::AmendEntry::Picked& picked, Record& record);
  void end_taken_over(DestinationId destination, Timeline& timeline);
  void end(SalvoKey key, RouteResult& route, ReportedTake reported);
  void note_aired(DestinationId destination, SalvoKey key);
  // In take_supports.cpp.
  struct Support {
    std::uint32_t place = 0;  // of a route whose take is under way
    SalvoKey of = 0;          // the salvo that passed a lock by it
  };
  std::vector<Support> supports_of(const Record& salvo) const;
  void stop_unsupported(const Record& salvo, std::span<const Support> supports);

  void confirm(SalvoKey key, const pb::TakeReport& report);
  void abandon(DestinationId destination, const Take& take, PlantTime gone_by, std::string_view cause);
  void abandon(DestinationId destination, const Withdrawal& withdrawal);
  void end_yielding(DestinationId destination, const Flows& played);
  Changed commit();

  bool stand_in_for(const pb::Unadopted::LostTake& lost);
  void cancel_for(const Record& restore, DestinationId destination, bool is_left,
                  const std::set<SalvoKey>& spared = {});
  void add_take_of(SalvoKey restore, DestinationId destination, const Flows& flows, const StreamTags& tags);
  void stop_if_rejected(DestinationId destination, SalvoKey key);
  void stop_take(DestinationId destination, SalvoKey key, const std::string& cause, bool near);

  void cancel_part(const pb::CancelEntry& entry, Record& record, const std::string& cause);
  void stop(Record& record, RouteResult& route, const std::string& cause, bool near);
  void withdraw(const Record& record, RouteResult& route, const std::string& cause);
  void set_closing(const Record& record, RouteResult& route, bool closing);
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
  bool has_first_pick_rules_;
  Drafts drafts_{history_};
  Changed changed_;
  std::optional<Settings::BySalvo> settings_by_salvo_;  // made when it is first needed
  bool has_gaps_ = false;
};

}  // namespace fabric::registry
