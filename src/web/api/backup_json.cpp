#include "web/api/backup_json.h"

#include <fmt/core.h>

#include <boost/json/serialize.hpp>
#include <charconv>

#include "control/timing.h"
#include "plant/channel_map.h"
#include "plant/describe.h"
#include "plant/load.h"
#include "registry/core/strangers.h"
#include "web/api/bookings.h"
#include "web/api/field.h"
#include "web/api/operations_json.h"
#include "web/api/plant_text.h"
#include "web/api/router.h"
#include "web/api/salvo_json.h"
#include "web/api/settings_json.h"
#include "web/api/status_json.h"
#include "web/api/users.h"

namespace fabric::api {
namespace {

constexpr std::int64_t kFormat = 1;

// A route is written by its source alone where that means the same, which keeps a large backup small.
std::optional<SourceId> whole_source(const Plant& plant, const Destination& destination,
                                     std::span<const FlowId> flows) {
  const auto routed = std::ranges::find_if(flows, [](FlowId flow) { return flow != kNoFlow; });
  if (routed == flows.end()) return std::nullopt;
  const SourceId source = plant.flow_sources[*routed];
  const bool whole = std::ranges::equal(flows, destination.levels, [&](FlowId flow, const Level& level) {
    return flow == flow_on_level(plant, source, level.name);
  });
  return whole ? std::optional(source) : std::nullopt;
}

std::string misfit(const Plant& plant, const RouteRequest& route) {
  if (!route.refusal.empty()) return route.refusal;
  const Destination& destination = plant.destinations[route.destination];
  for (std::size_t level = 0; level < route.flows.size(); ++level) {
    const FlowId flow = route.flows[level];
    if (flow < kKeepFlow && !can_play(plant, flow, destination.levels[level])) {
      return fmt::format("its {} has another format", destination.levels[level].name);
    }
  }
  return {};
}

// As text, since not every JSON tool keeps 64 bits of a number.
std::uint64_t read_lineage(const boost::json::value& value) {
  const std::string_view text = value.is_string() ? std::string_view(value.get_string()) : "";
  std::uint64_t lineage = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), lineage);
  if (error != std::errc() || end != text.end()) throw BadRequest("\"lineage\" must be a string of digits");
  return lineage;
}

// The plant that was backed up, if the backup holds it and it is not the one that runs.
std::optional<Plant> other_plant_in(const boost::json::object& backup, const Plant& running) {
  const auto* given = backup.if_contains("plant_file");
  if (given == nullptr) return std::nullopt;
  const Field file(*given, "plant_file");
  PlantText text{"the backup's plant file", std::string(file["toml"].text())};
  for (const auto& [name, content] : file["files"].object())
    text.files[name] = Field(content, "plant_file.files").text();
  text.region = running.edition.text.region;
  if (text.toml == running.edition.text.toml) return std::nullopt;
  try {
    return parse_plant(text, 0, {.name = running.name});
  } catch (const PlantError&) {
    return std::nullopt;  // an earlier release may have allowed it, and the routes still count
  }
}

// A route that names only a source means the levels that the source had then. One that it has lost makes the
// route a misfit, and one that it has gained stays off air.
void keep_levels_of_then(const boost::json::object& given, const Plant& then, const Names& names,
                         RouteRequest& route) {
  const auto* name = given.if_contains("source");
  if (!route.refusal.empty() || name == nullptr || !name->is_string()) return;
  const auto source = then.source_ids.find(std::string(name->get_string()));
  if (source == then.source_ids.end()) return;
  for (std::size_t i = 0; i < route.flows.size(); ++i) {
    const std::string& level = names.levels_of(route.destination)[i];
    if (given.contains(level)) continue;
    if (flow_on_level(then, source->second, level) == kNoFlow) {
      route.flows[i] = kNoFlow;
    } else if (!is_flow(route.flows[i])) {
      route.refusal = fmt::format("\"{}\" sends no {}", source->first, level);
    }
  }
}

// "cam1:audio2" or "cam1@2" may have been a source's name then and be a part of one now, or the other way
// round.
void keep_meanings_of_then(const boost::json::object& given, const Plant& then, const Names& names,
                           RouteRequest& route) {
  const auto was_source = [&](std::string_view name) { return then.source_ids.contains(std::string(name)); };
  for (std::size_t i = 0; route.refusal.empty() && i < route.flows.size(); ++i) {
    std::string_view level = names.levels_of(route.destination)[i];
    const auto* value = given.if_contains(level);
    if (value == nullptr || !value->is_string() || !is_flow(route.flows[i])) continue;
    std::string_view name = value->get_string();
    if (was_source(name)) {
      if (!names.sources().find(name)) route.refusal = names.sources().unknown(name, false);
      continue;
    }
    const std::optional<ChannelRange> channels = strip_channels(name);
    const std::size_t colon = was_source(name) ? std::string_view::npos : name.rfind(':');
    const bool names_level = colon != std::string_view::npos;
    if (names_level) {
      level = name.substr(colon + 1);
      name = without_colons(then, name.substr(0, colon));
    }
    if (!was_source(name)) continue;
    FlowId flow = kNoFlow;
    if (const auto id = names.sources().find(name))
      flow = names_level ? flow_on_level(names.plant(), *id, level) : names.flow_for(*id, level);
    route.flows[i] = with_channels(flow, channels);
    if (flow == kNoFlow) route.refusal = fmt::format("\"{}\" sends no {}", name, level);
  }
}

void write_numbered(JsonText& json, const std::vector<std::string>& names) {
  json.open('[');
  for (const std::string& name : names) json.text(name);
  json.close(']');
}

std::vector<std::string> read_numbered(const Field& list) {
  std::vector<std::string> names;
  list.each([&](const Field& name) { names.emplace_back(name.name()); });
  list.require(
      names.size() <= kMaxPanelNumbers && std::set(names.begin(), names.end()).size() == names.size(),
      fmt::format("at most {} different names", kMaxPanelNumbers));
  return names;
}

}  // namespace

void write_route(JsonText& json, const Names& names, DestinationId id, std::span<const FlowId> flows) {
  const Plant& plant = names.plant();
  json.open('{').key("destination").raw(names.quoted_destination(id));
  if (const auto source = whole_source(plant, plant.destinations[id], flows)) {
    json.key("source").text(plant.sources[*source].name);
  } else {
    write_levels(json, names, plant.destinations[id], flows);
  }
  json.close('}');
}

web::Response write_backup(const Names& names, const StatusSnapshot& status,
                           const std::vector<SettingPtr>& settings, std::string_view hosts) {
  const Plant& plant = names.plant();
  JsonText json;
  json.open('{').key("fabric_backup").number(kFormat).key("plant").text(plant.name);
  json.key("time").plain(plant.time_zone.format("%F %T %Z", status.time()));
  json.key("lineage").plain(std::to_string(status.contents().era.lineage));
  json.key("plant_file").open('{').key("toml").text(plant.edition.text.toml);
  json.key("files").raw(serialize(files_of(plant.edition.text))).close('}');
  json.key("routes").open('[');
  for (const DestinationId id : present(plant.destinations))
    write_route(json, names, id, status.destination(id).wanted);
  write_locks(json.close(']').key("locks"), names, status);
  write_settings(json.key("settings"), plant, status, settings);
  if (const registry::NumberedNames& numbered = *status.contents().numbered;
      !numbered.sources.empty() || !numbered.destinations.empty()) {
    write_numbered(json.key("panel_numbers").open('{').key("sources"), numbered.sources);
    write_numbered(json.key("destinations"), numbered.destinations);
    json.close('}');
  }
  if (const pb::Users& users = *status.contents().users; !users.users().empty())
    write_users(json.key("users"), users, true, status.time());
  if (!hosts.empty()) json.key("hosts").text(hosts);
  if (!status.contents().bookings->empty())
    back_up_bookings(json.key("bookings"), *status.contents().bookings);
  return write_library(json.key("saved"), *status.contents().library, true).close('}').finish();
}

Backup read_backup(std::string_view body, const Names& names) {
  const boost::json::value root = parse_json(body);
  const auto* object = root.if_object();
  if (object == nullptr || !object->contains("fabric_backup") || !object->contains("routes")) {
    throw BadRequest("this is not a backup: `fabric backup` writes one");
  }
  if (object->at("fabric_backup") != kFormat) {
    throw BadRequest(fmt::format("this version reads only backups of format {}", kFormat));
  }
  Backup backup;
  if (const auto* lineage = object->if_contains("lineage")) backup.rest.lineage = read_lineage(*lineage);
  const boost::json::value& routes = object->at("routes");
  const std::optional<Plant> then = other_plant_in(*object, names.plant());
  // It has a route for every destination, so only its size limits them.
  auto requests = read_routes(with_lacking_levels_cleared(routes, names), names, body.size());
  for (std::size_t place = 0; place < requests.size(); ++place) {
    RouteRequest& route = requests[place];
    if (then) keep_levels_of_then(routes.at(place).as_object(), *then, names, route);
    if (then) keep_meanings_of_then(routes.at(place).as_object(), *then, names, route);
    const std::string cause = misfit(names.plant(), route);
    if (cause.empty()) {
      backup.routes.push_back(std::move(route));
    } else if (route.destination == kNoDestination) {
      backup.skipped.push_back(cause);
    } else {
      backup.skipped.push_back(names.plant().destinations[route.destination].name + ": " + cause);
    }
  }
  const bool feeds_only_others =
      backup.skipped.empty() && std::ranges::all_of(names.plant().destinations, &Destination::removed);
  if (backup.routes.empty() && !feeds_only_others)
    throw BadRequest("no route of this backup fits this plant");
  if (const auto* locks = object->if_contains("locks"))
    read_locks(*locks, names, backup.rest, backup.skipped);
  if (const auto* settings = object->if_contains("settings"))
    backup.rest.settings = read_settings(*settings, names.plant(), backup.skipped);
  if (const auto* saved = object->if_contains("saved"))
    backup.rest.library = read_library(*saved, backup.rest.settings.value_or(std::vector<pb::Setting>()));
  if (const auto* bookings = object->if_contains("bookings")) backup.rest.bookings = read_bookings(*bookings);
  if (const auto* users = object->if_contains("users")) backup.rest.users = read_users(*users);
  if (const auto* hosts = object->if_contains("hosts")) backup.hosts = Field(*hosts, "hosts").text();
  if (const auto* given = object->if_contains("panel_numbers")) {
    const Field numbers(*given, "panel_numbers");
    backup.rest.numbered = {read_numbered(numbers["sources"]), read_numbered(numbers["destinations"])};
  }
  return backup;
}

void write_differences(JsonText& json, const Names& names, const StatusSnapshot& status,
                       const std::vector<Route>& before, const std::vector<Route>& routes,
                       const registry::Locks& locks) {
  json.open('[');
  for (const DestinationId id : present(names.plant().destinations)) {
    const Destination& destination = names.plant().destinations[id];
    const DestinationStatus seen = status.destination(id);
    // A take that its node has yet to report is undone like any other.
    const bool follows_log = !shuns(status.contents().latest[status.speaker(id)].era, status.contents().era);
    const bool unreported = follows_log && before[id] != routes[id];
    const Flows& route = status.observation(id).active;  // a restore moves no fallback
    const auto now = unreported              ? std::span(before[id].data(), before[id].size())
                     : seen.fallback.empty() ? seen.active
                                             : std::span(route.data(), route.size());
    const bool known = status.age(status.speaker(id)) <= timing::kEvidenceAge;
    if (known && std::ranges::equal(now, routes[id])) continue;
    json.open('{').key("destination").raw(names.quoted_destination(id)).key("now");
    if (!known) {
      json.null();
    } else {
      write_levels(json.open('{'), names, destination, now).close('}');
    }
    write_levels(json.key("after").open('{'), names, destination, routes[id]).close('}');
    if (const auto lock = locks.find(id); lock != locks.end())
      write_lock(json.key("lock").open('{'), *lock->second).close('}');
    json.close('}');
  }
  json.close(']');
}

void write_log(JsonText& json, const Plant& plant, const log::Status& log,
               const std::function<std::string(ProcessId)>& url_of, bool of_another_life) {
  const auto name = [&](log::Replica id) -> std::string {
    return id < plant.processes.size() ? plant.processes[id].name : "(added)";
  };
  const auto number = [&](std::string_view key, std::uint64_t value) {
    json.key(key).raw(std::to_string(value));
  };
  json.open('{')
      .key("name")
      .text(name(log.self))
      .key("serving")
      .flag(log.serving)
      .key("alone")
      .flag(log.alone);
  log.leader ? json.key("leader").text(name(*log.leader)) : json.key("leader").null();
  number("epoch", log.epoch);
  number("term", log.term);
  number("first", log.first);
  number("applied", log.applied);
  number("last", log.last);
  number("last_term", log.last_term);
  json.key("voters").open('[');
  for (const log::Replica id : log.voters) json.text(name(id));
  json.close(']').key("awaited").open('[');
  for (const log::Replica id : log.awaited) json.text(name(id));
  json.close(']').key("strangers").open('[');
  for (const log::Replica id : log.strangers) json.text(name(id));
  json.close(']').key("replicas").open('[');
  for (const ProcessId id : plant.replicas) {
    if (url_of) json.open('{').key("name").text(name(id)).key("url").text(url_of(id)).close('}');
  }
  json.close(']');
  if (const std::string need = registry::describe_need_of_recovery(log); !need.empty())
    json.key("needs_recovery").text(need);
  if (of_another_life) json.key("of_another_life").flag(true);
  if (!log.disk_error.empty() || !log.damage.empty()) {
    json.key("disk").text(log.disk_error.empty() ? log.damage : log.disk_error);
  }
  json.close('}');
}

}  // namespace fabric::api
