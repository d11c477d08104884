#include "registry/planning/loans.h"

#include "control/timing.h"

namespace fabric::registry {
namespace {

// What the takes that are due before `since` have replaced does not count.
bool is_routed(const Plant& plant, const State& state, std::span<const FlowId> any_of, PlantTime since = {}) {
  const auto has_one = [&](const Flows& flows) {
    return std::ranges::find_first_of(flows, any_of) != flows.end();
  };
  for (DestinationId id = 0; id < plant.destinations.size(); ++id) {
    Flows route = state.timeline(id).base;
    for (const Take& take : state.timeline(id).takes) {
      if (due_at(plant.destinations[id], take.frame) < since) {
        overlay(route, take.flows);
      } else if (has_one(take.flows)) {
        return true;
      }
    }
    if (has_one(route)) return true;
  }
  return false;
}

// From when a spare is given a stream, until none of its last is left for the destination to play.
Nanos time_to_pass(const Destination& destination) {
  constexpr Nanos kToBind = 60ms;
  return kToBind + 2 * frame_period(destination.rate) + destination.link_offset;
}

SettingPtr input_setting(const Plant& plant, const State& state, FlowId flow) {
  return find_setting(state.settings().of(plant.processes[plant.flows[flow].node].name).by_key,
                      input_key(plant, flow));
}

// Null if it has never been given a stream.
const pb::Setting::Value* input_of(const Plant& plant, const State& state, FlowId flow) {
  const SettingPtr input = input_setting(plant, state, flow);
  return input && input->values_size() > 0 ? &input->values(0) : nullptr;
}

// Likewise, and empty if it was released.
const std::string* stream_of(const Plant& plant, const State& state, FlowId flow) {
  const pb::Setting::Value* input = input_of(plant, state, flow);
  return input != nullptr ? &input->content() : nullptr;
}

bool is_released(const Plant& plant, const State& state, const Source& source) {
  return std::ranges::all_of(source.flows, [&](FlowId flow) {
    const std::string* stream = stream_of(plant, state, flow);
    return stream != nullptr && stream->empty();
  });
}

std::set<FlowId> lent_to_nodes(const Plant& plant, const State& state) {
  std::set<FlowId> lent;
  for (DestinationId id = 0; id < plant.destinations.size(); ++id) {
    const auto note = [&](const Flows& flows) {
      for (const FlowId flow : flows) {
        if (is_loan(plant, id, flow)) lent.insert(flow);
      }
    };
    note(state.timeline(id).base);
    for (const Take& take : state.timeline(id).takes) note(take.flows);
    for (const Withdrawal& each : state.timeline(id).withdrawn) note(each.flows);  // its node may yet fire it
  }
  return lent;
}

Loans::Together lent_together(const Plant& plant, const State& state) {
  Loans::Together together;
  const auto note = [&](DestinationId id, const Flows& flows, PlantTime from) {
    std::map<ProcessId, std::vector<FlowId>> by_node;
    for (const FlowId flow : flows) {
      if (is_loan(plant, id, flow)) by_node[plant.flows[flow].node].push_back(flow);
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

// Whether its node may have fired a take that does not stand.
bool may_be_astray(const Context& context, DestinationId id) {
  const Timeline& timeline = context.state.timeline(id);
  return std::ranges::any_of(timeline.withdrawn,
                             [&](const Withdrawal& each) { return each.due <= context.time(); }) ||
         std::ranges::any_of(timeline.takes, [](const Take& take) { return take.repair; });
}

// Whether a lock or a cancel has met its all-or-nothing salvo of several routes, and is still undecided.
bool may_be_withdrawn_whole(const State& state, const Take& take) {
  if (!state.closing().contains(take.key)) return false;
  const auto salvo = state.history().record(take.key);
  return salvo && salvo->closes_whole && salvo->result.routes.size() > 1;
}

// Whether the destination would go back to the spare, were such a salvo withdrawn.
bool may_return_to(const State& state, DestinationId id, FlowId spare) {
  Flows route = state.timeline(id).base;
  for (const Take& take : state.timeline(id).takes) {
    if (std::ranges::count(route, spare) != 0 && may_be_withdrawn_whole(state, take)) return true;
    overlay(route, take.flows);
  }
  return false;
}

}  // namespace

std::string check_adoptions(const Context& context, const SalvoRequest& request) {
  const Plant& plant = context.plant;
  const State& state = context.state;
  if (request.settings.empty() || !request.routes.empty()) return {};
  for (SourceId id = 0; id < plant.sources.size(); ++id) {
    const Source& source = plant.sources[id];
    const auto binds = [&](const SettingChange& change) {
      return !change.value.empty() && std::ranges::any_of(source.flows, [&](FlowId flow) {
        return change.key == input_key(plant, flow);
      });
    };
    if (source.sender == kAnySender && is_released(plant, state, source) &&
        std::ranges::any_of(request.settings, binds) &&
        (is_routed(plant, state, {source.flows.data(), source.flows.size()}) ||
         std::ranges::any_of(source.flows, std::bind_front(has_third_party, std::cref(context)))))
      return "\"" + source.name + "\" was released, and takes no other sender while it is routed";
  }
  return {};
}

bool is_lent(const Context& context, FlowId spare) {
  return has_third_party(context, spare) || lent_to_nodes(context.plant, context.state).contains(spare);
}

bool is_resting(const Context& context, FlowId flow) {
  const Plant& plant = context.plant;
  if (!plant.is_open_spare(flow) || context.evidence.age(plant.flows[flow].node) > timing::kContact)
    return false;
  const std::string* stream = stream_of(plant, context.state, flow);
  return stream != nullptr && !stream->empty() && !has_third_party(context, flow) &&
         !is_routed(plant, context.state, {&flow, 1}, context.time());
}

// Its node hears with its next grant, joins the stream, and waits for a whole picture and a full buffer.
Nanos time_to_wake(const Context& context, FlowId flow, const Destination& destination) {
  constexpr Nanos kToJoin = 100ms;
  const Plant& plant = context.plant;
  const Flow& spare = plant.flows[flow];
  const SettingsByKey& settings = context.state.settings().of(plant.processes[spare.node].name).by_key;
  return timing::kReportPeriod + kToJoin + 3 * frame_period(destination.rate) + spare.input_buffer +
         audio_delay(plant, flow, settings) + destination.link_offset;
}

PlantTime rid_of_last_stream(const Context& context, FlowId flow, const Destination& destination) {
  if (!context.plant.is_open_spare(flow) && context.plant.source_of(flow).sender != kAnySender) return {};
  const pb::Setting::Value* input = input_of(context.plant, context.state, flow);
  if (input == nullptr || input->asked() > epoch_ns(context.time())) return {};  // time has gone back
  return PlantTime{Nanos{input->asked()}} + time_to_pass(destination);
}

Nanos wait_to_put_back(const Context& context, DestinationId id) {
  const Plant& plant = context.plant;
  const Timeline& timeline = context.state.timeline(id);
  const auto is_restored = [&](FlowId flow) {
    if (!is_flow(flow) || !plant.flows[flow].spare) return false;
    const SettingPtr input = input_setting(plant, context.state, flow);
    return input && input->revision() > timeline.revision;
  };
  return std::ranges::any_of(timeline.base, is_restored) ? time_to_pass(plant.destinations[id]) : 0ns;
}

bool is_owed(const Context& context, FlowId spare) {
  const Plant& plant = context.plant;
  return std::ranges::any_of(plant.processes[plant.flows[spare].node].destinations, [&](DestinationId id) {
    if (may_return_to(context.state, id, spare)) return true;
    if (!may_be_astray(context, id)) return false;
    const FrameNumber next = first_due(plant.destinations[id], context.time());
    const Flows wanted = wanted_at(context.state.timeline(id), next);
    return std::ranges::count(wanted, spare) != 0;
  });
}

bool is_awaited(const Context& context, FlowId spare) {
  const auto awaits = [&](const Take& take) {
    return !take.force && std::ranges::count(take.flows, spare) != 0;
  };
  return std::ranges::any_of(context.state.busy().all(), [&](DestinationId id) {
    return std::ranges::any_of(context.state.timeline(id).takes, awaits);
  });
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
      lent_ = lent_to_nodes(context.plant, context.state);
      together_ = lent_.empty() ? Together() : lent_together(context.plant, context.state);
    }
    const bool borrowed = has_third_party(context, flow);
    if (borrowed) of_third_parties[context.plant.flow_sources[flow]].push_back(flow);
    if (borrowed || lent_.contains(flow)) grant.add_lent(flow);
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
