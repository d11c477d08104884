#include "lab/search/search.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <boost/json/value_to.hpp>
#include <cstring>

#include "host/runtime/system.h"
#include "lab/drill/regions.h"
#include "lab/harness/files.h"
#include "lab/search/scenario.h"
#include "lab/search/themes.h"
#include "plant/load.h"

namespace fabric::lab {
namespace {

constexpr unsigned kLongestSeedSeconds = 120;
constexpr std::uint64_t kProgressEvery = 10'000;

boost::json::object run_scenario(const Scenario& scenario, std::uint64_t seed) {
  const Drill drill = parse_drill(scenario.drill, scenario.name);
  if (scenario.regions.empty()) return run_drill(parse_plant(scenario.plant, scenario.name, seed), drill);
  std::vector<Plant> regions;
  regions.reserve(scenario.regions.size());
  for (const std::string& region : scenario.regions)
    regions.push_back(parse_plant({scenario.name, scenario.plant, {}, region}, seed));
  return run_regions_drill(regions, drill);
}

bool passes(std::uint64_t seed) {
  try {
    const Scenario scenario = make_scenario(seed);
    const auto report = run_scenario(scenario, seed);
    const auto& violations = report.at("violations").as_array();
    if (!violations.empty())
      fmt::print("seed {}: {} ({})\n", seed, describe_violation(violations.front()), theme_of(seed).name);
    return violations.empty();
  } catch (const std::exception& error) {
    fmt::print("seed {}: {}\n", seed, error.what());
    return false;
  }
}

pid_t start_seed(std::uint64_t seed) {
  std::fflush(stdout);
  const pid_t pid = runtime::checked(fork(), "cannot start a process");
  if (pid != 0) return pid;
  // Of CPU time, so that a search can be paused.
  const rlimit limit{kLongestSeedSeconds, kLongestSeedSeconds};
  setrlimit(RLIMIT_CPU, &limit);
  const bool passed = passes(seed);
  std::fflush(stdout);
  _exit(passed ? 0 : 1);
}

void keep(std::uint64_t seed, const std::filesystem::path& folder) {
  const Scenario scenario = make_scenario(seed);
  std::filesystem::create_directories(folder / "plants");
  write_file(folder / "plants" / (scenario.name + ".toml"), scenario.plant);
  write_file(folder / (scenario.name + ".toml"), scenario.drill);
}

}  // namespace

std::uint64_t search(const SearchOptions& options) {
  const auto began = std::chrono::steady_clock::now();
  std::map<pid_t, std::uint64_t> running;
  std::uint64_t next = options.first;
  std::uint64_t started = 0;
  std::uint64_t failed = 0;
  while (true) {
    while (started < options.seeds && failed < options.stop_after && running.size() < options.jobs) {
      const std::uint64_t seed = next++;
      if (!options.themes.empty() && std::ranges::count(options.themes, theme_of(seed).name) == 0) continue;
      running[start_seed(seed)] = seed;
      if (++started % kProgressEvery == 0) fmt::print("{} seeds so far\n", started);
    }
    if (running.empty()) break;
    int status = 0;
    const std::uint64_t seed = running.extract(runtime::checked(wait(&status), "cannot wait")).mapped();
    if (status == 0) continue;
    ++failed;
    if (WIFSIGNALED(status)) fmt::print("seed {}: {}\n", seed, strsignal(WTERMSIG(status)));
    if (!options.keep.empty()) keep(seed, options.keep);
  }
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
  fmt::print("{} of {} seeds failed, in {:.1f} s\n", failed, started, took.count());
  return failed;
}

}  // namespace fabric::lab
