// Saved salvos.
#include <boost/json/serialize.hpp>

#include "control/codec.h"
#include "control/digest.h"
#include "control/input_stream.h"
#include "routing/requests.h"
#include "web/api/backup_json.h"
#include "web/api/field.h"
#include "web/api/front.h"
#include "web/api/known.h"
#include "web/api/operations_json.h"
#include "web/api/timing.h"
#include "web/api/words.h"
#include "web/http/error.h"

namespace fabric::api {
namespace {

constexpr std::string_view kSaveKeys[] = {"id", "routes", "current", "description", "require", "revision"};
constexpr std::string_view kFireKeys[] = {"id",    "frame",   "timecode", "require",
                                          "force", "dry_run", "override", "revision"};

using Place = routing::SaveOrder::Place;

std::string name_in(const Call& call) {
  return checked_id(call.arguments.at("name"), "a saved salvo's name");
}

std::optional<std::uint64_t> revision_in(Body& body) {
  const boost::json::value& given = body.members["revision"];
  return given.is_null() ? std::nullopt : std::optional(Field(given, "revision").count());
}

// A salvo goes on doing what it was saved to do, whichever release saved it.
boost::json::value routes_of(const pb::Saved& saved, const Names& names) {
  boost::json::value routes = parse_json(saved.routes());
  if (saved.keeps_levels()) return routes;
  return with_lacking_levels_cleared(std::move(routes), names);
}

using SpareRoute = std::tuple<FlowId, DestinationId, std::size_t>;  // with the level

std::set<SpareRoute> spares_in(const Plant& plant, const std::vector<RouteRequest>& routes) {
  std::set<SpareRoute> spares;
  for (const RouteRequest& route : routes) {
    for (std::size_t level = 0; level < route.flows.size(); ++level) {
      const FlowId flow = route.flows[level];
      if (plant.has_flow(flow) && plant.is_open_spare(flow))
        spares.emplace(whole_flow(flow), route.destination, level);
    }
  }
  return spares;
}

bool are_alike(const std::vector<RouteRequest>& some, const std::vector<RouteRequest>& others) {
  const auto by_destination = [](const std::vector<RouteRequest>& routes) {
    std::multimap<DestinationId, Route> found;
    for (const RouteRequest& route : routes) found.emplace(route.destination, route.flows);
    return found;
  };
  return by_destination(some) == by_destination(others);
}

// Routes hold only names. So a spare is chosen afresh if none of its routes is as it was, or if the save has
// no other purpose, since it changes nothing.
void find_fresh_spares(const Front& front, SalvoRequest& request, bool is_described) try {
  auto& save = std::get<ask::Save>(request.intent);
  const Plant& plant = front.names->plant();
  const auto library = front.registry.library();
  const pb::Saved* saved = library->find(save.name);
  const std::set<SpareRoute> spares = spares_in(plant, request.routes);
  if (saved == nullptr || spares.empty()) return;
  const std::vector<RouteRequest> before = read_routes(routes_of(*saved, *front.names), *front.names);
  std::set<FlowId> afresh;
  for (const SpareRoute& route : spares) afresh.insert(std::get<0>(route));
  // A sheet of the salvo has no description, so to leave that out is no edit.
  const bool is_described_anew = is_described && save.description != saved->description();
  if (is_described_anew || request.require_all != saved->require_all() ||
      !are_alike(request.routes, before)) {
    for (const SpareRoute& route : spares_in(plant, before)) {
      if (spares.contains(route)) afresh.erase(std::get<0>(route));
    }
  }
  save.edits = saved->revision();
  for (const FlowId flow : afresh) save.afresh.push_back(input_key(plant, flow));
} catch (const BadRequest&) {  // a restore can bring any routes, and a save must be able to replace them
  std::get<ask::Save>(request.intent).edits.reset();
}

// A misspelt name is caught now, and not when the salvo is needed.
void keep_given_routes(const boost::json::value& given, bool are_checked, SalvoRequest& request) {
  for (std::size_t i = 0; !are_checked && i < request.routes.size(); ++i) {
    if (!request.routes[i].refusal.empty())
      throw cannot_save(fmt::format("routes[{}]: {}", i, request.routes[i].refusal), request.routes[i].name);
  }
  auto& save = std::get<ask::Save>(request.intent);
  save.routes = boost::json::serialize(given);
  save.count = request.routes.size();
  if (request.caller.is_anyone()) request.routes.clear();  // or else they are judged by its limits
}

std::vector<DestinationId> chosen_destinations(const boost::json::value& current, const Names& names) {
  if (current != true) return read_destinations("current", current, names);
  return present(names.plant().destinations);
}

void read_and_save(const Front& front, Place place, SalvoRequest request,
                   std::vector<DestinationId> destinations, const web::Reply& reply) {
  std::get<ask::Save>(request.intent).count = destinations.size();
  std::vector<ProcessId> nodes;
  nodes.reserve(destinations.size());
  for (const DestinationId id : destinations) nodes.push_back(front.names->plant().destinations[id].node);
  auto save = [front, request = std::move(request), destinations = std::move(destinations), reply,
               place](const std::shared_ptr<const StatusSnapshot>& status) mutable {
    JsonText json;
    json.open('[');
    for (const DestinationId id : destinations) {
      const DestinationStatus seen = status->destination(id);
      write_route(json, *front.names, id, seen.wanted);
      if (!request.caller.is_anyone())
        request.routes.push_back({id, Route(seen.wanted.begin(), seen.wanted.end())});
    }
    std::get<ask::Save>(request.intent).routes =
        boost::json::serialize(with_lacking_levels_cleared(parse_json(json.close(']').take()), *front.names));
    front.submit_now(std::move(request), reply);
    // This thread is too lowly to hold a take up.
    front.io.post([service = front.service, place](LocalTime) { service.saves().leave(place); });
  };
  front.with_status(
      [front, reply, place, nodes = std::move(nodes), save = std::move(save)](auto status) mutable {
        front.service.saves().let_others_pass(place);
        auto refusal = unless_known(*status, nodes);
        if (!refusal) return front.in_background(std::bind_front(std::move(save), std::move(status)));
        reply(web::Ready{std::move(*refusal)});
        front.service.saves().leave(place);
      });
}

// A save has the takes that came before it, so it waits for those. Later requests wait too, or they would get
// into it, but it gives way before it keeps them long.
void save_after_takes(const Front& front, Place place, const SalvoRequest& request,
                      const std::vector<DestinationId>& destinations, const web::Reply& reply, Nanos waited,
                      LocalTime now) {
  if (!front.registry.is_switching(destinations)) {
    if (waited == 0ns) front.service.saves().let_others_pass(place);
    return read_and_save(front, place, request, destinations, reply);
  }
  if (waited < timing::kLongestSaveHold || !front.service.saves().holds_up_others(place)) {
    return front.registry.after(now, timing::kLookAtTakes,
                                std::bind_front(save_after_takes, front, place, request, destinations, reply,
                                                waited + timing::kLookAtTakes));
  }
  reply(web::Ready{
      http::error_response(503, "an earlier take of these destinations has no answer yet; ask again")});
  front.service.saves().leave(place);
}

void save_current(const Front& front, const SalvoRequest& request,
                  const std::vector<DestinationId>& destinations, const web::Reply& reply) {
  front.service.saves().save_in_turn(std::get<ask::Save>(request.intent).name, [=](Place place) {
    front.io.post(std::bind_front(save_after_takes, front, place, request, destinations, reply, 0ns));
  });
}

void save(const Front& front, const Call& call, const web::Reply& reply) {
  Body body = read_body(call, *front.names, ask::Save{name_in(call)}, kSaveKeys);
  SalvoRequest& request = body.request;
  auto& asked = std::get<ask::Save>(request.intent);
  asked.revision = revision_in(body);
  request.require_all = request.require_all || body.members["require"].is_null();
  if (const auto& text = body.members["description"]; !text.is_null())
    asked.description = Field(text, "description").name();
  const boost::json::value current = body.members["current"];
  if (current.is_null() == request.routes.empty()) throw BadRequest(R"(give either "routes" or "current")");
  front.unless_resent(request, reply, [&] {
    if (!current.is_null()) {
      asked.edits.reset();
      const std::vector<DestinationId> destinations = chosen_destinations(current, *front.names);
      return save_current(front, request, destinations, front.expecting(request, reply));
    }
    find_fresh_spares(front, request, !body.members["description"].is_null());
    keep_given_routes(body.members["routes"], call.request.headers.contains(kCheckedHeader), request);
    front.submit(request, reply);
  });
}

void erase(const Front& front, const Call& call, const web::Reply& reply) {
  const std::string name = name_in(call);
  SalvoRequest request{.id = checked_id(call.find("id").value_or(routing::fresh_id("api"))),
                       .intent = ask::Erase{name},
                       .fingerprint = digest("delete " + name)};
  read_sender(call.request, request);
  front.submit(std::move(request), reply);
}

// It asks no quorum first, so it is as quick as any salvo. If these routes are not the latest,
// the leader ignores it, and it is read again once this replica has caught up.
void fire(const Front& front, const Call& call, const web::Reply& reply) {
  Body body = read_body(call, *front.names, ask::Fire{name_in(call)}, kFireKeys);
  SalvoRequest& request = body.request;
  auto& asked = std::get<ask::Fire>(request.intent);
  const auto revision = revision_in(body);
  const auto library = front.registry.library();
  const pb::Saved* saved = library->find(asked.name);
  const bool known = saved != nullptr && revision.value_or(saved->revision()) == saved->revision();
  if (known) request.routes = read_routes(routes_of(*saved, *front.names), *front.names);
  if (known && body.members["require"].is_null()) request.require_all = saved->require_all();
  asked.revision = known ? saved->revision() : revision.value_or(0);
  asked.latest = !revision;
  front.submit(std::move(request), reply);
}

web::Response write_list(const StatusSnapshot& status) {
  JsonText json;
  return finish(write_library(json, *status.contents().library, false), status);
}

// Names are stored as they were typed, and shown as the plant spells them, so that a client can match them.
std::string respelt(boost::json::value routes, const Names& names) {
  const Plant& plant = names.plant();
  for (boost::json::value& route : routes.as_array()) {
    if (!route.is_object()) continue;
    for (auto& [key, name] : route.get_object()) {
      if (!name.is_string()) continue;
      if (key == "destination") {
        if (const auto id = names.destinations().find(name.get_string())) name = plant.destinations[*id].name;
      } else if (const auto id = names.sources().find(name.get_string())) {
        name = plant.sources[*id].name;
      }
    }
  }
  return boost::json::serialize(routes);
}

void show_saved(const Front& front, const Call& call, const web::Reply& reply) {
  front.show(
      [name = name_in(call), &names = *front.names](const StatusSnapshot& status) {
        const registry::Library& library = *status.contents().library;
        const pb::Saved* saved = library.find(name);
        if (saved == nullptr) {
          return status.confirmed() ? http::error_response(404, library.check(name, std::nullopt))
                                    : http::error_response(503, "this replica has no quorum");
        }
        JsonText json;
        write_saved(json.open('{'), *saved).key("routes").raw(respelt(routes_of(*saved, names), names));
        return finish(json.close('}'), status);
      },
      reply);
}

// A backup of 0.6.0 or before does not list them. There an input that is older than the save is the same.
void read_streams(const boost::json::value* listed, std::span<const pb::Setting> settings, pb::Saved& saved) {
  if (listed != nullptr) {
    for (const boost::json::value& each : Field(*listed, "streams").array())
      saved.add_streams(Field(each, "streams[]").count());
    return;
  }
  for (const pb::Setting& setting : settings) {
    if (!is_input(setting) || saved.keeps_levels()) continue;  // which no such backup has
    const pb::Setting::Value& value = setting.values(0);
    saved.add_streams(
        pairing_of(setting.key(), value.time() > saved.time() ? kLostStream : tag_of(value.content())));
  }
}

}  // namespace

SalvoRequest read_fire(const Call& call, const Names& names) {
  return read_body(call, names, ask::Fire{name_in(call)}, kFireKeys).request;
}

JsonText& write_saved(JsonText& json, const pb::Saved& saved) {
  json.key("name").text(saved.name()).key("description").text(saved.description());
  json.key("require").plain(saved.require_all() ? "all" : "any").key("count").number(saved.count());
  json.key("revision").number(static_cast<std::int64_t>(saved.revision())).key("who").text(saved.who());
  return json.key("time").plain(time_text(decode_time(saved.time())));
}

JsonText& write_library(JsonText& json, const registry::Library& library, bool with_routes) {
  json.open('[');
  for (const auto& [name, saved] : library.salvos()) {
    write_saved(json.open('{'), *saved);
    if (with_routes) json.key("routes").raw(saved->routes());
    if (with_routes && !saved->streams().empty()) {
      json.key("streams").open('[');
      for (const std::uint32_t pairing : saved->streams()) json.number(pairing);
      json.close(']');
    }
    if (with_routes && saved->keeps_levels()) json.key("keeps_levels").flag(true);
    json.close('}');
  }
  return json.close(']');
}

registry::Library read_library(const boost::json::value& list, std::span<const pb::Setting> settings) {
  constexpr std::uint64_t kLastRevision = 1ULL << 50U;  // the log counts on from it
  registry::Library library;
  for (const boost::json::value& item : Field(list, "saved").array()) {
    const Field each(item, "saved[]");
    const auto text = [&](std::string_view key) { return std::string(each[key].name()); };
    const boost::json::array& routes = each["routes"].array();
    pb::Saved saved;
    saved.set_name(checked_id(text("name"), "a saved salvo's name"));
    saved.set_description(text("description"));
    saved.set_require_all(text("require") != "any");
    saved.set_routes(boost::json::serialize(routes));
    saved.set_count(routes.size());
    saved.set_keeps_levels(item.as_object().contains("keeps_levels") && each["keeps_levels"].flag());
    saved.set_revision(std::clamp<std::uint64_t>(each["revision"].count(), 1, kLastRevision));
    saved.set_who(text("who"));
    saved.set_time(read_time_ns("time", text("time")));
    read_streams(item.as_object().if_contains("streams"), settings, saved);
    if (const std::string refusal = library.put(std::move(saved)); !refusal.empty())
      throw BadRequest(refusal);
  }
  return library;
}

void add_saved_routes(Router& router, const Front& front) {
  front.add(router, {"GET", "/api/v1/saved"},
            [](const Front& via, const Call&, const web::Reply& reply) { via.show(write_list, reply); });
  front.add(router, {"GET", "/api/v1/saved/{name}"}, show_saved);
  front.add(router, {"PUT", "/api/v1/saved/{name}"}, save);
  front.add(router, {"DELETE", "/api/v1/saved/{name}", {"id"}}, erase);
  front.add(router, {"POST", "/api/v1/saved/{name}/fire"}, fire);
}

}  // namespace fabric::api
