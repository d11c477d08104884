#include "web/api/level_runs.h"

namespace fabric::api {
namespace {

constexpr const char* kNotKnown = "(unknown)";
constexpr const char* kAdded = "(added)";  // since the edition that the names are from

std::string name_level(const Names& names, const SalvoResult& salvo, DestinationId id, std::uint32_t level) {
  if (is_former(level)) return std::string(former_name(salvo, level));
  if (id >= names.plant().destinations.size() || level >= names.levels_of(id).size()) return kAdded;
  return names.levels_of(id)[level];
}

std::string name_played(const Names& names, const SalvoResult& salvo, FlowId flow, std::string_view level) {
  if (flow == kNoFlow) return {};
  if (flow == kKeepFlow) return kNotKnown;
  if (is_former(flow)) return std::string(former_name(salvo, flow));
  return names.plant().has_flow(flow) ? names.routed_name(flow, level) : kAdded;
}

LevelRun run_of(const Names& names, const SalvoResult& salvo, const RouteResult& route,
                const LevelChange& change) {
  const std::string level = name_level(names, salvo, route.destination, change.level);
  return {level, name_played(names, salvo, change.from, level), name_played(names, salvo, change.to, level),
          change.aired ? std::optional(route.aired_from) : std::nullopt};
}

}  // namespace

std::vector<LevelRun> level_runs(const Names& names, const SalvoResult& salvo, const RouteResult& route) {
  std::vector<LevelRun> runs;
  runs.reserve(route.levels.size());
  for (const LevelChange& change : route.levels) runs.push_back(run_of(names, salvo, route, change));
  return runs;
}

JsonText& write_level_runs(JsonText& json, std::span<const LevelRun> runs) {
  json.open('[');
  for (const LevelRun& run : runs) {
    json.open('{').key("level").text(run.level);
    if (run.from != kNotKnown) run.from.empty() ? json.key("from").null() : json.key("from").text(run.from);
    run.to.empty() ? json.key("to").null() : json.key("to").text(run.to);
    run.frame ? json.key("frame").number(run.frame->value) : json.key("frame").null();
    json.close('}');
  }
  return json.close(']');
}

}  // namespace fabric::api
