#include "web/api/json_text.h"
#include "web/api/salvo_json.h"
#include "web/api/words.h"

namespace fabric::api {
namespace {

int http_status(const SalvoResult& result, SalvoVerb verb) {
  if (result.outcome == Outcome::not_found) return 404;
  if (result.outcome == Outcome::unknown) return 504;
  if (result.outcome == Outcome::accepted) {
    return verb == SalvoVerb::submit && !result.dry_run && !result.resent ? 201 : 200;
  }
  if (result.refusal == Refusal::unavailable) return 503;
  return result.refusal == Refusal::id_reused || verb == SalvoVerb::cancel ? 409 : 200;
}

}  // namespace

JsonText& write_destination_of(JsonText& json, const RouteResult& route, const Names& names) {
  json.key("destination");
  return route.destination == kNoDestination ? json.text(route.name)
                                             : json.raw(names.quoted_destination(route.destination));
}

JsonText& write_route(JsonText& json, const RouteResult& route, const Names& names) {
  write_destination_of(json, route, names).key("state").plain(word(route.state)).key("frame");
  route.state == RouteState::rejected || route.frame.value == 0 ? json.null()
                                                                : json.number(route.frame.value);
  if (route.renamed) json.key("renamed").flag(true);
  if (route.doubt == Doubt::fired) {
    json.key("reason").text(route.reason + ", but the take had cut, and is put back").key("fired").flag(true);
  } else if (route.doubt != Doubt::none) {
    json.key("reason").text(route.reason + ", but a node has not confirmed that it stopped the take");
    json.key("unconfirmed").flag(true);
  } else if (!route.reason.empty()) {
    json.key("reason").text(route.reason);
  }
  if (route.replaced) json.key("replaced").flag(true);
  if (route.locked) json.key("locked").flag(true);
  return json;
}

JsonText& write_heading(JsonText& json, const SalvoResult& result, const Plant& plant) {
  json.key("id").text(result.id).key("outcome").plain(word(result.outcome));
  if (result.verb != Verb::take) json.key("action").plain(word(result.verb));
  if (!result.subject.empty()) json.key("subject").text(result.subject);
  if (result.refusal != Refusal::none) json.key("refusal").plain(word(result.refusal));
  if (!result.reason.empty()) json.key("reason").text(result.reason);
  if (result.frame.value == 0) {
    json.key("frame").null().key("time").null().key("time_ns").null();
  } else {
    json.key("frame").number(result.frame.value).key("time").plain(time_text(result.time));
    json.key("time_ns").number(epoch_ns(result.time));
    json.key("timecode").plain(timecode_text(plant.time_zone.time_of_day(result.frame, plant.house_rate)));
  }
  if (result.dry_run) json.key("dry_run").flag(true);
  if (result.resent) json.key("resent").flag(true);
  if (!result.who.empty()) json.key("who").text(result.who).key("asked").plain(time_text(result.asked));
  return json;
}

web::Response write_salvo(const SalvoResult& result, SalvoVerb verb, const Names& names) {
  JsonText json;
  write_heading(json.open('{'), result, names.plant());
  json.key("rejected").number(std::ranges::count(result.routes, RouteState::rejected, &RouteResult::state));
  json.key("routes").open('[');
  for (const RouteResult& route : result.routes) write_route(json.open('{'), route, names).close('}');
  web::Response response = json.close(']').close('}').finish(http_status(result, verb));
  response.headers["fabric-time-zone"] = names.plant().time_zone.name();
  return response;
}

}  // namespace fabric::api
