#include <boost/json.hpp>

#include "web/api/json_text.h"
#include "web/api/salvo_json.h"
#include "web/nmos/web.h"
#include "web/nmos_node/activation.h"
#include "web/nmos_node/channel_mapping.h"
#include "web/nmos_node/routes.h"

namespace fabric::nmos_node {
namespace {

namespace json = boost::json;
using api::Call;

json::array channel_labels(const Format& format) {
  json::array channels;
  for (std::uint32_t channel = 1; channel <= format.channels; ++channel)
    channels.push_back(json::object{{"label", std::to_string(channel)}});
  return channels;
}

json::object properties_of(const nmos::Naming& naming) {
  return {{"name", naming.label()}, {"description", naming.description}};
}

// A parent must be in this node's Node API, so another node's source has none.
json::object input_json(const nmos::Resources& resources, ProcessId self, FlowId id) {
  const Flow& flow = resources.plant().flows[id];
  const bool is_own = flow.node == self;
  return {
      {"properties", properties_of(resources.naming(id))},
      {"parent",
       {{"id", or_null(is_own ? resources.source_id(id) : "")}, {"type", or_null(is_own ? "source" : "")}}},
      {"channels", channel_labels(flow.format)},
      {"caps", {{"reordering", true}, {"block_size", 1}}}};
}

json::object output_json(const nmos::Resources& resources, nmos::ReceiverRef receiver) {
  const Destination& destination = resources.plant().destinations[receiver.destination];
  const Level& level = destination.levels[receiver.level];
  return {{"properties", properties_of(resources.naming(receiver))},
          {"source_id", nullptr},
          {"channels", channel_labels(level.format)},
          {"caps", json::object{{"routable_inputs", nullptr}}}};
}

std::vector<FlowId> inputs_of(const Plant& plant) {
  std::vector<FlowId> flows = present(plant.flows);
  std::erase_if(flows, [&](FlowId flow) { return plant.flows[flow].format.essence != Essence::audio; });
  return flows;
}

// This and `io` are as long as the plant has sources, so they are written where no activation waits for them.
void list_inputs(Service& service, const Call& /*call*/, const web::Reply& reply) {
  reply([resources = service.mirror().resources()] {
    api::JsonText text;
    text.open('[');
    for (const FlowId flow : inputs_of(resources.plant())) text.plain(resources.sender_id(flow) + '/');
    return text.close(']').finish();
  });
}

void show_io(Service& service, const Call& /*call*/, const web::Reply& reply) {
  std::vector<nmos::ReceiverRef> outputs;
  for (const End* output : outputs_of(service.mirror())) outputs.push_back(output->receiver);
  reply([resources = service.mirror().resources(), self = service.mirror().self(),
         outputs = std::move(outputs)] {
    api::JsonText text;
    text.open('{').key("inputs").open('{');
    for (const FlowId flow : inputs_of(resources.plant()))
      text.key(resources.sender_id(flow)).raw(json::serialize(input_json(resources, self, flow)));
    text.close('}').key("outputs").open('{');
    for (const nmos::ReceiverRef output : outputs)
      text.key(resources.receiver_id(output)).raw(json::serialize(output_json(resources, output)));
    return text.close('}').close('}').finish();
  });
}

MirrorAction showing(std::function<json::value(Mirror&, const std::string& id)> build) {
  return [build = std::move(build)](Service& service, const Call& call, const web::Reply& reply) {
    reply(web::Ready{nmos::json_response(build(service.mirror(), call.find("id").value_or("")))});
  };
}

json::value output_ids(Mirror& mirror, const std::string& /*id*/) {
  json::array ids;
  for (const End* output : outputs_of(mirror)) ids.emplace_back(output->id + '/');
  return ids;
}

json::object one_input(Mirror& mirror, const std::string& id) {
  return input_json(mirror.resources(), mirror.self(), find_input(mirror, id));
}

json::object one_output(Mirror& mirror, const std::string& id) {
  json::object output = output_json(mirror.resources(), find_output(mirror, id).receiver);
  output["sourceid"] = nullptr;  // its path is spelt otherwise than its key in `io`
  output.erase("source_id");
  return output;
}

// Each member of an input or output has a path of its own.
void add_members(api::Router& router, Service& service, const std::string& path,
                 json::object (*find)(Mirror&, const std::string&),
                 std::initializer_list<std::string> members) {
  json::array listing;
  for (const std::string& member : members) {
    listing.emplace_back(member + '/');
    const auto show = [=](Mirror& mirror, const std::string& id) { return find(mirror, id).at(member); };
    router.add({"GET", (path + '/').append(member)}, with_mirror(service, showing(show)));
  }
  const auto list = [=](Mirror& mirror, const std::string& id) {
    find(mirror, id);
    return listing;
  };
  router.add({"GET", path}, with_mirror(service, showing(list)));
}

json::value active_map(Mirror& mirror, const std::string& id) {
  return active_map_json(mirror,
                         id.empty() ? outputs_of(mirror) : std::vector<const End*>{&find_output(mirror, id)});
}

json::value scheduled_maps(Mirror& mirror, const std::string& id) {
  json::object all = scheduled_maps_json(mirror);
  if (id.empty()) return all;
  if (!all.contains(id)) throw api::BadRequest("no activation with that id is scheduled", 404);
  return all.at(id);
}

void post_activation(Service& service, const Call& call, const web::Reply& reply) {
  MapChange change = read_map_change(service.mirror(), api::parse_json(call.request.body));
  const auto answer = [reply, action = std::exchange(change.action, {})](const PatchOutcome& outcome) {
    if (outcome.code >= 400) return reply(web::Ready{nmos::error_response(outcome.code, outcome.error)});
    const Record& record = outcome.played ? *outcome.played : outcome.accepted;
    json::object body;
    body[record.salvo_id()] = {{"activation", activation_json(record)}, {"action", action}};
    reply(web::Ready{nmos::json_response(body, outcome.code)});
  };
  activate_map(service, std::move(change), api::Asker(call.request), answer);
}

void delete_activation(Service& service, const Call& call, const web::Reply& reply) {
  cancel_map(service, call.arguments.at("id"), api::Asker(call.request),
             [reply](const PatchOutcome& outcome) {
               reply(web::Ready{outcome.code >= 400 ? nmos::error_response(outcome.code, outcome.error)
                                                    : web::Response{204}});
             });
}

}  // namespace

void add_mapping_api(api::Router& router, Service& service) {
  const std::string root = "/x-nmos/channelmapping/v1.0";
  nmos::add_listing(router, "/x-nmos/channelmapping", {"v1.0"});
  nmos::add_listing(router, root, {"inputs", "outputs", "map", "io"});
  nmos::add_listing(router, root + "/map", {"activations", "active"});
  router.add({"GET", root + "/io"}, with_mirror(service, show_io));
  router.add({"GET", root + "/inputs"}, with_mirror(service, list_inputs));
  router.add({"GET", root + "/outputs"}, with_mirror(service, showing(output_ids)));
  add_members(router, service, root + "/inputs/{id}", one_input,
              {"properties", "parent", "channels", "caps"});
  add_members(router, service, root + "/outputs/{id}", one_output,
              {"properties", "sourceid", "channels", "caps"});
  for (const char* one : {"", "/{id}"}) {
    router.add({"GET", root + "/map/active" + one}, with_connections(service, showing(active_map)));
    router.add({"GET", root + "/map/activations" + one}, with_connections(service, showing(scheduled_maps)));
  }
  router.add({"POST", root + "/map/activations"}, with_connections(service, post_activation));
  router.add({"DELETE", root + "/map/activations/{id}"}, with_connections(service, delete_activation));
}

}  // namespace fabric::nmos_node
