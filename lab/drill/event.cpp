#include "lab/drill/event.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "control/salvo.h"
#include "host/faults/json_fields.h"
#include "lab/drill/errors.h"
#include "lab/drill/read_weather.h"
#include "plant/names.h"

namespace fabric::lab {
namespace {

constexpr std::string_view kCalls[] = {"salvo", "resend", "cancel", "request", "apply"};
constexpr std::string_view kChanges[] = {"kill",  "power_loss", "restart",   "start",
                                         "pause", "resume",     "save_disk", "hand_over"};
constexpr int kMostRepeats = 10;
constexpr std::string_view kDisks[] = {"old", "empty", "corrupt", "worn"};

std::optional<std::size_t> position(std::span<const std::string_view> words, std::string_view word) {
  const auto found = std::ranges::find(words, word);
  return found == words.end() ? std::nullopt : std::optional<std::size_t>{found - words.begin()};
}

// Puts the replicas of the moment, or their sites, in place of the names that stand for them.
void name_replicas(const Plant& plant, ProcessId leader, boost::json::value& names) {
  if (auto* list = names.if_array()) {
    for (auto& name : *list) name_replicas(plant, leader, name);
  }
  if (!names.is_string() || plant.replicas.empty()) return;
  const std::size_t first = std::ranges::find(plant.replicas, leader) - plant.replicas.begin();
  constexpr std::string_view kRanks[] = {"leader", "follower", "follower2"};
  for (std::size_t rank = 0; rank < std::size(kRanks); ++rank) {
    const Process& replica = plant.processes[plant.replicas[(first + rank) % plant.replicas.size()]];
    if (names.get_string() == fmt::format("registry:{}", kRanks[rank])) names = replica.name;
    if (names.get_string() == fmt::format("site:registry:{}", kRanks[rank])) names = "site:" + replica.site;
  }
}

std::optional<ProcessId> read_via(const Plant& plant, JsonFields& fields) {
  const auto via = fields.processes("via", plant);
  if (via.size() > 1) throw std::invalid_argument("\"via\" must name one process");
  return via.empty() ? std::nullopt : std::optional{via.front()};
}

void read_salvo(JsonFields& fields, Call& call) {
  call.scheduled_in = fields.time("scheduled_in");
  call.body["id"] = call.id;
  for (const auto* key : {"frame", "require", "force", "override", "dry_run", "saved", "routes"}) {
    if (const auto* value = fields.find(key)) call.body[key] = *value;
  }
  if (!call.body.contains("routes")) throw std::invalid_argument("\"routes\" is missing");
  if (call.body["routes"].is_number()) {
    call.drawn_routes = required(fields.integer("routes", 1, kMaxSalvoRoutes), "routes");
    call.cold = fields.flag("cold");
  }
}

Call read_call(const Plant& plant, JsonFields& fields, Call::Kind kind) {
  Call call{.kind = kind, .via = read_via(plant, fields), .expect = fields.text("expect")};
  call.id = kind == Call::Kind::other ? fields.text("id").value_or("") : required(fields.text("id"), "id");
  if (kind == Call::Kind::salvo) read_salvo(fields, call);
  if (kind == Call::Kind::apply) {  // Editions reads these
    for (const auto* key : {"plant", "after", "insert", "erase"}) fields.text(key);
    fields.flag("force");
    call.expect = call.expect.value_or("accepted");
  }
  if (kind == Call::Kind::other) {
    call.request.method = fields.text("method").value_or("GET");
    call.request.target = required(fields.text("path"), "path");
    if (const auto* body = fields.find("body")) call.request.body = serialize(*body);
    call.body_from = fields.text("body_from");
    call.repeats = fields.flag("asks_again") ? kMostRepeats : 0;
  }
  return call;
}

Expectation read_expectation(const Plant& plant, JsonFields& fields) {
  Expectation expectation{.via = read_via(plant, fields), .destinations = fields.names("target")};
  for (const auto& name : expectation.destinations) {
    if (!plant.destination_ids.contains(name)) {
      throw std::invalid_argument(unknown_name("destination", name, plant.destination_ids));
    }
  }
  for (const auto* key : {"status", "protection", "alignment", "wanted", "active"}) {
    if (const auto* value = fields.find(key)) expectation.fields[key] = *value;
  }
  return expectation;
}

ProcessChange read_change(const Plant& plant, JsonFields& fields, ProcessChange::Kind kind) {
  ProcessChange change{.kind = kind, .targets = fields.processes("target", plant)};
  if (change.targets.empty()) throw std::invalid_argument("\"target\" is missing");
  if (kind <= ProcessChange::Kind::restart || kind == ProcessChange::Kind::pause) {
    change.duration = fields.time("duration");
  }
  if (const auto disk = kind <= ProcessChange::Kind::start ? fields.text("disk") : std::nullopt) {
    const auto found = position(kDisks, *disk);
    if (!found) throw std::invalid_argument("\"disk\" must be old, empty, corrupt or worn");
    change.disk = static_cast<DiskChange>(*found + 1);
  }
  if (kind == ProcessChange::Kind::hand_over) {
    change.successor_life = fields.time("kill_successor_after");
    if (!std::ranges::all_of(change.targets,
                             [&](ProcessId id) { return plant.processes[id].role == Role::node; }))
      throw std::invalid_argument("only a node can hand over");
  }
  const auto has_disk = [&](ProcessId id) { return plant.processes[id].role == Role::registry; };
  if ((change.disk || kind == ProcessChange::Kind::save_disk) &&
      !std::ranges::all_of(change.targets, has_disk)) {
    throw std::invalid_argument("only a registry replica has a disk");
  }
  return change;
}

void read_action(const Plant& plant, JsonFields& fields, const std::filesystem::path& folder, Event& event) {
  const std::string kind = required(fields.text("kind"), "kind");
  if (const auto call = position(kCalls, kind)) {
    event.action = read_call(plant, fields, static_cast<Call::Kind>(*call));
  } else if (const auto found = position(kChanges, kind)) {
    const auto change = read_change(plant, fields, static_cast<ProcessChange::Kind>(*found));
    event.duration = change.duration.value_or(0ns);
    event.action = change;
  } else if (auto weather = read_weather(plant, kind, fields, folder)) {
    event.action = *std::move(weather);
    event.duration = fields.time("duration").value_or(0ns);
  } else if (kind == "expect") {
    event.action = read_expectation(plant, fields);
  } else {
    auto rest = fields.unread();
    rest["kind"] = kind;
    const Fault fault = fault_from_json(plant, rest, TrueTime{});
    if (!plant.allow_faults) throw std::invalid_argument("the plant file must say allow_faults = true");
    if (fault.end != TrueTime::max()) event.duration = fault.end - fault.start;
    event.action = fault;
    return;
  }
  fields.refuse_unread();
}

Event read_event(const Plant& plant, const EventLine& line, ProcessId leader) {
  boost::json::value json = line.json;
  for (const auto* key : {"target", "peer", "via"}) {
    auto* names = json.is_object() ? json.get_object().if_contains(key) : nullptr;
    if (names != nullptr) name_replicas(plant, leader, *names);
  }
  JsonFields fields(json);
  Event event{.at = fields.time("at").value_or(0ns), .spread = fields.time("spread").value_or(0ns)};
  if (const auto sent = fields.text("after_sent")) {
    event.anchor = Event::Anchor::sent;
    event.anchor_id = *sent;
  } else if (const auto acknowledged = fields.text("after_ack")) {
    event.anchor = Event::Anchor::acknowledged;
    event.anchor_id = *acknowledged;
  }
  read_action(plant, fields, line.folder, event);
  return event;
}

}  // namespace

Event parse_event(const Plant& plant, const EventLine& line, ProcessId leader) {
  return placed(line.where, [&] { return read_event(plant, line, leader); });
}

}  // namespace fabric::lab
