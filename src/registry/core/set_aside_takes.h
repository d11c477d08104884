// Takes that cannot cut because their nodes are still on an earlier edition of the plant.
#pragma once

#include "registry/core/amendments.h"
#include "registry/core/node_reports.h"

namespace fabric::registry {

void fail_takes_set_aside(const Context& context, const NodeReports& reports, Amendments& amendments);

}  // namespace fabric::registry
