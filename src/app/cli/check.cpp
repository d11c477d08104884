#include <fmt/format.h>

#include <iostream>

#include "app/cli/command.h"
#include "app/cli/print.h"
#include "clock/expected_leans.h"
#include "host/runtime/layout.h"
#include "plant/describe.h"
#include "plant/load.h"
#include "plant/offset_need.h"
#include "plant/region.h"
#include "registry/admission/check_plant.h"

namespace fabric::cli {
namespace {

constexpr std::string_view kKinds[] = {"cut_off",   "first_route",  "no_path", "link_offset",
                                       "real_link", "single_point", "reach",   "lip_sync"};

enum class Severity : std::uint8_t { note, warning, error };
constexpr std::string_view kSeverities[] = {"note", "warning", "error"};

// A plant may be built with one of something on purpose, and a tight monitor is not meant for far sources.
Severity severity_of(const Finding& finding) {
  if (finding.kind == Finding::Kind::reach || finding.kind == Finding::Kind::lip_sync) return Severity::note;
  return finding.kind == Finding::Kind::single_point ? Severity::warning : Severity::error;
}

std::string_view severity(const Finding& finding) {
  return kSeverities[static_cast<int>(severity_of(finding))];
}

// Destinations whose reaches need the same link offset, and that have the same.
struct Advice {
  OffsetNeed need;
  std::vector<const Destination*> destinations;
};

std::vector<Advice> advise(const Plant& plant) {
  OffsetNeeds needs(plant, with_stated_loss(plant, clock::paths_with_expected_leans(plant)));
  std::map<std::pair<Nanos, Nanos>, std::size_t> places;
  std::vector<Advice> all;
  for (const Destination& destination : plant.destinations) {
    const OffsetNeed need = needs.of_reach(destination);
    if (need.link_offset == 0ns) continue;
    const auto [place, is_new] =
        places.try_emplace({need.link_offset, destination.stated_offset}, all.size());
    if (is_new) all.push_back({need});
    all[place->second].destinations.push_back(&destination);
  }
  return all;
}

boost::json::array advice_as_json(const Plant& plant) {
  boost::json::array listed;
  for (const auto& [need, destinations] : advise(plant)) {
    boost::json::array names;
    for (const Destination* destination : destinations) names.emplace_back(destination->name);
    listed.push_back(
        {{"needed_ms", need.link_offset / 1ms}, {"reason", describe(plant, need)}, {"destinations", names}});
  }
  return listed;
}

void print_advice(const Plant& plant) {
  for (const auto& [need, destinations] : advise(plant)) {
    const Destination& first = *destinations.front();
    std::cout << printable(
        fmt::format("link offset: \"{}\"{} has {}, and needs {} to play any source: {}\n", first.name,
                    destinations.size() > 1 ? fmt::format(", like {} more,", destinations.size() - 1) : "",
                    first.has_auto_offset() ? "\"auto\"" : describe_ms(first.link_offset),
                    describe_ms(need.link_offset), describe(plant, need)));
  }
}

void print_as_json(const Plant& plant, const std::vector<Finding>& findings) {
  boost::json::array listed;
  for (const Finding& finding : findings) {
    listed.push_back({{"severity", severity(finding)},
                      {"kind", kKinds[static_cast<int>(finding.kind)]},
                      {"message", finding.message}});
  }
  boost::json::object report{{"name", plant.name},
                             {"processes", present(plant.processes).size()},
                             {"links", plant.links.size()},
                             {"sources", plant.sources.size()},
                             {"destinations", plant.destinations.size()},
                             {"link_offsets", advice_as_json(plant)},
                             {"findings", listed}};
  if (plant.region) report["region"] = plant.region->name();
  print_json(report);
}

void print_as_text(const Plant& plant, const std::vector<Finding>& findings) {
  for (const Finding& finding : findings)
    std::cout << severity(finding) << ": " << printable(finding.message) << '\n';
  print_advice(plant);
  std::cout << printable(plant.region ? plant.region->name() : plant.name) << ": "
            << present(plant.processes).size() << " processes, " << counted(plant.links.size(), "link")
            << ", " << counted(plant.sources.size(), "source") << ", "
            << counted(plant.destinations.size(), "destination") << "; "
            << counted(findings.size(), "finding") << '\n';
}

struct Check {
  void declare(CLI::App& app) {
    app.add_option("plant", file, "The plant file")->required();
    app.add_flag("--strict", strict, "Exit 8 for a single point of failure too");
    app.add_flag("--json", json, "Print JSON");
  }

  Exit run() const {
    bool passes = true;
    for_each_region(file, 0, [&](const Plant& plant) { passes &= check(plant); });
    return passes ? Exit::ok : Exit::unhealthy;
  }

  bool check(const Plant& plant) const {
    runtime::PortLayout::check_stated(plant);
    const std::vector<Finding> findings = check_plant(plant);
    (json ? print_as_json : print_as_text)(plant, findings);
    const Severity failing = strict ? Severity::warning : Severity::error;
    return std::ranges::all_of(findings, [&](const Finding& each) { return severity_of(each) < failing; });
  }

  std::string file;
  bool strict = false;
  bool json = false;
};

}  // namespace

void add_check(Commands& commands) {
  commands.add<Check>("check", "Find mistakes and single points of failure in a plant file, and list reaches",
                      "  fabric check plants/demo.toml\n"
                      "  fabric check plants/larkspur.toml --strict --json");
}

}  // namespace fabric::cli
