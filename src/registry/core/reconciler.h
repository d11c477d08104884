// The leader's answers to what nodes report. It runs the parts that reschedule, withdraw and settle takes,
// and brings a node that plays something else back into step with the log.
#pragma once

#include "registry/core/adopter.h"
#include "registry/core/rescheduler.h"
#include "registry/core/withdrawer.h"

namespace fabric::registry {

class Reconciler {
 public:
  Reconciler(Context& context, const UnderWay& under_way, CutScheduler& frames, Publisher& publisher,
             Leader& leader)
      : context_(context),
        frames_(frames),
        leader_(leader),
        stops_(context, under_way, leader),
        rescheduler_(context, frames, publisher, reports_, amendments_, stops_),
        settler_(context, under_way, frames, leader, reports_, amendments_, stops_, stranded_),
        withdrawer_(context, frames, publisher, leader, reports_, amendments_, stops_, settler_, stranded_) {
    leader.set_back.is_out_of_order = [this, &under_way](DestinationId id) {
      return stranded_.is_out_of_order(id, under_way.is_changing(id));
    };
    leader.set_back.may_have_aired = std::bind_front(&StrandedTakes::may_have_aired, &stranded_);
  }

  void on_news() { news_ = true; }
  void on_hearsay(ProcessId replica, const pb::Hearsay& message) {
    reports_.hearsay().on_message(replica, message);
    on_news();
  }
  bool wants_copy_of(ProcessId node) const { return adopter_.wants_copy_of(node); }
  SteadyTime poll();

 private:
  bool reorders(DestinationId id);
  void repair();

  Context& context_;
  CutScheduler& frames_;
  Leader& leader_;
  NodeReports reports_{context_};
  Amendments amendments_{leader_};
  PendingStops stops_;
  StrandedTakes stranded_{context_, frames_, reports_, amendments_, stops_};
  Adopter adopter_{context_, frames_, leader_};
  Rescheduler rescheduler_;
  Settler settler_;
  Withdrawer withdrawer_;
  bool news_ = false;
  bool repairing_ = false;
};

}  // namespace fabric::registry
