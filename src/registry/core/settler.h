// Folds the takes that are over into their timelines' bases.
#pragma once

#include "registry/core/stranded_takes.h"

namespace fabric::registry {

class Settler {
 public:
  Settler(Context& context, const UnderWay& under_way, CutScheduler& frames, Leader& leader,
          NodeReports& reports, const Amendments& amendments, const PendingStops& stops,
          const StrandedTakes& stranded)
      : context_(context),
        under_way_(under_way),
        frames_(frames),
        leader_(leader),
        reports_(reports),
        amendments_(amendments),
        stops_(stops),
        stranded_(stranded) {}

  SteadyTime poll() {
    if (context_.steady() >= next_settle_) settle();
    return next_settle_;
  }
  void hurry() { next_settle_ = {}; }
  std::span<const Take> finished_takes(DestinationId id) const;

 private:
  void settle();
  bool is_date_news() const;
  bool has_come_due_unheard(DestinationId id) const;
  void note_aired(DestinationId id, std::size_t finished, pb::SettleEntry& entry) const;
  void inquire_if_silent(DestinationId id);

  Context& context_;
  const UnderWay& under_way_;
  CutScheduler& frames_;
  Leader& leader_;
  NodeReports& reports_;
  const Amendments& amendments_;
  const PendingStops& stops_;
  const StrandedTakes& stranded_;
  int settling_ = 0;  // entries
  DestinationId settle_from_ = 0;
  SteadyTime next_settle_;
};

}  // namespace fabric::registry
