// Reads the command line as it was typed.
#pragma once

#include <CLI/App.hpp>
#include <string>
#include <vector>

namespace fabric::cli {

// Runs the command that `words` name. By itself CLI11 reads some words as others, and most of all those that
// an unset shell variable leaves. Here each means what it says, or CLI::ParseError gives the cause.
void run_command_line(CLI::App& app, std::vector<std::string> words);

}  // namespace fabric::cli
