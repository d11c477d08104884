#include "registry/core/node_reports.h"

#include "control/timing.h"

namespace fabric::registry {

bool NodeReports::is_current(ProcessId node) const {
  return context_.evidence.age(node) <= timing::kContact && context_.evidence.of(node).era == context_.era();
}

ReportedTake NodeReports::of(DestinationId destination, const Take& take) const {
  const ReportedTake reported =
      context_.evidence.takes().of(context_.plant, context_.era(), destination, take);
  return reported.state == TakeState::accepted ? hearsay_.of(destination, take) : reported;
}

bool NodeReports::has_ever_aired(DestinationId destination, const Take& take) const {
  return context_.evidence.takes().has_ever_aired(context_.plant, context_.era(), destination, take) ||
         has_aired(hearsay_.of(destination, take).state);
}

}  // namespace fabric::registry
