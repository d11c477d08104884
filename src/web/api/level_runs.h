// The as-run record of one route, in names.
#pragma once

#include "control/salvo.h"
#include "web/api/json_text.h"
#include "web/api/names.h"

namespace fabric::api {

struct LevelRun {
  std::string level;
  std::string from;  // both as in a destination's `wanted`, and empty for an unrouted level
  std::string to;
  std::optional<FrameNumber> frame;  // from which it played, if it has
};

// For a take that may still be on its timeline, pass the route from StatusSnapshot::as_run().
std::vector<LevelRun> level_runs(const Names& names, const SalvoResult& salvo, const RouteResult& route);

JsonText& write_level_runs(JsonText& json, std::span<const LevelRun> runs);

}  // namespace fabric::api
