#include <iostream>

#include "app/cli/command.h"
#include "app/cli/print.h"
#include "plant/load.h"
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

void print_as_json(const Plant& plant, const std::vector<Finding>& findings) {
  boost::json::array listed;
  for (const Finding& finding : findings) {
    listed.push_back({{"severity", severity(finding)},
                      {"kind", kKinds[static_cast<int>(finding.kind)]},
                      {"message", finding.message}});
  }
  print_json({{"name", plant.name},
              {"processes", plant.processes.size()},
              {"links", plant.links.size()},
              {"sources", plant.sources.size()},
              {"destinations", plant.destinations.size()},
              {"findings", listed}});
}

void print_as_text(const Plant& plant, const std::vector<Finding>& findings) {
  for (const Finding& finding : findings)
    std::cout << severity(finding) << ": " << printable(finding.message) << '\n';
  std::cout << printable(plant.name) << ": " << plant.processes.size() << " processes, "
            << counted(plant.links.size(), "link") << ", " << counted(plant.sources.size(), "source") << ", "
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
    const Plant plant = load_plant(file);
    const std::vector<Finding> findings = check_plant(plant);
    (json ? print_as_json : print_as_text)(plant, findings);
    const Severity failing = strict ? Severity::warning : Severity::error;
    const bool passes =
        std::ranges::all_of(findings, [&](const Finding& each) { return severity_of(each) < failing; });
    return passes ? Exit::ok : Exit::unhealthy;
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
