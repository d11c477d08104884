#include "lab/workload/reach.h"

#include <algorithm>
#include <numeric>

#include "plant/timing.h"

namespace fabric::lab {
namespace {

constexpr Nanos kEachProcess = 500us;
constexpr Nanos kInHand = 1ms;
constexpr Nanos kToConfirmClocks = 3ms;

}  // namespace

Reach::Reach(const Plant& plant) : plant_(plant), paths_(plant), transits_(plant.processes.size()) {}

// Over the slowest of the paths that a flow may take.
const std::vector<Nanos>& Reach::transits_from(ProcessId origin) const {
  std::vector<Nanos>& worst = transits_[origin];
  if (!worst.empty()) return worst;
  worst.resize(plant_.processes.size());
  std::vector<ProcessId> order(worst.size());
  std::iota(order.begin(), order.end(), 0);
  for (const Plane plane : kPlanes) {
    const Paths::Hops& hops = paths_.hops_to(origin, plane);
    std::ranges::sort(order, {}, [&](ProcessId id) { return hops[id]; });
    std::vector<Nanos> transit(worst.size(), kEachProcess);
    for (const ProcessId at : order) {
      for (const Port& port : plant_.processes[at].ports) {
        if (!paths_.leads_closer(at, port, plane, hops)) continue;
        transit[at] =
            std::max(transit[at], transit[port.peer] + worst_delay(inbound(plant_, port)) + kEachProcess);
      }
      worst[at] = std::max(worst[at], transit[at]);
    }
  }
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
