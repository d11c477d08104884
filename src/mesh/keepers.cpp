#include "mesh/keepers.h"

#include <utility>

#include "plant/timing.h"

namespace fabric {
namespace {

constexpr Nanos kNearTrip = 200us;       // about what a process takes to answer
constexpr std::ptrdiff_t kEveryNth = 3;  // of a row of near routers keeps
constexpr std::int64_t kBusyOneIn = 4;   // of a link's capacity
constexpr Nanos kKeepersReview = 250ms;
constexpr std::uint32_t kManyRepairs = 32;  // in that time
constexpr Nanos kTroubleLasts = 10s;
constexpr Nanos kStartingFlows = 3s;  // nodes ask for what a source never sent before it started

}  // namespace

// A source's node keeps everything, and so does the router at the near end of a far link.
bool has_near_keeper(const Plant& plant, std::span<const Port> path) {
  const auto is_far = [&](const Port& hop) {
    return plant.links[hop.link].removed || round_trip(plant, {&hop, 1}) > kNearTrip;
  };
  return (std::ranges::find_if(path, is_far) - path.begin()) % kEveryNth != 0;
}

void Keepers::take_edition(const Plant& plant) {
  plant_ = &plant;
  inlets_.resize(plant.processes[self_].ports.size());
}

void Keepers::note(FlowId flow, Plane plane) {
  const std::optional<PortId> port = paths_.upstream(self_, flow, plane);
  if (!port || std::exchange(inlets_[*port].paths_version, paths_.version()) == paths_.version()) return;
  inlets_[*port].near_keeper = has_near_keeper(*plant_, paths_.path(self_, flow, plane));
}

std::size_t Keepers::ports_kept() const {
  return std::ranges::count_if(inlets_,
                               [](const Inlet& inlet) { return inlet.paths_version && inlet.keeps(); });
}

// Where repairs are many, they must not load the link a second time.
void Keepers::note_repair(LocalTime now, FlowId flow, Plane plane) {
  const std::optional<PortId> port = paths_.upstream(self_, flow, plane);
  if (!port || inlets_[*port].flowing_for < kStartingFlows) return;
  if (++inlets_[*port].repairs >= kManyRepairs) inlets_[*port].troubled_at = now;
}

void Keepers::review(LocalTime now) {
  const Nanos elapsed = abs(now - reviewed_at_);
  if (elapsed < kKeepersReview) return;
  reviewed_at_ = now;
  for (PortId port = 0; port < inlets_.size(); ++port) {
    Inlet& inlet = inlets_[port];
    const auto capacity =
        static_cast<double>(plant_->links[plant_->processes[self_].ports[port].link].capacity);
    const double carried = 8.0 * static_cast<double>(std::exchange(inlet.bytes, 0));
    inlet.busy = carried * kBusyOneIn > capacity * std::chrono::duration<double>(elapsed).count();
    inlet.flowing_for = carried > 0 ? inlet.flowing_for + kKeepersReview : 0ns;
    inlet.repairs = 0;
    if (inlet.troubled_at && abs(now - *inlet.troubled_at) > kTroubleLasts) inlet.troubled_at.reset();
  }
}

}  // namespace fabric
