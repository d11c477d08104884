#include "web/api/phases_json.h"

#include <fmt/format.h>

#include <map>

namespace fabric::api {
namespace {

struct NodesPart {
  registry::NodePhases had;
  std::int64_t routes = 0;

  static PlantTime or_never(PlantTime time) { return time == PlantTime{} ? PlantTime::max() : time; }
  PlantTime ready() const { return std::max(or_never(had.media), or_never(had.entry)); }
  std::string_view last_step() const { return or_never(had.media) > or_never(had.entry) ? "media" : "entry"; }
};

// A node that has said nothing is listed too.
std::vector<NodesPart> parts_in(const Plant& plant, const SalvoResult& salvo,
                                const registry::SalvoPhases& phases) {
  std::map<ProcessId, NodesPart> by_node;
  for (const RouteResult& route : salvo.routes) {
    if (route.destination >= plant.destinations.size() ||
        is_one_of(route.state, {TakeState::rejected, TakeState::kept, TakeState::relayed}))
      continue;
    // Of twins, the salvo waited only for the first to be ready.
    const ProcessId node =
        std::ranges::min(plant.destinations[route.destination].nodes(), {}, [&](ProcessId each) {
          const auto had = std::ranges::find(phases.nodes, each, &registry::NodePhases::node);
          return had == phases.nodes.end() ? PlantTime::max() : NodesPart{*had}.ready();
        });
    ++by_node.try_emplace(node, NodesPart{{node}}).first->second.routes;
  }
  for (const registry::NodePhases& had : phases.nodes) {
    if (const auto part = by_node.find(had.node); part != by_node.end()) part->second.had = had;
  }
  std::vector<NodesPart> parts;
  parts.reserve(by_node.size());
  for (const auto& [node, part] : by_node) parts.push_back(part);
  std::ranges::sort(parts, {}, [](const NodesPart& part) { return std::pair(part.ready(), part.had.node); });
  return parts;
}

}  // namespace

void write_phases(JsonText& json, const Plant& plant, const SalvoResult& salvo,
                  const registry::SalvoPhases& phases) {
  const auto write_time = [&](std::string_view key, PlantTime time) {
    const std::chrono::duration<double, std::milli> after = time - salvo.asked;
    json.key(key).raw(time == PlantTime{} ? "null" : fmt::format("{:.1f}", after.count()));
  };
  const std::vector<NodesPart> parts = parts_in(plant, salvo, phases);
  json.open('{');
  write_time("stored_ms", phases.stored);
  write_time("frame_ms", salvo.time);
  if (const auto& [made, cause, node] = phases.pick; made != PlantTime{} && node < plant.processes.size()) {
    constexpr std::array<std::string_view, 6> kCauses{"way", "written", "order", "hold_ups", "bound", "node"};
    json.key("pick").open('{');
    write_time("made_ms", made);
    json.key("set_by").plain(kCauses[std::min<std::size_t>(cause, kCauses.size() - 1)]);
    json.key("node").text(plant.processes[node].name).close('}');
  }
  // Until then a node that has not spoken may well have been the first.
  if (!parts.empty() && (parts.back().ready() != PlantTime::max() || phases.is_overdue)) {
    json.key("waited_for").open('{').key("node").text(plant.processes[parts.back().had.node].name);
    json.key("step").plain(parts.back().last_step()).close('}');
  }
  json.key("nodes").open('[');
  for (const NodesPart& part : parts) {
    json.open('{').key("name").text(plant.processes[part.had.node].name).key("routes").number(part.routes);
    write_time("hint_ms", part.had.hint);
    write_time("media_ms", part.had.media);
    write_time("entry_ms", part.had.entry);
    json.close('}');
  }
  json.close(']').close('}');
}

}  // namespace fabric::api
