#include "app/launch/up_regions.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <boost/json.hpp>
#include <iostream>

#include "app/launch/edition.h"
#include "app/launch/logging.h"
#include "app/launch/occupants.h"
#include "app/launch/signals.h"
#include "app/launch/timing.h"
#include "host/runtime/system.h"
#include "host/runtime/true_clock.h"
#include "plant/load.h"
#include "plant/region.h"

namespace fabric::launch {
namespace {

struct RegionUp {
  std::string name;
  pid_t pid = 0;  // 0 once it has ended
};

std::vector<RegionUp> regions_here(const UpOptions& options) {
  std::vector<RegionUp> regions;
  for_each_region(options.plant.plant_file, options.plant.seed, [&](const Plant& plant) {
    const auto is_here = [&](ProcessId id) {
      return options.host.empty() || plant.processes[id].host == options.host;
    };
    if (std::ranges::none_of(present(plant.processes), is_here)) return;
    check_no_folder_is_left(options.plant.dir, options.plant.dir / plant.region->name(), plant);
    regions.push_back({plant.region->name()});
  });
  if (regions.empty())
    throw std::invalid_argument(fmt::format("no process of the plant has the host '{}'", options.host));
  return regions;
}

pid_t start_region(UpOptions options, const std::string& region) {
  std::cout.flush();
  const pid_t parent = getpid();
  if (const pid_t pid = runtime::checked(fork(), "cannot start " + region); pid != 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  if (getppid() != parent) _exit(1);
  options.plant.region = region;
  options.plant.dir /= region;
  options.seconds = 0;
  int code = 1;
  try {
    code = run_up(options);
  } catch (const std::exception& error) {
    Herald(options.plant.json)
        .trouble("failed", fmt::format("{}: {}", region, error.what()), {{"region", region}});
  }
  std::cout.flush();
  _exit(code);
}

// Nothing, while some region does not play.
std::optional<boost::json::object> whole_listing(const std::filesystem::path& dir,
                                                 std::span<const RegionUp> regions) try {
  boost::json::array processes;
  for (const RegionUp& region : regions) {
    if (region.pid == 0) continue;
    boost::json::value own = boost::json::parse(read_text_file(dir / region.name / "plant.json"));
    for (boost::json::value& process : own.at("processes").as_array()) {
      process.as_object()["region"] = region.name;
      processes.push_back(std::move(process));
    }
  }
  return boost::json::object{{"processes", processes}, {"spare_cpus", boost::json::array()}};
} catch (const PlantError&) {
  return std::nullopt;
}

// Returns whether all that have ended did so cleanly.
bool reap_regions(std::span<RegionUp> regions, int flags) {
  bool clean = true;
  for (RegionUp& region : regions) {
    int status = 0;
    if (region.pid == 0 || waitpid(region.pid, &status, flags) == 0) continue;
    region.pid = 0;
    clean &= status == 0;
  }
  return clean;
}

}  // namespace

int run_up_regions(const UpOptions& given) {
  UpOptions options = given;
  std::vector<RegionUp> regions = regions_here(options);
  const std::filesystem::path listing = options.plant.dir / "plant.json";
  const runtime::Descriptor folder = occupy_folder(options.plant.dir);
  std::filesystem::remove(listing);
  for (const RegionUp& region : regions)
    std::filesystem::remove(options.plant.dir / region.name / "plant.json");
  if (options.plant.started_ns == 0) options.plant.started_ns = epoch_ns(runtime::true_now());
  const sigset_t stop_signals = block_stop_signals();
  for (RegionUp& region : regions) region.pid = start_region(options, region.name);

  const auto runs = [](const RegionUp& region) { return region.pid != 0; };
  const timespec pause = runtime::to_timespec(timing::kUpLook);
  boost::json::object written;
  TrueTime until = TrueTime::max();
  bool clean = true;
  while (sigtimedwait(&stop_signals, nullptr, &pause) < 0 && runtime::true_now() < until) {
    clean &= reap_regions(regions, WNOHANG);
    // One that cannot start stops the rest, but once they play, no region's end is another's.
    if (written.empty() ? !std::ranges::all_of(regions, runs) : std::ranges::none_of(regions, runs)) break;
    const auto whole = whole_listing(options.plant.dir, regions);
    if (!whole || *whole == written) continue;
    if (written.empty() && options.seconds > 0)
      until = runtime::true_now() + Nanos{std::llround(options.seconds * 1e9)};
    write_whole(listing, written = *whole);
  }
  std::filesystem::remove(listing);
  for (const RegionUp& region : regions) {
    if (runs(region)) kill(region.pid, SIGTERM);
  }
  return reap_regions(regions, 0) && clean ? 0 : 1;
}

}  // namespace fabric::launch
