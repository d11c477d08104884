#include "lab/workload/reach.h"

#include <algorithm>

#include "lab/judge/as_built.h"
#include "plant/timing.h"

namespace fabric::lab {
namespace {

constexpr Nanos kEachProcess = 500us;
constexpr Nanos kInHand = 1ms;
constexpr Nanos kToConfirmClocks = 3ms;

}  // namespace

Reach::Reach(const Plant& plant)
    : plant_(plant), paths_(paths_as_built(plant)), transits_(plant.processes.size()) {}

// Over the slowest of the paths that a flow may take.
const std::vector<Nanos>& Reach::transits_from(ProcessId origin) const {
  std::vector<Nanos>& worst = transits_[origin];
  if (!worst.empty()) return worst;
  worst.resize(plant_.processes.size());
  const auto hop = [&](const Port& port) { return worst_delay(inbound(plant_, port)) + kEachProcess; };
  for (const Plane plane : kPlanes) {
    const auto slowest = paths_.slowest_from(origin, plane, hop);
    for (ProcessId at = 0; at < worst.size(); ++at)
      worst[at] = std::max(worst[at], kEachProcess + slowest[at].value_or(0ns));
  }
  worst[origin] += paths_.lean(origin).captures_late + paths_.lean(origin).outputs_early;
  return worst;
}

// A frame's last samples may be in a packet that has only just begun when the frame ends.
Nanos Reach::needs(ProcessId node, SourceId source, bool mixed) const {
  const std::vector<FlowId>& flows = plant_.sources[source].flows;
  Nanos longest{0};
  for (const FlowId id : flows) {
    const Flow& flow = plant_.flows[id];
    const Nanos filling = flow.format.essence == Essence::audio ? flow.format.packet_time() : 0ns;
    longest = std::max(longest, flow.lag + filling + transits_from(flow.node)[node]);
    mixed = mixed || flow.node != plant_.flows[flows.front()].node;
  }
  return longest + kInHand + (mixed ? kToConfirmClocks : 0ns);
}

}  // namespace fabric::lab
