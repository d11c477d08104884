#include "registry/diagnosis/why.h"

#include "web/api/field.h"
#include "web/api/front.h"
#include "web/api/words.h"

namespace fabric::api {
namespace {

void write_finding(JsonText& json, const diagnosis::Finding& finding) {
  json.open('{');
  if (!finding.level.empty()) json.key("level").text(finding.level);
  if (!finding.hop.empty()) json.key("hop").text(finding.hop);
  if (!finding.clock.empty()) json.key("clock").text(finding.clock);
  json.key("cause").text(finding.cause).key("remedy").text(finding.remedy).close('}');
}

web::Response write_why(const Names& names, const StatusSnapshot& status, const registry::Annals& annals,
                        DestinationId destination, std::optional<PlantTime> at) {
  const diagnosis::Explanation why = diagnosis::explain(names.plant(), status, annals, destination, at);
  JsonText json;
  json.open('{').key("destination").raw(names.quoted_destination(destination));
  json.key("time").plain(time_text(at.value_or(status.time())));
  json.key("status").plain(why.status ? word(*why.status) : "unknown").key("summary").text(why.summary);
  json.key("findings").open('[');
  for (const diagnosis::Finding& finding : why.findings) write_finding(json, finding);
  json.close(']').key("events").open('[');
  for (const diagnosis::Happening& event : why.events)
    json.open('{').key("time").plain(time_text(event.time)).key("text").text(event.text).close('}');
  web::Response response = finish(json.close(']').close('}'), status);
  if (!why.status) response.headers["fabric-confirmed"] = "false";  // another replica may know
  return response;
}

void why(const Front& front, const Call& call, const web::Reply& reply) {
  const std::string& name = call.arguments.at("name");
  const auto found = front.names->destinations().find(name);
  if (!found) throw NotInPlant(front.names->destinations().unknown(name, true), 404);
  const DestinationId destination = *found;
  std::optional<PlantTime> at;
  if (const auto given = call.find("at")) at = PlantTime{Nanos{read_time_ns("at", *given)}};
  front.with_status([front, destination, at, reply](auto status) {
    const auto annals = std::make_shared<const registry::Annals>(front.registry.annals());
    reply([names = front.names, status, annals, destination, at] {
      return write_why(*names, *status, *annals, destination, at);
    });
  });
}

}  // namespace

void add_why_route(Router& router, const Front& front) {
  front.add(router, {"GET", "/api/v1/destinations/{name}/why", {"at"}}, why);
}

}  // namespace fabric::api
