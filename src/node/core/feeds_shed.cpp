// How a node gives up a flow's second plane, while the two together are too much to carry.
#include <algorithm>

#include "node/core/feeds.h"
#include "plant/seeded.h"

namespace fabric {
namespace {

// Only bringing planes back shows whether there is room for them. Over this time, too little room is noticed
// before it costs frames.
constexpr Nanos kTimeToRestore = 1500ms;

// On a busy host a new flow is joined on its second plane once the take is over, and so without its past.
constexpr Nanos kStagger = 200ms;

// A flow that comes too late for this long on the plane that it kept tries the other.
constexpr Nanos kTrial = 1s;
constexpr Nanos kLull = 100ms;

// The loss of the quicker plane can look like a queue before it shows as a silence. It is then this far
// behind.
constexpr Nanos kStopped = 10ms;

Plane other_than(Plane plane) { return plane == Plane::red ? Plane::blue : Plane::red; }

Strain worst_strain(const Plant& plant, const Paths& paths, std::span<const LinkId> links) {
  Strain worst = Strain::none;
  for (const LinkId link : links)
    worst = std::max({worst, paths.strain(plant.links[link].a), paths.strain(plant.links[link].b)});
  return worst;
}

// The worst strain on the hosts that `path` passes and `other` does not.
Strain strain_apart(const Plant& plant, const Paths& paths, std::span<const Port> path,
                    std::span<const Port> other) {
  const auto host_of = [&](const Port& port) -> const std::string& {
    return plant.processes[port.peer].host;
  };
  Strain worst = Strain::none;
  for (const Port& port : path) {
    if (paths.strain(port.peer) > worst && std::ranges::count(other, host_of(port), host_of) == 0)
      worst = paths.strain(port.peer);
  }
  return worst;
}

}  // namespace

// Only media that comes says how late it is. A silence may be anything.
void Feeds::note_lateness(std::size_t index, PlantTime now) {
  Held& held = held_[index];
  const PacketNumber latest = std::ranges::max(lines_[index].delivered);
  if (std::exchange(held.looked_at, latest) >= latest || is_local(held.flow)) return;
  const PlantTime ready = held.cadence.send_time(latest + 1);
  const Nanos age = now - ready;
  const Nanos waited = sends_.next_after(ready - 1ns) - ready;
  const Nanos planned = std::min(held.transit, held.link_offset);
  held.lag.note(now, age - held.transit);
  congestion_.note(now, held.flow, age - planned, held.link_offset - planned, waited);
  if (!held.shed && congestion_.has(held.flow) && congestion_.is_late(now, held.flow)) {
    review_shedding(index, now);  // it took the plane back too soon
    measure_paths(index);
  }
  if (!held.shed || age - waited <= held.link_offset || paths_.strain(self_) >= Strain::full) return;
  if (abs(now - std::exchange(held.lost_at, now)) > kLull) held.lost_since = now;
  if (now - held.lost_since < kTrial) return;
  held.lost_since = now;
  const Plane kept = other_than(*held.shed);
  const PlantTime restore_at = held.restore_at;
  restore(held);
  shed(index, kept);
  held.restore_at = restore_at;  // nothing else may come to set it again
}

// On a full host all speak up, and that must not cost many passes over the flows.
void Feeds::follow_paths(PlantTime now) {
  const bool moved = std::exchange(paths_version_, paths_.version()) != paths_.version();
  const bool queues_changed = congestion_.review(now);
  if (!moved && !queues_changed && strains_ == paths_.strains()) return;
  const bool was_overloaded = self_ < strains_.size() && strains_[self_] >= Strain::overloaded;
  strains_ = paths_.strains();
  if (!moved && was_overloaded && is_overloaded()) return;
  // By the links that it is known to take, since finding its paths again costs ten times as much.
  const auto stays_as_it_is = [&](const Held& held) {
    const auto& [red, blue] = held.watches;
    if (paths_.crowded().empty() || red.links.empty() || blue.links.empty() || held.queued_at) return false;
    const Strain strain =
        std::min(worst_strain(*plant_, paths_, red.links), worst_strain(*plant_, paths_, blue.links));
    const bool lasting =
        congestion_.has(held.flow) || strain >= (held.shed ? Strain::full : Strain::overloaded);
    return held.shed ? lasting == (held.restore_at == PlantTime::max()) && held.on_one_plane == 0 : !lasting;
  };
  sheds_ = false;
  for (std::size_t index = 0; index < held_.size(); ++index) {
    const std::optional<Plane> shed = held_[index].shed;
    if (moved || !stays_as_it_is(held_[index])) review_shedding(index, now);
    if (moved || held_[index].shed != shed) measure_paths(index);
    sheds_ |= held_[index].shed.has_value();
  }
}

// One plane that is clear of overload covers for the other. If neither is, it keeps the one that goes round a
// starved host, or else the quicker, as every other node does, so that the routers on the way are spared the
// other too. While they are full, nothing comes back, and new flows fare as the old did.
void Feeds::review_shedding(std::size_t index, PlantTime now, bool fresh) {
  Held& held = held_[index];
  const bool congested = congestion_.has(held.flow);
  if (!congested) held.queued_at.reset();
  const bool staggered = fresh && io_.cpu_share() > kBusyShare;
  if (is_local(held.flow) || (paths_.crowded().empty() && !congested && !staggered && !held.shed)) return;
  if (held.on_one_plane > 0) return restore(held);
  const std::vector<Port> red = paths_.path(self_, held.flow, Plane::red);
  const std::vector<Port> blue = paths_.path(self_, held.flow, Plane::blue);
  if (red.empty() || blue.empty()) return restore(held);
  const Strain strain = std::min(paths_.worst_strain(self_, red), paths_.worst_strain(self_, blue));
  const bool lasting =
      congested || strain >= (held.shed || (fresh && sheds_) ? Strain::full : Strain::overloaded);
  if (!held.shed && (lasting || staggered)) {
    const std::array apart{strain_apart(*plant_, paths_, red, blue),
                           strain_apart(*plant_, paths_, blue, red)};
    const std::array transit{live_transit(*plant_, held.flow, red), live_transit(*plant_, held.flow, blue)};
    // A take's frame may count on the quicker plane, so where that is held up it gets both.
    if (!lasting && apart[transit[0] <= transit[1] ? 0 : 1] > Strain::none) return;
    const bool either_will_do = 2 * std::ranges::max(transit) <= held.shortest_offset;
    const auto drawback = [&](Plane plane) {
      const auto by = static_cast<std::size_t>(plane);
      const bool stopped =
          strain < Strain::overloaded &&
          overdue_by(index, plane, now) > overdue_by(index, other_than(plane), now) + kStopped;
      const bool silent = !fresh && !is_overloaded() && (stopped || !delivers(index, plane, now));
      return std::tuple(trust_.is_losing(now, plant_->flows[held.flow].node, plane), silent,
                        either_will_do ? apart[by] : Strain::none, transit[by]);
    };
    const Plane kept = drawback(Plane::red) <= drawback(Plane::blue) ? Plane::red : Plane::blue;
    // With so little slack, a wait for a slot passes for a queue before a plane that has stopped is behind.
    // So the one to keep must first bring more.
    const auto& delivered = lines_[index].delivered;
    const bool tight = held.link_offset - held.transit < 2 * plant_->tick;
    const bool by_queue = tight && congested && !fresh && strain < Strain::overloaded;
    if (by_queue && !held.queued_at) held.queued_at = std::ranges::max(delivered);
    if (!by_queue || delivered[static_cast<int>(kept)] > *held.queued_at) shed(index, other_than(kept));
  }
  if (lasting) {
    held.restore_at = PlantTime::max();
  } else if (held.shed && held.restore_at == PlantTime::max()) {
    const Nanos spread = staggered ? kStagger : kTimeToRestore;
    held.restore_at = now + (staggered ? kStagger : 0ns) + Nanos(mix(held.flow, 0) % spread.count());
    restoring_ = true;
  }
}

void Feeds::shed(std::size_t index, Plane plane) {
  held_[index].shed = plane;
  held_[index].queued_at.reset();
  joins_.leave(streams_.of(held_[index].flow, plane));
  stop_watching(index, plane);
  ++planes_shed_;
}

// It is joined without its past, which the other plane has brought.
void Feeds::restore(Held& held) {
  const std::optional<Plane> plane = std::exchange(held.shed, std::nullopt);
  held.restore_at = PlantTime::max();
  if (plane && held.holds[static_cast<int>(*plane)] > 0)
    joins_.join(streams_.of(held.flow, *plane), std::nullopt);
}

void Feeds::restore_due(PlantTime now) {
  if (!std::exchange(restoring_, false)) return;
  for (std::size_t index = 0; index < held_.size(); ++index) {
    Held& held = held_[index];
    if (held.restore_at == PlantTime::max()) continue;
    if (now < held.restore_at && held.restore_at < now + kTimeToRestore) {
      restoring_ = true;
    } else {
      restore(held);
      measure_paths(index);
    }
  }
}

}  // namespace fabric
