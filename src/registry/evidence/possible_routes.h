// What one destination may be playing, now or later. That is more than the log wants of it: its node may fire
// a take whose cancel it has not heard, and plays that until it is put back. A verdict must hold for all of
// it.
#pragma once

#include "control/observation.h"
#include "registry/state/take_reports.h"

namespace fabric::registry {

// A view, which is whole only if the node's standing is `known`.
struct PossibleRoutes {
  const Plant& plant;
  DestinationId destination;
  const Timeline& timeline;
  const TakeReports& reports;
  const Observation& seen;

  bool is_astray() const;  // it is known to have fired a withdrawn take, and is not yet put back

  // The flows that it may have on air by then against the log's will, with kKeepFlow on the other levels.
  std::vector<Flows> strays(PlantTime by = PlantTime::max()) const;

  // Every whole route with any source: as it stands, after each take that waits, with each of those, and on
  // each fallback.
  std::vector<Route> all() const;
};

}  // namespace fabric::registry
