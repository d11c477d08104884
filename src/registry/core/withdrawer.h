// Sees a cancel or a lock through: each take that it stopped either cut, or ends withdrawn and confirmed.
#pragma once

#include "registry/core/settler.h"

namespace fabric::registry {

class Withdrawer {
 public:
  Withdrawer(Context& context, CutScheduler& frames, Publisher& publisher, Leader& leader,
             NodeReports& reports, Amendments& amendments, PendingStops& stops, Settler& settler,
             const StrandedTakes& stranded)
      : context_(context),
        frames_(frames),
        publisher_(publisher),
        leader_(leader),
        reports_(reports),
        amendments_(amendments),
        stops_(stops),
        settler_(settler),
        stranded_(stranded) {}

  void close_takes();
  void confirm_cancels(const std::function<void()>& look_again);
  bool is_waiting() const { return !closings_.empty(); }
  void forget() {
    closings_.clear();
    stops_.forget_undecided();
  }

 private:
  static constexpr int kMaxReportsAtOnce = 2'000;  // in one entry
  static constexpr std::size_t kConfirmationsAtOnce = 4'096;

  void close_takes(const Record& salvo, SteadyTime& awaited_since, std::set<ProcessId>& awaited);
  bool aired_before_its_locks(const Record& salvo) const;
  bool can_wait_whole(const Record& salvo) const;
  void hold_supported(DestinationId id, const Take& undecided);
  bool is_still_stoppable(const Record& salvo, std::vector<DestinationId> stopped);

  Context& context_;
  CutScheduler& frames_;
  Publisher& publisher_;
  Leader& leader_;
  NodeReports& reports_;
  Amendments& amendments_;
  PendingStops& stops_;
  Settler& settler_;
  const StrandedTakes& stranded_;
  std::map<SalvoKey, SteadyTime> closings_;                     // since when each has waited for its nodes
  std::set<std::pair<SalvoKey, DestinationId>> left_stranded_;  // they must not cut when their frames return
  SteadyTime next_probe_;
  std::set<DestinationId> confirming_;
  std::size_t confirmations_ = 0;  // for those
};

}  // namespace fabric::registry
