// How a command ends. docs/command-line.md promises these numbers.
#pragma once

#include <stdexcept>
#include <string>

namespace fabric::cli {

enum class Exit : int {
  ok = 0,
  error = 1,  // bad input, or a process that could not start: nothing changed
  usage = 2,
  partly_rejected = 3,
  rejected = 4,
  unknown = 5,      // it may or may not have happened
  unreachable = 6,  // no replica saw the request
  not_found = 7,
  unhealthy = 8,  // a check found something
};

// Any other exception ends a command with Exit::error.
struct Failure : std::runtime_error {
  Failure(Exit exit, const std::string& cause) : std::runtime_error(cause), exit(exit) {}

  Exit exit;
};

}  // namespace fabric::cli
