// What every command shares. To add one, write a file that defines its function, and list it here and in
// main.cpp.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>
#include <memory>

#include "app/cli/exit.h"

namespace fabric::cli {

class Commands {
 public:
  Commands(CLI::App& app, int& exit_code) : app_(app), exit_code_(exit_code) {}

  // A command is a type with `void declare(CLI::App&)`, which binds options to its members, and `Exit run()`.
  template <class Command>
  void add(const std::string& name, const std::string& summary, const std::string& examples) {
    const auto command = std::make_shared<Command>();
    CLI::App& app = *app_.add_subcommand(name, summary)->footer("Examples:\n" + examples);
    command->declare(app);
    app.callback([command, &exit_code = exit_code_] { exit_code = static_cast<int>(command->run()); });
  }

 private:
  CLI::App& app_;
  int& exit_code_;
};

void add_take(Commands& commands);
void add_salvo(Commands& commands);
void add_lookup_and_cancel(Commands& commands);
void add_saved(Commands& commands);
void add_locks(Commands& commands);
void add_bookings(Commands& commands);
void add_users(Commands& commands);
void add_history(Commands& commands);
void add_as_run(Commands& commands);
void add_why(Commands& commands);
void add_apply(Commands& commands);
void add_drain(Commands& commands);
void add_hosts(Commands& commands);
void add_measure(Commands& commands);
void add_status(Commands& commands);
void add_watch(Commands& commands);
void add_export(Commands& commands);
void add_recovery(Commands& commands);
void add_unpack(Commands& commands);
void add_check(Commands& commands);

}  // namespace fabric::cli
