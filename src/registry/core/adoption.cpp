#include "registry/core/adoption.h"

#include "control/codec.h"
#include "control/timing.h"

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

// Whether each level plays the last take that its node would have cut by now, or a later one. Only those of
// entries up to `last` count.
bool explains(const Context& context, const State& state, DestinationId id, const Flows& active,
              Revision last) {
  if (id >= state.destinations() || state.timeline(id).base.size() != active.size()) return false;
  const Timeline& timeline = state.timeline(id);
  const Era era = context.evidence.of(context.plant.destinations[id].node).era;
  for (std::size_t level = 0; level < active.size(); ++level) {
    bool explained = timeline.base[level] == active[level];
    for (const Take& take : timeline.takes) {
      if (take.flows[level] == kKeepFlow || take.entry > last) continue;
      const bool aired = has_aired(context.evidence.takes().of(context.plant, era, id, take).state);
      explained = take.flows[level] == active[level] || (explained && !aired);
    }
    if (!explained) return false;
  }
  return true;
}

// Then what it plays was cancelled, and is to be put back.
bool may_play_withdrawn_take(const Timeline& timeline, const Flows& active) {
  const auto is_on_air = [&](const Withdrawal& each) {
    for (std::size_t level = 0; level < std::min(each.flows.size(), active.size()); ++level) {
      if (each.flows[level] == active[level] && active[level] != timeline.base[level]) return true;
    }
    return each.flows.empty();
  };
  return std::ranges::any_of(timeline.takes, &Take::repair) ||
         std::ranges::any_of(timeline.withdrawn, is_on_air);
}

Flows without_removed(const Plant& plant, Flows flows) {
  std::ranges::replace_if(
      flows, [&](FlowId flow) { return is_flow(flow) && plant.flows[flow].removed; }, kNoFlow);
  return flows;
}

pb::Setting as_adopted(const Context& context, const State& state, ProcessId node, const std::string& key) {
  pb::Setting setting;
  setting.set_node(context.plant.processes[node].name);
  setting.set_key(key);
  setting.set_revision(state.revision());
  const SettingPtr theirs = find_setting(*context.gleanings.settings_of(node), key);
  for (int at = 0; theirs && at < theirs->values_size(); ++at) {
    // A lost salvo that has not yet fired never will.
    const pb::Setting::Value& value = theirs->values(at);
    if (is_input(setting) || decode_time(value.time()) <= context.time() ||
        state.history().knows(value.salvo()))
      *setting.add_values() = value;
  }
  return setting;
}

}  // namespace

Adoption::Adoption(Context& context, const State& state)
    : context_(context), seen_(context.evidence.freeze_observations()), committed_(state.revision()) {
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
      if (!explains(context_, state, id, seen_[id]->active, state.revision())) found.destinations.insert(id);
    }
    if (const SettingsByKey* held = context_.gleanings.settings_of(node))
      found.settings = differing_keys(*held, state.settings().of(process.name).by_key);
  }
}

void Adoption::apply_to(State& state) const {
  const Plant& plant = context_.plant;
  const Era era{state.lineage(), context_.log->epoch()};
  UnheardNodes unheard = state.unheard();
  std::map<DestinationId, Flows> playing;
  Settings settings = state.settings();
  for (const ProcessId node : present(plant.processes)) {
    const Era said = context_.evidence.of(node).era;
    const std::string& name = plant.processes[node].name;
    const bool heard = context_.evidence.age(node) <= timing::kContact;
    if (!heard && plant.processes[node].role == Role::node && !unheard.contains(name)) {
      pb::Unheard& note = unheard[name];
      note.set_node(name);
      encode(era, *note.mutable_era());
      note.set_committed(committed_);
      note.set_revision(state.revision());
    }
    if (said != era && !shuns(said, era)) continue;
    if (heard) unheard.erase(name);
    const Differences* only = said == era && compared_.contains(node) ? &compared_.at(node) : nullptr;
    for (const DestinationId id : plant.processes[node].destinations) {
      if (seen_[id]->active.empty() || (only != nullptr && !only->destinations.contains(id))) continue;
      playing[id] = without_removed(plant, seen_[id]->active);
    }
    adopt_settings(state, node, only, settings);
  }
  state.set_unheard(std::move(unheard));
  state.rebase(playing, context_.time());
  state.set_settings(std::move(settings), context_.time());
}

void Adoption::adopt_settings(const State& state, ProcessId node, const Differences* only,
                              Settings& all) const {
  const SettingsByKey* held = context_.gleanings.settings_of(node);
  if (held == nullptr) return;
  const std::string& name = context_.plant.processes[node].name;
  for (const std::string& key : only != nullptr ? only->settings : differing_keys(*held, all.of(name).by_key))
    all.put(as_adopted(context_, state, node, key));
}

std::optional<pb::AdoptEntry> adopt_on_return(Context& context, ProcessId node, const pb::Unheard& unheard) {
  if (context.evidence.age(node) > timing::kContact || context.is_estranged(node)) return std::nullopt;
  pb::AdoptEntry entry;
  entry.set_node(unheard.node());
  if (!context.awaits_adoption(node)) return entry;
  const SettingsByKey* held = context.gleanings.settings_of(node);
  if (held == nullptr) return std::nullopt;

  const State& state = context.state;
  const bool same_log = context.evidence.of(node).era == decode(unheard.era());
  const Observations seen = context.evidence.freeze_observations();
  for (const DestinationId id : context.plant.processes[node].destinations) {
    const Flows active = without_removed(context.plant, seen[id]->active);
    if (active.empty() || may_play_withdrawn_take(state.timeline(id), active) ||
        explains(context, state, id, active, same_log ? unheard.revision() : 0))
      continue;
    entry.add_destinations(id);
    append_flows(*entry.mutable_flows(), active);
  }
  const SettingsByKey& stored = state.settings().of(unheard.node()).by_key;
  for (const auto& [key, theirs] : *held) {
    const SettingPtr own = find_setting(stored, key);
    if (!same_values(theirs, own) && (!same_log || !own || theirs->revision() > own->revision()))
      *entry.add_settings() = as_adopted(context, state, node, key);
  }
  return entry;
}

}  // namespace fabric::registry
