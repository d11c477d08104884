#include "web/api/measure.h"

#include <fmt/format.h>

#include "clock/clock.h"
#include "web/api/json_text.h"
#include "web/api/names.h"
#include "web/http/error.h"

namespace fabric::api {
namespace {

void pass_on(const ProcessView& process, const Relay& relay, ProcessId to, const web::Request& request,
             const web::Reply& reply) {
  const std::string& name = process.plant.processes[to].name;
  if (relay.context == nullptr) throw BadRequest(fmt::format("ask \"{}\" itself, or a replica", name), 404);
  const auto client = std::make_shared<http::Client>(*relay.context, process.url_of(to), relay.access);
  client->send({request.method, request.target}, [client, name, reply](const http::Result& result) {
    if (result.response) return reply(web::Ready{{result.response->status, result.response->body}});
    reply(web::Ready{http::error_response(result.sent ? 502 : 409,
                                          fmt::format("\"{}\" did not answer: {}", name, result.error))});
  });
}

// On the machine's thread. Every link is measured, or none.
void measure(LocalTime now, Clock& clock, const std::vector<PortId>& ports, const web::Reply& reply) {
  for (const PortId port : ports) {
    if (const std::string_view cause = clock.neighbour(port).why_not_to_measure(now); !cause.empty())
      return reply(web::Ready{http::error_response(409, cause)});
  }
  JsonText json;
  json.open('{').key("links").open('[');
  for (const PortId port : ports) {
    const clock::FirstTrip& first = clock.neighbour(port).link().first_trip();
    json.open('{').key("before_ns");
    first.now ? json.number(std::llround(first.now->value)) : json.null();
    clock.measure_afresh(port);
    json.key("round_trip_ns").number(std::llround(first.now.value_or(clock::RoundTrip{}).value)).close('}');
  }
  clock.round_trip_file().write(
      [reply, done = json.close(']').close('}').finish()](const std::string& failure) {
        reply(web::Ready{
            failure.empty() ? done : http::error_response(507, "it is measured, but not kept: " + failure)});
      });
}

}  // namespace

void add_measure_route(Router& router, const ProcessView& process, Clock& clock, const Relay& relay) {
  router.add({"POST", "/api/v1/nodes/{name}/links/{peer}/measure"},
             [process, &clock, relay](const Call& call, const web::Reply& reply) {
               const Plant& plant = process.plant;
               const ProcessId end = process_named(plant, call.arguments.at("name"));
               const ProcessId peer = process_named(plant, call.arguments.at("peer"));
               std::vector<PortId> ports;
               for (PortId id = 0; id < plant.processes[end].ports.size(); ++id) {
                 const Port& port = plant.processes[end].ports[id];
                 if (port.peer == peer && !plant.links[port.link].removed) ports.push_back(id);
               }
               if (ports.empty()) throw NotInPlant("no link joins those two", 404);
               if (end != process.self) return pass_on(process, relay, end, call.request, reply);
               process.io.post([&clock, ports, reply](LocalTime now) { measure(now, clock, ports, reply); });
             });
}

}  // namespace fabric::api
