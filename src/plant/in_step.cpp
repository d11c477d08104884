#include "plant/in_step.h"

namespace fabric {

// The stream that would be marked decides, if it is one that arrival can place.
bool accepts_arrival(const Plant& plant, FlowId earlier, FlowId later) {
  const Flow& decides = plant.flows[floats(plant.flows[later]) ? later : earlier];
  return floats(decides) && decides.sync_by_arrival;
}

bool is_vouched_for(const Plant& plant, Stamped earlier, Stamped later, bool one_clock) {
  const Flow& first = plant.flows[earlier.flow];
  const Flow& second = plant.flows[later.flow];
  if (accepts_arrival(plant, earlier.flow, later.flow)) return true;
  // The plant's own flows have no cohort, nor have locked streams that play at the time of their capture.
  if (earlier.cohort == Cohort{} && later.cohort == Cohort{}) return !floats(first) && !floats(second);
  if (!earlier.cohort.is_in_step_with(later.cohort)) return false;
  if (later.cohort.is_delay()) return first.format.rate == second.format.rate;
  return one_clock && (later.cohort.family != Cohort::kOwnSource ||
                       plant.flow_sources[earlier.flow] == plant.flow_sources[later.flow]);
}

bool are_placed_together(const Plant& plant, FlowId one, FlowId other) {
  const Flow& first = plant.flows[one];
  const Flow& second = plant.flows[other];
  return floats(first) && floats(second) && first.node == second.node &&
         (plant.flow_sources[one] == plant.flow_sources[other] ||
          (plant.is_open_spare(one) && plant.is_open_spare(other)));
}

AlignedFlows aligned_flows(const Destination& destination, std::span<const FlowId> route) {
  AlignedFlows flows;
  for (const FlowId flow : route) flows.push_back(destination.is_unaligned(flows.size()) ? kNoFlow : flow);
  return flows;
}

std::string unaligned_remedy(const Destination& destination, std::size_t level) {
  return "If it needs no lip sync, as with commentary, set " + destination.levels[level].name +
         ".unaligned = true on the destination \"" + destination.name + "\", and run `fabric apply`";
}

std::string lip_sync_remedy(bool placed_together) {
  return std::string(placed_together
                         ? "have the sender stamp both from one clock, or send RTCP reports for both"
                         : "bring both in as one source on one node, or lock each sender to the plant's time "
                           "and state locked_within") +
         "; or set sync_by_arrival = true on the source, to play them as they arrive";
}

}  // namespace fabric
