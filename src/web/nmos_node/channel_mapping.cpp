#include "web/nmos_node/channel_mapping.h"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "web/api/field.h"
#include "web/api/json_text.h"
#include "web/nmos_node/activation.h"

namespace fabric::nmos_node {
namespace {

namespace json = boost::json;
using api::BadRequest;
using api::Field;

// The one that the receiver's level is, or goes into.
AudioOutput audio_output(const Mirror& mirror, const End& receiver) {
  const Destination& destination = mirror.plant().destinations[receiver.receiver.destination];
  return {mirror.plant(), destination, output_of(destination, receiver.receiver.level)};
}

bool is_an_output(const Mirror& mirror, const End& end) {
  return !end.is_sender() && !end.removed &&
         is_output(mirror.plant().destinations[end.receiver.destination].levels[end.receiver.level]);
}

// Of its own level, and of those that go into it.
std::vector<End*> receivers_in(const Mirror& mirror, const End& output) {
  std::vector<End*> all = mirror.receivers_of(output.receiver.destination);
  std::erase_if(all,
                [&](const End* each) { return audio_output(mirror, *each).level != output.receiver.level; });
  return all;
}

json::object entries_json(const Mirror& mirror, const OutputMap& map, ChannelSet shown) {
  json::object entries;
  for (std::size_t channel = 0; channel < map.size(); ++channel) {
    if (!shown[channel]) continue;
    const auto [flow, index] = map[channel];
    entries[std::to_string(channel)] =
        flow == kNoFlow
            ? json::object{{"input", nullptr}, {"channel_index", nullptr}}
            : json::object{{"input", mirror.resources().sender_id(flow)}, {"channel_index", index}};
  }
  return entries;
}

InputChannel read_entry(Mirror& mirror, const Field& entry) {
  const Field input = entry["input"];
  const Field index = entry["channel_index"];
  entry.require(input.is_null() == index.is_null(), "null in both input and channel_index, or in neither");
  if (input.is_null()) return {};
  const FlowId flow = find_input(mirror, std::string(input.name()), 400);
  const std::int64_t channels = mirror.plant().flows[flow].format.channels;
  index.require(index.integer() >= 0 && index.integer() < channels,
                fmt::format("from 0 to {}", channels - 1));
  return {flow, static_cast<unsigned>(index.integer())};
}

// Lays the entries over `map`, and returns the channels that they name.
ChannelSet read_entries(Mirror& mirror, const Field& entries, OutputMap& map) {
  ChannelSet named;
  for (std::size_t channel = 0; channel < map.size(); ++channel) {
    const std::optional<Field> entry = entries.find(std::to_string(channel));
    if (entry) map[channel] = read_entry(mirror, *entry);
    named[channel] = entry.has_value();
  }
  entries.require(named.count() == entries.object().size(),
                  fmt::format("an object whose keys are channels from 0 to {}", map.size() - 1));
  return named;
}

// IS-05 goes on showing the parameters of a receiver that keeps its flow, such as a foreign stream's SDP.
pb::Connection connection_for(const Mirror& mirror, const End& receiver, FlowId flow) {
  pb::Connection connection =
      flow == receiver.flow ? receiver.active.connection : mirror.usual_connection(receiver, flow);
  if (flow == kNoFlow) return connection;
  connection.set_source(mirror.plant().source_of(flow).name);
  connection.set_level(mirror.plant().flows[flow].level);
  return connection;
}

void read_output(Mirror& mirror, const End& end, const Field& entries, MapChange& change) {
  const AudioOutput output = audio_output(mirror, end);
  const Route route = mirror.route_of(end.receiver.destination);
  OutputMap wanted = output.map_of(route);
  const ChannelSet named = read_entries(mirror, entries, wanted);
  if (named.none()) return;
  const std::string name =
      api::quote(output.destination.name + ' ' + output.destination.levels[output.level].name);
  const std::vector<End*> receivers = receivers_in(mirror, end);
  for (const End* receiver : receivers) {
    if (receiver->busy) throw BadRequest(fmt::format("{}: {}", name, kChangeOnItsWay), 423);
    if (!receiver->doubted.empty() && change.activation.scheduled())
      throw BadRequest(fmt::format("{}: {}", name, kMayBeScheduled), 423);
    if (receiver->pending)
      throw BadRequest(fmt::format("{} waits for the activation {}", name, receiver->pending->salvo_id()),
                       423);
  }
  const std::optional<Route> take = output.take_for(route, wanted, named);
  if (!take) {
    throw BadRequest(name +
                     " cannot play that map: a level plays silence, one channel of an input, or a run of its "
                     "channels; give the destination a level with `into` for each part that differs");
  }
  change.action[end.id] = entries_json(mirror, wanted, named);
  for (End* receiver : receivers) {
    const FlowId routed = (*take)[receiver->receiver.level];
    if (routed == kKeepFlow) continue;
    pb::Connection connection = connection_for(mirror, *receiver, whole_flow(routed));
    connection.set_mode(change.activation.mode);
    connection.set_requested_time(change.activation.requested_time);
    connection.set_mapped_channels(named.to_ullong());
    change.parts.push_back({receiver, routed, std::move(connection)});
  }
}

}  // namespace

FlowId find_input(Mirror& mirror, const std::string& id, int status) {
  const FlowId flow = mirror.flow_of(id);
  if (flow == kNoFlow || mirror.plant().flows[flow].format.essence != Essence::audio)
    throw BadRequest("the plant has no audio input " + api::quote(id), status);
  return flow;
}

End& find_output(Mirror& mirror, const std::string& id, int status) {
  End* end = mirror.find(id);
  if (end == nullptr || !is_an_output(mirror, *end))
    throw BadRequest("this node has no audio output " + api::quote(id), status);
  return *end;
}

MapChange read_map_change(Mirror& mirror, const json::value& body) {
  const Field root(body, "the body");
  MapChange change{read_activation(Field(root["activation"].json(), "activation"))};
  if (change.activation.mode.empty()) throw BadRequest("activation.mode must not be null");
  const Field action(root["action"].json(), "action");
  for (const auto& each : action.object())
    read_output(mirror, find_output(mirror, each.key(), 400), action[each.key()], change);
  action.require(!change.parts.empty(), "a map of at least one channel");
  return change;
}

std::vector<const End*> outputs_of(Mirror& mirror) {
  std::vector<const End*> outputs;
  for (const End& end : mirror.ends()) {
    if (is_an_output(mirror, end)) outputs.push_back(&end);
  }
  return outputs;
}

json::object active_map_json(Mirror& mirror, const std::vector<const End*>& outputs) {
  const Record none;
  const Record* latest = &none;
  json::object map;
  for (const End* output : outputs) {
    const Route route = mirror.route_of(output->receiver.destination);
    map[output->id] = entries_json(mirror, audio_output(mirror, *output).map_of(route), ~ChannelSet());
    for (const End* receiver : receivers_in(mirror, *output)) {
      if (receiver->active.time > latest->time) latest = &receiver->active;
    }
  }
  return {{"activation", activation_json(*latest)}, {"map", std::move(map)}};
}

// Each action is read from its take, so it says what will play.
json::object scheduled_maps_json(Mirror& mirror) {
  json::object all;
  for (const End& end : mirror.ends()) {
    const Record* record = end.scheduled_map();
    if (record == nullptr) continue;
    const AudioOutput output = audio_output(mirror, end);
    const DestinationId destination = end.receiver.destination;
    json::value& shown = all[record->salvo_id()];
    if (shown.is_null()) shown = {{"activation", activation_json(*record)}, {"action", json::object()}};
    shown.at("action").as_object()[mirror.resources().receiver_id({destination, output.level})] =
        entries_json(mirror, output.map_of(mirror.route_of(destination, record->salvo)),
                     record->connection.mapped_channels());
  }
  return all;
}

}  // namespace fabric::nmos_node
