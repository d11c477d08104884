#include "registry/admission/trees.h"

#include <algorithm>
#include <cassert>
#include <span>
#include <utility>

#include "plant/bookable.h"
#include "plant/growth.h"
#include "plant/readiness.h"
#include "plant/region.h"
#include "plant/timetable.h"
#include "plant/timing.h"

namespace fabric {
namespace {

using Micros = std::chrono::microseconds;

std::uint32_t place_of(ProcessId at, Plane plane) { return at * 2 + static_cast<unsigned>(plane); }

std::int32_t micros(Nanos time) {
  return static_cast<std::int32_t>(std::chrono::floor<Micros>(time).count());
}

}  // namespace

// A binary search with no branch to mispredict.
std::size_t FlowTrees::Tree::position(std::uint32_t place) const {
  if (branches.empty()) return 0;
  std::size_t first = 0;
  for (std::size_t count = branches.size(); count > 1; count -= count / 2) {
    first += branches[first + count / 2 - 1].place < place ? count / 2 : 0;
  }
  return first + (branches[first].place < place ? 1 : 0);
}

FlowTrees::FlowTrees(const Plant& plant, const Paths& paths) : plant_(plant), paths_(paths), intact_(plant) {
  grow();
}

// Any tree may be a detour from the one that added links will give it.
void FlowTrees::take_edition() {
  const bool adds_links = plant_.links.size() > up_.size();
  for (Tree& tree : trees_) tree.detoured = tree.detoured || adds_links;
  intact_ = Paths(plant_);
  const std::size_t known = up_.size();
  grow();
  std::fill(up_.begin() + static_cast<std::ptrdiff_t>(known), up_.end(), false);
}

void FlowTrees::grow() {
  const Plant& plant = plant_;
  up_.resize(plant.links.size(), true);
  loads_.resize(plant.links.size() * 2);
  if (plant.region) {
    lent_.resize(plant.region->lent.size());
    for (std::size_t way = 0; way < lent_.size(); ++way)
      loads_[way] += plant.region->lent[way] - std::exchange(lent_[way], plant.region->lent[way]);
  }
  for (const Link& link : std::span(plant.links).subspan(ways_.size() / 2)) {
    for (const ProcessId from : {link.a, link.b}) {
      ways_.push_back({from});
      capacities_.push_back(link.media ? bookable_capacity(link)
                                       : std::numeric_limits<std::int64_t>::max() / 2);
    }
  }
  time_ways();
  first_ports_.clear();
  ways_in_.clear();
  for (const Process& process : plant.processes) {
    first_ports_.push_back(ways_in_.size());
    for (const Port& port : process.ports)
      ways_in_.push_back(port.link * 2 + (plant.links[port.link].a == port.peer ? 0 : 1));
  }
  std::vector<FlowId> first_alike(plant.flows.stored().size(), kNoFlow);
  make_room(trees_, plant.flows.size());
  for (FlowId id = trees_.size(); id < plant.flows.size(); ++id) {
    FlowId& first = first_alike[plant.flows.place(id)];
    if (first != kNoFlow) {
      trees_.push_back(trees_[first]);
      continue;
    }
    first = id;
    const Flow& flow = plant.flows[id];
    trees_.push_back(
        {.bit_rate = trunk_bit_rate(flow.format),
         .packet_rate =
             static_cast<std::int32_t>(scale_ceil(packets_per_frame(flow.format), flow.format.rate.num,
                                                  flow.format.rate.den * packets_per_datagram(flow.format))),
         .node = flow.node,
         .start = {micros(live_transit(plant, id, {})), micros(latest_departure(plant, id, true))},
         .via = !flow.via.empty()});
  }
}

void FlowTrees::time_ways() {
  for (Way way = 0; way < ways_.size(); ++way) {
    const ProcessId to = sender(way ^ 1U);
    const Port port = paths_.inlet(to, {way / 2, sender(way)});
    ways_[way].times = {micros(worst_delay(inbound(plant_, port)) + hop_time(plant_)),
                        micros(slot_hop(plant_, to, port))};
    ways_[way].round_trip = round_trip(plant_, {&port, 1});
  }
}

// Without `via`, a lost link moves only the flows that crossed it, and a returning one only those on a
// detour.
void FlowTrees::refresh() {
  if (version_ == paths_.version()) return;
  version_ = paths_.version();
  time_ways();
  bool returned = false;
  bool lost = false;
  all_up_ = true;
  for (LinkId link = 0; link < up_.size(); ++link) {
    if (paths_.is_for_control(link)) continue;
    const bool up = paths_.carries_media(link);
    returned = returned || (up && !up_[link]);
    lost = lost || (!up && loads_[2 * link] + loads_[2 * link + 1] > 0);
    all_up_ = all_up_ && (up || plant_.links[link].removed);
    up_[link] = up;
  }
  const auto broken = [&](const Branch& branch) { return branch.way != kNoWay && !up_[branch.way / 2]; };
  for (FlowId flow = 0; flow < trees_.size(); ++flow) {
    const Tree& tree = trees_[flow];
    if (tree.via || (returned && tree.detoured) || (lost && std::ranges::any_of(tree.branches, broken)))
      recount(flow);
  }
}

void FlowTrees::recount(FlowId flow) {
  Tree& tree = trees_[flow];
  const std::vector<Branch> old = std::exchange(tree.branches, {});
  tree.branches.reserve(old.size());
  tree.detoured = false;
  for (const Branch& branch : old) {
    if (branch.way != kNoWay) loads_[branch.way] -= tree.bit_rate;
  }
  add_holders(flow, old);
}

void FlowTrees::add_all_of(const FlowTrees& other) {
  refresh();
  for (FlowId flow = 0; flow < trees_.size(); ++flow)
    add_holders(flow, other.trees_[flow].branches, Use::planned);
}

void FlowTrees::add_holders(FlowId flow, const std::vector<Branch>& branches, std::optional<Use> as) {
  for (const Branch& branch : branches) {
    if (plant_.processes[branch.place / 2].role != Role::node) continue;
    for (const Use use : {Use::planned, Use::playing}) {
      const std::uint32_t count = branch.holders[static_cast<int>(use)];
      if (count > 0)
        add(branch.place / 2, flow, static_cast<Plane>(branch.place % 2), as.value_or(use), count);
    }
  }
}

FlowTrees::Way FlowTrees::way_in(const Paths& paths, ProcessId at, FlowId flow, Plane plane) const {
  const std::optional<PortId> port = paths.upstream(at, flow, plane);
  return port ? ways_in_[first_ports_[at] + *port] : kNoWay;
}

std::int64_t FlowTrees::least_room() const {
  std::int64_t least = std::numeric_limits<std::int64_t>::max() / 2;
  for (std::size_t way = 0; way < loads_.size(); ++way)
    least = std::min(least, capacities_[way] - loads_[way]);
  return least;
}

std::uint32_t FlowTrees::holders(Way way, FlowId flow, Plane plane) const {
  const Tree& tree = trees_[flow];
  const std::uint32_t place = place_of(sender(way ^ 1U), plane);
  const std::size_t at = tree.position(place);
  if (!tree.has(at, place) || tree.branches[at].way != way) return 0;
  return tree.branches[at].holders[0] + tree.branches[at].holders[1];
}

bool FlowTrees::is_overbooked(std::span<const Demand> path) const {
  return std::ranges::any_of(path,
                             [&](const Demand& each) { return loads_[each.way] > capacities_[each.way]; });
}

std::int64_t FlowTrees::displaced() const {
  if (all_up_) return 0;
  std::int64_t load = 0;
  for (const Tree& tree : trees_) load += tree.detoured ? std::ssize(kPlanes) * tree.bit_rate : 0;
  return load;
}

// A larger tree is a popular flow's, and so is likely to be in the cache.
void FlowTrees::prefetch_branches(FlowId flow) const {
  constexpr std::size_t kMost = 128;
  const std::vector<Branch>& branches = trees_[flow].branches;
  prefetch(branches.data(), std::min(branches.size(), kMost) * sizeof(Branch));
}

void FlowTrees::add(ProcessId node, FlowId flow, Plane plane, Use use, std::uint32_t count) {
  Tree& tree = trees_[flow];
  for (ProcessId at = node; at != tree.node; count = 1) {
    const std::uint32_t place = place_of(at, plane);
    const std::size_t found = tree.position(place);
    if (!tree.has(found, place)) {
      const Way way = way_in(paths_, at, flow, plane);
      if (!all_up_ && way != way_in(intact_, at, flow, plane)) tree.detoured = true;
      if (way != kNoWay) loads_[way] += tree.bit_rate;
      tree.branches.insert(tree.branches.begin() + static_cast<std::ptrdiff_t>(found), {place, way});
    }
    Branch& branch = tree.branches[found];
    const bool first = (branch.holders[static_cast<int>(use)] += count) == count;
    if (!first || branch.way == kNoWay) return;
    at = ways_[branch.way].from;
  }
}

void FlowTrees::remove(ProcessId node, FlowId flow, Plane plane, Use use) {
  Tree& tree = trees_[flow];
  for (ProcessId at = node; at != tree.node;) {
    const std::size_t found = tree.position(place_of(at, plane));
    assert(tree.has(found, place_of(at, plane)) && tree.branches[found].holders[static_cast<int>(use)] > 0);
    Branch& branch = tree.branches[found];
    if (--branch.holders[static_cast<int>(use)] > 0) return;
    const Way way = branch.way;
    const bool unused = branch.holders[0] + branch.holders[1] == 0;
    if (unused) tree.branches.erase(tree.branches.begin() + static_cast<std::ptrdiff_t>(found));
    if (way == kNoWay) return;
    if (unused) loads_[way] -= tree.bit_rate;
    at = ways_[way].from;
  }
}

void FlowTrees::turn(ProcessId node, FlowId flow, Plane plane, Use to) {
  Tree& tree = trees_[flow];
  bool adding = true;
  bool removing = true;
  for (ProcessId at = node; at != tree.node && (adding || removing);) {
    const std::size_t found = tree.position(place_of(at, plane));
    assert(tree.has(found, place_of(at, plane)));
    Branch& branch = tree.branches[found];
    adding = adding && ++branch.holders[static_cast<int>(to)] == 1;
    removing = removing && --branch.holders[1 - static_cast<int>(to)] == 0;
    if (branch.way == kNoWay) return;
    at = ways_[branch.way].from;
  }
}

std::optional<FlowTrees::Survey> FlowTrees::survey(ProcessId node, FlowId flow, Plane plane,
                                                   std::vector<Demand>& demands) const {
  const Tree& tree = trees_[flow];
  Survey found;
  const auto add = [&](Times times) {
    found.transit += Micros{times.transit_us};
    found.by_slots += Micros{times.by_slots_us};
  };
  bool playing = false;  // at this hop, and so at all beyond it
  for (ProcessId at = node; at != tree.node;) {
    const std::size_t position = tree.position(place_of(at, plane));
    const Branch* branch = tree.has(position, place_of(at, plane)) ? &tree.branches[position] : nullptr;
    const Way way = branch ? branch->way : way_in(paths_, at, flow, plane);
    if (way == kNoWay) return std::nullopt;
    playing = playing || (branch && branch->holders[static_cast<int>(Use::playing)] > 0);
    if (!playing) demands.push_back({way, tree.packet_rate, tree.bit_rate, false, branch != nullptr});
    add(ways_[way].times);
    found.to_source = {found.to_source.round_trip + ways_[way].round_trip, found.to_source.hops + 1};
    if (!playing) found.to_playing = found.to_source;
    at = ways_[way].from;
  }
  found.journey = found.by_slots;
  add(tree.start);
  if (node == tree.node) found.transit += lean_between(paths_, flow, node);  // there is no inlet to count it
  return found;
}

}  // namespace fabric
