#include "registry/planning/recent_paths.h"

namespace fabric::registry {

bool RecentPaths::carried(Context& context, const Destination& destination, const Route& route) {
  const Paths& present = context.transit.paths();
  context.doubts.follow(context.steady(), present);
  Basis basis{context.plant.edition.number(), present.version(),
              context.doubts.links_just_down(context.steady())};
  if (basis.just_down.empty()) return false;
  if (basis != basis_) {
    basis_ = std::move(basis);
    paths_ = present;
    for (const LinkId link : basis_.just_down) paths_->set_link_up(link, true);
  }
  return std::ranges::all_of(route, [&](FlowId flow) {
    const auto carries = [&](Plane plane) {
      return destination.planes.has(plane) && paths_->upstream(destination.node, whole_flow(flow), plane);
    };
    return flow == kNoFlow || paths_->origin(flow) == destination.node ||
           std::ranges::any_of(kPlanes, carries);
  });
}

}  // namespace fabric::registry
