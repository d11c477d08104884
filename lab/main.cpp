// fabric-lab: drills, on real processes or in simulation, and the seeded search.
#include <fmt/format.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <boost/json/serialize.hpp>

#include "lab/drawn/drawn.h"
#include "lab/drill/hosts.h"
#include "lab/drill/regions.h"
#include "lab/drill/run.h"
#include "lab/harness/files.h"
#include "lab/search/search.h"
#include "lab/search/themes.h"
#include "plant/load.h"
#include "plant/names.h"

namespace fabric::lab {
namespace {

namespace fs = std::filesystem;

constexpr int kBroken = 1;
constexpr int kCouldNotRun = 2;
constexpr int kInconclusive = 3;

struct DrillArguments {
  std::string name;
  std::string plant;
  std::string region;
  std::string events;
  std::string report;
  bool simulate = false;
  std::optional<std::uint64_t> seed;
  std::optional<double> seconds;
  std::optional<double> scale;
  std::optional<double> cpus;
  RealOptions real;
  std::optional<TemporaryFile> drawn_plant;
};

fs::path program_folder() { return fs::read_symlink("/proc/self/exe").parent_path(); }

// In a checkout, or where `cmake --install` puts it.
fs::path drills_folder() {
  for (const char* place : {"drills", "share/fabric/drills"}) {
    fs::path folder = program_folder().parent_path() / place;
    if (fs::exists(folder)) return folder;
  }
  return fs::path{FABRIC_SOURCE_DIR} / "drills";
}

fs::path find_drill(const std::string& name) {
  if (name.ends_with(".toml")) return name;
  const fs::path folder = drills_folder();
  std::vector<std::string> names;
  for (const auto& file : fs::directory_iterator(folder)) {
    if (file.path().extension() == ".toml") names.push_back(file.path().stem());
  }
  if (std::ranges::find(names, name) == names.end())
    throw std::invalid_argument(unknown_name("drill", name, names));
  return folder / (name + ".toml");
}

// A plant file that is given stands, so that a drawn plant can be edited and run again with its traffic.
void draw_day(Drill& drill, DrillArguments& arguments) {
  drill.drawn_scale = arguments.scale.value_or(*drill.drawn_scale);
  if (!drill.traffic) drill.traffic = draw_traffic(drill.seed, *drill.drawn_scale);
  if (drill.plant_file.empty())
    drill.plant_file = arguments.drawn_plant.emplace(draw_plant(drill.seed, *drill.drawn_scale)).path();
}

Drill chosen_drill(DrillArguments& arguments) {
  if (arguments.name.empty() && arguments.plant.empty())
    throw std::invalid_argument("name a drill, or give --plant");
  Drill drill = arguments.name.empty() ? Drill{.name = "events"} : load_drill(find_drill(arguments.name));
  if (!arguments.plant.empty()) drill.plant_file = arguments.plant;
  if (!arguments.events.empty())
    std::ranges::move(load_events(arguments.events), std::back_inserter(drill.events));
  if (arguments.seed) drill.seed = *arguments.seed;
  if (arguments.cpus) drill.cpus = arguments.cpus;
  if (arguments.seconds) drill.length = Nanos{std::llround(*arguments.seconds * 1e9)};
  if (drill.drawn_scale) draw_day(drill, arguments);
  if (arguments.scale && !drill.drawn_scale)
    throw std::invalid_argument("--scale is for a drill that draws its plant, such as drawn-day");
  return drill;
}

int publish(const boost::json::object& report, const std::string& file) {
  if (!file.empty()) write_file(file, serialize(report) + "\n");
  fmt::print("{}", summarise(report));
  return report.at("outcome") == "passed" ? 0 : report.at("outcome") == "failed" ? kBroken : kInconclusive;
}

int drill_command(DrillArguments& arguments) {
  const Drill drill = chosen_drill(arguments);
  std::vector<Plant> parts;
  for_each_region(drill.plant_file, drill.seed, [&](Plant part) {
    if (parts.size() < drill.regions_played) parts.push_back(std::move(part));
  });
  if (!arguments.report.empty()) write_file(arguments.report, "");  // fail now, not after a long run
  arguments.real.plant_file = fs::absolute(drill.plant_file);
  arguments.real.fabric = program_folder() / "fabric";
  // Thinned media says nothing about a real host, and such plants have more processes than one can hold.
  const bool simulate = arguments.simulate || drill.control_only;
  const auto real = simulate ? std::nullopt : std::optional{arguments.real};
  return publish(parts[0].region ? run_regions_drill(parts, drill, real) : run_drill(parts[0], drill, real),
                 arguments.report);
}

void add_scale(CLI::App& command, DrillArguments& arguments) {
  command.add_option("--scale", arguments.scale, "A drawn plant's size, where Larkspur's is 1")
      ->check(CLI::Range(kSmallestScale, kLargestScale));
}

void add_drill_choice(CLI::App& command, DrillArguments& arguments) {
  command.add_option("drill", arguments.name, "A drill's name, or its TOML file");
  command.add_option("--plant", arguments.plant, "A plant file, in place of the drill's");
  command.add_option("--seed", arguments.seed,
                     "Draws the traffic, the clocks' errors and the network's noise");
  command.add_option("--seconds", arguments.seconds, "How long to measure")->check(CLI::Range(0.001, 1e6));
  add_scale(command, arguments);
}

void add_draw_command(CLI::App& app) {
  const auto arguments = std::make_shared<DrillArguments>();
  auto* command = app.add_subcommand("draw", "Print the plant file that drawn-day draws from a seed");
  command->add_option("--seed", arguments->seed, "The seed");
  add_scale(*command, *arguments);
  command->callback([arguments] {
    fmt::print("{}", draw_plant(arguments->seed.value_or(Drill{}.seed), arguments->scale.value_or(1)));
  });
}

void add_drill_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<DrillArguments>();
  auto* command =
      app.add_subcommand("drill", "Run a plant through traffic and faults, and judge its outputs");
  add_drill_choice(*command, *arguments);
  command->add_option("--events", arguments->events, "An events file, added to the drill's events");
  command->add_option("--cpus", arguments->cpus, "Give the plant only this many CPUs")
      ->check(CLI::Range(kFewestCpus, kMostCpus));
  command->add_option("--report", arguments->report, "Where to write the report, as JSON");
  auto* simulate =
      command->add_flag("--simulate", arguments->simulate, "Run in virtual time, in this process");
  command
      ->add_option("--keep", arguments->real.keep,
                   "A new folder in which to keep the plant's logs and data, even if it passes")
      ->excludes(simulate);
  command->add_option("--base-port", arguments->real.base_port,
                      "The plant's first port; by default a free one");
  const std::map<std::string, Timing> timings{
      {"ignore", Timing::ignore}, {"judge", Timing::judge}, {"strict", Timing::strict}};
  command
      ->add_option_function<std::string>(
          "--timing", [=](const std::string& word) { arguments->real.timing = timings.at(word); },
          "Whether missed limits, frames lost to a fault, and salvos split by one fail a real run: never, "
          "unless the host stalled (default), or always")
      ->check(CLI::IsMember({"ignore", "judge", "strict"}))
      ->excludes(simulate);
  command->add_option("--readers", arguments->real.readers, "The judge's threads")->check(CLI::Range(1, 64));
  command->callback([arguments, &exit_code] { exit_code = drill_command(*arguments); });
}

void add_witness_command(CLI::App& app) {
  const auto arguments = std::make_shared<DrillArguments>();
  const auto options = std::make_shared<WitnessOptions>();
  auto* command = app.add_subcommand("witness", "Record one host's outputs, in a plant that is running");
  add_drill_choice(*command, *arguments);
  command->add_option("--region", arguments->region, "The one to witness, in a plant that has several");
  command->add_option("--dir", options->running.dir, "The plant's folder, if this host runs part of it");
  command->add_option("--base-port", options->running.base_port, "The plant's first port")
      ->capture_default_str();
  command->add_option("--credentials", options->running.credentials, "The plant's credentials");
  command->add_option("--begin", options->begin, "When to begin, in Unix seconds; the same on every host")
      ->required();
  command->add_flag("--operate", options->operate, "Also send the drill's traffic; on one host only");
  command->add_flag("--look-up-last", options->look_up_last,
                    "Look salvos up only once the traffic has ended");
  command->add_flag("--late", options->late, "Join a run that has begun, as after a power cut")
      ->excludes("--operate");
  command->add_option("--record", arguments->report, "Where to write the record")->required();
  command->callback([arguments, options] {
    const Drill drill = chosen_drill(*arguments);
    const Plant plant = load_plant(drill.plant_file, drill.seed, {}, arguments->region);
    write_file(arguments->report, "");
    write_file(arguments->report, serialize(witness(plant, drill, *options)));
  });
}

void add_verdict_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<DrillArguments>();
  const auto options = std::make_shared<HearingOptions>();
  auto* command = app.add_subcommand("verdict", "Judge a plant from the records of all its hosts");
  add_drill_choice(*command, *arguments);
  command->add_option("--region", arguments->region, "The one to judge, in a plant that has several");
  command->add_option("--records", options->records, "One from each host")->required();
  command
      ->add_option("--clocks-within-ms", options->clocks_within_ms,
                   "How far apart the hosts' dates were, at most")
      ->required()
      ->check(CLI::NonNegativeNumber);
  command->add_option("--faults", options->faults, "An events file of the faults that were caused meanwhile");
  command->add_option("--starved", options->starved, "Hosts whose routes the report also counts apart");
  command->add_option("--from-s", options->from_s, "Count frames and takes from this second")
      ->check(CLI::Range(0.0, 1e6));
  command->add_option("--until-s", options->until_s, "And until this one")->check(CLI::Range(0.0, 1e6));
  command->add_option("--report", arguments->report, "Where to write the report, as JSON");
  command->callback([=, &exit_code] {
    const Drill drill = chosen_drill(*arguments);
    const Plant plant = load_plant(drill.plant_file, drill.seed, {}, arguments->region);
    exit_code = publish(hear_witnesses(plant, drill, *options), arguments->report);
  });
}

void add_search_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<SearchOptions>();
  auto* command = app.add_subcommand("search", "Simulate tiny plants under seeded mixes of all the faults");
  command->add_option("--seeds", options->seeds, "How many to try")->capture_default_str();
  command->add_option("--first", options->first, "The first seed")->capture_default_str();
  command->add_option("--jobs", options->jobs, "How many run at once")->check(CLI::Range(1, 1024));
  command->add_option("--stop-after", options->stop_after, "Stop once this many seeds have failed")
      ->capture_default_str();
  command->add_option("--keep", options->keep, "A folder in which to write each failing seed as a drill");
  std::vector<std::string> names;
  for (const Theme& theme : themes()) names.emplace_back(theme.name);
  command->add_option("--theme", options->themes, "Try only seeds with these themes")
      ->check(CLI::IsMember(names));
  command->callback([options, &exit_code] { exit_code = search(*options) == 0 ? 0 : kBroken; });
}

}  // namespace
}  // namespace fabric::lab

int main(int argc, char** argv) {
  spdlog::set_level(spdlog::level::off);  // simulated processes would all log to this terminal
  spdlog::cfg::load_env_levels();
  CLI::App app{"Drills for the fabric", "fabric-lab"};
  app.require_subcommand(1);
  int exit_code = 0;
  fabric::lab::add_drill_command(app, exit_code);
  fabric::lab::add_draw_command(app);
  fabric::lab::add_witness_command(app);
  fabric::lab::add_verdict_command(app, exit_code);
  fabric::lab::add_search_command(app, exit_code);
  app.footer(
      "Examples:\n"
      "  fabric-lab drill cut-off --simulate --report report.json\n"
      "  fabric-lab search --seeds 200 --jobs 4");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : fabric::lab::kCouldNotRun;
  } catch (const std::exception& error) {
    fmt::print(stderr, "fabric-lab: {}\n", error.what());
    return fabric::lab::kCouldNotRun;
  }
  return exit_code;
}
