#include "plant/paths.h"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

#include "plant/seeded.h"

namespace fabric {
namespace {

constexpr std::uint8_t kUnknown = 0xFF;
constexpr std::uint8_t kSeveral = 0xFE;
constexpr PlaneSet kNeither{false, false};

PlaneSet media_planes(const Link& link) { return link.media ? link.planes : kNeither; }

std::size_t slot(std::size_t id, Plane plane) { return id * 2 + static_cast<std::size_t>(plane); }

}  // namespace

Paths::Paths(const Plant& plant) {
  take_edition(plant);
  for (LinkId link = 0; link < plant.links.size(); ++link) {
    up_[link] = !plant.links[link].removed;
    usable_[link] = media_planes(plant.links[link]);
  }
  version_ = 0;
}

void Paths::take_edition(const Plant& plant) {
  plant_ = &plant;
  up_.resize(plant.links.size(), false);
  usable_.resize(plant.links.size(), kNeither);
  measured_.ways.resize(2 * plant.links.size());
  measured_.leans.resize(plant.processes.size());
  for (FlowId id = origins_.size(); id < plant.flows.size(); ++id)
    origins_.push_back({plant.flows[id].node, !plant.flows[id].via.empty()});
  for (const Process& process : std::span(plant.processes).subspan(forwards_.size())) {
    forwards_.push_back(process.role == Role::router);
    remote_.push_back(process.remote);
  }
  toward_.assign(plant.processes.size() * 2, {});
  via_hops_.clear();
  ++version_;
}

void Paths::set_link_up(LinkId link, bool up) {
  if (up_[link] == up || (up && plant_->links[link].removed)) return;
  up_[link] = up;
  const PlaneSet was = std::exchange(usable_[link], up ? media_planes(plant_->links[link]) : kNeither);
  ++(is_for_control(link) ? control_changes_ : version_);
  for (ProcessId node = 0; node < plant_->processes.size(); ++node) {
    for (const Plane plane : kPlanes) {
      if (was.has(plane) || usable(link, plane)) toward_[slot(node, plane)].hops.clear();
    }
  }
  via_hops_.clear();
}

void Paths::set_narrow(LinkId link, bool narrow) {
  if (narrow ? narrow_.insert(link).second : narrow_.erase(link) != 0) ++control_changes_;
}

void Paths::set_drained(ProcessId process, bool drained) {
  if (plant_->processes[process].role != Role::router || (forwards_[process] == 0) == drained) return;
  forwards_[process] = drained ? 0 : 1;
  ++version_;
  for (Toward& known : toward_) known.hops.clear();
  via_hops_.clear();
}

void Paths::note_timing(bool is_for_control) {
  ++(is_for_control ? control_changes_ : version_);
  if (!is_for_control) ++timing_changes_;
}

void Paths::set_figures(std::size_t way, const WayFigures& figures) {
  if (std::exchange(measured_.ways[way], figures) == figures) return;
  note_timing(is_for_control(way / 2));
}

void Paths::set_lean(ProcessId node, Lean lean) {
  if (std::exchange(measured_.leans[node], lean) == lean) return;
  note_timing(plant_->processes[node].role == Role::registry);
}

void Paths::set_measurements(const Measurements& all) {
  for (ProcessId id = 0; id < std::min(measured_.leans.size(), all.leans.size()); ++id)
    set_lean(id, all.leans[id]);
  for (std::size_t way = 0; way < std::min(measured_.ways.size(), all.ways.size()); ++way)
    set_figures(way, all.ways[way]);
}

// An end that finds the link as the file states it may only have been slower to measure it.
Nanos Paths::deviation(LinkId link) const {
  const std::size_t way = 2 * std::size_t{link};
  const auto [low, high] = std::minmax(measured_.ways[way].deviation, measured_.ways[way + 1].deviation);
  return high > 0ns ? high : low;
}

Port Paths::measured(const Port& port) const {
  const WayFigures& in = figures_in(port);
  const WayFigures& out = figures_out(port);
  const Nanos even = deviation(port.link);
  const Nanos grown = std::max(even, 0ns);
  const Nanos skew = std::clamp((in.excess - out.excess) / 2, -grown, grown);
  return {port.link, port.peer, port.peer_port, even, skew};
}

Port Paths::inlet(ProcessId at, const Port& port) const {
  Port found = measured(port);
  found.skew = figures_in(port).excess - std::max(found.deviation, 0ns) +
               measured_.leans[port.peer].captures_late + measured_.leans[at].outputs_early;
  return found;
}

// When many routers fall behind, the trouble is not theirs, and moving flows would only add to it. Nor is it
// a router's own while its host is full. The last few to recover must not be taken for slow ones.
void Paths::set_strains(std::vector<Strain> strains) {
  constexpr std::size_t kOneIn = 8;
  strains.resize(plant_->processes.size());
  strains_.resize(strains.size());
  crowded_.clear();
  std::vector<ProcessId> shunned;
  std::size_t behind = 0;
  for (ProcessId id = 0; id < strains.size(); ++id) {
    if (strains[id] >= Strain::full) crowded_.push_back(id);
    if (strains[id] == Strain::none || forwards_[id] == 0) continue;
    ++behind;
    const bool anew = strains_[id] == Strain::none && strains[id] != Strain::full;
    if (anew || std::ranges::count(shunned_, id) > 0) shunned.push_back(id);
  }
  strains_ = std::move(strains);
  if (behind > std::max<std::size_t>(1, std::ranges::count(forwards_, 1) / kOneIn)) shunned.clear();
  if (shunned == shunned_) return;
  shunned_ = std::move(shunned);
  ++version_;
  via_hops_.clear();
}

Strain Paths::worst_strain(ProcessId at, const std::vector<Port>& path) const {
  Strain worst = strain(at);
  for (const Port& port : path) worst = std::max(worst, strain(port.peer));
  return worst;
}

bool Paths::is_for_control(LinkId link) const {
  const Link& spec = plant_->links[link];
  if (spec.removed) return false;  // its row is blank, and flows cross it until it is set down
  return !spec.media || plant_->processes[spec.a].role == Role::registry ||
         plant_->processes[spec.b].role == Role::registry;
}

bool Paths::carries_media(LinkId link) const {
  const auto drained = [&](ProcessId end) {
    return forwards_[end] == 0 && plant_->processes[end].role == Role::router;
  };
  return up_[link] && !drained(plant_->links[link].a) && !drained(plant_->links[link].b);
}

Paths::Hops Paths::search(ProcessId origin, Plane plane, const std::vector<ProcessId>& avoided) const {
  Hops hops(plant_->processes.size(), kUnreachable);
  hops[origin] = 0;
  std::vector<ProcessId> queue{origin};
  for (std::size_t next = 0; next < queue.size(); ++next) {
    const ProcessId at = queue[next];
    for (const Port& port : plant_->processes[at].ports) {
      if (!usable(port.link, plane) || hops[port.peer] != kUnreachable || !may_pass(at, port.peer)) continue;
      if (std::ranges::find(avoided, port.peer) != avoided.end()) continue;
      hops[port.peer] = hops[at] + 1;
      if (forwards_[port.peer]) queue.push_back(port.peer);
    }
  }
  return hops;
}

Paths::Toward& Paths::toward(ProcessId node, Plane plane) const {
  Toward& known = toward_[slot(node, plane)];
  if (known.hops.empty()) {
    known.hops = search(node, plane, {});
    known.only_port.assign(known.hops.size(), kUnknown);
  }
  return known;
}

const Paths::Hops& Paths::hops_to(ProcessId node, Plane plane) const { return toward(node, plane).hops; }

bool Paths::leads_closer(ProcessId at, const Port& port, Plane plane, const Hops& hops) const {
  const int distance = hops[port.peer];
  return distance + 1 == hops[at] && usable(port.link, plane) && (distance == 0 || forwards_[port.peer]) &&
         may_pass(port.peer, at);
}

std::vector<std::optional<Nanos>> Paths::slowest_from(ProcessId node, Plane plane,
                                                      const std::function<Nanos(const Port&)>& cost) const {
  const Hops& hops = hops_to(node, plane);
  std::vector<std::optional<Nanos>> slowest(hops.size());
  slowest[node] = 0ns;
  std::vector<ProcessId> queue{node};
  for (std::size_t next = 0; next < queue.size(); ++next) {
    for (const Port& port : plant_->processes[queue[next]].ports) {
      const Port& back = plant_->processes[port.peer].ports[port.peer_port];
      if (!leads_closer(port.peer, back, plane, hops)) continue;
      if (!slowest[port.peer]) queue.push_back(port.peer);
      slowest[port.peer] = std::max(slowest[port.peer].value_or(Nanos::min()),
                                    *slowest[queue[next]] + cost(inlet(port.peer, back)));
    }
  }
  return slowest;
}

// Rendezvous hashing: a flow ranks neighbours alike wherever it is asked, so its branches merge early, and
// losing a link moves only the flows that used it. Blue takes red's last choice, which keeps them apart.
std::optional<PortId> Paths::descend(ProcessId at, FlowId flow, Plane plane, const Hops& hops) const {
  const std::vector<Port>& ports = plant_->processes[at].ports;
  const std::uint64_t salt = mix(flow, 0);
  const std::uint64_t flip = plane == Plane::red ? 0 : ~std::uint64_t{0};
  const auto rank = [&](const Port& port) {
    const PlaneSet planes = usable_[port.link];
    return std::tuple{planes.red != planes.blue, std::ranges::count(shunned_, port.peer) == 0,
                      mix(salt, port.peer) ^ flip, mix(~salt, port.link) ^ flip};
  };
  std::optional<PortId> best;
  for (PortId id = 0; id < ports.size(); ++id) {
    if (leads_closer(at, ports[id], plane, hops) && (!best || rank(ports[id]) > rank(ports[*best])))
      best = id;
  }
  return best;
}

// Distances to the flow's `via` router, keeping off the stretch from there to its node. Empty if it has none.
const Paths::Hops& Paths::hops_to_via(FlowId flow, Plane plane) const {
  const auto [entry, added] = via_hops_.try_emplace(slot(flow, plane));
  if (!added) return entry->second;
  const Hops& direct = hops_to(plant_->flows[flow].node, plane);
  for (const ProcessId via : plant_->flows[flow].via) {
    if (direct[via] == kUnreachable || forwards_[via] == 0) continue;
    std::vector<ProcessId> stretch;
    for (ProcessId at = via; const auto port = descend(at, flow, plane, direct);) {
      at = plant_->processes[at].ports[*port].peer;
      stretch.push_back(at);
    }
    entry->second = search(via, plane, stretch);
    break;
  }
  return entry->second;
}

bool Paths::heads_for_via(ProcessId at, FlowId flow, Plane plane) const {
  if (!origins_[flow].via) return false;
  const Hops& hops = hops_to_via(flow, plane);
  return !hops.empty() && hops[at] != 0 && hops[at] != kUnreachable;
}

bool Paths::is_a_way_to(ProcessId at, PortId port, FlowId flow, Plane plane) const {
  flow = whole_flow(flow);
  const Hops& hops = heads_for_via(at, flow, plane) ? hops_to_via(flow, plane) : hops_to(origin(flow), plane);
  return leads_closer(at, plant_->processes[at].ports[port], plane, hops);
}

std::optional<PortId> Paths::upstream(ProcessId at, FlowId flow, Plane plane) const {
  flow = whole_flow(flow);
  if (heads_for_via(at, flow, plane)) return descend(at, flow, plane, hops_to_via(flow, plane));
  Toward& known = toward(origins_[flow].node, plane);
  std::uint8_t& only = known.only_port[at];
  if (only < kMaxPorts) return only;
  const std::optional<PortId> port = descend(at, flow, plane, known.hops);
  if (port && only == kUnknown) {
    const auto closer = [&](const Port& each) { return leads_closer(at, each, plane, known.hops); };
    only = std::ranges::count_if(plant_->processes[at].ports, closer) == 1 ? *port : kSeveral;
  }
  return port;
}

std::vector<Port> Paths::path(ProcessId at, FlowId flow, Plane plane) const {
  constexpr std::size_t kUsualHops = 8;
  std::vector<Port> ports;
  ports.reserve(kUsualHops);
  while (const auto port = upstream(at, flow, plane)) {
    ports.push_back(inlet(at, plant_->processes[at].ports[*port]));
    at = ports.back().peer;
  }
  return ports;
}

}  // namespace fabric
