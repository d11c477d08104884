#include "lab/drill/regions.h"

#include <fmt/format.h>

#include "host/faults/json_fields.h"
#include "host/runtime/layout.h"
#include "lab/drill/across.h"
#include "lab/drill/errors.h"
#include "lab/drill/outcome.h"
#include "lab/harness/company.h"
#include "plant/names.h"

namespace fabric::lab {
namespace {

bool knows(const Plant& plant, const std::string& name) try {
  if (name.find("registry:") != std::string::npos ||
      plant.source_ids.contains(name.substr(0, name.find('/'))))
    return true;
  const boost::json::value named = boost::json::object{{"target", name}};
  return !JsonFields(named).processes("target", plant).empty();
} catch (const std::invalid_argument&) {
  return false;
}

// An event is for the `region` that it names. Any other goes to each region, for the targets that it knows.
std::optional<EventLine> as_seen_in(const Plant& plant, std::span<const Plant> regions, EventLine line) {
  const boost::json::value given = line.json;
  JsonFields fields(given);
  if (const auto region = fields.text("region")) {
    if (std::ranges::count(plant.region->all, *region, &RegionAddress::name) == 0)
      throw std::invalid_argument(unknown_name_message("region", *region, {}));
    line.json.as_object().erase("region");
    return *region == plant.region->name() ? std::optional(line) : std::nullopt;
  }
  if (fields.text("kind") == "expect" && fields.names("target").empty()) return line;
  if (fields.text("kind") == "expect" || fields.names("target").empty())
    throw std::invalid_argument("in a plant with regions, this event must name its \"region\"");
  for (const char* key : {"target", "peer"}) {
    boost::json::array known;
    for (const std::string& name : fields.names(key)) {
      if (std::ranges::none_of(regions, [&](const Plant& each) { return knows(each, name); }))
        throw std::invalid_argument(unknown_name_message("process", name, {}));
      if (knows(plant, name)) known.emplace_back(name);
    }
    if (fields.find(key) == nullptr) continue;
    if (known.empty()) return std::nullopt;
    line.json.as_object()[key] = std::move(known);
  }
  // A region may know both ends of a tie line between two others, and not the line.
  JsonFields own(line.json);
  if (fields.find("peer") != nullptr && fields.text("kind").value_or("").starts_with("link_")) {
    const std::vector<ProcessId> targets = own.processes("target", plant);
    const std::vector<ProcessId> peers = own.processes("peer", plant);
    const auto are_apart = [&](ProcessId target) {
      return std::ranges::all_of(peers, [&](ProcessId peer) {
        const Process& a = plant.processes[target];
        const Process& b = plant.processes[peer];
        return a.remote && b.remote && a.region != b.region;
      });
    };
    if (std::ranges::all_of(targets, are_apart)) return std::nullopt;
  }
  return line;
}

// A figure that is no number is that of a take which failed.
void fold(boost::json::value& all, const boost::json::value& one, double (*with)(double, double)) {
  if (!all.is_number() || !one.is_number()) return void(all = nullptr);
  const double figure = with(all.to_number<double>(), one.to_number<double>());
  all = all.is_double() || one.is_double() ? boost::json::value(figure) : std::llround(figure);
}

boost::json::object main_figures(const boost::json::value& takes) {
  boost::json::object figures;
  for (const char* key : {"count", "failed", "p50", "p99", "max"}) figures[key] = takes.at(key);
  return figures;
}

void add_report(boost::json::object& all, const boost::json::object& one) {
  const auto sum = [](double a, double b) { return a + b; };
  const auto most = [](double a, double b) { return std::max(a, b); };
  for (const char* key : {"routers", "sources", "destinations", "route_changes_per_s"})
    fold(all[key], one.at(key), sum);
  // A simulation's are of the one simulator.
  for (const char* key : {"cores", "rss_mib"})
    fold(all[key], one.at(key), one.at("simulated") == true ? +most : +sum);
  for (auto& count : all["frames"].as_object()) fold(count.value(), one.at("frames").at(count.key()), sum);
  fold(all["worst_destination_clean"], one.at("worst_destination_clean"),
       [](double a, double b) { return std::min(a, b); });
  for (auto& kind : all["take_ms"].as_object()) {
    if (!one.at("take_ms").as_object().contains(kind.key())) continue;
    const boost::json::value& takes = one.at("take_ms").at(kind.key());
    if (takes.at("count") == 0) continue;
    if (kind.value().at("count") == 0) {
      kind.value() = main_figures(takes);
      continue;
    }
    for (auto& figure : kind.value().as_object())
      fold(figure.value(), takes.at(figure.key()),
           figure.key() == "count" || figure.key() == "failed" ? +sum : +most);
  }
  for (const auto& violation : one.at("violations").as_array())
    all["violations"].as_array().push_back(violation);
  if (all["outcome"] != "failed" && one.at("outcome") != "passed") all["outcome"] = one.at("outcome");
}

}  // namespace

boost::json::object run_regions_drill(std::span<const Plant> regions, const Drill& drill,
                                      std::optional<RealOptions> real) {
  if (!drill.length) throw std::invalid_argument("a drill of a plant with regions must state its `seconds`");
  std::optional<Across> across;
  if (drill.across) across.emplace(regions, drill);
  std::vector<EventLine> events = across ? across->mishaps() : std::vector<EventLine>();
  events.insert(events.begin(), drill.events.begin(), drill.events.end());
  const auto is_across = [](const Limit& limit) { return limit.field.starts_with("across."); };
  std::vector<Drill> drills(regions.size(), drill);
  for (std::size_t at = 0; at < regions.size(); ++at) {
    drills[at].name += " in " + regions[at].region->name();
    drills[at].events.clear();
    if (across) std::erase_if(drills[at].limits, is_across);
    for (const EventLine& line : events) {
      if (auto own = placed(line.where, [&] { return as_seen_in(regions[at], regions, line); }))
        drills[at].events.push_back(*std::move(own));
    }
  }
  if (real && real->base_port == 0) real->base_port = runtime::find_base_port(regions.front());

  std::vector<boost::json::object> reports(regions.size());
  Company company(regions.size(), !real);
  company.perform([&](std::size_t at) {
    std::optional<RealOptions> own = real;
    if (own && !own->keep.empty()) own->keep /= regions[at].region->name();
    reports[at] = run_drill(regions[at], drills[at], own, &company, across ? &*across : nullptr);
  });

  boost::json::object all{{"drill", drill.name}};
  for (const char* key :
       {"seed", "simulated", "seconds", "routers", "sources", "destinations", "route_changes_per_s", "cores",
        "rss_mib", "frames", "worst_destination_clean", "take_ms", "violations", "outcome"})
    all[key] = reports.front().at(key);
  all["frames"].as_object().erase("unclean");
  for (auto& kind : all["take_ms"].as_object()) kind.value() = main_figures(kind.value());
  for (const boost::json::object& report : std::span(reports).subspan(1)) add_report(all, report);
  all["regions"] = boost::json::array(reports.begin(), reports.end());
  if (!across) return all;

  boost::json::object found = across->report();
  std::vector<Limit> limits;
  std::ranges::copy_if(drill.limits, std::back_inserter(limits), is_across);
  if (!real) {
    check_limits(limits, boost::json::object{{"across", found}}, found);
  } else if (!limits.empty()) {
    found["doubts"] = boost::json::array{
        "the limits on `across` were not checked, since only a simulation "
        "delays requests between regions"};
    if (all["outcome"] == "passed") all["outcome"] = "inconclusive";
  }
  for (const auto& violation : found.at("violations").as_array()) {
    all["violations"].as_array().push_back(violation);
    all["outcome"] = "failed";
  }
  all["across"] = std::move(found);
  return all;
}

}  // namespace fabric::lab
