#include "registry/planning/loans.h"

namespace fabric::registry {
namespace {

bool is_routed(const Plant& plant, const State& state, SourceId source) {
  const auto has_source = [&](const Flows& flows) {
    return std::ranges::any_of(
        flows, [&](FlowId flow) { return is_flow(flow) && plant.flow_sources[flow] == source; });
  };
  for (DestinationId id = 0; id < plant.destinations.size(); ++id) {
    const Timeline& timeline = state.timeline(id);
    if (has_source(timeline.base) || std::ranges::any_of(timeline.takes, has_source, &Take::flows))
      return true;
  }
  return false;
}

bool is_released(const Plant& plant, const State& state, const Source& source) {
  return std::ranges::all_of(source.flows, [&](FlowId flow) {
    const SettingPtr input = find_setting(
        state.settings().of(plant.processes[plant.flows[flow].node].name).by_key, input_key(plant, flow));
    return input && input->values_size() > 0 && input->values(0).content().empty();
  });
}

}  // namespace

std::string check_adoptions(const Plant& plant, const State& state, const SalvoRequest& request) {
  if (request.settings.empty() || !request.routes.empty()) return {};
  for (SourceId id = 0; id < plant.sources.size(); ++id) {
    const Source& source = plant.sources[id];
    const auto binds = [&](const SettingChange& change) {
      return !change.value.empty() && std::ranges::any_of(source.flows, [&](FlowId flow) {
        return change.key == input_key(plant, flow);
      });
    };
    if (source.sender == kAnySender && is_released(plant, state, source) &&
        std::ranges::any_of(request.settings, binds) && is_routed(plant, state, id))
      return "\"" + source.name + "\" was released, and takes no other sender while it is routed";
  }
  return {};
}

std::set<FlowId> lent_spares(const Plant& plant, const State& state) {
  std::set<FlowId> lent;
  for (DestinationId id = 0; id < plant.destinations.size(); ++id) {
    const auto note = [&](const Flows& flows) {
      for (const FlowId flow : flows) {
        if (is_loan(plant, id, flow)) lent.insert(flow);
      }
    };
    note(state.timeline(id).base);
    for (const Take& take : state.timeline(id).takes) note(take.flows);
  }
  return lent;
}

void Loans::tell(const Plant& plant, const State& state, Era era, ProcessId node, pb::Grant& grant) {
  const auto& flows = plant.flows;
  for (; looked_at_ < flows.size(); ++looked_at_) {
    if (flows[looked_at_].spare) spares_.emplace(flows[looked_at_].node, looked_at_);
  }
  for (auto [spare, end] = spares_.equal_range(node); spare != end; ++spare) {
    const FlowId flow = spare->second;
    if (flows[flow].removed) continue;
    const std::pair now(era, state.revision());
    if (std::exchange(as_of_, now) != now) lent_ = lent_spares(plant, state);
    if (lent_.contains(flow)) grant.add_lent(flow);
  }
}

}  // namespace fabric::registry
