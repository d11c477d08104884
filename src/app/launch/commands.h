// The commands that run processes: `registry`, `router`, `node` and `up`, and `credentials` for them.
#pragma once

#include <CLI/App.hpp>

namespace fabric::launch {

// The chosen command runs while `app` parses, and sets `exit_code` or throws.
void add_commands(CLI::App& app, int& exit_code);

}  // namespace fabric::launch
