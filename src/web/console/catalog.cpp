#include "base/time/utc.h"
#include "plant/region.h"
#include "web/api/json_text.h"
#include "web/console/endpoints.h"

namespace fabric::console {
namespace {

using api::JsonText;

void write_rate(JsonText& json, Rate rate) {
  json.key("rate").open('[').number(rate.num).number(rate.den).close(']');
}

void write_process(JsonText& json, const Process& process) {
  json.open('{').key("name").text(process.name).key("role").plain(name_of(process.role));
  json.key("site").text(process.site).key("host_clock").flag(process.clock.host.has_value());
  if (process.dials) json.key("dials").flag(true);
  if (process.remote) json.key("remote").flag(true);
  json.key("links").open('[');
  for (const Port& port : process.ports) json.number(port.link);
  json.close(']').close('}');
}

void write_link(JsonText& json, const Link& link) {
  const char* plane = link.planes.red == link.planes.blue ? "both" : link.planes.red ? "red" : "blue";
  json.open('{').key("a").number(link.a).key("b").number(link.b).key("plane").plain(plane);
  json.key("media").flag(link.media).key("capacity").number(link.capacity);
  json.key("delay_ns").number(link.a_to_b.steady.count()).close('}');
}

void write_flows(JsonText& json, const Plant& plant) {
  json.key("flows").open('[');
  for (FlowId id = 0; id < plant.flows.size(); ++id) {
    const Flow& flow = plant.flows[id];
    if (flow.removed) {
      json.null();
      continue;
    }
    json.open('{').key("source").number(plant.flow_sources[id]).key("level").plain(flow.level);
    json.key("node").number(flow.node).close('}');
  }
  json.close(']');
}

template <class Endpoint>
JsonText& open_endpoint(JsonText& json, const Endpoint& endpoint) {
  json.open('{').key("name").text(endpoint.name).key("label").text(endpoint.label);
  return json.key("node").number(endpoint.node);
}

void write_source(JsonText& json, const Source& source) {
  open_endpoint(json, source).key("flows").open('[');
  for (const FlowId flow : source.flows) json.number(flow);
  json.close(']').close('}');
}

void write_destination(JsonText& json, const Destination& destination) {
  write_rate(open_endpoint(json, destination), destination.rate);
  json.key("offset_ns").number(destination.link_offset.count());
  json.key("planes").number(int{destination.planes.red} + int{destination.planes.blue});
  json.key("levels").open('[');
  for (const Level& level : destination.levels) json.plain(level.name);
  json.close(']').close('}');
}

template <class Item>
void write_all(JsonText& json, std::string_view key, const auto& items,
               void (*write)(JsonText&, const Item&)) {
  json.key(key).open('[');
  for (const Item& item : items) item.removed ? void(json.null()) : write(json, item);
  json.close(']');
}

}  // namespace

std::string write_catalog(const Site& site) {
  const Plant& plant = site.plant;
  JsonText json;
  write_rate(json.open('{').key("name").text(plant.name), plant.house_rate);
  json.key("time_zone").text(plant.time_zone.name()).key("tai_offset").number(kTaiMinusUtc / 1s);
  if (plant.region) {
    json.key("region").text(plant.region->name()).key("regions").open('[');
    for (const RegionAddress& each : plant.region->all) json.text(each.name);
    json.close(']');
  }
  json.key("allow_faults").flag(plant.allow_faults);
  const auto simulated = [](const Process& process) { return !process.removed && !process.clock.host; };
  json.key("simulated_clocks").number(std::ranges::count_if(plant.processes, simulated));
  json.key("replicas").open('[');
  for (const ProcessId id : plant.replicas) {
    json.open('{').key("process").number(id).key("url").text(site.url_of(id)).close('}');
  }
  json.close(']');
  write_all(json, "processes", plant.processes, write_process);
  write_all(json, "links", plant.links, write_link);
  write_flows(json, plant);
  write_all(json, "sources", plant.sources, write_source);
  write_all(json, "destinations", plant.destinations, write_destination);
  return json.close('}').finish().body;
}

}  // namespace fabric::console
