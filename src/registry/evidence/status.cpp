#include "registry/evidence/status.h"

#include <fmt/format.h>

#include "base/io/sabotage.h"
#include "clock/assumptions.h"
#include "clock/stamp.h"
#include "control/timing.h"
#include "control/version.h"
#include "plant/fallbacks.h"
#include "plant/in_step.h"
#include "plant/text.h"
#include "registry/evidence/contents.h"
#include "registry/evidence/isolation.h"

namespace fabric {
namespace {

constexpr std::size_t kMarks = static_cast<std::size_t>(kLastMark) + 1;
const Flows kNoFlows;

std::string_view explain(Essence essence, Mark mark) {
  static const auto kTexts = [] {
    std::vector<std::string> texts;
    for (const char* name : {"video", "audio", "data"}) {
      for (std::size_t i = 0; i < kMarks; ++i)
        texts.push_back(fmt::format("{}: {}", name, describe(Mark(i))));
    }
    return texts;
  }();
  return kTexts[static_cast<std::size_t>(essence) * kMarks + static_cast<std::size_t>(mark)];
}

std::string_view explain(const Destination& spec, const Losses& losses) {
  if (losses.mark == Mark::none) return "its node stalls, and skips frames or writes them late";
  return explain(spec.levels[losses.level].format.essence, losses.mark);
}

std::span<const FlowId> unrouted(std::size_t levels) {
  static const Route kNothing(kMaxLevels, kNoFlow);
  return std::span(kNothing).first(levels);
}

}  // namespace

// Only a source's node sees the legs of its inputs, so while it is silent none of them is vouched for.
StatusSnapshot::StatusSnapshot(const Plant& plant, Contents contents)
    : plant_(plant), contents_(std::move(contents)) {
  const auto is_foreign = [&](FlowId flow) { return plant.flows[flow].input || plant.flows[flow].spare; };
  for (ProcessId node = 0; node < std::min(plant.processes.size(), contents_.latest.size()); ++node) {
    if (age(node) > timing::kEvidenceAge) {
      std::ranges::copy_if(plant.processes[node].flows, std::back_inserter(unprotected_), is_foreign);
    } else if (const auto& reported = contents_.latest[node].unprotected) {
      std::ranges::copy(*reported, std::back_inserter(unprotected_));
    }
    if (const auto& seen = contents_.latest[node].contents)
      has_content_faults_ |= std::ranges::any_of(*seen, &pb::Content::fault);
  }
  std::ranges::sort(unprotected_);
}

Nanos StatusSnapshot::bound_by(ProcessId node, Plane plane) const {
  return node < contents_.latest.size() ? contents_.latest[node].plane_bounds[static_cast<int>(plane)] : 0ns;
}

bool StatusSnapshot::would_mute_alone(const Destination& spec, std::span<const FlowId> route,
                                      Plane plane) const {
  const AlignedFlows aligned = aligned_flows(spec, route);
  return has_clocks_too_wide(plant_, {aligned.data(), aligned.size()}, spec.tolerance,
                             [&](ProcessId node) { return bound_by(node, plane); });
}

Protection StatusSnapshot::protection_of(const Destination& spec, const Observation& seen) const {
  const auto on_one_leg = [&](FlowId flow) { return lacks_a_leg(flow); };
  const auto mutes_alone = [&](Plane plane) {
    return would_mute_alone(spec, {seen.on_air().data(), seen.on_air().size()}, plane);
  };
  if (seen.protection != Protection::both) return seen.protection;
  return std::ranges::any_of(seen.on_air(), on_one_leg) || std::ranges::any_of(kPlanes, mutes_alone)
             ? Protection::single
             : Protection::both;
}

StatusSnapshot::Wanted StatusSnapshot::wanted(DestinationId destination) const {
  if (destination >= contents_.timelines.size()) return {kNoFlows};
  const Timeline& timeline = *contents_.timelines[destination];
  if (timeline.takes.empty()) return {timeline.base};
  const FrameNumber last_due = first_due(plant_.destinations[destination], contents_.time) - 1;
  Revision entry = 0;
  for (const Take& take : timeline.takes) {
    if (take.immediate || take.place <= last_due) entry = std::max(entry, take.entry);
  }
  const std::lock_guard lock(mutex_);
  return {overlaid_.try_emplace(destination, wanted_at(timeline, last_due)).first->second, entry};
}

bool StatusSnapshot::may_have_come_due(DestinationId destination) const {
  if (contents_.guesswork == 0ns) return false;
  const Nanos reach = contents_.guesswork + clock::kGuess;
  return std::ranges::any_of(contents_.timelines[destination]->takes, [&](const Take& take) {
    const PlantTime due = due_at(plant_.destinations[destination], take.place);
    return due >= contents_.time && due - contents_.time <= reach;
  });
}

void StatusSnapshot::prefetch_for(DestinationId destination) const {
  if (destination >= contents_.timelines.size()) return;
  prefetch(&*contents_.observations[destination], sizeof(Observation));
  prefetch(&*contents_.timelines[destination], sizeof(Timeline));
}

registry::TwinWord StatusSnapshot::word_of(DestinationId id, ProcessId node) const {
  const auto& table =
      node == plant_.destinations[id].twin ? contents_.twins_observations : contents_.observations;
  return {*table[id], contents_.latest[node], age(node)};
}

ProcessId StatusSnapshot::speaker(DestinationId id) const {
  const Destination& spec = plant_.destinations[id];
  return spec.twin && outweighs(word_of(id, *spec.twin), word_of(id, spec.node)) ? *spec.twin : spec.node;
}

// Adds what the twin says that does not speak for the destination. While that plays other sources, a
// receiver gets some of each.
void StatusSnapshot::weigh_twin(DestinationId id, ProcessId node, DestinationStatus& status) const {
  const auto [seen, report, age] = word_of(id, node);
  const bool is_silent = age > timing::kContact;
  if (is_silent || seen.mark != Mark::none || seen.losses.frames > 0 || seen.unsent) status.lost_twin = node;
  if (status.status != Liveness::live || is_silent || seen.mark != Mark::none ||
      std::ranges::equal(seen.active, status.wanted))
    return;
  status.status = Liveness::pending;
  status.reason = "the take has not been seen to fire on one of its twins";
}

DestinationStatus StatusSnapshot::destination(DestinationId destination) const {
  const Destination& spec = plant_.destinations[destination];
  const Wanted wanted = this->wanted(destination);
  const ProcessId node = speaker(destination);
  const Observation& seen = word_of(destination, node).seen;
  const registry::LatestReport& said = contents_.latest[node];
  const auto view = [&](const Flows& flows) {
    return flows.empty() ? unrouted(spec.levels.size()) : std::span(flows.data(), flows.size());
  };

  DestinationStatus status{.wanted = view(wanted.flows), .active = view(seen.on_air())};
  if (seen.standin.rank != 0) status.fallback = fallback_name(plant_, status.active);
  if (contents_.numbers) status.number = contents_.numbers->destinations.number_of(destination);
  if (!wanted.flows.empty()) status.lock = contents_.timelines[destination]->lock.get();
  if (!wanted.flows.empty() && contents_.timelines[destination]->failed) {
    status.alarm = contents_.timelines[destination]->node_behind
                       ? "its last take failed, because its node had not taken up a change to the plant"
                       : "its last take failed, because the source was absent or out of reach";
  }
  if (wanted.flows.empty() || !(contents_.confirmed || SABOTAGED("unconfirmed-status"))) {
    status.reason = "this replica cannot confirm with a quorum that its routes are current";
    return status;
  }
  const bool unadopted = standing(node) == registry::Standing::unadopted;
  if (age(node) > timing::kEvidenceAge) {
    status.reason = unadopted ? registry::kUnadopted : "its node has not been heard from";
    return status;
  }

  for (const OverbookedLink& link : *contents_.overbooked) {
    if (std::ranges::binary_search(link.destinations, destination)) status.overbooked = link.alarm;
  }
  if (has_content_faults_) status.content_alarm = content_alarm(*this, status.active);
  status.alignment = seen.alignment;
  status.within_us = seen.within_us;
  status.protection = protection_of(spec, seen);
  status.loss_spells = seen.loss_spells;
  status.lost_frames = seen.losses.frames;
  if (said.era != contents_.era || said.revision < wanted.entry || seen.active != wanted.flows ||
      may_have_come_due(destination)) {
    status.status = Liveness::pending;
    status.reason =
        seen.active.empty() ? describe(Mark::no_routes_yet) : "the take has not been seen to fire";
    if (standing(node) == registry::Standing::estranged) status.reason = registry::kEstranged;
    if (unadopted) status.reason = registry::kUnadopted;
  } else if (std::ranges::none_of(wanted.flows, is_flow)) {
    status.status = Liveness::idle;
  } else if (seen.standin.rank != 0 && seen.mark == Mark::none && !seen.unsent) {
    status.status = Liveness::fallback;
    status.reason = seen.standin.returning
                        ? "its source is back, and returns once it has stayed well"
                        : explain(spec.levels[seen.standin.level].format.essence, seen.standin.cause);
  } else if (seen.losses.frames > 0 && !seen.losses.unbroken) {
    status.status = Liveness::degraded;
    status.reason = explain(spec, seen.losses);
  } else if (seen.mark != Mark::none) {
    status.status = Liveness::marked;
    status.reason = explain(spec.levels[seen.marked_level].format.essence, seen.mark);
  } else if (seen.unsent) {
    status.status = Liveness::degraded;
    status.reason = "its plain RTP is not being sent";
  } else {
    status.status = Liveness::live;
  }
  if (spec.twin) weigh_twin(destination, spec.other_than(node), status);
  // Whatever else is wrong with it stays in the reason.
  if (!status.alarm.empty()) {
    status.status = Liveness::failed;
    if (status.reason.empty()) status.reason = "it keeps what it had; take again, or acknowledge the failure";
  }
  return status;
}

Presence StatusSnapshot::flow(FlowId flow) const {
  const ProcessId node = plant_.flows[flow].node;
  if (age(node) > timing::kEvidenceAge || !contents_.latest[node].locked) return Presence::unknown;
  return contents_.latest[node].reports_absent(flow) ? Presence::absent : Presence::present;
}

Presence StatusSnapshot::source(SourceId source) const {
  Presence presence = Presence::present;
  for (FlowId id : plant_.sources[source].flows) {
    if (flow(id) == Presence::absent) return Presence::absent;
    if (flow(id) == Presence::unknown) presence = Presence::unknown;
  }
  return presence;
}

bool StatusSnapshot::is_alive(ProcessId process) const {
  return process == contents_.self || age(process) <= timing::kProcessAge;
}

bool StatusSnapshot::is_isolated(ProcessId process) const {
  if (contents_.links_down.empty() || !is_alive(process)) return false;
  const std::lock_guard lock(mutex_);
  if (isolated_.empty()) {
    isolated_ = registry::find_isolated(plant_, contents_.links_down,
                                        std::bind_front(&StatusSnapshot::is_alive, this));
  }
  return isolated_[process];
}

// By what they have proved since the last drain: see drain_watch.h. A node that says that it hears none of
// them is left to whoever judges the drain, who knows whether it is in use.
bool StatusSnapshot::others_carry_on() const {
  std::vector<ProcessId> others = plant_.replicas;
  std::erase_if(others, [&](ProcessId id) {
    return is_drained(id) || !is_alive(id) || contents_.latest[id].stored < contents_.drains->revision;
  });
  const auto has_heard = [&](ProcessId replica, ProcessId id) {
    return !std::ranges::binary_search(contents_.latest[replica].unheard, id);
  };
  const auto could_lead = [&](ProcessId replica) {
    return 2 * std::ranges::count_if(others, std::bind_front(has_heard, replica)) >
           std::ssize(plant_.replicas);
  };
  const auto is_in_doubt = [&](ProcessId id) {
    const auto is_heard_by = [&](ProcessId replica) { return has_heard(replica, id); };
    const auto has_given_up = [&](ProcessId replica) {
      return std::ranges::count(contents_.latest[id].unanswering, replica) != 0;
    };
    return plant_.processes[id].role == Role::node && is_alive(id) &&
           std::ranges::none_of(others, is_heard_by) && !std::ranges::all_of(others, has_given_up);
  };
  return std::ranges::any_of(others, could_lead) &&
         std::ranges::none_of(present(plant_.processes), is_in_doubt);
}

ProcessStatus StatusSnapshot::process(ProcessId process) const {
  ProcessStatus status{
      .alive = is_alive(process),
      .leader = process == contents_.leader,
      .version = process == contents_.self ? program_version() : contents_.latest[process].version};
  if (status.alive && process < contents_.strains.size()) status.strain = contents_.strains[process];
  if (!is_drained(process)) return status;
  const bool carries = plant_.processes[process].role == Role::router && !contents_.latest[process].emptied;
  const bool needed =
      plant_.processes[process].role == Role::registry && (status.leader || !others_carry_on());
  status.drain = status.alive && (carries || needed) ? Drain::draining : Drain::drained;
  return status;
}

const ThirdParty* find_third_party(std::span<const ThirdParty> rows, const std::string& name) {
  const auto exact =
      std::ranges::find_if(rows, [&](const ThirdParty& row) { return row.name == name || row.id == name; });
  if (exact != rows.end()) return &*exact;
  const auto alike = [folded = fold_name(name)](const ThirdParty& row) {
    return fold_name(row.name) == folded;
  };
  if (std::ranges::count_if(rows, alike) != 1) return nullptr;
  const ThirdParty& row = *std::ranges::find_if(rows, alike);
  return row.is_anothers && (*row.is_anothers)(name, row.id) ? nullptr : &row;
}

std::vector<ThirdParty> StatusSnapshot::third_parties() const {
  if (!contents_.third_parties) return {};
  std::vector<ThirdParty> rows = contents_.third_parties();
  for (ThirdParty& row : rows) row.lock = registry::find_lock(*contents_.third_party_locks, row.id);
  return rows;
}

}  // namespace fabric
