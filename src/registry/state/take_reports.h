// What nodes have said of their takes. Copies are cheap, and any thread may read one.
#pragma once

#include <boost/container/flat_map.hpp>

#include "control/control.pb.h"
#include "control/timeline.h"

namespace fabric::registry {

// A take's state at its node, as far as this replica knows.
struct ReportedTake {
  TakeState state = TakeState::accepted;
  const pb::TakeReport* report = nullptr;  // null where the node's silence says it

  bool aired_on(std::size_t level) const;  // one that the take sets
};

class TakeReports {
 public:
  // From one node's latest report.
  struct OfNode {
    Era era;
    Revision revision = 0;
    PlantTime decided_through;
    PlantTime passed;  // when the latest frame was due on which one of `takes` cut or missed
    boost::container::flat_map<std::pair<DestinationId, SalvoKey>, pb::TakeReport> takes;
    std::vector<pb::Stray> strays;
    boost::container::flat_map<DestinationId, Revision> set_aside;  // it has these timelines only as of then
  };
  using Nodes = boost::container::flat_map<ProcessId, std::shared_ptr<const OfNode>>;

  void hear(const Plant& plant, ProcessId from, const pb::Report& report);
  void repeat(ProcessId node, pb::Report& report) const;  // what was last heard, but for strays
  void forget(ProcessId node) {
    nodes_.erase(node);
    troubled_.erase(node);
    before_restart_.erase(node);
  }
  void forget_removed(const Plant& plant);

  const Nodes& nodes() const { return nodes_; }
  const Nodes& troubled() const { return troubled_; }  // those with misses, strays or timelines set aside

  PlantTime passed_by(ProcessId node) const;  // see OfNode
  bool is_due_again(ProcessId node, DestinationId destination, SalvoKey key) const;
  bool is_astray(const Plant& plant, DestinationId destination) const;  // and awaits a put-back

  // Whether its node says that it has missed the take, or waits with it for a new frame. Once that frame
  // `has_come`, only a miss of it counts: word of the cut may be 0.2 s behind.
  bool has_yet_to_cut(const Plant& plant, DestinationId destination, const Take& take, bool has_come) const;

  // `accepted` until the node has said what became of the frame that is named now.
  ReportedTake of(const Plant& plant, Era era, DestinationId destination, const Take& take) const;

  // Whether the node has said that it aired, though it may have restarted since.
  bool has_ever_aired(const Plant& plant, Era era, DestinationId destination, const Take& take) const;

  // `withdrawn` until the node has heard of it.
  ReportedTake of(const Plant& plant, Era era, DestinationId destination, const Withdrawal& withdrawal) const;

 private:
  static const OfNode* since(const Nodes& nodes, ProcessId node, DestinationId destination, Era era,
                             Revision entry);
  static bool is_gone(const Nodes& nodes, ProcessId twin, ProcessId other);
  static ReportedTake said_by(const OfNode* said, const Plant& plant, DestinationId destination,
                              const Take& take);
  ReportedTake said_by(ProcessId node, Era era, DestinationId destination,
                       const Withdrawal& withdrawal) const;
  static ReportedTake of(const Nodes& nodes, const Plant& plant, Era era, DestinationId destination,
                         const Take& take);

  Nodes nodes_;
  Nodes troubled_;
  Nodes before_restart_;
};

}  // namespace fabric::registry
