#include "app/launch/commands.h"

#include <CLI/CLI.hpp>
#include <regex>

#include "app/launch/credentials_command.h"
#include "app/launch/gateways.h"
#include "app/launch/join.h"
#include "app/launch/succession.h"
#include "app/launch/succession_messages.h"
#include "app/launch/up.h"
#include "app/launch/up_regions.h"
#include "plant/load.h"

namespace fabric::launch {
namespace {

// systemd writes an accent in a unit's name as \xc3\xa9. Its own %I would also turn each dash into a slash.
std::string unescaped_instance(std::string name) {
  const std::regex escape(R"(\\x([0-9a-f]{2}))");
  for (std::smatch found; std::regex_search(name, found, escape);)
    name.replace(found[0].first, found[0].second, 1, static_cast<char>(std::stoi(found[1], nullptr, 16)));
  return name;
}

void add_name(CLI::App& command, std::string& name) {
  command.add_option("--name", name, "Its name in the plant file")->required()->transform(unescaped_instance);
}

void add_plant_options(CLI::App& command, PlantOptions& options) {
  command.add_option("plant", options.plant_file, "The plant file")->required();
  command.add_option("--dir", options.dir, "The folder for stored routes, rings and logs")->required();
  command.add_option("--base-port", options.base_port, "The first of the plant's ports")
      ->capture_default_str();
  command.add_option("--region", options.region, "The region to run, of a plant that has several");
  command.add_option("--seed", options.seed, "Draws the simulated clock errors and link impairments");
  command.add_option("--credentials", options.credentials, "The folder made by `fabric credentials`");
  command.add_option("--join", options.join,
                     "On a host that is new to a running plant: the URL of any of its processes");
  command
      .add_flag("--new-plant", options.new_plant,
                "On an empty host: start a new plant though some of its hosts have yet to answer")
      ->excludes("--join");
  command
      .add_option("--as-run-days", options.as_run_days,
                  "How long a replica keeps its as-run log (as last given, or else 31)")
      ->check(CLI::Range(1, 36'500));
  command.add_flag("--no-shared-memory", options.no_shared_memory, "Use UDP even for links within this host")
      ->envname("FABRIC_NO_SHARED_MEMORY");
  command.add_option("--udp-links", options.udp_links, "The same for the links with these ids, such as 4,5")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_flag("--kernel-forwarding", options.kernel_forwarding,
                   "Let routers that have the privilege leave big pictures to the kernel");
  command.add_flag("--test-signal", options.test_signal, "Give every generated source the judge's signal");
  command.add_flag("--json", options.json, "Print and log one JSON object a line");
}

void add_role(CLI::App& app, Role role, const std::string& description, int& exit_code) {
  auto options = std::make_shared<ProcessOptions>(ProcessOptions{.role = role});
  CLI::App& command = *app.add_subcommand(std::string(name_of(role)), description);
  command.footer("Example:\n  fabric " + command.get_name() +
                 " PLANT.toml --name NAME --dir run --base-port 7000");
  add_plant_options(command, options->plant);
  add_name(command, options->name);
  command.add_flag("--as-kept", options->plant.as_kept,
                   "Run the plant as --dir last had it, even if its file is edited");
  command.add_option("--reserve-mib", options->reserve_mib, "Memory for media, to make ready at the start");
  command.add_flag("!--no-real-time", options->real_time, "Take no real-time priority");
  command.add_flag("--real-time", options->insist_on_real_time,
                   "Take it even as a router in a plant of several hosts");
  command.add_option("--cpu", options->cpu, "Move media on this CPU while it has time to spare")
      ->check(CLI::Range(0, 1023));
  command.add_option("--free-cpu", options->free_cpu, "Write to disk from this CPU, and move no media on it")
      ->check(CLI::Range(0, 1023));
  command.add_option("--spare-cpus", options->spare_cpus, "Do all other work on these CPUs, such as 6,7")
      ->delimiter(',')
      ->check(CLI::Range(0, 1023));
  command
      .add_option("--started", options->plant.started_ns, "When simulated drift began, in TAI nanoseconds")
      ->check(CLI::NonNegativeNumber);
  if (role == Role::node) {
    command.add_flag(std::string(messages::kTakeOverFlag), options->take_over,
                     "Take over from the process that now runs this node, with no frame lost");
  }
  command.callback([options, &exit_code] { exit_code = run_process(*options); });
}

void add_gateway(CLI::App& app) {
  auto options = std::make_shared<ProcessOptions>();
  CLI::App& command = *app.add_subcommand("gateway", "Run one gateway, for SRT or to convert a picture");
  command.footer("Example:\n  fabric gateway PLANT.toml --name NAME --dir run");
  add_plant_options(command, options->plant);
  add_name(command, options->name);
  command.callback([options] { become_gateway(options->plant, options->name); });
}

void add_up(CLI::App& app, int& exit_code) {
  auto options = std::make_shared<UpOptions>();
  CLI::App& command = *app.add_subcommand("up", "Start a whole plant, and stop it on SIGINT or SIGTERM");
  command.footer("Example:\n  fabric up plants/demo.toml --dir run --base-port 7000 --for 60");
  add_plant_options(command, options->plant);
  command.add_option("--for", options->seconds, "Stop after playing for this many seconds")
      ->check(CLI::PositiveNumber);
  command.add_flag("--restart", options->restart, "Start a process again if it dies");
  command.add_option("--host", options->host,
                     "Start only the processes that the plant file puts on this host");
  command.callback([options, &exit_code] {
    const bool all = options->plant.region.empty() && names_regions(options->plant.plant_file);
    exit_code = all ? run_up_regions(*options) : run_up(*options);
  });
}

void add_join(CLI::App& app, int& exit_code) {
  auto options = std::make_shared<JoinOptions>();
  PlantOptions& plant = options->up.plant;
  CLI::App& command =
      *app.add_subcommand("join", "Join a plant by dialling its hubs, and run this host's share");
  command.footer("Examples:\n  fabric join fabric-invitation-... --dir run\n  fabric join --dir run");
  command.add_option("invitation", options->invitation,
                     "From `fabric invite`, or - to read it. Only the first time needs it");
  command.add_option("--dir", plant.dir, "The folder for its identity, rings and logs")->required();
  command.add_option("--lines", options->lines, "The interfaces for red and blue, such as eth0,wwan0")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->expected(1, 2);
  command.add_option("--base-port", plant.base_port, "The first of the ports that it uses on loopback")
      ->capture_default_str();
  command.add_flag("--test-signal", plant.test_signal, "Give every generated source the judge's signal");
  command.add_flag("--json", plant.json, "Print and log one JSON object a line");
  command.callback([options, &exit_code] { exit_code = run_join(*options); });
}

void add_restart(CLI::App& app) {
  auto options = std::make_shared<RestartOptions>();
  CLI::App& command =
      *app.add_subcommand("restart", "Restart nodes of this host in turn, with no frame lost");
  command.footer("Examples:\n  fabric restart studio1 --dir run\n  fabric restart --all --dir run");
  CLI::App& which = *command.add_option_group("Nodes")->require_option(1);
  which.add_option("nodes", options->nodes, "Their names in the plant file");
  which.add_flag("--all")->description("Every node that is running from --dir");
  command.add_option("--dir", options->dir, "The plant's folder on this host")->required();
  command.add_flag("--json", options->json, "Print one JSON object a node");
  command.callback([options] { restart_nodes(*options); });
}

}  // namespace

void add_commands(CLI::App& app, int& exit_code) {
  add_up(app, exit_code);
  add_join(app, exit_code);
  add_restart(app);
  add_credentials(app);
  add_role(app, Role::registry, "Run one replica of the registry", exit_code);
  add_role(app, Role::router, "Run one router", exit_code);
  add_role(app, Role::node, "Run one node", exit_code);
  add_gateway(app);
}

}  // namespace fabric::launch
