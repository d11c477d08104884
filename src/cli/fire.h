// Sends a salvo, and says how it went.
#pragma once

#include <optional>

#include "cli/exit.h"
#include "cli/replicas.h"

namespace fabric::cli {

// Each overrides what the salvo itself says.
struct FireOptions {
  ClientOptions client;
  std::string id;
  std::optional<std::int64_t> frame;
  std::optional<double> delay_s;
  std::string require;
  bool force = false;
  bool dry_run = false;
};

// `rows` are the routes' places in their sheet, if they came from one.
Exit fire(boost::json::object salvo, const FireOptions& options, const std::vector<std::size_t>& rows = {});

// Prints a salvo as the API gives it, and returns the exit code that it deserves.
Exit report_salvo(Answer answer, bool json, const std::vector<std::size_t>& rows = {});

}  // namespace fabric::cli
