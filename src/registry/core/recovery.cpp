#include "registry/core/recovery.h"

#include "control/catalog.h"
#include "control/codec.h"
#include "control/digest.h"
#include "control/timing.h"
#include "registry/core/adoption.h"
#include "registry/state/soundness.h"

namespace fabric::registry {
namespace {

pb::Entry new_entry() {
  pb::Entry entry;
  entry.set_format(kStoredFormat);
  return entry;
}

FrameNumber last_due(const Context& context, DestinationId id) {
  return first_due(context.plant.destinations[id], context.time()) - 1;
}

// For an empty disk. With the nodes' lineage, the other replicas' logs are just those of an earlier epoch.
// If no node is heard, a backup's does as well.
std::uint64_t lineage_to_begin(const Context& context, const Restored* restored) {
  Era latest;
  for (const auto& [process, of] : context.gleanings.all()) {
    if (const Era era = of.reported.first; era.lineage != 0 && era.epoch >= latest.epoch) latest = era;
  }
  if (latest.lineage == 0 && restored != nullptr) latest.lineage = restored->lineage;
  return latest.lineage != 0 ? latest.lineage : context.io.random() | 1U;
}

struct Salvage {
  State state;
  std::vector<DestinationId> adopted;  // which a lost take may yet change
};

// Entries not known to be committed count too: any of them may have been acknowledged.
Salvage salvage(Context& context, const Restored* restored) {
  State state;
  Migration migration;
  migration.restore(pieces_of(context.migration.snapshot(context.state)), state);
  Adoption adoption(context, state);
  for (const auto& bytes : context.log->unapplied()) {
    migration.apply(*bytes, state);
    adoption.compare(state);
  }
  migration.end(state);
  if (state.catalog_digest() != context.catalog) {
    pb::Entry entry = new_entry();
    entry.mutable_catalog()->set_catalog(make_catalog(context.plant).SerializeAsString());
    entry.mutable_catalog()->set_thorough(true);
    entry.mutable_catalog()->set_lineage(lineage_to_begin(context, restored));
    state.apply(entry);
  }
  std::vector<DestinationId> adopted = adoption.apply_to(state, restored != nullptr);
  return {std::move(state), std::move(adopted)};
}

void replace_routes(const Context& context, State& state, const std::vector<Route>& routes) {
  Playing restored{.as_of = context.time()};
  for (DestinationId id = 0; id < routes.size(); ++id)
    restored.routes[id].assign(routes[id].begin(), routes[id].end());
  state.rebase(restored);
  std::set<SalvoKey> scheduled;
  for (const DestinationId id : state.busy().all()) {
    for (const Take& take : state.timeline(id).takes) scheduled.insert(take.key);
  }
  const History::Records& records = state.history().records();
  for (std::size_t at = records.first(); at < records.end(); ++at) {
    const SalvoResult& salvo = records[at]->result;
    if (salvo.time > context.time() + timing::kRelayLead &&
        std::ranges::count(salvo.routes, TakeState::relayed, &RouteResult::state) != 0)
      scheduled.insert(records[at]->key);
  }
  for (const SalvoKey key : scheduled) {
    pb::Entry entry = new_entry();
    entry.mutable_cancel()->set_key(key);
    entry.mutable_cancel()->set_who("a restore");
    state.apply(entry);
  }
}

// As an unlock, so that the history and the record of overrides both show it.
void record_overrides(const Context& context, State& state, const Restored& restored) {
  SalvoResult result{.id = fmt::format("restore-{}", epoch_ns(context.time())),
                     .outcome = Outcome::accepted,
                     .who = restored.who,
                     .asked = context.time(),
                     .verb = Verb::unlock};
  Locks before;
  for (const DestinationId id : restored.overridden) {
    result.routes.push_back({.destination = id});
    before[id] = state.timeline(id).lock;
  }
  pb::Entry entry = new_entry();
  encode(result, *entry.mutable_salvo()->mutable_result());
  encode(ask::Unlock{}, *entry.mutable_salvo()->mutable_intent());
  entry.mutable_salvo()->mutable_intent()->set_override_locks(true);
  state.apply(entry);
  for (const auto& [id, lock] : before) {
    // Its owner may unlock it with no override, but not cut through it.
    if (lock && lock->owner() == user_of(result.who)) state.note_override(result, {.destination = id}, *lock);
    state.set_lock(id, lock);
  }
  for (const auto& [name, lock] : restored.overridden_third_parties)
    state.note_override(result, {.name = name}, lock);
}

// A sender's version is the time of its value, and must not go back. An empty value stands for none.
void date_sender(Settings& settings, const pb::Setting& old, PlantTime now, Revision revision) {
  const auto was =
      std::find_if(old.values().rbegin(), old.values().rend(),
                   [&](const pb::Setting::Value& value) { return value.time() <= epoch_ns(now); });
  if (was == old.values().rend()) return;
  const SettingPtr restored = find_setting(settings.of(old.node()).by_key, old.key());
  pb::Setting::Value value = restored ? restored->values(0) : pb::Setting::Value();
  if (value.time() > version_of(*was)) return;
  value.set_time(value.content() == was->content() ? was->time() : epoch_ns(now));
  if (was->version() != 0) value.set_version(was->version() + (value.content() == was->content() ? 0 : 1));
  value.set_salvo(digest(value.SerializeAsString()));
  pb::Setting dated = old;
  dated.clear_values();
  *dated.add_values() = std::move(value);
  dated.set_revision(revision);
  settings.put(std::move(dated));
}

// Takes of a spare wait for its last stream to pass, from when it was given another.
void date_input(pb::Setting& restored, const Settings& before, PlantTime now) {
  const SettingPtr old = find_setting(before.of(restored.node()).by_key, restored.key());
  if (!old || old->values().empty()) return;
  for (pb::Setting::Value& value : *restored.mutable_values())
    value.set_asked(value.content() == old->values(0).content() ? old->values(0).asked() : epoch_ns(now));
}

void replace_settings(State& state, const std::vector<pb::Setting>& restored, PlantTime now) {
  state.skip_revision();
  Settings settings;
  for (pb::Setting setting : restored) {
    setting.set_revision(state.revision());
    if (is_input(setting)) date_input(setting, state.settings(), now);
    settings.put(std::move(setting));
  }
  for (const SettingPtr& old : state.settings().all()) {
    if (is_sender(*old)) date_sender(settings, *old, now, state.revision());
    // The revision of a spare's input gives its flow's version, which must not go back either.
    if (is_input(*old) && !find_setting(settings.of(old->node()).by_key, old->key())) {
      pb::Setting cleared = *old;
      cleared.clear_values();
      cleared.set_revision(state.revision());
      settings.put(std::move(cleared));
    }
  }
  state.set_settings(std::move(settings), now);
}

Salvaged wanted_routes(const Context& context, const State& state) {
  Salvaged held{.settings = state.settings().all()};
  for (DestinationId id = 0; id < context.plant.destinations.size(); ++id) {
    const Flows flows = wanted_at(state.timeline(id), last_due(context, id));
    held.routes.emplace_back(flows.begin(), flows.end());
    if (state.timeline(id).lock) held.locks[id] = state.timeline(id).lock;
  }
  return held;
}

}  // namespace

bool nodes_are_estranged(const Context& context) {
  return std::ranges::any_of(context.evidence.all(),
                             [&](const LatestReport& said) { return shuns(said.era, context.era()); });
}

Salvaged held_routes(Context& context, const Restored* restored) {
  // Salvage copies the whole state, which a replica that is taking salvos has no time for.
  const bool sound = context.in_service() && context.log->has_quorum(context.now, timing::kLease) &&
                     !nodes_are_estranged(context);
  return sound ? wanted_routes(context, context.state)
               : wanted_routes(context, salvage(context, restored).state);
}

void start_epoch(Context& context, const Restored* restored) {
  auto [state, adopted] = salvage(context, restored);
  if (restored != nullptr) {
    replace_routes(context, state, restored->routes);
    state.set_unheard(left_to_adopt(context.plant, state.unheard(), *restored));
    if (!restored->overridden.empty() || !restored->overridden_third_parties.empty())
      record_overrides(context, state, *restored);
    if (restored->library) state.restore_library(*restored->library);
    if (restored->locks) state.set_locks(restored->third_party_locks);
    if (restored->settings) replace_settings(state, *restored->settings, context.time());
    for (DestinationId id = 0; restored->locks && id < restored->routes.size(); ++id)
      state.set_lock(id, restored->locks->contains(id) ? restored->locks->at(id) : nullptr);
  }

  state.tag_routes();

  // An empty disk knows no earlier epoch, and a node that does may be out of reach; the time exceeds both.
  auto at_least = static_cast<log::Epoch>(context.time().time_since_epoch() / 1s);
  for (const LatestReport& said : context.evidence.all()) at_least = std::max(at_least, said.era.epoch + 1);
  std::vector<std::string> pieces = pieces_of(state.snapshot());
  if (context.annex != nullptr) std::ranges::move(context.annex->salvage(state), std::back_inserter(pieces));
  pieces.push_back(context.sittings.piece());  // for the nodes that it has not heard
  const log::Epoch epoch = context.log->start_epoch(context.now, at_least, std::move(pieces));
  if (restored == nullptr) note_adopted(context, epoch, adopted, state.revision());
}

}  // namespace fabric::registry
