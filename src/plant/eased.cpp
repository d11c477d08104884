#include "plant/eased.h"

#include <algorithm>

namespace fabric {

Transits eased(const Paths& paths, const Destination& destination, const Transits& measured, Nanos leeway) {
  Transits found{.flow = measured.flow};
  for (const Plane plane : kPlanes) {
    if (!measured.in_plane[static_cast<int>(plane)]) continue;
    Nanos saved = std::min(paths.lean(paths.origin(measured.flow)).captures_late, leeway) +
                  std::min(paths.lean(destination.node).outputs_early, leeway);
    for (const Port& port : paths.path(destination.node, measured.flow, plane))
      saved += std::clamp(paths.figures_in(port).excess, 0ns, leeway);
    found.in_plane[static_cast<int>(plane)] = *measured.in_plane[static_cast<int>(plane)] - saved;
  }
  return found;
}

}  // namespace fabric
