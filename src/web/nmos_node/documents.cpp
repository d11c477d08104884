// The documents of staging.h that are read.
#include <boost/json.hpp>

#include "web/nmos_node/staging.h"

namespace fabric::nmos_node {
namespace {

namespace json = boost::json;

json::object leg_json(const Mirror& mirror, const End& end, std::size_t index,
                      const pb::Connection::Leg& leg) {
  const std::string own = mirror.address_in(plane_of(leg, index));
  json::object params(5);
  if (end.is_sender()) {
    params["source_ip"] = own;
    params["source_port"] = mirror.source_port();
    params["destination_ip"] = leg.address();
  } else {
    params["source_ip"] = or_null(leg.source());
    params["multicast_ip"] = or_null(leg.address());
    params["interface_ip"] = own;
  }
  params["destination_port"] = static_cast<std::int64_t>(leg.port());
  params["rtp_enabled"] = leg.enabled();
  return params;
}

json::object connection_json(const Mirror& mirror, const End& end, const pb::Connection& connection) {
  json::object document(5);
  document[end.is_sender() ? "receiver_id" : "sender_id"] = or_null(connection.peer());
  document["master_enable"] = connection.enabled();
  if (!end.is_sender()) {
    document["transport_file"] = {{"data", or_null(connection.sdp())},
                                  {"type", or_null(connection.sdp().empty() ? "" : "application/sdp")}};
  }
  json::array& legs = document["transport_params"].emplace_array();
  for (const pb::Connection::Leg& leg : connection.legs())
    legs.push_back(leg_json(mirror, end, legs.size(), leg));
  return document;
}

}  // namespace

json::array constraints_json(const Mirror& mirror, const End& end) {
  json::array legs;
  for (std::size_t index = 0; index < end.planes.size(); ++index) {
    json::object& leg = legs.emplace_back(json::object_kind).get_object();
    for (const auto& param : leg_json(mirror, end, index, {})) leg[param.key()].emplace_object();
    const auto only = [&](std::string_view name, json::value value) {
      leg[name].as_object()["enum"].emplace_array().push_back(std::move(value));
    };
    only(end.is_sender() ? "source_ip" : "interface_ip", json::value(mirror.address_in(end.planes[index])));
    if (end.is_sender()) only("source_port", mirror.source_port());
  }
  return legs;
}

// A salvo made elsewhere shows as an immediate activation.
json::object activation_json(const Record& record) {
  const bool ever = record.time != PlantTime{};
  const std::string_view mode =
      record.connection.mode().empty() && ever ? kImmediate : record.connection.mode();
  return {{"mode", or_null(mode)},
          {"requested_time", or_null(record.connection.requested_time())},
          {"activation_time", or_null(ever ? nmos::tai_text(record.time) : "")}};
}

json::object active_json(const Mirror& mirror, const End& end) {
  json::object document = connection_json(mirror, end, end.active.connection);
  document["activation"] = activation_json(end.active);
  return document;
}

json::object staged_json(const Mirror& mirror, const End& end) {
  const Record& latest = end.pending ? *end.pending : end.active;
  json::object document = end.staged ? *end.staged : connection_json(mirror, end, latest.connection);
  // The plant file may have given it other legs since it was patched.
  json::array& legs = document["transport_params"].get_array();
  while (legs.size() < end.planes.size())
    legs.push_back(leg_json(mirror, end, legs.size(), latest.connection.legs(static_cast<int>(legs.size()))));
  legs.resize(end.planes.size());
  for (std::size_t index = 0; index < legs.size(); ++index) {
    json::value& own = legs[index].at(end.is_sender() ? "source_ip" : "interface_ip");
    if (own != "auto") own = mirror.address_in(end.planes[index]);
  }
  const bool scheduled = end.pending && end.pending->connection.mode() != kImmediate;
  document["activation"] = scheduled ? activation_json(*end.pending) : activation_json({});
  return document;
}

}  // namespace fabric::nmos_node
