#include "mesh/queue_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "plant/timing.h"

namespace fabric {
namespace {

constexpr Nanos kLate = 8ms;  // as long as a stall that a receiver notices
constexpr double kRecentExchanges = 24;
constexpr double kOften = 0.2;
constexpr int kFewestLinks = 2;  // one link's trouble may as well be its other end's

// Flows that move off a router take its queue with them, so one that comes back soon is avoided for longer.
constexpr Nanos kShortestAvoidance = 1s;
constexpr Nanos kLongestAvoidance = 32s;

// Whether each neighbour has another router to turn to. Where most routers are slow no flow moves, so one
// that cannot be avoided had better not say so.
bool is_avoidable(const Plant& plant, const Process& router) {
  const auto carries = [&](const Port& port) {
    return plant.links[port.link].media && !plant.links[port.link].removed;
  };
  return std::ranges::all_of(router.ports, [&](const Port& port) {
    if (!carries(port) || plant.processes[port.peer].role == Role::registry) return true;
    const PlaneSet planes = plant.links[port.link].planes;
    return std::ranges::count_if(plant.processes[port.peer].ports, [&](const Port& other) {
             const PlaneSet others = plant.links[other.link].planes;
             return carries(other) && plant.processes[other.peer].role == Role::router &&
                    ((planes.red && others.red) || (planes.blue && others.blue));
           }) > 1;
  });
}

}  // namespace

void QueueWatch::take_edition(const Plant& plant) {
  const Process& self = plant.processes[self_];
  links_.assign(self.ports.size(), {});
  watched_ = late_ = 0;
  if (self.role != Role::router || !is_avoidable(plant, self)) return;
  for (PortId id = 0; id < links_.size(); ++id) {
    const Link& link = plant.links[self.ports[id].link];
    if (!link.media || link.removed || plant.processes[self.ports[id].peer].role != Role::router) continue;
    links_[id].planned = worst_delay(link.a_to_b) + worst_delay(link.b_to_a);
    ++watched_;
  }
}

void QueueWatch::note(LocalTime now, PortId port, Nanos round_trip) {
  Watched& link = links_[port];
  if (!link.planned) return;
  late_ -= link.late_share > kOften ? 1 : 0;
  link.late_share += ((round_trip > *link.planned + kLate ? 1 : 0) - link.late_share) / kRecentExchanges;
  late_ += link.late_share > kOften ? 1 : 0;
  if (late_ < kFewestLinks || 2 * late_ <= watched_) return;
  if (!held_up(now)) {
    const bool relapse = abs(now - held_up_at_) < hold_ + kLongestAvoidance / 4;
    hold_ = relapse ? std::min(2 * hold_, kLongestAvoidance) : kShortestAvoidance;
    spdlog::warn("{} of its {} links to routers are held up in this host's network", late_, watched_);
  }
  held_up_at_ = now;
}

}  // namespace fabric
