#include "registry/admission/added_links.h"

#include <utility>

#include "plant/readiness.h"

namespace fabric {

bool moves_flows(const Plant& before, const Plant& after) {
  const auto comes_or_goes = [&](ProcessId id) {
    const Process& process = after.processes[id];
    return process.role == Role::node && (process.removed || id >= before.processes.size());
  };
  const auto carries = [](const Link& link) { return link.media && !link.removed; };
  for (LinkId id = 0; id < after.links.size(); ++id) {
    const Link& link = after.links[id];
    const bool carried = id < before.links.size() && carries(before.links[id]);
    if (carries(link) != carried && !comes_or_goes(link.a) && !comes_or_goes(link.b)) return true;
  }
  return false;
}

void AddedLinks::refresh() {
  if (std::exchange(version_, paths_.version()) == paths_.version()) return;
  once_up_.reset();
  for (LinkId link = plant_.edition.first.links; link < plant_.links.size(); ++link) {
    if (!plant_.links[link].media || paths_.link_up(link)) continue;
    if (!once_up_) once_up_.emplace(paths_);
    once_up_->set_link_up(link, true);
  }
}

std::string AddedLinks::check(DestinationId id, const Route& route) {
  refresh();
  if (!once_up_) return {};
  const Destination& destination = plant_.destinations[id];
  const std::optional<Need> unmet = readiness(plant_, *once_up_, destination, route).unmet;
  return unmet ? "once the added links are up, " + describe_late(plant_, *unmet, destination) : "";
}

}  // namespace fabric
