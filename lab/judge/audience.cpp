#include "lab/judge/audience.h"

#include <algorithm>
#include <map>

namespace fabric::lab {

Audience::Audience(const Plant& plant, std::span<const Tape> tapes)
    : plant_(plant), viewings_(plant.flows.size()) {
  std::map<ProcessId, std::vector<const Tape*>> nodes;
  for (DestinationId id = 0; id < tapes.size(); ++id)
    nodes[plant.destinations[id].node].push_back(&tapes[id]);
  for (const auto& [node, its_tapes] : nodes) {
    std::map<FlowId, std::vector<Window>> by_flow;
    for (const Tape* tape : its_tapes) {
      const Nanos lasts = tape->grid().period() + 1ms;
      for (const FrameSpan& run : tape->runs()) {
        for (const FlowId routed : tape->route(run)) {
          const FlowId flow = whole_flow(routed);
          if (flow < viewings_.size()) add_window(by_flow[flow], {run.due, run.last_due + lasts});
        }
      }
    }
    for (auto& [flow, windows] : by_flow) viewings_[flow].push_back({node, merged(std::move(windows))});
  }
}

bool Audience::shows(FlowId flow, TrueTime time, const std::string* site) const {
  return plant_.has_flow(flow) &&
         std::ranges::any_of(viewings_[whole_flow(flow)], [&](const Viewings& viewings) {
           return (!site || plant_.processes[viewings.node].site == *site) &&
                  meets(viewings.windows, {time, time});
         });
}

std::vector<ProcessId> Audience::nodes_showing(FlowId flow, TrueTime time) const {
  std::vector<ProcessId> nodes;
  for (const Viewings& viewings : viewings_[whole_flow(flow)]) {
    if (meets(viewings.windows, {time, time})) nodes.push_back(viewings.node);
  }
  return nodes;
}

}  // namespace fabric::lab
