#include "web/nmos_node/spares.h"

#include <fmt/format.h>

#include "control/input_stream.h"
#include "plant/describe.h"
#include "web/api/router.h"
#include "web/nmos_node/staging.h"
#include "web/nmos_node/transport_file.h"

namespace fabric::nmos_node {
namespace {

// Lower is better. A stream that others play apart from `beside` would have to move, to be in step with it.
enum class Fit : std::uint8_t {
  running,
  coming,
  beside,
  whole_source_free,
  free,
  running_apart,
  coming_apart,
  busy,
  none
};

bool is_free(Service& service, FlowId flow) {
  return !service.claimed.contains(flow) && !service.mirror().plays(flow) && !service.mirror().awaits(flow);
}

Fit fit_of(Service& service, FlowId flow, const edge::Binding& binding, DestinationId own, FlowId beside) {
  Mirror& mirror = service.mirror();
  if (const auto [first, end] = service.claimed.equal_range(flow); first != end) {
    if (binding_of(first->second.input, mirror.node()) != binding) return Fit::none;
    const auto is_beside = [&](const auto& claim) { return claim.second.beside == beside; };
    const bool together = beside == kNoFlow || std::any_of(first, end, is_beside) ||
                          (mirror.plays(flow) && !mirror.plays_only_apart(flow, beside, own));
    return together ? Fit::coming : Fit::coming_apart;
  }
  const SourceId id = mirror.plant().flow_sources[flow];
  const Source& source = mirror.plant().sources[id];
  const bool same = binding_of(mirror.input(flow), mirror.node()) == binding;
  if (mirror.plays(flow) && !same) return Fit::none;
  if (mirror.plays(flow))
    return beside != kNoFlow && mirror.plays_only_apart(flow, beside, own) ? Fit::running_apart
                                                                           : Fit::running;
  if (mirror.awaits(flow) && !same) return Fit::none;
  if (mirror.awaits(flow))
    return beside == kNoFlow || mirror.awaits_with(flow, beside, own) ? Fit::coming : Fit::coming_apart;
  if (mirror.is_busy(flow) && !same) return Fit::busy;
  if (beside != kNoFlow && id == mirror.plant().flow_sources[beside]) return Fit::beside;
  return std::ranges::all_of(source.flows, std::bind_front(is_free, std::ref(service)))
             ? Fit::whole_source_free
             : Fit::free;
}

// A group is one stream, whatever its sender is called. A unicast port may get two.
bool is_for_another_sender(Service& service, FlowId flow, const pb::Connection& connection) {
  const auto claim = service.claimed.find(flow);
  const pb::Connection& input =
      claim == service.claimed.end() ? service.mirror().input(flow) : claim->second.input;
  const auto is_unicast = [](const pb::Connection::Leg& leg) {
    return leg.enabled() && leg.address().empty();
  };
  return !input.peer().empty() && !connection.peer().empty() && input.peer() != connection.peer() &&
         std::ranges::any_of(connection.legs(), is_unicast);
}

Choice choose_spare(Service& service, const End& receiver, pb::Connection& connection, FlowId beside) {
  const Plant& plant = service.plant();
  const Format& format = receiver.format;
  check_networks(plant, connection);
  connection.set_format(format_tag(format));
  connection.set_payload_type(usual_payload_type(format.essence));
  if (!connection.sdp().empty()) {
    const pb::Connection offered =
        read_offer(connection.sdp(), format, service.mirror().node(), receiver.planes).connection;
    connection.set_payload_type(offered.payload_type());
    connection.set_epoch_timestamp(offered.epoch_timestamp());
    connection.set_sent_twice(offered.sent_twice());
    for (int i = 0; i < std::min(offered.legs_size(), connection.legs_size()); ++i) {
      const pb::Connection::Leg& stated = offered.legs(i);
      *connection.mutable_legs(i)->mutable_barred() = stated.barred();
      if (stated.has_payload_type()) connection.mutable_legs(i)->set_payload_type(stated.payload_type());
      if (stated.has_epoch_timestamp())
        connection.mutable_legs(i)->set_epoch_timestamp(stated.epoch_timestamp());
    }
  }
  Choice choice{.binding = binding_of(connection, service.mirror().node())};
  Fit best = Fit::none;
  for (const FlowId flow : service.mirror().node().flows) {
    if (!plant.is_open_spare(flow) || !can_feed(plant.flows[flow].format, format)) continue;
    Fit fit = fit_of(service, flow, *choice.binding, receiver.receiver.destination, beside);
    if (fit != Fit::none && !is_free(service, flow) && is_for_another_sender(service, flow, connection))
      fit = Fit::none;
    if (fit < best) std::tie(best, choice.flow) = std::pair(fit, flow);
  }
  if (best == Fit::none) {
    throw api::BadRequest(
        fmt::format(
            "a stream from outside the fabric needs a spare input for {}, and node \"{}\" has none free",
            describe(format), service.mirror().node().name),
        500);
  }
  choice.running = best == Fit::running || best == Fit::running_apart;
  const pb::Connection& input = service.mirror().input(choice.flow);
  const bool is_there = binding_of(input, service.mirror().node()) == choice.binding;
  // Receivers that share a spare share its stream, though they may name its sender differently.
  if (const auto claim = service.claimed.find(choice.flow); claim != service.claimed.end()) {
    choice.input = claim->second.input;
  } else {
    const bool is_shared = choice.running || best == Fit::coming || best == Fit::coming_apart;
    choice.input = is_shared || (is_there && input.peer() == connection.peer()) ? input : connection;
  }
  choice.stored = is_there && tag_of(input.SerializeAsString()) == tag_of(choice.input.SerializeAsString());
  choice.reused = input.enabled() && !is_there;
  return choice;
}

}  // namespace

Choice choose_flow(Service& service, const End& receiver, pb::Connection& connection, FlowId beside) {
  if (!connection.enabled() || std::ranges::none_of(connection.legs(), &pb::Connection::Leg::enabled))
    return {};
  const Plant& plant = service.plant();
  Choice choice{service.mirror().flow_of(connection.peer())};
  if (choice.flow == kNoFlow) choice = choose_spare(service, receiver, connection, beside);
  const Flow& flow = plant.flows[choice.flow];
  if (!can_feed(flow.format, receiver.format)) {
    throw api::BadRequest(fmt::format("{} is {}, but this receiver takes {}",
                                      describe_flow(plant, choice.flow), describe(flow.format),
                                      describe(receiver.format)));
  }
  connection.set_source(plant.source_of(choice.flow).name);
  connection.set_level(flow.level);
  return choice;
}

}  // namespace fabric::nmos_node
