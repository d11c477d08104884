#include "web/api/status_json.h"

#include <fmt/format.h>

#include "base/time/utc.h"
#include "plant/fallbacks.h"
#include "plant/patterns.h"
#include "plant/region.h"
#include "registry/evidence/contents.h"
#include "web/api/gateways.h"
#include "web/api/json_text.h"
#include "web/api/link_rows.h"
#include "web/api/offsets_json.h"
#include "web/api/operations_json.h"
#include "web/api/salvo_json.h"
#include "web/api/words.h"
#include "web/http/error.h"

namespace fabric::api {
namespace {

constexpr std::string_view kProcessWords[] = {"alive", "stale", "isolated"};
constexpr std::size_t kMaxPatterns = 64;
constexpr std::size_t kRowsForAFetch = 40;  // fetched in order, in the time of one that misses the caches
constexpr std::size_t kUsualRowBytes = 340;

// Keeps the rows that match every parameter given. A parameter is a list of shell patterns, any of which will
// do.
class Filter {
 public:
  Filter(const Call& call, std::span<const std::string_view> statuses)
      : name_(patterns(call, "name")),
        site_(patterns(call, "site")),
        node_(patterns(call, "node")),
        status_(patterns(call, "status")) {
    for (const std::string& status : status_) {
      if (std::ranges::count(statuses, status) > 0) continue;
      throw BadRequest(
          fmt::format("unknown status \"{}\"; it is one of {}", status, fmt::join(statuses, ", ")));
    }
  }

  bool keeps(const Process& node) const {
    return matches_any(site_, node.site) && matches_any(node_, node.name);
  }

  bool keeps(const std::string& name, const Process& node, std::string_view status) const {
    return matches_any(name_, name) && keeps(node) &&
           (status_.empty() || std::ranges::count(status_, status) > 0);
  }

  // Those that it may keep. A panel that asks for one name or node should not pay for the whole plant.
  std::vector<SourceId> sources(const Names& names) const {
    return name_.empty() ? present(names.plant().sources) : names.sources().candidates(name_);
  }

  std::vector<DestinationId> destinations(const Names& names) const {
    std::vector<DestinationId> ids;
    if (!name_.empty()) {
      ids = names.destinations().candidates(name_);
      std::erase_if(
          ids, [&](DestinationId id) { return !matches_any(name_, names.plant().destinations[id].name); });
      return ids;
    }
    for (const Process& node : names.plant().processes) {
      if (keeps(node)) ids.insert(ids.end(), node.destinations.begin(), node.destinations.end());
    }
    std::ranges::sort(ids);
    ids.erase(std::unique(ids.begin(), ids.end()), ids.end());  // twins list the same
    return ids;
  }

 private:
  static Patterns patterns(const Call& call, std::string_view parameter) {
    Patterns list;
    if (const auto value = call.find(parameter)) list = split_patterns(*value);
    if (list.size() > kMaxPatterns) {
      throw BadRequest(fmt::format("\"{}\" has more than {} values", parameter, kMaxPatterns));
    }
    return list;
  }

  Patterns name_, site_, node_, status_;
};

// A row's parts lie all over memory, and waiting for each in turn would be most of a long list's time.
void prefetch_rows(const Names& names, const StatusSnapshot& status, DestinationId id) {
  const DestinationId ahead = id + 16;
  if (ahead >= names.plant().destinations.size()) return;
  status.prefetch_for(ahead);
  prefetch(&names.plant().destinations[ahead], sizeof(Destination));
  const std::string_view fields = names.destination_fields(ahead);
  prefetch(fields.data(), fields.size());
}

// People count from 1, and the wire from 0.
void write_panel_number(JsonText& json, std::uint32_t number) {
  if (number != registry::kUnnumbered) json.key("number").number(number + 1);
}

void write_peaks(JsonText& json, const Source& source, const StatusSnapshot& status) {
  const auto has_levels = [&](FlowId flow) { return !sound_levels(status, flow).empty(); };
  if (std::ranges::none_of(source.flows, has_levels)) return;
  json.key("peaks_dbfs").open('{');
  for (const FlowId flow : source.flows) {
    if (!has_levels(flow)) continue;
    json.key(status.plant().flows[flow].level).open('[');
    for (const unsigned char down : sound_levels(status, flow)) json.number(-down);
    json.close(']');
  }
  json.close('}');
}

void open_destination(JsonText& json, const Names& names, DestinationId id, const DestinationStatus& status) {
  const Destination& destination = names.plant().destinations[id];
  json.open('{').raw(names.destination_fields(id));
  const std::string_view whole =
      std::ranges::equal(status.wanted, status.active) ? names.whole_route(id, status.wanted) : "";
  if (whole.empty()) {
    write_levels(json.key("wanted").open('{'), names, destination, status.wanted).close('}');
    write_levels(json.key("active").open('{'), names, destination, status.active).close('}');
  } else {
    json.joined(R"("wanted":)", whole, R"(,"active":)", whole);
  }
  json.joined(R"("status":")", word(status.status), R"(","alignment":")", word(status.alignment),
              R"(","protection":")", word(status.protection), "\"");
  if (!status.reason.empty()) json.key("reason").text(status.reason);
  if (destination.twin) json.key("twin").text(names.plant().processes[*destination.twin].name);
  if (status.lost_twin) json.key("lost_twin").text(names.plant().processes[*status.lost_twin].name);
  if (status.alignment == Alignment::bounded) json.key("within_us").number(status.within_us);
  if (status.lost_frames > 0) json.key("lost_frames").number(status.lost_frames);
  if (const auto [red, blue] = status.loss_spells; red + blue > 0)
    json.key("loss_spells").open('{').key("red").number(int{red}).key("blue").number(int{blue}).close('}');
  if (!status.alarm.empty()) json.key("alarm").text(status.alarm);
  if (!status.content_alarm.empty()) json.key("content_alarm").text(status.content_alarm);
  if (!status.fallback.empty()) json.key("fallback").text(status.fallback);
  if (!destination.fallbacks.empty()) {
    json.key("fallbacks").open('[');
    for (const Route& route : destination.fallbacks) json.text(fallback_name(names.plant(), route));
    json.close(']');
  }
  if (!status.overbooked.empty()) json.key("overbooked").text(status.overbooked);
  write_panel_number(json, status.number);
  if (status.lock != nullptr) write_lock(json.key("lock").open('{'), *status.lock).close('}');
}

// Needs take a path's walk for each flow, which is many times the cost of a row. So a list has them on
// request.
void write_timed_destination(JsonText& json, const Names& names, DestinationId id,
                             const DestinationStatus& row, PlantTime time,
                             std::optional<OffsetNeeds>& needs) {
  const Destination& destination = names.plant().destinations[id];
  open_destination(json, names, id, row);
  write_offset(json, destination, time);
  if (needs) write_offset_need(json, names.plant(), destination, row.wanted, *needs);
  json.close('}');
}

}  // namespace

void write_destination(JsonText& json, const Names& names, DestinationId id,
                       const DestinationStatus& status) {
  open_destination(json, names, id, status);
  json.close('}');
}

void write_third_party(JsonText& json, const ThirdParty& row) {
  const auto write_level = [&](std::string_view key, const std::string& source) {
    json.key(key).open('{').key(row.level);
    (source.empty() ? json.null() : json.text(source)).close('}');
  };
  json.open('{')
      .key("name")
      .text(row.name)
      .key("label")
      .text(row.id)
      .key("node")
      .text(row.node)
      .key("site")
      .plain("");
  write_level("wanted", row.wanted);
  write_level("active", row.active);
  if (row.put_back) write_level("put_back", *row.put_back);
  json.key("status").plain(word(Liveness::unverified)).key("reason").text(kUnverifiable);
  json.key("alignment").plain(word(Alignment::none)).key("protection").plain(word(Protection::none));
  if (!row.alarm.empty()) json.key("alarm").text(row.alarm);
  if (row.lock != nullptr) write_lock(json.key("lock").open('{'), *row.lock).close('}');
  json.close('}');
}

JsonText& write_moment(JsonText& json, const Plant& plant, const StatusSnapshot& status) {
  json.key("frame").number(frame_at(status.time(), plant.house_rate).value);
  json.key("time").plain(time_text(status.time()));
  json.key("confirmed").flag(status.confirmed()).key("revision").number(status.revision());
  return json;
}

void write_source(JsonText& json, const Names& names, SourceId id, const StatusSnapshot& status,
                  bool with_peaks) {
  const Plant& plant = names.plant();
  json.open('{').raw(names.source_fields(id)).key("levels").open('[');
  for (const FlowId flow : plant.sources[id].flows) json.plain(plant.flows[flow].level);
  json.close(']').key("status").plain(word(status.source(id)));
  if (const std::string alarm = content_alarm(status, plant.sources[id].flows); !alarm.empty())
    json.key("content_alarm").text(alarm);
  if (with_peaks) write_peaks(json, plant.sources[id], status);
  if (const auto& numbers = status.contents().numbers)
    write_panel_number(json, numbers->sources.number_of(id));
  if (const Lamps lamps = lamps_of(*status.contents().lamps, id); lamps != Lamps{}) {
    json.key("tally").plain(word(lamps.together()));
    if (lamps.remembered) json.key("tally_remembered").flag(true);
  }
  json.close('}');
}

static std::string_view process_word(const StatusSnapshot& status, ProcessId id) {
  return kProcessWords[!status.process(id).alive ? 1 : status.is_isolated(id) ? 2 : 0];
}

void write_process(JsonText& json, const Plant& plant, ProcessId id, const StatusSnapshot& status) {
  const Process& process = plant.processes[id];
  const ProcessStatus row = status.process(id);
  json.open('{').key("name").text(process.name).key("role").plain(word(process.role));
  json.key("site").text(process.site).key("status").plain(process_word(status, id));
  const auto is_narrow = [&](const Port& port) {
    return std::ranges::count(status.contents().links_narrow, port.link) != 0;
  };
  if (status.is_isolated(id)) {
    json.key("reason").plain(std::ranges::any_of(process.ports, is_narrow)
                                 ? "its line drops full-size packets: give that link a lower mtu"
                                 : "no link for media joins it to the plant: see its neighbours' logs");
  }
  if (plant.region) json.key("region").text(plant.region->name());
  if (process.role == Role::registry) json.key("leader").flag(row.leader);
  if (!row.version.empty()) json.key("version").text(row.version);
  if (row.strain != Strain::none) json.key("strain").plain(name_of(row.strain));
  if (row.drain != Drain::none) json.key("drain").plain(word(row.drain));
  json.close('}');
}

web::Response finish(JsonText& json, const StatusSnapshot& status) {
  web::Response response = json.finish();
  response.headers["fabric-confirmed"] = status.confirmed() ? "true" : "false";
  response.headers["fabric-time-zone"] = status.plant().time_zone.name();
  response.headers["fabric-revision"] = std::to_string(status.revision());
  return response;
}

web::Response not_in_plant(const NotInPlant& error, const StatusSnapshot& status) {
  if (!error.to_save.empty() && status.confirmed() &&
      find_third_party(status.third_parties(), error.to_save) != nullptr) {
    return http::error_response(
        400, fmt::format(
                 "{} is a third-party receiver, which a saved salvo cannot hold; `fabric export` covers it",
                 quote(error.to_save)));
  }
  if (status.confirmed()) return http::error_response(error.status, error.what());
  return http::error_response(
      503, fmt::format("this replica cannot confirm that its plant is current; in it, {}", error.what()));
}

JsonText& write_levels(JsonText& json, const Names& names, const Destination& destination,
                       std::span<const FlowId> flows) {
  for (std::size_t i = 0; i < destination.levels.size(); ++i) {
    const std::string& level = destination.levels[i].name;
    json.key(level);
    if (i >= flows.size() || flows[i] == kNoFlow) {
      json.null();
    } else {
      channels_of(flows[i]) ? json.text(names.routed_name(flows[i], level))
                            : json.raw(names.quoted_flow(flows[i], level));
    }
  }
  return json;
}

StatusView plant_view(const Call&, const Names& names) {
  return [&plant = names.plant()](const StatusSnapshot& status) {
    JsonText json;
    json.open('{').key("name").text(plant.name);
    json.key("rate").open('{').key("numerator").number(plant.house_rate.num);
    json.key("denominator").number(plant.house_rate.den).close('}');
    json.key("time_zone").text(plant.time_zone.name()).key("tai_offset").number(kTaiMinusUtc / 1s);
    write_moment(json, plant, status);
    json.key("sources")
        .number(plant.source_ids.size())
        .key("destinations")
        .number(plant.destination_ids.size());
    json.key("edition").number(plant.edition.number());
    if (plant.region) {
      json.key("region").text(plant.region->name()).key("regions").open('[');
      for (const RegionAddress& region : plant.region->all) json.text(region.name);
      json.close(']');
    }
    return finish(json.close('}'), status);
  };
}

StatusView destinations_view(const Call& call, const Names& names) {
  return [&names, filter = Filter(call, kLivenessWords),
          with_needs = read_query_flag(call, "needs")](const StatusSnapshot& status) {
    const Plant& plant = names.plant();
    std::optional<OffsetNeeds> needs;
    if (with_needs) needs.emplace(plant, status.contents().measured, status.contents().stalls);
    const std::vector<DestinationId> ids = filter.destinations(names);
    JsonText json;
    json.reserve(kUsualRowBytes * ids.size());
    if (ids.size() > plant.sources.size() / kRowsForAFetch) names.prefetch_routes();
    json.open('[');
    for (const DestinationId id : ids) {
      prefetch_rows(names, status, id);
      const Destination& destination = plant.destinations[id];
      const DestinationStatus row = status.destination(id);
      const auto is_kept = [&](ProcessId node) {
        return filter.keeps(destination.name, plant.processes[node], word(row.status));
      };
      if (std::ranges::any_of(destination.nodes(), is_kept))
        write_timed_destination(json, names, id, row, status.time(), needs);
    }
    for (const ThirdParty& row : status.third_parties()) {
      if (filter.keeps(row.name, {.name = row.node}, word(Liveness::unverified)))
        write_third_party(json, row);
    }
    return finish(json.close(']'), status);
  };
}

StatusView destination_view(const Call& call, const Names& names) {
  const std::string& name = call.arguments.at("name");
  const auto id = names.destinations().find(name);
  return [&names, name, id](const StatusSnapshot& status) {
    JsonText json;
    if (id) {
      std::optional<OffsetNeeds> needs(std::in_place, names.plant(), status.contents().measured,
                                       status.contents().stalls);
      write_timed_destination(json, names, *id, status.destination(*id), status.time(), needs);
      return finish(json, status);
    }
    const std::vector<ThirdParty> rows = status.third_parties();
    if (const ThirdParty* row = find_third_party(rows, name)) {
      write_third_party(json, *row);
      return finish(json, status);
    }
    return not_in_plant(NotInPlant(names.destinations().unknown(name, true), 404), status);
  };
}

StatusView sources_view(const Call& call, const Names& names) {
  return [&names, filter = Filter(call, kPresenceWords)](const StatusSnapshot& status) {
    const Plant& plant = names.plant();
    JsonText json;
    json.open('[');
    for (const SourceId id : filter.sources(names)) {
      const Source& source = plant.sources[id];
      if (plant.processes[source.node].remote) continue;  // its own region lists it
      const std::string_view presence = word(status.source(id));
      if (!filter.keeps(source.name, plant.processes[source.node], presence)) continue;
      write_source(json, names, id, status, true);
    }
    return finish(json.close(']'), status);
  };
}

StatusView links_view(const Call& /*call*/, const Names& names) {
  return [&plant = names.plant()](const StatusSnapshot& status) {
    const auto ms = [](Nanos time) { return fmt::format("{}", static_cast<double>(time / 1us) / 1e3); };
    JsonText json;
    json.open('[');
    for (const LinkRow& row : link_rows(plant, status.contents().measured)) {
      json.open('{')
          .key("link")
          .raw(std::to_string(row.link))
          .key("from")
          .text(row.from)
          .key("to")
          .text(row.to);
      json.key("delay_ms").raw(ms(row.delay)).key("jitter_ms").raw(ms(row.jitter));
      json.key("loss")
          .raw(fmt::format("{:g}", row.figures.loss()))
          .key("burst_ms")
          .raw(ms(row.figures.burst));
      if (row.figures.rate > 0) json.key("full_at_bits_per_s").raw(std::to_string(row.figures.rate));
      json.close('}');
    }
    return finish(json.close(']'), status);
  };
}

StatusView nodes_view(const Call& call, const Names& names) {
  return [&plant = names.plant(), filter = Filter(call, kProcessWords)](const StatusSnapshot& status) {
    JsonText json;
    json.open('[');
    for (const ProcessId id : present(plant.processes)) {
      const Process& process = plant.processes[id];
      if (!filter.keeps(process.name, process, process_word(status, id))) continue;
      write_process(json, plant, id, status);
    }
    return finish(json.close(']'), status);
  };
}

StatusView gateways_view(const Call& call, const Names& /*names*/) {
  return [filter = Filter(call, diagnosis::kGatewayWords)](const StatusSnapshot& status) {
    const Plant& plant = status.plant();
    JsonText json;
    json.open('[');
    for (const GatewayPlace& gateway : plant.gateways) {
      const pb::GatewayReport report = diagnosis::gateway_status(status, gateway);
      const Process& node = plant.processes[plant.process_ids.at(gateway.node)];
      if (filter.keeps(gateway.name, node, diagnosis::kGatewayWords[report.status()]))
        write_gateway(json, gateway, report);
    }
    return finish(json.close(']'), status);
  };
}

}  // namespace fabric::api
