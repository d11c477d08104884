#include "web/nmos_node/spares.h"

#include <fmt/format.h>

#include "control/digest.h"
#include "control/input_stream.h"
#include "control/users.h"
#include "plant/describe.h"
#include "plant/units.h"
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

// The stream that a spare has, or is about to be given.
const pb::Connection& stream_of(Service& service, FlowId spare) {
  const auto claim = service.claimed.find(spare);
  return claim == service.claimed.end() ? service.mirror().input(spare) : claim->second.input;
}

bool names_another(const pb::Connection& one, const pb::Connection& other) {
  return !one.peer().empty() && !other.peer().empty() && one.peer() != other.peer();
}

// A group is one stream, whatever its sender is called. On a unicast port, a new id is a new stream. A spare
// that was connected with no id has that of any receiver which shares it.
bool is_for_another_sender(Service& service, FlowId flow, const pb::Connection& connection) {
  const auto is_unicast = [](const pb::Connection::Leg& leg) {
    return leg.enabled() && leg.address().empty();
  };
  const auto has_it_as_another = [&](const End& end) {
    return !end.is_sender() && end.flow == flow && end.active.salvo != 0 &&
           service.mirror().flow_of(end.active.connection.peer()) == kNoFlow &&
           names_another(end.active.connection, connection);
  };
  return std::ranges::any_of(connection.legs(), is_unicast) &&
         (names_another(stream_of(service, flow), connection) ||
          std::ranges::any_of(service.mirror().ends(), has_it_as_another));
}

// Whether one packet could be for both.
bool overlap(const edge::LegAddress& one, const edge::LegAddress& other) {
  const auto hears_any_of = [](const edge::LegAddress& leg, const Hosts& hosts) {
    return hosts.empty() || std::ranges::any_of(hosts, [&](std::uint32_t host) {
             return (leg.senders.empty() || std::ranges::count(leg.senders, host) != 0) &&
                    std::ranges::count(leg.barred, host) == 0;
           });
  };
  return one.port == other.port && one.payload_type == other.payload_type &&
         !is_multicast(one.port.address) && hears_any_of(one, other.senders) &&
         hears_any_of(other, one.senders);
}

// The spares that other receivers keep, and that would hear the same packets on that port.
std::vector<FlowId> listening_with(Service& service, const pb::Connection& connection, std::uint32_t port) {
  const Mirror& mirror = service.mirror();
  std::vector<FlowId> spares;
  for (const edge::LegAddress& leg : binding_of(connection, mirror.node())) {
    for (const FlowId flow : mirror.node().flows) {
      if (leg.port.port != port || !mirror.plant().is_open_spare(flow)) continue;
      const auto overlaps = [&](const edge::LegAddress& other) { return overlap(leg, other); };
      if (std::ranges::any_of(binding_of(stream_of(service, flow), mirror.node()), overlaps) &&
          (service.claimed.contains(flow) || mirror.is_kept_elsewhere(flow)))
        spares.push_back(flow);
    }
  }
  return spares;
}

// Whether a new sender could never play on that port, since it would pass for a restart of one that has. With
// no source_ip that is not known until it sends, but a port that the node chooses can avoid the risk.
bool was_anothers(Service& service, const pb::Connection& connection, const pb::Connection::Leg& leg) {
  if (connection.peer().empty()) return false;
  const std::uint64_t id = digest(connection.peer());
  bool anothers = false;
  for (const edge::LegAddress& heard : binding_of(connection, service.mirror().node())) {
    if (heard.port.port != leg.port() || is_multicast(heard.port.address)) continue;
    for (const auto& [sender, played] : service.port_senders()) {
      if (sender.port != heard.port.port || sender.payload_type != heard.payload_type) continue;
      if (heard.senders.empty() ? !leg.chose_port() : std::ranges::count(heard.senders, sender.host) == 0)
        continue;
      if (played.id == id) return false;
      anothers = true;
    }
  }
  return anothers;
}

// A stream is its address, port and source address. Two senders that those cannot tell apart could change
// places at any restart or pause, so the second is given a free port if it left the choice, or else refused.
void keep_senders_apart(Service& service, pb::Connection& connection) {
  for (pb::Connection::Leg& leg : *connection.mutable_legs()) {
    if (!leg.enabled() || !leg.address().empty()) continue;
    const auto is_in_the_way = [&](FlowId spare) {
      const std::string& peer = stream_of(service, spare).peer();
      return is_for_another_sender(service, spare, connection) ||
             (leg.chose_port() && (peer.empty() || peer != connection.peer()));
    };
    for (;; leg.set_port(leg.port() + 4)) {
      const std::vector<FlowId> spares = listening_with(service, connection, leg.port());
      const auto other = std::ranges::find_if(spares, is_in_the_way);
      if (other == spares.end() && !was_anothers(service, connection, leg)) break;
      if (leg.chose_port()) continue;
      if (other == spares.end()) {
        throw api::BadRequest(
            fmt::format("another sender has played from that source_ip on port {}, and no packet would show "
                        "whether it had restarted; give this sender a port of its own, or connect it with no "
                        "sender_id",
                        leg.port()),
            500);
      }
      throw api::BadRequest(
          fmt::format(
              "{} has another sender on port {}, and no packet would show which is which; give this "
              "sender a port of its own, or give each its own source_ip, or disconnect the other first",
              describe_flow(service.plant(), *other), leg.port()),
          500);
    }
  }
}

Choice choose_spare(Service& service, const End& receiver, pb::Connection& connection, FlowId beside,
                    const pb::User* user) {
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
  keep_senders_apart(service, connection);
  Choice choice{.binding = binding_of(connection, service.mirror().node())};
  Fit best = Fit::none;
  bool is_best_forbidden = true;
  for (const FlowId flow : service.mirror().node().flows) {
    if (!plant.is_open_spare(flow) || !can_feed(plant.flows[flow].format, format)) continue;
    Fit fit = fit_of(service, flow, *choice.binding, receiver.receiver.destination, beside);
    if (fit != Fit::none && !is_free(service, flow) && is_for_another_sender(service, flow, connection))
      fit = Fit::none;
    const bool forbidden = user != nullptr && !check_may_take(*user, plant.source_of(flow).name).empty();
    if (fit != Fit::none && std::pair(forbidden, fit) < std::pair(is_best_forbidden, best))
      std::tie(is_best_forbidden, best, choice.flow) = std::tuple(forbidden, fit, flow);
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

Choice choose_flow(Service& service, const End& receiver, pb::Connection& connection, FlowId beside,
                   const pb::User* user) {
  if (!connection.enabled() || std::ranges::none_of(connection.legs(), &pb::Connection::Leg::enabled))
    return {};
  const Plant& plant = service.plant();
  Choice choice{service.mirror().flow_of(connection.peer())};
  if (choice.flow == kNoFlow) choice = choose_spare(service, receiver, connection, beside, user);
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
