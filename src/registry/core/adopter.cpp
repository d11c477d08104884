#include "registry/core/adopter.h"

#include "control/digest.h"
#include "control/timing.h"
#include "registry/core/adoption.h"
#include "registry/planning/sources.h"

namespace fabric::registry {

// The node is the only one to have its routes and locks, and would lose them if it restarted before a
// recovery.
void Adopter::copy_estranged() {
  std::erase_if(copied_, [&](ProcessId node) { return !context_.is_estranged(node); });
  for (const auto& [node, of] : context_.gleanings.all()) {
    if (!of.is_current() || !wants_copy_of(node)) continue;
    pb::Unadopted since;
    *since.add_logs() = end_of_log(context_, context_.state);
    pb::Entry entry;
    *entry.mutable_adopt() =
        adoption_of(context_.plant, context_.state, context_.sittings, node, since, *of.holdings);
    entry.mutable_adopt()->set_estranged(true);
    if (propose(entry)) copied_.insert(node);
  }
}

// The ids of one that runs a later edition mean nothing until this replica has taken that up.
bool Adopter::wants_copy_of(ProcessId node) const {
  return context_.is_estranged(node) && !copied_.contains(node) && !context_.gleanings.of(node).ahead_since;
}

void Adopter::adopt() {
  copy_estranged();
  const auto restore = context_.state.unsent_restore();
  if (restore && (!adopting_.empty() || awaits_holdings())) return;
  if (!restore) gathering_since_.reset();
  std::optional<FrameNumber> frame;
  for (const auto& [name, unadopted] : context_.state.unadopted()) {
    if (adopting_.contains(name)) continue;
    pb::Entry entry;
    const auto found = context_.plant.process_ids.find(name);
    if (found == context_.plant.process_ids.end()) {  // it has been removed, so nothing is to wait for it
      entry.mutable_adopt()->set_node(name);
      if (!restore) propose(entry);
      continue;
    }
    const ProcessId node = found->second;
    const pb::Holdings* held = holdings_to_adopt(context_, node);
    if (held == nullptr) continue;
    pb::AdoptEntry& adoption = *entry.mutable_adopt() =
        adoption_of(context_.plant, context_.state, context_.sittings, node, unadopted, *held);
    if (restore) {
      if (!frame) frame = frame_for_restore(*restore);
      adoption.set_restore_frame(frame->value);
      adoption.set_restore_time(epoch_ns(frame_start(*frame, context_.plant.house_rate)));
    }
    if (unadopted.has_restore())
      note_unawaited(digest(unadopted.restore().salvo().result().id()), node, adoption);
    propose(entry);
  }
}

bool Adopter::propose(pb::Entry& entry) {
  const std::string node = entry.adopt().node();
  if (!leader_.propose(entry, [this, node] { adopting_.erase(node); })) return false;
  adopting_.insert(node);
  return true;
}

// So that every node that is heard is adopted at once. Each is asked at its next report, whose ticket may
// first have to be renewed.
bool Adopter::awaits_holdings() {
  if (!gathering_since_) gathering_since_ = context_.steady();
  if (context_.steady() - *gathering_since_ >=
      timing::kContact + 4 * context_.transit.to_farthest_node(context_.self))
    return false;
  return std::ranges::any_of(present(context_.plant.processes), [&](ProcessId node) {
    return context_.awaits_adoption(node) && holdings_to_adopt(context_, node) == nullptr &&
           !context_.evidence.silent_for(node, timing::kContact);
  });
}

// After the entry, a probe fetches each node's report, which is answered with its routes. The entry itself
// may wait for the followers to be proven. The node then needs as long as for any scheduled take.
FrameNumber Adopter::frame_for_restore(const Record& salvo) {
  std::vector<DestinationId> destinations;
  for (const RouteResult& route : salvo.result.routes) {
    if (route.destination != kNoDestination) destinations.push_back(route.destination);
  }
  const PlantTime arrival =
      (destinations.empty() ? frames_.earliest_setting() : frames_.earliest(destinations)) +
      3 * context_.transit.to_farthest_node(context_.self) + 2 * context_.transit.longest_round_trip();
  return frame_at(arrival + longest_prefetch(context_.plant), context_.plant.house_rate) + 1;
}

// As for any forced take, but that a spare input may be given its stream by the restore itself.
void Adopter::note_unawaited(SalvoKey restore, ProcessId node, pb::AdoptEntry& entry) {
  for (const DestinationId id : context_.plant.processes[node].destinations) {
    const Timeline& timeline = context_.state.timeline(id);
    const auto take = std::ranges::find(timeline.takes, restore, &Take::key);
    const Flows& flows = take == timeline.takes.end() ? timeline.base : take->flows;
    std::uint32_t levels = 0;
    for (std::size_t level = 0; level < flows.size(); ++level) {
      const FlowId flow = flows[level];
      if (is_flow(flow) && !context_.plant.flows[flow].spare && !is_expected(context_, id, flow))
        levels |= 1U << level;
    }
    if (levels == 0) continue;
    pb::AdoptEntry::Unawaited& added = *entry.add_unawaited();
    added.set_destination(id);
    added.set_levels(levels);
  }
}

}  // namespace fabric::registry
