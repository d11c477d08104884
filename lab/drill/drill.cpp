#include "lab/drill/drill.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <boost/algorithm/string/trim.hpp>

#include "host/faults/json_fields.h"
#include "lab/drawn/drawn.h"
#include "lab/drill/errors.h"
#include "lab/harness/files.h"
#include "lab/sim/weather.h"

namespace fabric::lab {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr double kLarge = 1e6;

// A drill's events and an events file's are read by the same code, so TOML is taken as JSON.
boost::json::value as_json(const toml::node& node) {
  std::ostringstream text;
  text << toml::json_formatter{node};
  return parse_json(text.str());
}

template <class Setting, class Given>
void take(Setting& setting, const std::optional<Given>& given) {
  if (given) setting = static_cast<Setting>(*given);
}

WorkloadSpec read_traffic(const boost::json::value& json) {
  JsonFields fields(json);
  WorkloadSpec spec;
  take(spec.changes_per_s, fields.number("changes_per_s", 0, kLarge));
  take(spec.salvo_routes, fields.integer("salvo_routes", 0, kLarge));
  take(spec.salvo_interval, fields.time("salvo_interval"));
  take(spec.cold_share, fields.number("cold_share", 0, 1));
  take(spec.small_salvo_routes, fields.integer("small_salvo_routes", 2, kLarge));
  take(spec.single_share, fields.number("single_share", 0, 1));
  take(spec.breakaway_share, fields.number("breakaway_share", 0, 1));
  spec.any_room = fields.flag("any_room");
  take(spec.surge_factor, fields.number("surge_factor", 1, 100));
  take(spec.surge_length, fields.time("surge_length"));
  take(spec.surge_interval, fields.time("surge_interval"));
  take(spec.zipf, fields.number("zipf", 0, 10));
  take(spec.shift_interval, fields.time("shift_interval"));
  take(spec.fixed_share, fields.number("fixed_share", 0, 1));
  take(spec.regions, fields.integer("regions", 1, 100));
  take(spec.crossing_share, fields.number("crossing_share", 0, 1));
  spec.imported_share = fields.number("imported_share", 0, 1);
  if (spec.imported_share && spec.regions > 1)
    throw std::invalid_argument("give `regions` for a plant under one registry, or else `imported_share`");
  take(spec.galleries, fields.integer("galleries", 1, 100));
  take(spec.operators, fields.integer("operators", 1, kLarge));
  take(spec.venue_interval, fields.time("venue_interval"));
  spec.stations = fields.flag("stations");
  fields.refuse_unread();
  if (std::min({spec.salvo_interval, spec.surge_interval, spec.shift_interval, spec.venue_interval}) < 1ms) {
    throw std::invalid_argument("the traffic's intervals must be 1 ms or more");
  }
  return spec;
}

JudgeOptions read_judge(const boost::json::value& json) {
  JsonFields fields(json);
  JudgeOptions options;
  options.strict = fields.flag("strict", true);
  take(options.big_salvo, fields.integer("big_salvo", 1, kLarge));
  options.reroute_within = fields.time("reroute_within");
  options.clock_mute_within = fields.time("clock_mute_within");
  options.loss_is_repaired = fields.flag("loss_is_repaired");
  fields.refuse_unread();
  return options;
}

AcrossSpec read_across(const boost::json::value& json) {
  JsonFields fields(json);
  AcrossSpec spec;
  take(spec.salvos_per_s, fields.number("salvos_per_s", 0.01, 1000));
  take(spec.routes, fields.integer("routes", 1, 1000));
  take(spec.all_share, fields.number("all_share", 0, 1));
  take(spec.far_share, fields.number("far_share", 0, 1));
  take(spec.cue_share, fields.number("cue_share", 0, 1));
  take(spec.cancel_share, fields.number("cancel_share", 0, 1));
  spec.apart = fields.flag("apart");
  spec.mishap_interval = fields.time("mishap_interval");
  fields.refuse_unread();
  return spec;
}

void read_limits(const boost::json::value& json, const std::string& path, bool at_most,
                 std::vector<Limit>& limits) {
  if (json.is_number()) return limits.push_back({path, json.to_number<double>(), at_most});
  if (!json.is_object())
    throw std::invalid_argument(fmt::format("the limit on \"{}\" must be a number", path));
  for (const auto& entry : json.get_object()) {
    read_limits(entry.value(), (path.empty() ? "" : path + ".") + std::string{entry.key()}, at_most, limits);
  }
}

Drill read_drill(const toml::table& table, const std::filesystem::path& file) {
  const auto json = as_json(table);
  JsonFields fields(json);
  Drill drill{.name = file.stem()};
  drill.drawn_scale = fields.number("drawn_scale", kSmallestScale, kLargestScale);
  if (!drill.drawn_scale) drill.plant_file = file.parent_path() / required(fields.text("plant"), "plant");
  take(drill.seed, fields.integer("seed", 0, std::numeric_limits<std::int64_t>::max()));
  if (const auto seconds = fields.number("seconds", 0.001, kLarge))
    drill.length = Nanos{std::llround(*seconds * 1e9)};
  take(drill.warm_up, fields.time("warm_up"));
  take(drill.settle, fields.time("settle"));
  drill.patience = std::max<Nanos>(fields.time("patience").value_or(drill.patience), 10ms);
  take(drill.asks_at_once, fields.integer("asks_at_once", 1, 5));
  drill.poll = std::max<Nanos>(fields.time("poll").value_or(drill.poll), 10ms);
  drill.cpus = fields.number("cpus", kFewestCpus, kMostCpus);
  drill.control_only = fields.flag("control_only");
  drill.own_sources = fields.flag("own_sources");
  take(drill.regions_played, fields.integer("regions_played", 1, kMaxRegions));
  drill.keeps_editions = fields.flag("keeps_editions");
  drill.heals = fields.flag("heals");
  drill.kernel_forwarding = fields.flag("kernel_forwarding");
  drill.linearizable = fields.flag("linearizable");
  drill.wrap_after = fields.time("wrap_after");
  if (const auto* traffic = fields.find("traffic")) drill.traffic = read_traffic(*traffic);
  if (const auto* across = fields.find("across")) drill.across = read_across(*across);
  if (const auto* judge = fields.find("judge")) drill.judge = read_judge(*judge);
  if (const auto* limits = fields.find("at_most")) read_limits(*limits, "", true, drill.limits);
  if (const auto* limits = fields.find("at_least")) read_limits(*limits, "", false, drill.limits);
  if (const auto* events = table["event"].as_array()) {
    fields.find("event");
    for (const auto& event : *events) {
      drill.events.push_back({fmt::format("{}:{}", file.string(), event.source().begin.line), as_json(event),
                              file.parent_path()});
    }
  }
  fields.refuse_unread();
  return drill;
}

}  // namespace

Drill parse_drill(std::string_view toml, const std::filesystem::path& file) {
  try {
    const toml::table table = toml::parse(toml);
    return placed(file, [&] { return read_drill(table, file); });
  } catch (const toml::parse_error& error) {
    throw std::invalid_argument(
        fmt::format("{}:{}: {}", file.string(), error.source().begin.line, error.description()));
  }
}

Drill load_drill(const std::filesystem::path& file) { return parse_drill(read_file(file), file); }

std::vector<EventLine> load_events(const std::filesystem::path& file) {
  std::string text = read_file(file);
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  std::istringstream lines(text);
  std::vector<EventLine> events;
  std::size_t number = 0;
  for (std::string line; std::getline(lines, line);) {
    const std::string where = fmt::format("{}:{}", file.string(), ++number);
    boost::trim(line);
    if (!line.empty())
      events.push_back({where, placed(where, [&] { return parse_json(line); }), file.parent_path()});
  }
  return events;
}

}  // namespace fabric::lab
