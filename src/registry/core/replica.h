// Wires a replica's parts to each other, to the log and to the network. Others use it through Registry.
#pragma once

#include <mutex>

#include "base/io/lending_mutex.h"
#include "control/heartbeat.h"
#include "registry/as_run/storage.h"
#include "registry/core/cue_sweeper.h"
#include "registry/core/drain_watch.h"
#include "registry/core/earshot.h"
#include "registry/core/listeners.h"
#include "registry/core/panel_numbering.h"
#include "registry/core/reconciler.h"
#include "registry/core/request_tracker.h"
#include "registry/core/shared_lamps.h"
#include "registry/evidence/absences.h"
#include "registry/evidence/chronicle.h"
#include "registry/evidence/phase_book.h"
#include "registry/evidence/status.h"
#include "registry/planning/loans.h"
#include "registry/planning/overbooking.h"

namespace fabric::as_run {
class Recorder;
}

namespace fabric::registry {

class Replica final : public log::Application {
 public:
  Replica(const Plant& plant, ProcessId self, Io& io, const Clock& clock, const Paths& paths,
          log::Storage& storage, as_run::Options as_run, LocalTime now);
  ~Replica() override;

  void take_edition(const Plant& plant);
  void watch_stalls(const Stalls& stalls) {
    stalls_ = &stalls;
    heartbeat_.report_stalls(stalls);
  }

  // Every way in starts here.
  void wake(LocalTime now);

  void on_control(ProcessId from, std::string_view bytes);
  LocalTime poll();
  std::shared_ptr<const StatusSnapshot> status(bool confirmed, PlantTime asked);

  void fetch_holdings();     // for the preview of a forced recovery
  bool is_gleaning() const;  // those, or a later edition
  std::optional<ProcessId> fuller_replica() const;
  bool holds_later_edition() const;
  bool is_of_another_life() const;
  const std::shared_ptr<KnownUsers>& users() const { return heartbeat_.contacts().users(); }

  void apply(LocalTime now, const log::Committed& committed) override;
  log::SnapshotPieces snapshot() override;
  void restore(LocalTime now, log::Index index, std::span<const std::string> pieces) override;
  void on_leading(LocalTime now, bool leading) override;
  void on_serving(LocalTime now, bool serving) override;

  Plant own_plant;
  std::function<void(LocalTime now, const std::string& record)> adopt;
  std::function<void(LocalTime now, ProcessId from, const pb::Control&)> hear_notice;
  std::function<PlantTime()> last_restart;
  std::function<void()> tidy;
  std::function<void(SharedResult part, bool stops)> tell_regions;
  Context context;
  Chronicle chronicle;
  PhaseBook phases;
  Listeners listeners{context};
  SharedLamps lamps{context};
  std::unique_ptr<as_run::Recorder> recorder;
  LendingMutex library_mutex;
  std::shared_ptr<const Library> library = context.state.library();

 private:
  LocalTime poll_log();
  SteadyTime poll_annex() const;
  void follow_edition();
  void stay();
  Gleanings::LogEnd log_end() const;
  void leave_service();
  void follow_service();
  void hand_over_if_unfit();
  void warn_of_strangers();
  bool may_lead(ProcessId replica) const;
  Nanos round_trip() const;
  void follow_links();
  log::Roster kept_replicas() const;  // of this edition's, by the log's
  bool begin_leaving();
  bool awaits_leavers();
  void on_offer(const std::string& record);

  void glean(ProcessId from, const pb::Report& report);
  void on_holdings(ProcessId from, const pb::Holdings& holdings, bool same_plant);
  void ask_holdings(ProcessId node, bool edition, log::Epoch epoch);
  bool lacks_holdings(ProcessId process) const;
  bool has_ended(const std::string& record) const;
  bool runs_lost_edition() const;
  void add_to_report(pb::Report& report) const;

  bool is_understood(ProcessId from, const pb::Control& message) const;
  void ignore(ProcessId from);
  void on_report(ProcessId from, const pb::Report& report);
  bool has_lost(Era era, Revision revision, SittingId sitting) const;
  void tell_borders(const std::vector<FlowId>* was_absent, ProcessId node);
  void check_history(ProcessId node);
  void on_leaders_hints(ProcessId leader, const pb::Hint& notice);
  void on_request(ProcessId from, const pb::Request& message);
  void on_activation(ProcessId node, const pb::Request& message, SalvoRequest request);

  void pass_on(const std::shared_ptr<const Record>& record) const;
  void replay(std::string_view bytes);
  void follow_replay();
  void on_state_replaced();
  void publish_library();
  void probe(const std::string& name);
  void tally(const pb::Entry& entry, std::size_t changed);

  const Paths& paths_;
  std::vector<WayFigures> ways_ = paths_.measurements().ways;  // by which the log is timed
  std::uint64_t paths_version_ = 0;
  Heartbeat heartbeat_;
  Rush rush_;
  UnderWay under_way_{own_plant, context.reservations};
  Checker checker_{context, under_way_};
  CutScheduler frames_{context};
  Planner planner_{context, under_way_, checker_, frames_, rush_};
  Publisher publisher_{context, rush_};
  Leader leader_{context, under_way_, checker_, frames_, planner_, publisher_};
  Reconciler reconciler_{context, under_way_, frames_, publisher_, leader_};
  PanelNumbering numbering_{context, leader_};
  CueSweeper sweeper_;
  Loans loans_;
  Absences absences_{own_plant, context.evidence, paths_};
  std::shared_ptr<const StatusSnapshot> status_;  // for the reads of this wake-up
  SteadyTime next_log_poll_;
  SteadyTime next_hand_over_;
  Earshot earshot_;
  SteadyTime next_warning_;
  DrainWatch drain_watch_;
  OverbookingWatch overbooking_;
  const Stalls* stalls_ = nullptr;
  SteadyTime next_stalls_;
  std::optional<SteadyTime> tidy_at_;
  bool tidy_again_ = false;
  bool behind_ = false;   // the log holds a later edition, which it has failed to take up
  bool leaving_ = false;  // or one that removes it, and it stays only for as long as its vote is needed
  bool dismissed_ = false;
  bool parting_ = false;  // or one that removes others, whose votes are being ended
  SteadyTime parting_until_;
  std::uint64_t catalog_tried_ = 0;
  SteadyTime next_try_;
  SteadyTime next_ask_;  // for a later edition
  std::optional<SteadyTime> gleaned_at_;
  PlantTime dated_;                       // for the chronicle: it stands still while the time is lost
  std::optional<PlantTime> shared_time_;  // when the last time was founded that had the leader's date
  bool in_service_ = false;
  bool poll_again_ = false;
  bool replayed_ = false;  // an old entry, since the last poll

 public:
  std::multimap<SteadyTime, std::function<void(LocalTime)>> timers;  // looked at every kSettlePeriod at least
  RequestTracker tracker{context, planner_, publisher_, leader_, heartbeat_.contacts()};
};

}  // namespace fabric::registry
