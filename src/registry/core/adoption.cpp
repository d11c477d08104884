#include "registry/core/adoption.h"

#include "control/codec.h"

namespace fabric::registry {
namespace {

bool same_values(const SettingPtr& a, const SettingPtr& b) {
  const auto& none = pb::Setting::default_instance().values();
  return std::ranges::equal(a ? a->values() : none, b ? b->values() : none, {}, &pb::Setting::Value::salvo,
                            &pb::Setting::Value::salvo);
}

std::set<std::string> differing_keys(const SettingsByKey& a, const SettingsByKey& b) {
  std::set<std::string> keys;
  for (const SettingsByKey* side : {&a, &b}) {
    for (const auto& [key, setting] : *side) {
      if (!same_values(find_setting(a, key), find_setting(b, key))) keys.insert(key);
    }
  }
  return keys;
}

}  // namespace

Adoption::Adoption(Context& context, const State& state)
    : context_(context), seen_(context.evidence.freeze_observations()) {
  for (const ProcessId node : present(context.plant.processes)) {
    if (const Revision revision = context.evidence.of(node).revision; revision < state.revision()) {
      compared_[node] = {};
    } else {
      awaited_.emplace(revision, node);
    }
  }
  compare(state);
}

void Adoption::compare(const State& state) {
  for (; !awaited_.empty() && awaited_.begin()->first <= state.revision(); awaited_.erase(awaited_.begin())) {
    const ProcessId node = awaited_.begin()->second;
    const Process& process = context_.plant.processes[node];
    Differences& found = compared_[node];
    for (const DestinationId id : process.destinations) {
      if (!explains(state, id)) found.destinations.insert(id);
    }
    if (const SettingsByKey* held = context_.gleanings.settings_of(node))
      found.settings = differing_keys(*held, state.settings().of(process.name).by_key);
  }
}

// Whether each level plays the last take that its node would have cut by now, or a later one.
bool Adoption::explains(const State& state, DestinationId id) const {
  const Flows& active = seen_[id]->active;
  if (id >= state.destinations() || state.timeline(id).base.size() != active.size()) return false;
  const Timeline& timeline = state.timeline(id);
  const Era era = context_.evidence.of(context_.plant.destinations[id].node).era;
  for (std::size_t level = 0; level < active.size(); ++level) {
    bool explained = timeline.base[level] == active[level];
    for (const Take& take : timeline.takes) {
      if (take.flows[level] == kKeepFlow) continue;
      const bool aired = has_aired(context_.evidence.takes().of(context_.plant, era, id, take).state);
      explained = take.flows[level] == active[level] || (explained && !aired);
    }
    if (!explained) return false;
  }
  return true;
}

void Adoption::apply_to(State& state) const {
  const Plant& plant = context_.plant;
  const Era era{state.lineage(), context_.log->epoch()};
  const auto is_removed = [&](FlowId flow) { return is_flow(flow) && plant.flows[flow].removed; };
  std::map<DestinationId, Flows> playing;
  Settings settings = state.settings();
  for (const ProcessId node : present(plant.processes)) {
    const Era said = context_.evidence.of(node).era;
    if (said != era && !shuns(said, era)) continue;
    const Differences* only = said == era && compared_.contains(node) ? &compared_.at(node) : nullptr;
    for (const DestinationId id : plant.processes[node].destinations) {
      if (seen_[id]->active.empty() || (only != nullptr && !only->destinations.contains(id))) continue;
      std::ranges::replace_if(playing[id] = seen_[id]->active, is_removed, kNoFlow);
    }
    adopt_settings(state, node, only, settings);
  }
  state.rebase(playing, context_.time());
  state.set_settings(std::move(settings), context_.time());
}

void Adoption::adopt_settings(const State& state, ProcessId node, const Differences* only,
                              Settings& all) const {
  const SettingsByKey* held = context_.gleanings.settings_of(node);
  if (held == nullptr) return;
  const std::string& name = context_.plant.processes[node].name;
  for (const std::string& key :
       only != nullptr ? only->settings : differing_keys(*held, all.of(name).by_key)) {
    pb::Setting setting;
    setting.set_node(name);
    setting.set_key(key);
    setting.set_revision(state.revision());
    const SettingPtr theirs = find_setting(*held, key);
    for (int at = 0; theirs && at < theirs->values_size(); ++at) {
      // A lost salvo that has not yet fired never will.
      const pb::Setting::Value& value = theirs->values(at);
      if (is_input(setting) || decode_time(value.time()) <= context_.time() ||
          state.history().knows(value.salvo()))
        *setting.add_values() = value;
    }
    all.put(std::move(setting));
  }
}

}  // namespace fabric::registry
