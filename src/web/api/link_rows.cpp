#include "web/api/link_rows.h"

#include "plant/timing.h"

namespace fabric::api {

std::vector<LinkRow> link_rows(const Plant& plant, const Measurements& measured) {
  Paths paths(plant);
  paths.set_measurements(measured);
  std::vector<LinkRow> rows;
  for (const Process& process : plant.processes) {
    for (const Port& port : process.ports) {
      if (plant.links[port.link].removed) continue;
      const LinkTiming timing = inbound(plant, paths.measured(port));
      const WayFigures& figures = paths.figures_in(port);
      rows.push_back({port.link, plant.processes[port.peer].name, process.name, timing.steady,
                      std::max(timing.spread, figures.jitter), figures});
    }
  }
  return rows;
}

}  // namespace fabric::api
