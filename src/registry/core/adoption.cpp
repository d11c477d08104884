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

// What a node's report says of the entries of this log, up to `last`. It has no later one. If it has followed
// another log, its revision says nothing of these.
struct Witness {
  const Context& context;
  DestinationId id;
  Revision last;
  bool same_log = true;
  const Gleanings::Takes* held = nullptr;  // on its timelines, if it has said

  template <class Item>
  TakeState reported_on(const Item& item) const {
    const Era era = context.evidence.of(context.plant.destinations[id].node).era;
    return context.evidence.takes().of(context.plant, era, id, item).state;
  }

  bool is_due(const Take& take) const {
    return !take.yields && due_at(context.plant.destinations[id], take.frame) <= context.time();
  }

  bool has_passed(const Take& take) const { return same_log ? has_aired(reported_on(take)) : is_due(take); }

  bool awaits_put_back(const Take& take) const {
    return take.repair && same_log && take.entry <= last && !is_over(reported_on(take));
  }

  // An entry that is lost may have stopped it long ago. Before this epoch, one may also have settled it.
  bool may_have_had(const Withdrawal& withdrawal) const {
    if (context.evidence.takes().has_yet_to_cut(context.plant, id, withdrawal.key)) return false;
    return held == nullptr || held->contains({id, withdrawal.key}) ||
           withdrawal.due < start_of_epoch(context.log->epoch());
  }

  bool may_have_cut(const Withdrawal& withdrawal) const {
    if (withdrawal.due > context.time() + timing::kReportPeriod) return false;  // frames are written ahead
    if (withdrawal.entry > last) return may_have_had(withdrawal);
    return same_log && (reported_on(withdrawal) != TakeState::cancelled ||
                        context.evidence.takes().is_astray(context.plant, id));
  }
};

// Whether each level plays the last take that its node has cut, or a later one that is due. One that is
// closing may yet be withdrawn, and the level put back.
bool explains(const State& state, const Witness& node, const Flows& active) {
  if (node.id >= state.destinations() || state.timeline(node.id).base.size() != active.size()) return false;
  const Timeline& timeline = state.timeline(node.id);
  for (std::size_t level = 0; level < active.size(); ++level) {
    bool explained = timeline.base[level] == active[level];
    for (const Take& take : timeline.takes) {
      if (take.flows[level] == kKeepFlow || take.entry > node.last) continue;
      const bool passed = node.has_passed(take);
      const bool plays = take.flows[level] == active[level] && !take.closing && (passed || node.is_due(take));
      explained = plays || (explained && !passed);
    }
    if (!explained) return false;
  }
  return true;
}

// A level that may play a take that was cancelled is to be put back, and so gets the log's route.
Flows without_cancelled(const Timeline& timeline, const Witness& node, Flows active) {
  const Context& context = node.context;
  const Flows wanted =
      wanted_at(timeline, first_due(context.plant.destinations[node.id], context.time()) - 1);
  for (const Withdrawal& withdrawal : timeline.withdrawn) {
    if (!node.may_have_cut(withdrawal)) continue;
    for (std::size_t level = 0; level < std::min(active.size(), wanted.size()); ++level) {
      if (level >= withdrawal.flows.size() || withdrawal.flows[level] == active[level])
        active[level] = wanted[level];
    }
  }
  return active;
}

// What to adopt in place of a timeline. Nothing, if a put-back on it is yet to cut.
Flows to_adopt(const State& state, const Witness& node, Flows active) {
  if (node.id >= state.destinations()) return active;
  const Timeline& timeline = state.timeline(node.id);
  if (std::ranges::any_of(timeline.takes, std::bind_front(&Witness::awaits_put_back, node))) return {};
  return without_cancelled(timeline, node, std::move(active));
}

// The takes that are still to be given a new frame, and those behind them whose levels they must not win.
std::vector<Revision> still_open(const Timeline& timeline, const Witness& node, const Flows& active) {
  const Context& context = node.context;
  std::vector<Revision> entries;
  for (const Take& take : timeline.takes) {
    if (take.repair) continue;
    if (context.evidence.takes().has_yet_to_cut(context.plant, node.id, take.key) ||
        (!entries.empty() && node.has_passed(take) && changes_nothing(active, take.flows)))
      entries.push_back(take.entry);
  }
  return entries;
}

void add_destination(pb::AdoptEntry& entry, const Witness& node, const Flows& active) {
  entry.add_destinations(node.id);
  append_flows(*entry.mutable_flows(), active);
  for (const Revision open : still_open(node.context.state.timeline(node.id), node, active)) {
    pb::AdoptEntry::Kept& kept = *entry.add_kept();
    kept.set_destination(node.id);
    kept.set_entry(open);
  }
}

// Then no take of this log can send it astray.
bool has_stopped_nothing(const Timeline& timeline) {
  return timeline.withdrawn.empty() && std::ranges::none_of(timeline.takes, [](const Take& take) {
           return take.repair || take.yields || take.closing;
         });
}

// When it played what it has reported. It may have cut the takes that have come due since.
PlantTime time_of_report(const Context& context, ProcessId node) {
  const PlantTime said = context.evidence.of(node).decided_through;
  return std::clamp(said, context.time() - 2 * timing::kContact, context.time());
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

bool is_left(const pb::Unheard& unheard, DestinationId id) {
  return !unheard.routes_restored() || std::ranges::binary_search(unheard.left(), id);
}

// A restore may have given the spare another stream.
bool plays_spare(const Plant& plant, const Flows& flows) {
  return std::ranges::any_of(flows, [&](FlowId flow) { return is_flow(flow) && plant.flows[flow].spare; });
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
      const Witness witness{context_, id, state.revision()};
      const Flows active = to_adopt(state, witness, seen_[id]->active);
      if (!active.empty() && !explains(state, witness, active)) found.destinations.insert(id);
    }
    if (const SettingsByKey* held = context_.gleanings.settings_of(node))
      found.settings = differing_keys(*held, state.settings().of(process.name).by_key);
  }
}

std::vector<DestinationId> Adoption::apply_to(State& state, bool restoring) const {
  const Plant& plant = context_.plant;
  const Era era{state.lineage(), context_.log->epoch()};
  UnheardNodes unheard = state.unheard();
  std::vector<Playing> nodes;
  std::vector<DestinationId> open;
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
    Playing& playing = nodes.emplace_back(Playing{.as_of = time_of_report(context_, node)});
    for (const DestinationId id : plant.processes[node].destinations) {
      const Witness witness{context_, id, state.revision(), said == era};
      const Flows active = to_adopt(state, witness, without_removed(plant, seen_[id]->active));
      if (active.empty() || (only != nullptr && !only->destinations.contains(id))) continue;
      playing.routes[id] = active;
      if (heard && has_stopped_nothing(state.timeline(id)) && active == seen_[id]->active) open.push_back(id);
      if (restoring) continue;
      for (const Revision entry : still_open(state.timeline(id), witness, active))
        playing.kept.emplace(id, entry);
    }
    adopt_settings(state, node, only, settings);
  }
  state.set_unheard(std::move(unheard));
  for (const Playing& playing : nodes) state.rebase(playing);
  state.set_settings(std::move(settings), context_.time());
  return open;
}

void Adoption::adopt_settings(const State& state, ProcessId node, const Differences* only,
                              Settings& all) const {
  const SettingsByKey* held = context_.gleanings.settings_of(node);
  if (held == nullptr) return;
  const std::string& name = context_.plant.processes[node].name;
  for (const std::string& key : only != nullptr ? only->settings : differing_keys(*held, all.of(name).by_key))
    all.put(as_adopted(context_, state, node, key));
}

UnheardNodes left_to_adopt(const Plant& plant, const UnheardNodes& unheard, const Restored& restored) {
  UnheardNodes still;
  for (const auto& [name, before] : unheard) {
    const auto node = plant.process_ids.find(name);
    if (node == plant.process_ids.end()) continue;
    pb::Unheard after = before;
    after.clear_left();
    for (const DestinationId id : restored.left) {
      if (plant.destinations[id].node == node->second && is_left(before, id)) after.add_left(id);
    }
    after.set_routes_restored(true);
    if (restored.settings) after.set_settings_restored(true);
    if (!after.left().empty() || !after.settings_restored()) still[name] = std::move(after);
  }
  return still;
}

bool needs_takes(const Context& context, ProcessId node) {
  return context.awaits_adoption(node) &&
         std::ranges::any_of(context.plant.processes[node].destinations,
                             [&](DestinationId id) { return context.state.in_doubt().contains(id); });
}

std::optional<pb::AdoptEntry> adopt_on_return(Context& context, ProcessId node, const pb::Unheard& unheard) {
  if (context.evidence.age(node) > timing::kContact || context.is_estranged(node)) return std::nullopt;
  pb::AdoptEntry entry;
  entry.set_node(unheard.node());
  if (!context.awaits_adoption(node)) return entry;
  const SettingsByKey* held = context.gleanings.settings_of(node);
  if (held == nullptr || (needs_takes(context, node) && context.gleanings.takes_of(node) == nullptr))
    return std::nullopt;

  entry.set_as_of(epoch_ns(time_of_report(context, node)));
  const State& state = context.state;
  const bool same_log = context.has_followed(node, unheard);
  const Observations seen = context.evidence.freeze_observations();
  for (const DestinationId id : context.plant.processes[node].destinations) {
    const Witness witness{context, id, unheard.revision(), same_log, context.gleanings.takes_of(node)};
    const Flows active = to_adopt(state, witness, without_removed(context.plant, seen[id]->active));
    if (active.empty() || explains(state, witness, active)) continue;
    if (!is_left(unheard, id) || (unheard.settings_restored() && plays_spare(context.plant, active)))
      continue;
    add_destination(entry, witness, active);
  }
  if (unheard.settings_restored()) return entry;
  const SettingsByKey& stored = state.settings().of(unheard.node()).by_key;
  for (const std::string& key : differing_keys(*held, stored)) {
    const SettingPtr theirs = find_setting(*held, key);
    const SettingPtr own = find_setting(stored, key);
    if (!same_log || !own || (theirs && theirs->revision() > own->revision()))
      *entry.add_settings() = as_adopted(context, state, node, key);
  }
  return entry;
}

std::vector<DestinationId> open_to_lost_takes(const Context& context, ProcessId node,
                                              const pb::Unheard& unheard) {
  std::vector<DestinationId> open;
  if (!context.awaits_adoption(node) || unheard.routes_restored()) return open;
  for (const DestinationId id : context.plant.processes[node].destinations) {
    if (has_stopped_nothing(context.state.timeline(id))) open.push_back(id);
  }
  return open;
}

void note_adopted(Context& context, log::Epoch epoch, std::span<const DestinationId> destinations,
                  Revision revision) {
  if (epoch < context.adopted.epoch) return;
  if (epoch > context.adopted.epoch) context.adopted = {epoch};
  for (const DestinationId id : destinations) context.adopted.destinations[id] = revision;
}

bool has_cut_lost_take(const Context& context, DestinationId id) {
  const auto adopted = context.adopted.destinations.find(id);
  const Timeline& timeline = context.state.timeline(id);
  return context.adopted.epoch == context.log->epoch() && adopted != context.adopted.destinations.end() &&
         timeline.revision <= adopted->second && has_stopped_nothing(timeline);
}

pb::AdoptEntry adopt_again(Context& context, ProcessId node, std::span<const DestinationId> destinations) {
  pb::AdoptEntry entry;
  entry.set_node(context.plant.processes[node].name);
  entry.set_again_after(context.state.revision());
  entry.set_as_of(epoch_ns(time_of_report(context, node)));
  const Observations seen = context.evidence.freeze_observations();
  for (const DestinationId id : destinations) {
    const Flows active = without_removed(context.plant, seen[id]->active);
    if (!active.empty()) add_destination(entry, {context, id, entry.again_after()}, active);
  }
  return entry;
}

}  // namespace fabric::registry
