// Gives takes that missed a new frame, or fails them if their media stays away.
#pragma once

#include "registry/core/amendments.h"
#include "registry/core/node_reports.h"
#include "registry/core/pending_stops.h"

namespace fabric::registry {

class Rescheduler {
 public:
  Rescheduler(Context& context, CutScheduler& frames, Publisher& publisher, const NodeReports& reports,
              Amendments& amendments, const PendingStops& stops)
      : context_(context),
        frames_(frames),
        publisher_(publisher),
        reports_(reports),
        amendments_(amendments),
        stops_(stops) {}

  void reschedule_misses();
  bool is_waiting() const { return !gatherings_.empty(); }
  void forget() { gatherings_.clear(); }

 private:
  using Misses = std::map<DestinationId, const pb::TakeReport*>;
  struct Gathering {
    SteadyTime began;
    SteadyTime next_probe;
  };

  Nanos patience(FlowId flow, const Destination& destination) const;  // with a take that lacks it
  bool is_present(FlowId flow) const;                                 // as far as its own node has said
  std::vector<std::pair<SalvoKey, Misses>> open_misses() const;       // those that have waited longest first
  std::set<ProcessId> unheard(const Record& salvo, const Misses& misses) const;
  std::vector<DestinationId> overtaken(const Record& salvo) const;
  bool awaits_withdrawal(const Record& salvo) const;
  PlantTime named_for_others(const Record& salvo) const;
  void amend(const Record& salvo, const Misses& misses);

  Context& context_;
  CutScheduler& frames_;
  Publisher& publisher_;
  const NodeReports& reports_;
  Amendments& amendments_;
  const PendingStops& stops_;
  std::map<SalvoKey, Gathering> gatherings_;
  SteadyTime next_look_;
};

}  // namespace fabric::registry
