// The leader's answers to what nodes report: new frames for takes that missed, the end of those that
// fired, and whether those that were cancelled were stopped.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "registry/core/hearsay.h"
#include "registry/core/leader.h"

namespace fabric::registry {

class Reconciler {
 public:
  Reconciler(Context& context, const UnderWay& under_way, CutScheduler& frames, Publisher& publisher,
             Leader& leader)
      : context_(context), under_way_(under_way), frames_(frames), publisher_(publisher), leader_(leader) {}

  void on_news() { news_ = true; }
  void on_hearsay(ProcessId replica, const pb::Hearsay& message) {
    hearsay_.on_message(replica, message);
    on_news();
  }
  SteadyTime poll();

 private:
  static constexpr Nanos kProbeRepeat = 10ms;
  static constexpr int kMaxReportsAtOnce = 2'000;  // in one entry
  static constexpr std::size_t kConfirmationsAtOnce = 4'096;

  static constexpr std::size_t kMostAmending = 32;  // salvos, at once

  using Misses = std::map<DestinationId, const pb::TakeReport*>;
  struct Gathering {
    SteadyTime began;
    SteadyTime next_probe;
  };

  bool is_current(ProcessId node) const;
  bool is_stranded(DestinationId destination, const Take& take) const;  // at once, before the time went back
  bool is_present(FlowId flow) const;                                   // as far as its own node has said
  std::vector<std::pair<SalvoKey, Misses>> open_misses() const;  // those that have waited longest first
  void reschedule_misses();
  std::set<ProcessId> unheard(const Record& salvo, const Misses& misses) const;
  ReportedTake reported_on(DestinationId destination, const Take& take) const;
  bool is_stopping(const Record& salvo) const;
  std::vector<DestinationId> overtaken(const Record& salvo) const;
  bool awaits_withdrawal(const Record& salvo) const;
  PlantTime named_for_others(const Record& salvo) const;
  void amend(const Record& salvo, const Misses& misses);
  void fail_takes_set_aside();
  std::vector<SalvoKey> takes_in_the_way(DestinationId destination, Revision known,
                                         const LatestReport::Lag& lag) const;
  void propose_amend(pb::Entry& entry);
  void close_takes();
  void close_takes(const Record& salvo, SteadyTime& awaited_since, std::set<ProcessId>& awaited);
  bool is_still_stoppable(const Record& salvo, std::vector<DestinationId> stopped);
  bool may_be_recalled(SalvoKey key) const;
  boost::unordered_flat_set<SalvoKey> find_met_by_locks() const;
  void confirm_cancels();
  void repair();
  void adopt();
  bool has_been_due(DestinationId destination, const Take& take) const;
  void follow_time();
  void look_for_stranded();
  void set_settings_back();
  void bring_forward(SalvoKey key, const std::vector<DestinationId>& destinations);
  void settle();
  void inquire_if_silent(DestinationId destination);
  std::span<const Take> finished_takes(DestinationId destination) const;

  Context& context_;
  const UnderWay& under_way_;
  CutScheduler& frames_;
  Publisher& publisher_;
  Leader& leader_;
  Hearsay hearsay_{context_};
  mutable std::optional<boost::unordered_flat_set<SalvoKey>> met_by_locks_;  // worked out once in a poll
  bool news_ = false;
  std::map<SalvoKey, Gathering> gatherings_;
  std::map<SalvoKey, SteadyTime> closings_;  // since when each has waited for its nodes
  std::set<SalvoKey> undecided_;             // those of them that may yet be withdrawn whole
  SteadyTime next_probe_;
  SteadyTime next_look_;  // at misses
  std::set<SalvoKey> amending_;
  std::set<DestinationId> confirming_;
  std::size_t confirmations_ = 0;  // for those
  bool repairing_ = false;
  std::set<ProcessId> adopting_;
  int settling_ = 0;  // entries
  DestinationId settle_from_ = 0;
  SteadyTime next_settle_;
  PlantTime last_time_;
  PlantTime gone_back_from_;
  bool may_be_stranded_ = true;
  std::optional<SteadyTime> stranded_since_;
  SteadyTime next_search_;
};

}  // namespace fabric::registry
