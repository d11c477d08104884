#include "lab/drill/injuries.h"

#include "control/timing.h"

namespace fabric::lab {
namespace {

using Kind = FaultNote::Kind;

constexpr Nanos kLongestOvertaking = 2ms;

std::vector<LinkId> links_of(const Plant& plant, const Fault& fault) {
  std::vector<LinkId> links;
  for (LinkId id = 0; id < plant.links.size(); ++id) {
    const Link& link = plant.links[id];
    if (fault.covers(link.a, link.b) || fault.covers(link.b, link.a)) links.push_back(id);
  }
  return links;
}

// The processes that a partition parts from every other replica, if there are any.
std::vector<ProcessId> side_cut_off(const Plant& plant, const Fault& fault) {
  if (fault.peers.empty() || std::ranges::includes(fault.peers, plant.replicas)) return fault.targets;
  return std::ranges::includes(fault.targets, plant.replicas) ? fault.peers : std::vector<ProcessId>{};
}

std::vector<ProcessId> both_sides(const Fault& fault) {
  std::vector<ProcessId> processes = fault.targets;
  processes.insert(processes.end(), fault.peers.begin(), fault.peers.end());
  return processes;
}

std::vector<FaultNote> notes_on_impairment(const Plant& plant, const Fault& fault) {
  const Impairment& added = fault.impairment;
  const Nanos later =
      added.delay + added.jitter + added.clump + (added.reorder > 0 ? kLongestOvertaking : 0ns);
  std::vector<FaultNote> notes;
  const auto note = [&](Kind kind, Nanos amount) {
    notes.push_back({kind, fault.start, fault.end, {}, links_of(plant, fault), {}, amount});
  };
  if (added.loss > 0) {
    note(added.loss < 1 ? Kind::loss : Kind::cut, 0ns);
    notes.back().loss = added.loss;
    notes.back().one_way = fault.one_way;
    notes.back().senders = fault.targets;
  }
  if (later > 0ns) note(Kind::delay, later);
  if (fault.capacity_share < 1)
    note(Kind::delay, 1s);                        // its queue has no bound, so the drill must set limits
  if (added.delay > 0ns) note(Kind::clock, 0ns);  // a clock cannot tell it from asymmetry
  return notes;
}

}  // namespace

std::vector<FaultNote> notes_on(const Plant& plant, const Fault& fault) {
  const auto note = [&](Kind kind, std::vector<ProcessId> processes, std::vector<LinkId> links = {}) {
    return std::vector<FaultNote>{{kind, fault.start, fault.end, std::move(processes), std::move(links),
                                   fault.flows, fault.amount, fault.peers}};
  };
  switch (fault.kind) {
    case FaultKind::link_cut:
      return note(Kind::cut, {}, links_of(plant, fault));
    case FaultKind::link_impair:
      return notes_on_impairment(plant, fault);
    case FaultKind::partition: {
      const auto side = side_cut_off(plant, fault);
      auto notes = note(side.empty() ? Kind::cut : Kind::partition, side,
                        fault.control_only ? std::vector<LinkId>{} : links_of(plant, fault));
      if (side.empty()) notes[0].hindered = both_sides(fault);
      return notes;
    }
    case FaultKind::control_delay:
      // A cut of no links: it may hold up a salvo, until its last message has come, but excuses no frame.
      return {{.kind = Kind::cut,
               .from = fault.start,
               .until = std::min(fault.end, TrueTime::max() - fault.amount) + fault.amount,
               .hindered = fault.targets}};
    case FaultKind::control_replay:
      return {};  // it excuses nothing
    case FaultKind::direct_cut:
      // Likewise a cut of no links, until a node's second report after it has gone by the links.
      return {{.kind = Kind::cut,
               .from = fault.start,
               .until = std::min(fault.end, fault.start + timing::kLease),
               .hindered = both_sides(fault)}};
    case FaultKind::down:
      return note(Kind::down, fault.targets);
    case FaultKind::clock_step:
    case FaultKind::clock_rate:
    case FaultKind::clock_rank:
    case FaultKind::host_step:
    case FaultKind::host_unsync:
      return note(Kind::clock, fault.targets);
    case FaultKind::disk_slow:
    case FaultKind::disk_full:
      return note(Kind::disk, fault.targets);
    case FaultKind::essence_loss:
      return note(Kind::essence, {});
  }
  return {};
}

Injuries::Injuries(const Plant& plant, Harness& harness, Clients& clients, Judge& judge)
    : plant_(plant), harness_(harness), clients_(clients), judge_(judge), dead_(plant.processes.size()) {}

void Injuries::spread(const Fault& fault) {
  harness_.inject(fault);
  clients_.add_fault(fault);
}

void Injuries::inject(Fault fault) {
  fault.id = ++fault_ids_;
  spread(fault);
  if (fault.kind == FaultKind::control_delay) {
    // Delays that overlap add up, so the last message comes that much later.
    const Fault alone = fault;
    for (const Fault& other : control_delays_) fault.amount += other.end > fault.start ? other.amount : 0ns;
    control_delays_.push_back(alone);
  }
  if (fault.kind == FaultKind::link_impair && fault.end == TrueTime::max()) reroutes_.push_back(fault);
  for (const FaultNote& note : notes_on(plant_, fault)) judge_.note(note);
}

Plant Injuries::rerouted() const {
  Plant plant = plant_;
  for (const Fault& fault : reroutes_) {
    for (Link& link : plant.links) {
      if (fault.covers(link.a, link.b)) link.a_to_b.steady += fault.impairment.delay;
      if (fault.covers(link.b, link.a)) link.b_to_a.steady += fault.impairment.delay;
    }
  }
  return plant;
}

void Injuries::go_down(ProcessId process) {
  const Fault fault{
      .id = ++fault_ids_, .kind = FaultKind::down, .start = harness_.now(), .targets = {process}};
  if (!down_.try_emplace(process, fault).second) return;
  if (plant_.allow_faults && plant_.processes[process].role == Role::router) spread(fault);
}

void Injuries::come_up(ProcessId process) {
  auto entry = down_.extract(process);
  if (entry.empty()) return;
  Fault& fault = entry.mapped();
  fault.end = harness_.now();
  if (plant_.allow_faults && plant_.processes[process].role == Role::router) spread(fault);
  judge_.note(notes_on(plant_, fault).front());
}

void Injuries::finish() {
  for (const auto& [process, fault] : down_) judge_.note(notes_on(plant_, fault).front());
}

void Injuries::start(ProcessId process, std::optional<DiskChange> disk) {
  if (!dead_[process]) return;
  dead_[process] = false;
  if (disk) {
    harness_.change_disk(process, *disk);
    judge_.note({Kind::disk, harness_.now(), harness_.now(), {process}});
  }
  harness_.start(process);
  come_up(process);
}

void Injuries::change(const ProcessChange& change) {
  using enum ProcessChange::Kind;
  for (const ProcessId process : change.targets) {
    if (change.kind == save_disk) {
      harness_.change_disk(process, DiskChange::save);
    } else if (change.kind == hand_over) {  // which is no fault, and excuses nothing
      if (!dead_[process]) harness_.hand_over(process, change.successor_life);
    } else if (change.kind == ProcessChange::Kind::start) {
      this->start(process, change.disk);
    } else if (change.kind == pause || change.kind == resume) {
      if (dead_[process]) continue;
      harness_.set_paused(process, change.kind == pause);
      change.kind == pause ? go_down(process) : come_up(process);
    } else {
      go_down(process);
      harness_.kill(process, change.kind == power_loss);
      dead_[process] = true;
    }
  }
  if (!change.duration && change.kind != restart) return;
  const ProcessChange undo{
      change.kind == pause ? resume : ProcessChange::Kind::start, change.targets, {}, change.disk};
  harness_.at(harness_.now() + change.duration.value_or(0ns), [this, undo] { this->change(undo); });
}

}  // namespace fabric::lab
