#include "registry/core/recovery.h"

#include "control/catalog.h"
#include "control/codec.h"
#include "control/digest.h"
#include "control/input_stream.h"
#include "control/timing.h"
#include "registry/as_run/recorder.h"
#include "registry/core/adoption.h"
#include "registry/planning/loans.h"
#include "registry/state/heading.h"

namespace fabric::registry {
namespace {

// For a restore's first state to reach the disk, and its nodes to be adopted. If that takes longer, the first
// adoption puts its salvo off: see adopter.h.
constexpr Nanos kTimeToBeginEpoch = 300ms;

pb::Entry new_entry(const Context& context) {
  pb::Entry entry;
  entry.set_format(kStoredFormat);
  entry.set_made(epoch_ns(context.time()));
  return entry;
}

// For an empty disk. With the nodes' lineage, the other replicas' logs are just those of an earlier epoch.
// If no node is heard, a backup's does as well.
std::uint64_t lineage_to_begin(const Context& context, const Restored* restored) {
  Era latest;
  for (const auto& [process, of] : context.gleanings.all()) {
    if (of.has_routes() && of.era.epoch >= latest.epoch) latest = of.era;
  }
  if (latest.lineage == 0 && restored != nullptr) latest.lineage = restored->lineage;
  return latest.lineage != 0 ? latest.lineage : context.io.random() | 1U;
}

bool lacks_nothing(const Context& context) {
  return context.in_service() && context.log->has_quorum(context.now, timing::kLease) &&
         !nodes_are_estranged(context);
}

struct Salvage {
  State state;
  Sittings sittings;
  std::optional<as_run::Moves> moves;  // if the plant file is another
  StoredLamps lamps;
};

// Entries not known to be committed count too: any of them may have been acknowledged.
Salvage salvage(Context& context, const Restored* restored) {
  Salvage salvaged{.state = State(), .sittings = context.sittings, .lamps = context.stored_lamps};
  State& state = salvaged.state;
  Migration migration;
  migration.restore(pieces_of(context.migration.snapshot(context.state)), state);
  for (const auto& bytes : context.log->unapplied()) {
    const Migration::Replayed applied = migration.apply(*bytes, state);
    if (applied.entry.has_lamps())
      salvaged.lamps.apply(applied.entry.lamps());
    else if (!applied.entry.has_annex() && !applied.entry.has_vote())
      salvaged.sittings.apply(applied.entry, applied.revision);
  }
  migration.end(state);
  pb::Unadopted::Log end = end_of_log(context, state);
  end.set_whole(lacks_nothing(context));
  if (state.catalog_digest() != context.catalog) {
    pb::Entry entry = new_entry(context);
    entry.mutable_catalog()->set_catalog(make_catalog(context.plant).SerializeAsString());
    entry.mutable_catalog()->set_thorough(true);
    entry.mutable_catalog()->set_stops_cues(true);
    entry.mutable_catalog()->set_keeps_frames(true);
    entry.mutable_catalog()->set_splits_no_cue(true);
    entry.mutable_catalog()->set_lineage(lineage_to_begin(context, restored));
    const as_run::Removals removals(entry, state);
    state.apply(entry);
    salvaged.moves = removals.moves(state);
    // A registry has served this file already, so the removals were entered then, and not now.
    const auto has_routes = [](const auto& each) { return each.second.has_routes(); };
    if (std::ranges::any_of(context.gleanings.all(), has_routes)) {
      salvaged.moves->removed.clear();
      salvaged.moves->unheard.clear();
    }
  }
  for (const ProcessId id : present(context.plant.processes)) {
    const Process& process = context.plant.processes[id];
    // Every disk may have gone back, which is a reason to recover. Only the nodes can show that none has.
    pb::Unadopted::Log own = end;
    own.set_whole(end.whole() && (restored != nullptr || context.evidence.of(id).era == context.era()));
    if (process.role == Role::node) state.await_adoption(process.name, own);
    // The log may have missed the end of a drain, and that router may now be the only way.
    const auto carries = [&](const Port& port) { return context.transit.paths().carries_media(port.link); };
    if (!end.whole() && process.role == Role::router && state.drains()->names.contains(process.name) &&
        std::ranges::any_of(process.ports, carries))
      state.lift_drain(process.name);
  }
  state.forget_last_salvos();
  return salvaged;
}

// Third parties' takes are on no timeline. A device may hold a near one already, and the rest of its salvo
// must then cut with it. Returns those salvos.
std::set<SalvoKey> cancel_relayed(const Context& context, State& state) {
  std::set<SalvoKey> handed_over;
  const History::Records records = state.freeze_records();
  for (std::size_t at = records.first(); at < records.end(); ++at) {
    const SalvoResult& salvo = records[at]->result;
    if (salvo.time <= context.time() ||
        std::ranges::count(salvo.routes, TakeState::relayed, &RouteResult::state) == 0)
      continue;
    if (is_handed_over(salvo, context.time())) {
      handed_over.insert(records[at]->key);
      continue;
    }
    pb::Entry entry = new_entry(context);
    entry.mutable_cancel()->set_key(records[at]->key);
    entry.mutable_cancel()->set_who("a restore");
    state.apply(entry);
  }
  return handed_over;
}

// A replica that has just come into service vouches for no frame whose flows should have been joined by then.
// It follows the salvos that are `spared`.
SalvoResult salvo_of(const Context& context, const State& state, const Restored& restored,
                     const std::set<SalvoKey>& spared) {
  PlantTime after = context.time() + kTimeToBeginEpoch + longest_prefetch(context.plant);
  for (const SalvoKey key : spared) after = std::max(after, state.history().record(key)->result.time);
  const Rate house = context.plant.house_rate;
  const FrameNumber frame = frame_at(after, house) + 1;
  return {.id = restore_id(context.time()),
          .outcome = Outcome::accepted,
          .frame = frame,
          .time = frame_start(frame, house),
          .who = restored.who,
          .asked = context.time()};
}

void restore_routes(const Context& context, State& state, const Restored& restored, const SalvoResult& salvo,
                    const std::set<SalvoKey>& spared) {
  for (const auto& [id, lock] : restored.overridden) state.note_override(salvo, {.destination = id}, *lock);
  for (const auto& [name, lock] : restored.overridden_third_parties)
    state.note_override(salvo, {.name = name}, lock);
  std::vector<RouteRequest> routes;
  for (const DestinationId id : present(context.plant.destinations)) {
    if (!restored.left.contains(id)) routes.push_back({id, restored.routes[id]});
  }
  pb::Unadopted::Restore restore;
  encode_heading({.result = salvo}, *restore.mutable_salvo());
  restore.set_overrides(restored.overrides);
  restore.set_has_settings(restored.settings.has_value());
  state.restore_routes(std::move(restore), std::move(routes), restored.left, spared);
}

// One that has both begun and ended since the backup would otherwise say that it was never taken.
Bookings with_those_over(Bookings restored, const Bookings& known, PlantTime now) {
  const auto has_started = [](const pb::Booking::Route& route) { return is_final(route.start()); };
  for (auto& [name, booking] : restored) {
    const auto same = known.find(name);
    if (same != known.end() && !is_open(*same->second) && same->second->start() == booking->start() &&
        end_of(*booking) <= now && std::ranges::none_of(booking->routes(), has_started))
      booking = same->second;
  }
  return restored;
}

void restore_locks(State& state, const Restored& restored) {
  std::vector<DestinationId> relocked;
  for (DestinationId id = 0; id < restored.routes.size(); ++id) {
    const auto lock = restored.locks->find(id);
    const bool is_locked = lock != restored.locks->end();
    if (!is_locked && !state.timeline(id).lock && !restored.seen_locks.contains(id)) continue;
    state.set_lock(id, is_locked ? lock->second : nullptr);
    relocked.push_back(id);
  }
  state.note_relocked(relocked);
  state.set_locks(restored.third_party_locks);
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

// A spare keeps its present stream for as long as it can: the restored one need only be there for the cut.
void date_input(const Context& context, const Restored& restored, PlantTime cut, const Settings& before,
                pb::Setting& input) {
  const SettingPtr old = find_setting(before.of(input.node()).by_key, input.key());
  if (!old || old->values().empty() || input.values().empty()) return;
  pb::Setting::Value& value = *input.mutable_values(0);
  if (tag_of(value.content()) == tag_of(old)) {
    value.set_asked(old->values(0).asked());
    value.set_begins(old->values(0).begins());
    return;
  }
  const Plant& plant = context.plant;
  Nanos lead{0};
  for (const DestinationId id : present(plant.destinations)) {
    for (const FlowId flow : restored.routes[id]) {
      if (!is_flow(flow) || !plant.flows[flow].spare || input_key(plant, flow) != input.key()) continue;
      const Destination& destination = plant.destinations[id];
      lead = std::max(
          lead, destination.link_offset + 2 * frame_period(destination.rate) + time_to_fill(context, flow));
    }
  }
  value.set_begins(epoch_ns(std::max(context.time(), cut - lead)));
  value.set_asked(value.begins());
}

void replace_settings(const Context& context, State& state, const Restored& restored, PlantTime cut) {
  const PlantTime now = context.time();
  state.skip_revision();
  Settings settings;
  for (pb::Setting setting : *restored.settings) {
    setting.set_revision(state.revision());
    if (is_input(setting)) date_input(context, restored, cut, state.settings(), setting);
    settings.put(std::move(setting));
  }
  for (const SettingPtr& old : state.settings().all()) {
    if (gives_version(*old)) date_sender(settings, *old, now, state.revision());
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

void note_lock(const Plant& plant, const State& state, DestinationId id, FrameNumber frame, Salvaged& held) {
  const Timeline& timeline = state.timeline(id);
  held.locks[id] = timeline.lock;
  Flows bound_for = timeline.base;
  bool is_switched = false;
  for (const Take& take : timeline.takes) {
    if (!take.closing && !take.yields && (take.immediate || is_wanted_at(take, frame)))
      overlay(bound_for, take.flows);
    is_switched = is_switched || bound_for != timeline.base;
  }
  if (!std::ranges::equal(bound_for, held.routes[id])) {
    held.in_doubt.insert(id);
  } else if (is_switched || state.may_be_ahead(plant.processes[plant.destinations[id].node].name)) {
    held.unconfirmed.insert(id);
  }
}

// What is lost or undone may have given an input's port to a later device, which nothing here would show.
void doubt_inputs(State& state, PlantTime now) {
  Settings settings = state.settings();
  for (const SettingPtr& stored : state.settings().all()) {
    if (!is_input(*stored)) continue;
    pb::Setting input = *stored;
    for (pb::Setting::Value& value : *input.mutable_values()) value.set_doubted(true);
    settings.put(std::move(input));
  }
  state.set_settings(std::move(settings), now);
}

// A restore cancels a take that has missed, where a recovery gives it a new frame.
Salvaged wanted_routes(const Context& context, const State& state, bool restoring) {
  Salvaged held{.third_party_locks = *state.third_party_locks(), .settings = state.settings().all()};
  for (DestinationId id = 0; id < context.plant.destinations.size(); ++id) {
    Timeline timeline = state.timeline(id);
    const FrameNumber frame = first_due(context.plant.destinations[id], context.time()) - 1;
    const auto has_missed = [&](const Take& take) {
      return restoring &&
             context.evidence.takes().has_yet_to_cut(context.plant, id, take, take.frame <= frame);
    };
    auto& takes = timeline.takes;
    takes.erase(std::remove_if(takes.begin(), takes.end(), has_missed), takes.end());
    const Flows flows = wanted_at(timeline, frame);
    held.routes.emplace_back(flows.begin(), flows.end());
    if (timeline.lock) note_lock(context.plant, state, id, frame, held);
  }
  return held;
}

}  // namespace

Salvaged held_routes(Context& context, const Restored* restored, bool preview) {
  const bool needs_no_node = lacks_nothing(context) && context.state.unadopted().empty();
  // Salvage copies the whole state, which a replica that is taking salvos has no time for.
  if (needs_no_node && (preview || context.log->unapplied().empty()))
    return wanted_routes(context, context.state, restored != nullptr);
  auto [state, sittings, moves, lamps] = salvage(context, restored);
  if (needs_no_node) return wanted_routes(context, state, restored != nullptr);
  const Timelines own = state.freeze_timelines();
  const Revision last = state.revision();
  for (const auto& [node, of] : context.gleanings.all()) {
    if (!of.holdings || !state.unadopted().contains(context.plant.processes[node].name)) continue;
    pb::Entry entry = new_entry(context);
    *entry.mutable_adopt() =
        adoption_of(context.plant, state, sittings, node,
                    state.unadopted().at(context.plant.processes[node].name), *of.holdings);
    state.apply(entry);
  }
  Salvaged held = wanted_routes(context, state, restored != nullptr);
  for (const auto& [id, lock] : held.locks) {
    if (!own[id]->lock || own[id]->lock->since() != lock->since()) held.adopted_locks.push_back(id);
  }
  const History::Records& records = state.history().records();
  for (std::size_t at = records.first(); at < records.end(); ++at) {
    if (records[at]->entry > last && records[at]->result.time > context.time())
      held.adopted_salvos.push_back(records[at]->result);
  }
  return held;
}

log::Epoch start_epoch(Context& context, as_run::Recorder& recorder, const Restored* restored,
                       log::Beginning beginning) {
  auto [state, sittings, moves, lamps] = salvage(context, restored);
  if (moves) recorder.expect_moves(std::move(*moves));
  if (restored != nullptr) {
    const std::set<SalvoKey> spared = cancel_relayed(context, state);
    const SalvoResult salvo = salvo_of(context, state, *restored, spared);
    if (restored->library) state.restore_library(*restored->library);
    if (restored->bookings)
      state.set_bookings(with_those_over(*restored->bookings, *state.bookings(), context.time()));
    state.set_numbered(with_later_names(restored->numbered, *state.numbered()));
    if (restored->settings) replace_settings(context, state, *restored, salvo.time);
    restore_routes(context, state, *restored, salvo, spared);
    if (restored->locks) restore_locks(state, *restored);
  }
  doubt_inputs(state, context.time());
  for (const auto& [process, of] : context.gleanings.all()) {
    // One that dials in is trusted with no say in who may switch.
    if (of.holdings && !context.plant.processes[process].dials)
      state.restore_users(of.holdings->users(), context.time());
  }
  state.restore_users(restored != nullptr ? restored->users : pb::Users(), context.time());

  // An empty disk knows no earlier epoch, and a node that does may be out of reach; the time exceeds both.
  auto at_least = static_cast<log::Epoch>(context.time().time_since_epoch() / 1s);
  for (const LatestReport& said : context.evidence.all()) at_least = std::max(at_least, said.era.epoch + 1);
  for (const auto& [process, of] : context.gleanings.all()) at_least = std::max(at_least, of.asked_epoch + 1);
  std::vector<std::string> pieces = pieces_of(state.snapshot());
  if (context.annex != nullptr) std::ranges::move(context.annex->salvage(state), std::back_inserter(pieces));
  std::ranges::move(lamps.pieces(), std::back_inserter(pieces));
  pieces.push_back(sittings.piece());
  return context.log->start_epoch(context.now, at_least, std::move(pieces), beginning);
}

bool no_node_hears(const Context& context, ProcessId replica) {
  return std::ranges::all_of(present(context.plant.processes), [&](ProcessId id) {
    return context.plant.processes[id].role != Role::node ||
           (context.evidence.age(id) <= timing::kContact &&
            std::ranges::count(context.evidence.of(id).unanswering, replica) != 0);
  });
}

}  // namespace fabric::registry
