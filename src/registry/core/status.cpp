#include "registry/core/status.h"

#include <fmt/format.h>

#include "base/io/sabotage.h"
#include "clock/assumptions.h"
#include "control/timing.h"

namespace fabric {
namespace {

constexpr std::size_t kMarks = static_cast<std::size_t>(Mark::clock_bound) + 1;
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

std::span<const FlowId> unrouted(std::size_t levels) {
  static const Route kNothing(kMaxLevels, kNoFlow);
  return std::span(kNothing).first(levels);
}

}  // namespace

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

void StatusSnapshot::expect(DestinationId destination) const {
  if (destination >= contents_.timelines.size()) return;
  prefetch(&*contents_.observations[destination], sizeof(Observation));
  prefetch(&*contents_.timelines[destination], sizeof(Timeline));
}

DestinationStatus StatusSnapshot::destination(DestinationId destination) const {
  const Destination& spec = plant_.destinations[destination];
  const Wanted wanted = this->wanted(destination);
  const Observation& seen = *contents_.observations[destination];
  const registry::Testimony& said = contents_.testimony[spec.node];
  const auto view = [&](const Flows& flows) {
    return flows.empty() ? unrouted(spec.levels.size()) : std::span(flows.data(), flows.size());
  };

  DestinationStatus status{.wanted = view(wanted.flows), .active = view(seen.active)};
  if (!wanted.flows.empty()) status.lock = contents_.timelines[destination]->lock.get();
  if (!wanted.flows.empty() && contents_.timelines[destination]->failed) {
    status.alarm = "its last take failed, because the source was absent";
  }
  if (wanted.flows.empty() || !(contents_.confirmed || SABOTAGED("unconfirmed-status"))) {
    status.reason = "this replica cannot confirm with a quorum that its routes are current";
    return status;
  }
  if (age(spec.node) > timing::kEvidenceAge) {
    status.reason = "its node has not been heard from";
    return status;
  }

  status.alignment = seen.alignment;
  status.protection = seen.protection;
  if (said.era != contents_.era || said.revision < wanted.entry || seen.active != wanted.flows ||
      may_have_come_due(destination)) {
    status.status = Liveness::pending;
    status.reason =
        seen.active.empty() ? describe(Mark::no_routes_yet) : "the take has not been seen to fire";
    if (shuns(said.era, contents_.era)) status.reason = registry::kEstranged;
  } else if (std::ranges::none_of(wanted.flows, is_flow)) {
    status.status = Liveness::idle;
  } else if (seen.mark != Mark::none) {
    status.status = Liveness::marked;
    status.reason = explain(spec.levels[seen.marked_level].format.essence, seen.mark);
  } else {
    status.status = Liveness::live;
  }
  return status;
}

Presence StatusSnapshot::flow(FlowId flow) const {
  const ProcessId node = plant_.flows[flow].node;
  if (age(node) > timing::kEvidenceAge || !contents_.testimony[node].locked) return Presence::unknown;
  return contents_.testimony[node].reports_absent(flow) ? Presence::absent : Presence::present;
}

Presence StatusSnapshot::source(SourceId source) const {
  Presence presence = Presence::present;
  for (FlowId id : plant_.sources[source].flows) {
    if (flow(id) == Presence::absent) return Presence::absent;
    if (flow(id) == Presence::unknown) presence = Presence::unknown;
  }
  return presence;
}

ProcessStatus StatusSnapshot::process(ProcessId process) const {
  ProcessStatus status{.alive = process == contents_.self || age(process) <= timing::kProcessAge,
                       .leader = process == contents_.leader};
  if (!is_drained(process)) return status;
  const bool carries =
      plant_.processes[process].role == Role::router && !contents_.testimony[process].emptied;
  status.drain = status.alive && (carries || status.leader) ? Drain::draining : Drain::drained;
  return status;
}

std::vector<ThirdParty> StatusSnapshot::third_parties() const {
  if (!contents_.third_parties) return {};
  std::vector<ThirdParty> rows = contents_.third_parties();
  for (ThirdParty& row : rows) row.lock = registry::find_lock(*contents_.third_party_locks, row.id);
  return rows;
}

}  // namespace fabric
