#include "web/nmos_node/staging.h"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "plant/networks.h"
#include "plant/units.h"
#include "web/api/field.h"
#include "web/nmos_node/transport_file.h"

namespace fabric::nmos_node {
namespace {

namespace json = boost::json;
using api::BadRequest;
using api::Field;

constexpr Nanos kFurthest = 24h * 365 * 100;  // so that no arithmetic on a time overflows

[[noreturn]] void refuse_key(std::string_view key, std::string_view where) {
  throw BadRequest(fmt::format("{} has no \"{}\"", where, key));
}

std::string text_of(const json::value& value) {
  return value.is_string() ? std::string(value.get_string()) : "";
}

void check_param(const Mirror& mirror, const End& end, std::size_t leg, std::string_view name,
                 const json::value& value) {
  const Field field(value, name);
  const bool automatic = value == "auto";
  const std::string text = text_of(value);
  if (name == "rtp_enabled") {
    field.flag();
  } else if (name == "destination_port") {
    field.require(automatic || (value.is_int64() && value.get_int64() > 0 && value.get_int64() <= 65'535),
                  "1 to 65535, or \"auto\"");
  } else if (name == "source_port") {
    field.require(automatic || value == mirror.source_port(), "the one in the constraints, or \"auto\"");
  } else if (name == (end.is_sender() ? "source_ip" : "interface_ip")) {
    field.require(automatic || text == mirror.address_in(end.planes[leg]),
                  "the one in the constraints, or \"auto\"");
  } else if (name == "destination_ip") {
    field.require(automatic || is_ipv4(text), "an IPv4 address, or \"auto\"");
  } else if (name == "multicast_ip") {
    field.require(value.is_null() || is_multicast(text), "an IPv4 multicast address, or null");
  } else {
    field.require(value.is_null() || (is_ipv4(text) && !is_multicast(text) && text != "255.255.255.255"),
                  "the IPv4 address of a host, or null");
  }
}

void merge_leg(const Mirror& mirror, const End& end, std::size_t index, const json::object& changes,
               json::object& leg) {
  for (const auto& change : changes) {
    json::value* param = leg.if_contains(change.key());
    if (param == nullptr) refuse_key(change.key(), "a leg of transport_params");
    check_param(mirror, end, index, change.key(), change.value());
    *param = change.value();
  }
}

void merge_legs(const Mirror& mirror, const End& end, const json::value& changes, json::array& legs) {
  if (!changes.is_array() || changes.get_array().size() != end.planes.size())
    throw BadRequest(
        fmt::format("transport_params must list {} legs; use {{}} to leave one", end.planes.size()));
  for (std::size_t i = 0; i < end.planes.size(); ++i)
    merge_leg(mirror, end, i, Field(changes.get_array()[i], "a leg").object(), legs[i].get_object());
}

// Legs that the file lacks, or sends to another host, are turned off. Those that the receiver lacks are left
// out.
Offer merge_file(const Mirror& mirror, const End& end, const Field& given, json::object& staged) {
  const json::object& file = given.object();
  const json::value* data = file.if_contains("data");
  const json::value* type = file.if_contains("type");
  given.require(data != nullptr && type != nullptr && file.size() == 2, "a data and a type");
  given.require((data->is_null() && type->is_null()) || (data->is_string() && *type == "application/sdp"),
                "two nulls, or text of the type application/sdp");
  staged["transport_file"] = file;
  if (data->is_null()) return {};
  Offer offer = read_offer(data->get_string(), end.format, mirror.node(), end.planes);
  for (std::size_t index = 0; const pb::Connection::Leg& leg : offer.connection.legs()) {
    json::object& params = staged["transport_params"].at(index).get_object();
    params["rtp_enabled"] = leg.enabled();
    if (leg.port() != 0) {
      merge_leg(mirror, end, index,
                {{"source_ip", or_null(leg.source())},
                 {"multicast_ip", or_null(leg.address())},
                 {"destination_port", static_cast<std::int64_t>(leg.port())}},
                params);
    }
    ++index;
  }
  return offer;
}

// A sender of the fabric is routed by its id, whatever the file says. So when only one of the two is
// replaced, the one that is left over from the last connection has to go.
void drop_leftover(Mirror& mirror, const json::object& patch, json::object& staged) {
  const std::string sender = text_of(staged["sender_id"]);
  const std::string file = text_of(staged["transport_file"].at("data"));
  if (file.empty() || file.find(sender) != std::string::npos || mirror.flow_of(sender) == kNoFlow) return;
  if (!patch.contains("transport_file") && patch.contains("sender_id"))
    staged["transport_file"] = {{"data", nullptr}, {"type", nullptr}};
  if (patch.contains("transport_file") && !patch.contains("sender_id")) staged["sender_id"] = nullptr;
}

bool is_on(const json::value& leg) { return leg.at("rtp_enabled").get_bool(); }

bool is_routed_by_id(Mirror& mirror, const json::object& staged) {
  return mirror.flow_of(text_of(staged.at("sender_id"))) != kNoFlow;
}

// A file that stays is checked again for each leg that is to listen now, and did not before. To disconnect
// must not fail, so the file of a sender of the fabric that is for another host then goes with that sender's
// id.
Offer review_file(Mirror& mirror, const End& end, const json::object& before, json::object& staged) try {
  const std::string file = text_of(staged["transport_file"].at("data"));
  if (file.empty() || is_routed_by_id(mirror, staged)) return {};
  Offer offer = read_offer(file, end.format, mirror.node(), end.planes);
  const bool was_by_id = is_routed_by_id(mirror, before);
  if (was_by_id && !staged["master_enable"].get_bool()) {
    if (std::ranges::none_of(offer.connection.legs(), &pb::Connection::Leg::enabled))
      staged["transport_file"] = {{"data", nullptr}, {"type", nullptr}};
    return {};
  }
  for (std::size_t index = 0; index < offer.sent_to.size(); ++index) {
    const bool listened = !was_by_id && is_on(before.at("transport_params").at(index));
    if (listened || !is_on(staged["transport_params"].at(index))) offer.sent_to[index].clear();
  }
  return offer;
} catch (const BadRequest&) {
  return {};  // a restore can bring any text, and only its activation is refused
}

// IS-05 makes a unicast file's address the leg's `interface_ip`, which the constraints allow only if it is
// the node's. A patch may state its own in place of that, as behind a NAT. "auto" states nothing. A sender of
// the fabric is routed by its id, so its file may name any host.
void check_hosts(Mirror& mirror, const End& end, const Offer& offer, const json::object& patch,
                 json::object& staged) {
  json::array& legs = staged["transport_params"].get_array();
  const bool by_id = is_routed_by_id(mirror, staged);
  std::string refusal;
  for (std::size_t index = 0; index < offer.sent_to.size(); ++index) {
    if (offer.sent_to[index].empty() || offer.connection.legs(static_cast<int>(index)).enabled()) continue;
    json::object stated;
    if (patch.contains("transport_params")) stated = patch.at("transport_params").at(index).get_object();
    if (by_id || is_ipv4(text_of(stated["interface_ip"])) || stated["multicast_ip"].is_string()) {
      legs[index].at("rtp_enabled") = stated["rtp_enabled"] != false;
    } else if (stated["rtp_enabled"] != false) {
      refusal = fmt::format(
          "the transport file is for a stream that is sent to {}, not to {}; behind a NAT, state this "
          "receiver's interface_ip too",
          offer.sent_to[index], mirror.address_in(end.planes[index]));
      if (is_on(legs[index])) throw BadRequest(refusal);
    }
  }
  if (!refusal.empty() && std::ranges::none_of(legs, is_on)) throw BadRequest(refusal);
}

// A sender shows the port that "auto" would give it. Until it sends, another may be given that, and it moves
// on unless a controller has stated it. Returns the legs for which none has.
std::set<std::size_t> renew_ports(const Mirror& mirror, const End& sender, const json::object& patch,
                                  json::array& legs) {
  const Record& latest = sender.pending ? *sender.pending : sender.active;
  std::set<std::size_t> unstated;
  for (std::size_t index = 0; index < legs.size(); ++index) {
    const bool was_unstated = sender.is_only_staged()
                                  ? sender.unstated.contains(index)
                                  : latest.salvo == 0 ||
                                        latest.connection.legs(static_cast<int>(index)).automatic() ||
                                        latest.connection.legs(static_cast<int>(index)).chose_port();
    json::object stated;
    if (patch.contains("transport_params")) stated = patch.at("transport_params").at(index).get_object();
    if (!was_unstated || stated.contains("destination_port")) continue;
    pb::Connection::Leg usual = mirror.usual_leg(sender, index);
    json::value& port = legs[index].at("destination_port");
    const std::string address = text_of(legs[index].at("destination_ip"));
    const bool is_host = is_ipv4(address) && !is_multicast(address);
    const bool is_stated = stated.contains("destination_ip");
    const bool is_elsewhere = is_host && address != usual.address();
    if (!is_stated || is_elsewhere) unstated.insert(index);
    if (!port.is_int64() || !is_host) continue;
    if (is_stated || is_elsewhere) {
      usual.set_address(address);
      usual.set_port(port.get_int64());
      port = static_cast<std::int64_t>(mirror.free_port(sender, usual));
    } else if (!sender.active.connection.enabled()) {
      port = static_cast<std::int64_t>(usual.port());
    }
  }
  return unstated;
}

// A sender that was last pointed at that host keeps its port, since its receivers listen there.
std::uint32_t port_at_stated_host(const Mirror& mirror, const End& sender, int index,
                                  pb::Connection::Leg leg) {
  const pb::Connection& active = sender.active.connection;
  if (index < active.legs_size() && active.legs(index).address() == leg.address())
    leg.set_port(active.legs(index).port());
  return mirror.free_port(sender, std::move(leg));
}

}  // namespace

Activation read_activation(const Field& asked) {
  const json::object& given = asked.object();
  Activation activation{.given = true};
  for (const auto& field : given) {
    if (field.key() != "mode" && field.key() != "requested_time") refuse_key(field.key(), "activation");
  }
  const Field mode = asked["mode"];
  activation.mode = text_of(mode.json());
  mode.require(mode.is_null() || activation.mode == kImmediate || activation.mode == kAbsolute ||
                   activation.mode == kRelative,
               "null, activate_immediate, activate_scheduled_absolute or activate_scheduled_relative");
  const json::value* requested = given.if_contains("requested_time");
  const bool timed = requested != nullptr && !requested->is_null();
  if (!timed && !activation.scheduled()) return activation;
  const std::string text = timed ? text_of(*requested) : "";
  const std::optional<PlantTime> time = nmos::parse_tai(text);
  if (!time || time->time_since_epoch() > kFurthest || text.size() > 32)
    throw BadRequest("activation.requested_time must be SECONDS:NANOSECONDS, and under 100 years");
  if (activation.scheduled()) activation.requested_time = text;
  activation.time = *time;
  return activation;
}

Patched apply_patch(Mirror& mirror, const End& end, const json::value& patch) {
  const json::object& changes = Field(patch, "a patch").object();
  Patched patched{staged_json(mirror, end)};
  Offer offer;
  for (const auto& change : changes) {
    const std::string_view key = change.key();
    const json::value& value = change.value();
    if (!patched.staged.contains(key)) refuse_key(key, fmt::format("a {}", nmos::singular(end.kind)));
    if (key == "activation") {
      patched.activation = read_activation(Field(value, key));
    } else if (key == "transport_file") {
      offer = merge_file(mirror, end, Field(value, key), patched.staged);
    } else if (key == "master_enable") {
      patched.staged[key] = Field(value, key).flag();
    } else if (key != "transport_params") {
      Field(value, key)
          .require(value.is_null() || nmos::is_uuid(text_of(value)), "a UUID in lower case, or null");
      patched.staged[key] = value;
    }
  }
  if (const json::value* legs = changes.if_contains("transport_params"))  // last, since they beat the file
    merge_legs(mirror, end, *legs, patched.staged["transport_params"].get_array());
  if (!end.is_sender()) {
    drop_leftover(mirror, changes, patched.staged);
    if (!changes.contains("transport_file"))
      offer = review_file(mirror, end, staged_json(mirror, end), patched.staged);
    check_hosts(mirror, end, offer, changes, patched.staged);
  } else {
    patched.unstated = renew_ports(mirror, end, changes, patched.staged["transport_params"].get_array());
  }
  patched.staged.erase("activation");
  return patched;
}

pb::Connection resolve(const Mirror& mirror, const End& end, const Patched& patched) {
  const json::object& staged = patched.staged;
  pb::Connection connection;
  connection.set_enabled(staged.at("master_enable").get_bool());
  connection.set_peer(text_of(staged.at(end.is_sender() ? "receiver_id" : "sender_id")));
  connection.set_mode(patched.activation.mode);
  connection.set_requested_time(patched.activation.requested_time);
  if (!end.is_sender()) connection.set_sdp(text_of(staged.at("transport_file").at("data")));
  for (const json::value& params : staged.at("transport_params").get_array()) {
    pb::Connection::Leg leg = mirror.usual_leg(end, connection.legs_size());
    const std::uint32_t usual_port = leg.port();
    const std::string usual_address = leg.address();
    leg.set_enabled(params.at("rtp_enabled").get_bool());
    if (const json::value& port = params.at("destination_port"); port.is_int64())
      leg.set_port(port.get_int64());
    const std::string address = text_of(params.at(end.is_sender() ? "destination_ip" : "multicast_ip"));
    leg.set_automatic(end.is_sender() && (address == "auto" || address == leg.address()) &&
                      (is_multicast(leg.address()) || leg.port() == usual_port));
    if (address != "auto") leg.set_address(address);
    const bool is_auto = params.at("destination_port") == "auto";
    if (end.is_sender() && address != "auto" && address != usual_address && !is_multicast(address)) {
      if (is_auto) leg.set_port(port_at_stated_host(mirror, end, connection.legs_size(), leg));
      leg.set_chose_port(is_auto || patched.unstated.contains(connection.legs_size()));
    }
    if (!end.is_sender()) leg.set_chose_port(is_auto && address.empty());
    if (!end.is_sender()) leg.set_source(text_of(params.at("source_ip")));
    *connection.add_legs() = std::move(leg);
  }
  return connection;
}

void check_networks(const Plant& plant, const pb::Connection& connection) {
  for (const pb::Connection::Leg& leg : connection.legs()) {
    if (!connection.enabled() || !leg.enabled() || leg.address().empty() || may_reach(plant, leg.address()))
      continue;
    throw BadRequest(fmt::format("{} is outside the plant file's allowed_networks", leg.address()));
  }
}

}  // namespace fabric::nmos_node
