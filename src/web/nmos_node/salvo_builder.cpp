#include "web/nmos_node/salvo_builder.h"

#include "control/input_stream.h"
#include "web/nmos_node/timing.h"

namespace fabric::nmos_node {

SalvoBuilder::SalvoBuilder(Service& service, const api::Asker& who)
    : order{who.sign({.id = routing::fresh_id("nmos")})},
      mirror_(service.mirror()),
      plant_(service.plant()),
      node_(service.mirror().node()) {}

std::size_t SalvoBuilder::add(const End& end, pb::Connection connection, const Choice& choice) {
  SalvoRequest& request = order.request;
  const std::string input = choice.input.SerializeAsString();
  const StreamTag stream = tag_of(input);
  connection.set_salvo(request.id);
  if (connection.mapped_channels() == 0) connection.set_stream(stream);  // a map keeps the one that plays
  request.settings.push_back({node_.name, end.key, connection.SerializeAsString()});
  if (end.is_sender()) return 0;

  const DestinationId id = end.receiver.destination;
  const Destination& destination = plant_.destinations[id];
  const auto [route, is_new] = routes_.try_emplace(id, request.routes.size());
  if (is_new) request.routes.push_back({id, Route(destination.levels.size(), kKeepFlow)});
  // IS-05 cannot name channels, so it changes none of the flow that plays.
  request.routes[route->second].flows[end.receiver.level] =
      connection.mapped_channels() != 0 ? choice.flow : mirror_.as_routed(end.receiver, choice.flow);
  request.settings.back().route = route->second;
  if (!choice.binding) return route->second;

  // A receiver is connected whether or not its stream has begun.
  request.force = request.forces_only_spares = true;
  request.routes[route->second].tags.set(end.receiver.level, stream);
  if (!choice.stored)
    request.settings.push_back({node_.name, input_key(plant_, choice.flow), input, route->second});
  const std::string colour = colour_key(plant_, choice.flow);
  if (is_spare_picture(plant_.flows[choice.flow]) && !connection.sdp().empty() &&
      !mirror_.stays_coloured(choice.flow, choice.input, colour_of(connection)) &&
      std::ranges::count(request.settings, colour, &SettingChange::key) == 0) {
    pb::Connection said;
    said.set_stream(stream);
    said.set_sdp(connection.sdp());
    request.settings.push_back({node_.name, colour, said.SerializeAsString(), route->second});
  }
  const Nanos lead = timing::kJoinTime + plant_.flows[choice.flow].input_buffer + mirror_.delay(choice.flow) +
                     3 * frame_period(destination.rate) + destination.link_offset;
  if (choice.running) {
    order.running.push_back({route->second, choice.flow, lead});
    for (const edge::LegAddress& leg : *choice.binding) order.rejoins.push_back(leg.port);
    return route->second;
  }
  order.probes.push_back({route->second, *choice.binding});
  lead_ = std::max(lead_, lead);
  return route->second;
}

}  // namespace fabric::nmos_node
