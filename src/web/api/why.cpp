#include "registry/diagnosis/why.h"

#include "web/api/field.h"
#include "web/api/front.h"
#include "web/api/offsets_json.h"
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

web::Response write_why(std::string_view destination, const diagnosis::Explanation& why,
                        const StatusSnapshot& status, std::optional<PlantTime> at,
                        std::optional<DestinationId> id = {}) {
  JsonText json;
  json.open('{').key("destination").text(destination);
  json.key("time").plain(time_text(at.value_or(status.time())));
  json.key("status").plain(why.status ? word(*why.status) : "unknown").key("summary").text(why.summary);
  if (id) write_offset(json, status.plant().destinations[*id], at.value_or(status.time()));
  if (id && !at) {
    if (const std::string alarm = status.destination(*id).content_alarm; !alarm.empty())
      json.key("content_alarm").text(alarm);
    OffsetNeeds needs(status.plant(), status.contents().measured, status.contents().stalls);
    write_offset_need(json, status.plant(), status.plant().destinations[*id], status.destination(*id).wanted,
                      needs);
  }
  json.key("findings").open('[');
  for (const diagnosis::Finding& finding : why.findings) write_finding(json, finding);
  json.close(']').key("events").open('[');
  for (const diagnosis::Happening& event : why.events)
    json.open('{').key("time").plain(time_text(event.time)).key("text").text(event.text).close('}');
  web::Response response = finish(json.close(']').close('}'), status);
  if (!why.status) response.headers["fabric-confirmed"] = "false";  // another replica may know
  return response;
}

web::Response why_of_third_party(const Names& names, const std::string& name, std::optional<PlantTime> at,
                                 const StatusSnapshot& status) {
  const std::vector<ThirdParty> rows = status.third_parties();
  const ThirdParty* row = find_third_party(rows, name);
  if (row == nullptr) return not_in_plant(NotInPlant(names.destinations().unknown(name, true), 404), status);
  diagnosis::Explanation why{Liveness::unverified, fmt::format("{} is {}", row->name, kUnverifiable)};
  if (!at && !row->alarm.empty())
    why.findings.push_back(
        {.cause = row->alarm, .remedy = "check the device, and then take again or run `fabric acknowledge`"});
  return write_why(row->name, why, status, at);
}

void why(const Front& front, const Call& call, const web::Reply& reply) {
  const std::string& name = call.arguments.at("name");
  std::optional<PlantTime> at;
  if (const auto given = call.find("at")) at = PlantTime{Nanos{read_time_ns("at", *given)}};
  const auto found = front.names->destinations().find(name);
  if (!found)
    return front.show(std::bind_front(why_of_third_party, std::cref(*front.names), name, at), reply);
  const DestinationId destination = *found;
  front.with_status([front, destination, at, reply](auto status) {
    const auto annals = std::make_shared<const registry::Annals>(front.registry.annals());
    reply([names = front.names, status, annals, destination, at] {
      const Plant& plant = names->plant();
      return write_why(plant.destinations[destination].name,
                       diagnosis::explain(plant, *status, *annals, destination, at), *status, at,
                       destination);
    });
  });
}

}  // namespace

void add_why_route(Router& router, const Front& front) {
  front.add(router, {"GET", "/api/v1/destinations/{name}/why", {"at"}}, why);
}

}  // namespace fabric::api
