#include "registry/admission/books.h"

#include <cassert>

#include "plant/timing.h"

namespace fabric {
namespace {

constexpr std::size_t kWorthAThread = 512;  // changes, which take about 0.3 ms
constexpr std::size_t kFetchedAhead = 4;

std::int64_t heaviest_load(const Plant& plant) {
  std::int64_t heaviest = 0;
  for (const Flow& flow : plant.flows.stored()) heaviest = std::max(heaviest, trunk_bit_rate(flow.format));
  const auto carries_both = [](const Link& link) {
    return link.media && link.planes.red && link.planes.blue;
  };
  return std::ranges::any_of(plant.links, carries_both) ? 2 * heaviest : heaviest;
}

}  // namespace

Books::Books(const Plant& plant, const Paths& paths)
    : plant_(plant), paths_(paths), heaviest_(heaviest_load(plant)), trees_(plant, paths) {}

void Books::take_edition() {
  assert(!join_ && posted_.empty());
  trees_.take_edition();
  heaviest_ = heaviest_load(plant_);
  room_ = {};
  prospects_.clear();
  prospects_version_.reset();
}

void Books::wait() {
  if (!join_) return;
  std::exchange(join_, nullptr)();
  room_ = room_after_;
}

void Books::hand_over(Io& io) {
  if (posted_.size() < kWorthAThread) return;
  wait();
  handed_over_.swap(posted_);
  posted_.clear();
  join_ = io.fork([this, reserved = reserved_] {
    make(handed_over_);
    room_after_ = {least_room(), reserved, paths_.version()};
  });
}

const FlowTrees& Books::trees() {
  wait();
  make(posted_);
  posted_.clear();
  return trees_;
}

void Books::make(std::span<const Change> changes) {
  trees_.refresh();
  make(changes, trees_);
  if (prospects_version_ != paths_.version()) prospects_.clear();
  for (const Change& change : changes) {
    for (Prospect& prospect : prospects_) make(change, prospect);
  }
}

void Books::make(const Change& change, Prospect& prospect) {
  for (const Plane plane : kPlanes) {
    if (!change.planes.has(plane) || change.kind == Kind::turn) continue;
    if (change.kind == Kind::reserve || change.kind == Kind::keep) {
      prospect.trees.add(change.node, change.flow, plane, Use::planned);
    } else {
      prospect.trees.remove(change.node, change.flow, plane, Use::planned);
    }
  }
}

void Books::make(std::span<const Change> changes, FlowTrees& trees) {
  for (std::size_t i = 0; i < changes.size() + 2 * kFetchedAhead; ++i) {
    if (i < changes.size()) trees.prefetch_tree(changes[i].flow);
    if (const std::size_t next = i - kFetchedAhead; next < changes.size())
      trees.prefetch_branches(changes[next].flow);
    if (i < 2 * kFetchedAhead) continue;
    const auto [flow, node, planes, kind, use] = changes[i - 2 * kFetchedAhead];
    for (const Plane plane : kPlanes) {
      if (!planes.has(plane)) continue;
      if (kind == Kind::reserve) trees.add(node, flow, plane, use);
      if (kind == Kind::release) trees.remove(node, flow, plane, use);
      if (kind == Kind::turn) trees.turn(node, flow, plane, use);
    }
  }
}

std::int64_t Books::room(std::int64_t needed) {
  const std::int64_t sure = room_.least - most_load(reserved_ - room_.reserved);
  if (room_.paths_version == paths_.version() && sure >= needed) return sure;
  trees();
  if (prospects_version_ != paths_.version() && least_room() < needed) {
    prospects_ = prospects_of(plant_, paths_, trees_);
    prospects_version_ = paths_.version();
  }
  room_ = {least_room(), reserved_, paths_.version()};
  return room_.least;
}

std::int64_t Books::sure_room() {
  trees();
  return least_room();
}

const std::list<Prospect>& Books::prospects(std::int64_t needed) {
  trees();
  if (prospects_version_ != paths_.version()) room(needed);
  return prospects_;
}

void Books::assume_worst(std::span<const Unsettled> flows) {
  trees();
  for (Prospect& prospect : prospects_) {
    if (prospect.trees.least_room() < 0) worst_cases_.emplace_back(prospect.trees, flows);
  }
}

void Books::clear_assumptions() {
  if (worst_cases_.empty()) return;
  worst_cases_.clear();
  room_ = {};
}

std::int64_t Books::least_room() const {
  std::int64_t least = trees_.least_room();
  if (prospects_version_ != paths_.version()) return least - trees_.displaced();
  for (const Prospect& prospect : prospects_) least = std::min(least, prospect.trees.least_room());
  return least;
}

}  // namespace fabric
