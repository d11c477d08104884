#include "registry/core/head_start.h"

#include <map>

namespace fabric::registry {

void send_head_starts(Context& context, const SalvoRequest& request, const Plan& plan, PlantTime not_before) {
  std::map<ProcessId, pb::Control> messages;  // by router
  PlantTime captured = PlantTime::max();
  for (std::size_t i = 0; i < request.routes.size(); ++i) {
    if (plan.result.routes[i].state != TakeState::accepted) continue;
    const Destination& destination = context.plant.destinations[request.routes[i].destination];
    captured = std::min(captured, frame_start(first_due(destination, not_before), destination.rate));
    for (const FlowId flow : request.routes[i].flows) {
      for (const Plane plane : kPlanes) {
        if (!is_flow(flow) || !destination.planes.has(plane)) continue;
        const auto router = context.transit.ahead_of_join(context.self, destination.node, flow, plane);
        if (!router) continue;
        pb::HeadStart& start = *messages[*router].mutable_head_start();
        plane == Plane::red ? start.add_red(flow) : start.add_blue(flow);
      }
    }
  }
  for (auto& [router, message] : messages) {
    message.mutable_head_start()->set_captured_from(epoch_ns(captured));
    context.channel.send(router, message);
  }
}

}  // namespace fabric::registry
