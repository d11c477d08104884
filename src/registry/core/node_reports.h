// What the leader knows of takes at their nodes: from those, or else from the other replicas.
#pragma once

#include "registry/core/hearsay.h"

namespace fabric::registry {

class NodeReports {
 public:
  // How soon a node is asked again, or its answer looked for. It is well within a frame at any rate.
  static constexpr Nanos kProbeRepeat = 10ms;

  explicit NodeReports(Context& context) : context_(context) {}

  bool is_current(ProcessId node) const;  // its last report is fresh, and of this log
  ReportedTake of(DestinationId destination, const Take& take) const;
  bool has_ever_aired(DestinationId destination, const Take& take) const;
  Hearsay& hearsay() { return hearsay_; }

 private:
  Context& context_;
  Hearsay hearsay_{context_};
};

}  // namespace fabric::registry
