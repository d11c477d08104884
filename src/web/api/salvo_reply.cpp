#include "control/span.pb.h"
#include "web/api/json_text.h"
#include "web/api/level_runs.h"
#include "web/api/phases_json.h"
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
  if (verb != SalvoVerb::look_up && is_forbidden(result)) return 403;
  return result.refusal == Refusal::id_reused || verb == SalvoVerb::cancel ? 409 : 200;
}

// By its time, for a restart may have changed the house rate since.
FrameNumber house_frame(const SalvoResult& result, const Plant& plant) {
  return result.time == PlantTime{} ? result.frame : frame_at(result.time, plant.house_rate);
}

std::string explain(const Stoppage& each) {
  if (!is_called_off(each.state) && each.state != TakeState::closing)
    return fmt::format("salvo \"{}\" was already under way, and still cuts", each.salvo);
  return fmt::format("cancelled {}salvo \"{}\"{}", each.whole ? "the whole of " : "its take in ", each.salvo,
                     each.who.empty() ? "" : fmt::format(" of {}", user_of(each.who)));
}

// The reason, with what is in doubt about a cancelled take, or about those that a lock's route stopped.
void write_reason(JsonText& json, const RouteResult& route, std::span<const Stoppage> stopped) {
  std::string reason = route.reason;
  bool fired = route.state == TakeState::reverted;
  bool unconfirmed = is_one_of(route.state, {TakeState::withdrawn, TakeState::lost});
  for (const Stoppage& each : stopped) {
    if (!each.salvo.empty()) reason += (reason.empty() ? "" : "; ") + explain(each);
    fired = fired || each.state == TakeState::reverted;
    unconfirmed =
        unconfirmed || is_one_of(each.state, {TakeState::closing, TakeState::withdrawn, TakeState::lost});
  }
  if (fired) {
    json.key("reason").text(reason + ", but the take had cut, and is put back").key("fired").flag(true);
  } else if (unconfirmed) {
    json.key("reason").text(reason + ", but a node has not confirmed that it stopped the take");
    json.key("unconfirmed").flag(true);
  } else if (!reason.empty()) {
    json.key("reason").text(reason);
  }
}

void write_withdrew(JsonText& json, std::span<const Stoppage> stopped) {
  json.key("withdrew").open('[');
  for (const Stoppage& each : stopped) {
    if (each.salvo.empty()) continue;
    json.open('{').key("salvo").text(each.salvo).key("who").text(each.who).key("whole").flag(each.whole);
    json.key("state").plain(word(each.state)).close('}');
  }
  json.close(']');
}

}  // namespace

JsonText& write_destination_of(JsonText& json, const RouteResult& route, const Names& names) {
  json.key("destination");
  return route.destination == kNoDestination ? json.text(route.name)
                                             : json.raw(names.quoted_destination(route.destination));
}

JsonText& write_route(JsonText& json, const SalvoResult& salvo, std::size_t place, const RouteResult& route,
                      const Names& names) {
  write_destination_of(json, route, names).key("state").plain(word(route.state)).key("frame");
  const FrameNumber frame =
      route.state == TakeState::relayed ? house_frame(salvo, names.plant()) : route.frame;
  route.state == TakeState::rejected || route.frame.value == 0 ? json.null() : json.number(frame.value);
  if (route.rescheduled) json.key("renamed").flag(true);
  const std::span stopped(std::ranges::lower_bound(salvo.stopped, place, {}, &Stoppage::route),
                          std::ranges::upper_bound(salvo.stopped, place, {}, &Stoppage::route));
  write_reason(json, route, stopped);
  if (!stopped.empty()) write_withdrew(json, stopped);
  if (route.state == TakeState::replaced) json.key("replaced").flag(true);
  if (route.state == TakeState::kept) json.key("unchanged").flag(true);
  if (!route.levels.empty()) write_level_runs(json.key("levels"), level_runs(names, salvo, route));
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
    const FrameNumber frame = house_frame(result, plant);
    json.key("frame").number(frame.value).key("time").plain(time_text(result.time));
    json.key("time_ns").number(epoch_ns(result.time));
    json.key("timecode").plain(timecode_text(plant.time_zone.time_of_day(frame, plant.house_rate)));
  }
  if (result.dry_run) json.key("dry_run").flag(true);
  if (result.resent) json.key("resent").flag(true);
  if (!result.who.empty()) json.key("who").text(result.who).key("asked").plain(time_text(result.asked));
  if (result.span) {
    json.key("home").text(result.span->home()).key("regions").open('[');
    for (const std::string& region : result.span->regions()) json.text(region);
    json.close(']');
  }
  if (result.called_off.empty()) return json;
  json.key("settings").open('[');
  for (const auto& [key, reason] : result.called_off)
    json.open('{').key("key").text(key).key("state").plain("cancelled").key("reason").text(reason).close('}');
  return json.close(']');
}

web::Response write_salvo(const SalvoResult& result, SalvoVerb verb, const Names& names,
                          const registry::SalvoPhases* phases) {
  JsonText json;
  write_heading(json.open('{'), result, names.plant());
  json.key("rejected").number(std::ranges::count(result.routes, TakeState::rejected, &RouteResult::state));
  if (phases != nullptr) write_phases(json.key("phases"), names.plant(), result, *phases);
  json.key("routes").open('[');
  for (std::size_t i = 0; i < result.routes.size(); ++i)
    write_route(json.open('{'), result, i, result.routes[i], names).close('}');
  web::Response response = json.close(']').close('}').finish(http_status(result, verb));
  response.headers["fabric-time-zone"] = names.plant().time_zone.name();
  if (result.span) response.headers[kHomeHeader] = result.span->home();
  return response;
}

}  // namespace fabric::api
