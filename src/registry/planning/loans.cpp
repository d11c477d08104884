#include "registry/planning/loans.h"

#include "control/input_stream.h"
#include "control/timing.h"
#include "registry/planning/timing.h"

namespace fabric::registry {
namespace {

// A report and a round of settling, with room to spare.
constexpr Nanos kUsualSettling = 2 * (timing::kReportPeriod + timing::kSettlePeriod);

// What is replaced by takes that are under way, or due before `since`, does not count.
bool is_routed(const Plant& plant, const State& state, std::span<const FlowId> any_of, PlantTime since) {
  const auto has_one = [&](const Flows& flows) {
    return std::ranges::find_first_of(flows, any_of, {}, whole_flow) != flows.end();
  };
  for (DestinationId id = 0; id < plant.destinations.size(); ++id) {
    Flows route = state.timeline(id).base;
    for (const Take& take : state.timeline(id).takes) {
      if (!take.yields && (take.immediate || due_at(plant.destinations[id], take.frame) < since)) {
        overlay(route, take.flows);
      } else if (has_one(take.flows)) {
        return true;
      }
    }
    if (has_one(route)) return true;
  }
  return false;
}

// Its node may yet fire a take that is withdrawn.
void for_each_named(const Plant& plant, const State& state, const auto& visit) {
  for (DestinationId id = 0; id < plant.destinations.size(); ++id) {
    const auto note = [&](const Flows& flows) {
      for (const FlowId flow : flows) {
        if (is_flow(flow) && plant.flows[flow].spare) visit(id, whole_flow(flow));
      }
    };
    note(state.timeline(id).base);
    for (const Take& take : state.timeline(id).takes) note(take.flows);
    for (const Withdrawal& each : state.timeline(id).withdrawn) note(each.flows);
  }
}

Loans::Together lent_together(const Plant& plant, const State& state) {
  Loans::Together together;
  const auto note = [&](DestinationId id, const Flows& flows, PlantTime from) {
    std::map<ProcessId, std::vector<FlowId>> by_node;
    for (const FlowId flow : flows) {
      if (is_loan(plant, id, flow)) by_node[plant.flows[flow].node].push_back(whole_flow(flow));
    }
    for (const auto& [node, spares] : by_node) {
      PlantTime& first = together[node].try_emplace(spares, from).first->second;
      first = std::min(first, from);
    }
  };
  for (DestinationId id = 0; id < plant.destinations.size(); ++id) {
    Flows route = state.timeline(id).base;
    note(id, route, {});
    for (const Take& take : state.timeline(id).takes) {
      overlay(route, take.flows);
      note(id, route, frame_start(take.frame, plant.destinations[id].rate));
    }
  }
  return together;
}

bool has_third_party(const Context& context, FlowId spare) {
  return context.annex != nullptr && context.annex->borrows(spare);
}

}  // namespace

SettingPtr input_setting(const Context& context, FlowId spare) {
  const Plant& plant = context.plant;
  return find_setting(context.state.settings().of(plant.processes[plant.flows[spare].node].name).by_key,
                      input_key(plant, spare));
}

SpareUse use_of(const Context& context, std::span<const FlowId> spares) {
  if (std::ranges::any_of(spares, std::bind_front(has_third_party, std::cref(context))) ||
      is_routed(context.plant, context.state, spares, context.time() + timing::kSettlePeriod))
    return SpareUse::routed;
  bool named = false;
  for_each_named(context.plant, context.state,
                 [&](DestinationId, FlowId flow) { named = named || std::ranges::count(spares, flow) != 0; });
  return named ? SpareUse::settling : SpareUse::none;
}

bool is_resting(const Context& context, FlowId flow) {
  const Plant& plant = context.plant;
  return plant.is_open_spare(flow) && context.evidence.age(plant.flows[flow].node) <= timing::kContact &&
         tag_of(input_setting(context, flow)) != kUntagged && use_of(context, {&flow, 1}) != SpareUse::routed;
}

// Its node hears with its next grant, joins the stream, and waits for a whole picture and a full buffer.
Nanos time_to_wake(const Context& context, FlowId flow, Rate rate) {
  return timing::kReportPeriod + timing::kTimeToJoinGroup + 3 * frame_period(rate) +
         time_to_fill(context, flow);
}

Nanos time_to_fill(const Context& context, FlowId spare) {
  const Plant& plant = context.plant;
  const Flow& flow = plant.flows[spare];
  return flow.input_buffer +
         audio_delay(plant, spare, context.state.settings().of(plant.processes[flow.node].name).by_key);
}

void Loans::tell(const Context& context, ProcessId node, pb::Grant& grant) {
  const auto& flows = context.plant.flows;
  for (; looked_at_ < flows.size(); ++looked_at_) {
    if (flows[looked_at_].spare) spares_.emplace(flows[looked_at_].node, looked_at_);
  }
  std::map<SourceId, std::vector<FlowId>> of_third_parties;  // whose receivers each have one level
  for (auto [spare, end] = spares_.equal_range(node); spare != end; ++spare) {
    const FlowId flow = spare->second;
    if (flows[flow].removed) continue;
    const std::pair now(context.era(), context.state.revision());
    if (std::exchange(as_of_, now) != now) {
      lent_.clear();
      unsettled_.clear();
      for_each_named(context.plant, context.state, [&](DestinationId id, FlowId named) {
        if (is_loan(context.plant, id, named)) lent_.insert(named);
        const auto& takes = context.state.timeline(id).takes;
        if (takes.empty()) return;
        const PlantTime due = due_at(context.plant.destinations[id], takes.front().frame);
        PlantTime& first = unsettled_.try_emplace(named, due).first->second;
        first = std::min(first, due);
      });
      together_ = lent_.empty() ? Together() : lent_together(context.plant, context.state);
    }
    const bool borrowed = has_third_party(context, flow);
    if (borrowed) of_third_parties[context.plant.flow_sources[flow]].push_back(flow);
    if (borrowed || lent_.contains(flow)) grant.add_lent(flow);
    if (unsettled_.contains(flow) && context.time() - unsettled_[flow] > kUsualSettling) grant.add_busy(flow);
  }
  if (grant.lent().empty()) return;
  const auto add = [&](const std::vector<FlowId>& spares, PlantTime from) {
    pb::Grant::Together& together = *grant.add_lent_together();
    together.mutable_flows()->Add(spares.begin(), spares.end());
    together.set_from(epoch_ns(from));
  };
  for (const auto& [spares, from] : together_[node]) add(spares, from);
  for (const auto& [source, spares] : of_third_parties) add(spares, {});
}

}  // namespace fabric::registry
