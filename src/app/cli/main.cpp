#include <boost/json/object.hpp>
#include <boost/json/serialize.hpp>
#include <iostream>

#include "app/cli/arguments.h"
#include "app/cli/command.h"
#include "app/cli/print.h"
#include "app/launch/commands.h"
#include "app/launch/logging.h"
#include "control/version.h"
#include "plant/names.h"
#include "plant/plant.h"

namespace {

using namespace fabric::cli;

constexpr auto kFooter = R"(Examples:
  fabric up plants/demo.toml --dir run --base-port 7000
  fabric take mon1 cam2 --dir run
  fabric status --dir run

Exit codes:
  0 done             3 some routes rejected   6 no replica reachable
  1 bad input        4 all rejected           7 no such salvo
  2 wrong arguments  5 outcome unknown        8 a check found something)";

bool wants_json(const CLI::App& app) {
  return std::ranges::any_of(app.get_subcommands(), [](const CLI::App* command) {
    const CLI::Option* option = command->get_option_no_throw("--json");
    return option != nullptr && option->count() > 0;
  });
}

bool runs_a_plant(const CLI::App& app) {
  return std::ranges::any_of(app.get_subcommands(), [](const CLI::App* command) {
    return command->get_name() == "up" || command->get_name() == "join" ||
           std::ranges::count(fabric::kRoleNames, command->get_name()) > 0;
  });
}

int report(const CLI::App& app, const char* cause, Exit exit) {
  const std::string line = std::string("fabric: ") + cause;
  const boost::json::object error{{"error", cause}};
  if (runs_a_plant(app)) {  // it must end, to be started again, though nobody reads this
    const fabric::launch::Herald herald(false);
    herald.trouble("error", line);
    if (wants_json(app)) herald.news("error", fabric::printable_json(serialize(error)));
  } else {
    std::cerr << fabric::printable(line) << '\n';
    if (wants_json(app)) print_json(error);
  }
  return static_cast<int>(exit);
}

// Empty if it is known, or an option.
std::string unknown_command(const CLI::App& app, std::string_view given) {
  std::vector<std::string> names;
  for (const CLI::App* command : app.get_subcommands({})) names.push_back(command->get_name());
  if (given.starts_with('-') || std::ranges::count(names, given) > 0) return {};
  return fabric::unknown_name("command", given, names) + "; `fabric --help` lists them";
}

void add_clients(Commands& commands) {
  for (const auto add : {add_take,   add_salvo, add_lookup_and_cancel, add_saved,  add_locks,  add_bookings,
                         add_users,  add_hosts, add_history,           add_as_run, add_status, add_watch,
                         add_why,    add_drain, add_measure,           add_apply,  add_export, add_recovery,
                         add_unpack, add_check})
    add(commands);
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("Routes video, audio and data in a live production plant.", "fabric");
  app.set_version_flag("--version", "fabric " + fabric::program_version());
  app.require_subcommand(1);

  int exit_code = 0;
  fabric::launch::add_commands(app, exit_code);
  Commands commands(app, exit_code);
  // A plant's process would hold the other commands' code and options for as long as it ran.
  if (argc == 1 || std::ranges::count(fabric::kRoleNames, argv[1]) == 0) {
    add_clients(commands);
    fabric::launch::start_command_log();  // standard output is for the answer
  }
  app.footer(kFooter);  // last, or every command would inherit it

  if (argc == 1) {
    std::cerr << app.help();
    return static_cast<int>(Exit::usage);
  }
  try {
    run_command_line(app, {argv + 1, argv + argc});
    return exit_code;
  } catch (const CLI::ParseError& error) {
    if (const std::string cause = unknown_command(app, argv[1]); !cause.empty())
      return report(app, cause.c_str(), Exit::usage);
    if (app.exit(error) == 0) return 0;
    // The words may have been refused before any option was read.
    if (wants_json(app) || std::count(argv, argv + argc, std::string_view("--json")) > 0)
      print_json(boost::json::object{{"error", error.what()}});
    return static_cast<int>(Exit::usage);
  } catch (const Failure& failure) {
    return report(app, failure.what(), failure.exit);
  } catch (const std::exception& error) {
    return report(app, error.what(), Exit::error);
  }
}
