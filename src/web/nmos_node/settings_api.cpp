#include "web/nmos_node/settings_api.h"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <set>

#include "node/edge/audio_delay.h"
#include "plant/describe.h"
#include "plant/region.h"
#include "plant/units.h"
#include "web/api/json_text.h"
#include "web/api/salvo_json.h"
#include "web/api/sdp_reply.h"
#include "web/http/error.h"
#include "web/nmos_node/keys.h"
#include "web/nmos_node/staging.h"
#include "web/nmos_node/timing.h"

namespace fabric::nmos_node {
namespace {

namespace json = boost::json;
using api::BadRequest;
using api::Call;

web::Response json_reply(const json::value& body) {
  return {.body = json::serialize(body) + '\n', .headers = {{"cache-control", "no-store"}}};
}

json::object delay_json(const Source& source, std::int64_t samples) {
  return {{"source", source.name},
          {"delay", fmt::format("{:.4f}ms", static_cast<double>(samples) * 1000 / kSampleRate)},
          {"samples", samples}};
}

std::int64_t read_delay(const std::string& body) {
  const json::value given = api::parse_json(body);
  const json::value* text = given.is_object() ? given.get_object().if_contains("delay") : nullptr;
  if (text == nullptr || !text->is_string() || given.get_object().size() != 1)
    throw BadRequest(R"(the body must be such as {"delay": "12.5ms"})");
  try {
    const Nanos delay = parse_duration(text->get_string());
    if (delay >= 0ns && delay <= edge::kMaxAudioDelay) return samples_in(delay);
  } catch (const std::invalid_argument& error) {
    throw BadRequest(error.what());
  }
  throw BadRequest("the delay must be from 0 to " + describe_ms(edge::kMaxAudioDelay));
}

json::object input_json(const Plant& plant, FlowId id, const pb::Connection& connection) {
  const Flow& flow = plant.flows[id];
  json::array legs;
  for (const edge::LegAddress& leg : binding_of(connection, plant.processes[flow.node]))
    legs.emplace_back(fmt::format("{}:{}", leg.port.address, leg.port.port));
  return {{"source", plant.source_of(id).name},      {"level", flow.level},
          {"node", plant.processes[flow.node].name}, {"sender_id", or_null(connection.peer())},
          {"label", or_null(connection.label())},    {"legs", std::move(legs)},
          {"spare", plant.is_open_spare(id)}};
}

// A replica with no quorum answers by the streams that it knows of.
void show_sdp(const api::Front& front, const Call& call, const web::Reply& reply) {
  const Plant& plant = front.names->plant();
  const api::SdpRequest request = api::read_sdp_request(call, *front.names);
  std::vector<FlowId> spares;
  for (const FlowId id : present(plant.flows)) {
    const Flow& flow = plant.flows[id];
    const auto takes_it = [&](const Level& level) { return can_feed(flow.format, level.format); };
    if (is_spare_picture(flow) && std::ranges::any_of(request.levels, takes_it)) spares.push_back(id);
  }
  if (spares.empty()) return reply(web::Ready{api::destination_sdp(plant, request, {})});
  front.with_status_within(timing::kSettingsPatience, [front, request, spares, reply](const auto& status) {
    const Plant& edition = front.names->plant();
    SettingsByKey settings;
    for (const FlowId id : spares) {
      for (const std::string& key : {input_key(edition, id), colour_key(edition, id)})
        settings[key] = find_setting(front.registry.settings(edition.flows[id].node), key);
    }
    reply([names = front.names, request, spares, settings = std::move(settings), now = status->time()] {
      SpareColours colours;
      for (const FlowId id : spares) colours[id] = picture_of(names->plant(), id, settings, now).colour;
      return api::destination_sdp(names->plant(), request, colours);
    });
  });
}

class SettingsApi {
 public:
  explicit SettingsApi(const api::Front& front)
      : names_(*front.names), plant_(names_.plant()), service_(front.service), registry_(front.registry) {}

  void show_delay(const Call& call, const web::Reply& reply) const {
    const SourceId source = source_of(call);
    const ProcessId node = *audio_nodes(source).begin();
    read({{node, delay_key(plant_, source)}}, reply, [&plant = plant_, source](const auto& found) {
      const bool set = found[0] && found[0]->values_size() > 0;
      return delay_json(plant.sources[source], set ? delay_of(*found[0]->values().rbegin()) : 0);
    });
  }

  void set_delay(const Call& call, const web::Reply& reply) const {
    const SourceId source = source_of(call);
    const std::int64_t samples = read_delay(call.request.body);
    std::vector<SettingChange> changes;
    for (const ProcessId node : audio_nodes(source))
      changes.push_back({plant_.processes[node].name, delay_key(plant_, source), std::to_string(samples)});
    write(call, std::move(changes), reply, delay_json(plant_.sources[source], samples));
  }

  void show_inputs(const Call& /*call*/, const web::Reply& reply) const {
    std::vector<FlowId> spares;
    Keys keys;
    for (FlowId flow = 0; flow < plant_.flows.size(); ++flow) {
      if (!plant_.flows[flow].spare) continue;
      spares.push_back(flow);
      keys.emplace_back(plant_.flows[flow].node, input_key(plant_, flow));
    }
    read(std::move(keys), reply, [&plant = plant_, spares](const auto& found) {
      json::array list;
      for (const FlowId flow : spares)
        list.push_back(input_json(plant, flow, input_of(found[list.size()], plant.flows[flow].format)));
      return list;
    });
  }

  void release_input(const Call& call, const web::Reply& reply) const {
    const Source& source = plant_.sources[source_of(call)];
    if (source.sender.empty())
      throw BadRequest(fmt::format("\"{}\" does not take registered senders", source.name));
    std::vector<SettingChange> changes;
    for (const FlowId flow : source.flows)
      changes.push_back({plant_.processes[plant_.flows[flow].node].name, input_key(plant_, flow), ""});
    write(call, std::move(changes), reply, {{"source", source.name}});
  }

 private:
  using Keys = std::vector<std::pair<ProcessId, std::string>>;

  SourceId source_of(const Call& call) const {
    const std::string& name = call.arguments.at("name");
    const auto found = names_.sources().find(name);
    if (!found) throw api::NotInPlant(fmt::format("there is no source \"{}\"", name), 404);
    if (const ProcessId node = plant_.sources[*found].node; plant_.processes[node].remote) {
      throw BadRequest(
          fmt::format(R"("{}" is in the region "{}", so ask that)", name, region_of(plant_, node)), 404);
    }
    return *found;
  }

  std::set<ProcessId> audio_nodes(SourceId source) const {
    std::set<ProcessId> nodes;
    for (const FlowId flow : plant_.sources[source].flows) {
      if (plant_.flows[flow].format.essence == Essence::audio) nodes.insert(plant_.flows[flow].node);
    }
    if (nodes.empty()) throw BadRequest(fmt::format("\"{}\" has no audio", plant_.sources[source].name));
    return nodes;
  }

  void read(Keys keys, const web::Reply& reply,
            std::function<json::value(const std::vector<SettingPtr>&)> build) const {
    const auto on_status = [&registry = registry_, keys = std::move(keys), reply,
                            build = std::move(build)](const auto& status) {
      if (!status->confirmed())
        return reply(web::Ready{http::error_response(503, "this replica has no quorum")});
      std::vector<SettingPtr> found;
      found.reserve(keys.size());
      for (const auto& [node, key] : keys) found.push_back(find_setting(registry.settings(node), key));
      reply([build, found = std::move(found)] { return json_reply(build(found)); });
    };
    service_.read_status(on_status);
  }

  void write(const Call& call, std::vector<SettingChange> changes, const web::Reply& reply,
             json::object body) const {
    SalvoRequest request =
        api::Asker(call.request).sign({.id = routing::fresh_id("setting"), .settings = std::move(changes)});
    const auto on_result = [reply, body = std::move(body)](const std::shared_ptr<const SalvoResult>& result) {
      if (result->outcome != Outcome::accepted)
        return reply(web::Ready{http::error_response(result->outcome == Outcome::unknown ? 504
                                                     : is_forbidden(*result)             ? 403
                                                                                         : 503,
                                                     result->reason)});
      json::object answer = body;
      answer["frame"] = result->frame.value;
      reply(web::Ready{json_reply(answer)});
    };
    service_.submit(std::move(request), on_result);
  }

  const api::Names& names_;
  const Plant& plant_;
  routing::Service service_;
  Registry& registry_;
};

}  // namespace

void add_settings_api(api::Router& router, const api::Front& front) {
  const SettingsApi settings(front);
  const auto add = [&](const api::Endpoint& endpoint, auto action) {
    front.add(router, endpoint,
              [settings, action](const api::Front&, const Call& call, const web::Reply& reply) {
                (settings.*action)(call, reply);
              });
  };
  add({"GET", "/api/v1/sources/{name}/audio-delay"}, &SettingsApi::show_delay);
  add({"PUT", "/api/v1/sources/{name}/audio-delay"}, &SettingsApi::set_delay);
  add({"GET", "/api/v1/inputs"}, &SettingsApi::show_inputs);
  add({"DELETE", "/api/v1/inputs/{name}"}, &SettingsApi::release_input);
  front.add(router, {"GET", "/api/v1/destinations/{name}/sdp"}, show_sdp);
  front.add(router, {"GET", "/api/v1/destinations/{name}/sdp/{level}"}, show_sdp);
}

}  // namespace fabric::nmos_node
