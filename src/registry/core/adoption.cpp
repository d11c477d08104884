#include "registry/core/adoption.h"

#include "control/codec.h"
#include "registry/state/soundness.h"

namespace fabric::registry {
namespace {

// Which of a node's timelines and settings are later than the log that was recovered.
class Lead {
 public:
  Lead(const pb::Unadopted& node, const Sittings& sittings, const pb::Holdings& held) : log_(&node.logs(0)) {
    const Era era = decode(held.era());
    for (const pb::Unadopted::Log& each : node.logs()) {
      if (each.era().epoch() <= era.epoch && each.era().epoch() > log_->era().epoch()) log_ = &each;
    }
    same_era_ = era == decode(log_->era());
    // Replicas that came back from old disks have given their terms and revisions out a second time.
    const bool has_forked = held.revision() <= log_->revision()
                                ? sittings.has_lost(held.revision(), held.sitting())
                                : held.sitting() < sittings.of(log_->revision());
    in_all_ = same_era_ ? has_forked : shuns(era, decode(log_->era()));
  }

  Revision recovered() const { return log_->revision(); }
  bool is_in_all() const { return in_all_; }  // the node has followed another history

  // As in an election, the term counts first. A replica that had applied an entry of a later term than the
  // log's last had all that the log had committed, and the rest of the log never was.
  bool covers(const auto& item) const {
    return in_all_ ||
           (same_era_ && std::pair(item.term(), item.revision()) > std::pair(log_->term(), log_->revision()));
  }

 private:
  const pb::Unadopted::Log* log_;
  bool same_era_ = false;
  bool in_all_ = false;
};

// Sources may have been removed while the node was away.
void leave_out_removed(const Plant& plant, pb::Timeline& timeline) {
  const auto replace = [&](WireFlows& flows, FlowId with) {
    for (std::uint32_t& wire : flows) {
      if (const FlowId flow = decode_flow(wire); is_flow(flow) && plant.flows[flow].removed)
        wire = encode_flow(with);
    }
  };
  replace(*timeline.mutable_base(), kNoFlow);
  for (pb::Take& take : *timeline.mutable_takes()) replace(*take.mutable_flows(), kKeepFlow);
}

// A timeline of an edition that was lost may not fit.
bool fits_node(const Plant& plant, ProcessId node, const pb::Timeline& timeline) {
  if (timeline.destination() >= plant.destinations.size()) return false;
  const Destination& destination = plant.destinations[timeline.destination()];
  return destination.node == node && !destination.removed &&
         fits(decode(timeline), destination.levels.size(), plant.flows.size());
}

// A restore has replaced all others: those of the destinations that it leaves as they play.
std::set<std::string> keys_left(const Plant& plant, const pb::Unadopted::Restore& restore,
                                const pb::AdoptEntry& entry) {
  std::set<std::string> keys;
  for (const pb::Timeline& timeline : entry.timelines()) {
    if ((!timeline.has_lock() || restore.overrides()) &&
        !std::ranges::binary_search(restore.left(), timeline.destination()))
      continue;
    const Destination& destination = plant.destinations[timeline.destination()];
    for (const Level& level : destination.levels)
      keys.insert(setting_key::receiver(destination.name, level.name));
    for (const FlowId flow :
         wanted_at(decode(timeline), first_due(destination, decode_time(restore.salvo().result().asked())))) {
      if (is_flow(flow) && plant.flows[flow].spare) keys.insert(input_key(plant, flow));
    }
  }
  return keys;
}

void add_settings(const Plant& plant, const State& state, const Lead& lead, const pb::Holdings& held,
                  const pb::Unadopted::Restore& restore, pb::AdoptEntry& entry) {
  const SettingsByKey& stored = state.settings().of(entry.node()).by_key;
  std::map<std::string, pb::Setting> later;
  for (const auto& [key, setting] : stored) {
    if (lead.is_in_all()) later[key] = {};  // unless the node has it
  }
  for (const pb::Setting& setting : held.settings()) {
    if (lead.covers(setting)) later[setting.key()] = setting;
  }
  const bool is_restored = restore.has_settings() && restore.salvo().entry() > lead.recovered();
  const std::set<std::string> left = is_restored ? keys_left(plant, restore, entry) : std::set<std::string>();
  for (auto& [key, setting] : later) {
    const SettingPtr own = find_setting(stored, key);
    const bool is_changed_since =
        own && own->revision() > (is_restored ? restore.salvo().entry() : lead.recovered());
    if (is_changed_since || (is_restored && !left.contains(key))) continue;
    setting.set_node(entry.node());
    setting.set_key(key);
    setting.clear_term();
    *entry.add_settings() = std::move(setting);
  }
}

void add_headings(const State& state, const pb::Holdings& held, pb::AdoptEntry& entry) {
  std::set<SalvoKey> keys;
  for (const pb::Timeline& timeline : entry.timelines()) {
    for (const pb::Take& take : timeline.takes()) keys.insert(take.key());
  }
  for (const pb::Setting& setting : entry.settings()) {
    for (const pb::Setting::Value& value : setting.values()) {
      if (!state.history().knows(value.salvo())) keys.insert(value.salvo());
    }
  }
  for (const pb::Heading& heading : held.salvos()) {
    pb::Record record;
    if (keys.contains(heading.key()) && record.ParseFromString(heading.record()))
      *entry.add_salvos() = std::move(record);
  }
  std::stable_sort(entry.mutable_salvos()->pointer_begin(), entry.mutable_salvos()->pointer_end(),
                   [](const pb::Record* a, const pb::Record* b) { return a->entry() < b->entry(); });
}

// The entry of each, by when it was asked for.
std::map<PlantTime, Revision> locks_on_record(const State& state) {
  std::map<PlantTime, Revision> locks;
  const History::Records& records = state.history().records();
  for (std::size_t i = records.first(); i < records.end(); ++i) {
    if (records[i]->result.verb == Verb::lock) locks[records[i]->result.asked] = records[i]->entry;
  }
  return locks;
}

}  // namespace

const pb::Holdings* holdings_to_adopt(const Context& context, ProcessId node) {
  const auto found = context.gleanings.all().find(node);
  if (found == context.gleanings.all().end() || !found->second.is_current()) return nullptr;
  const pb::Holdings& held = *found->second.holdings;
  return held.asked_epoch() == context.log->epoch() && !context.is_estranged(node) ? &held : nullptr;
}

Journaled judge_journal(const Context& context, ProcessId node, const pb::Report& report) {
  const pb::Position& held = report.journaled();
  const Era era = decode(held.era());
  if (!report.has_journaled() || era.lineage != context.era().lineage) return Journaled::known;
  const bool has_forked = context.sittings.has_lost(held.revision(), held.sitting());
  if (era.epoch > context.era().epoch || (era == context.era() && has_forked)) return Journaled::lost;
  if (era == context.era()) {
    const bool is_ahead =
        held.revision() > context.state.revision() || held.sitting() > context.sittings.last();
    return is_ahead ? Journaled::ahead : Journaled::known;
  }
  const auto unadopted = context.state.unadopted().find(context.plant.processes[node].name);
  if (unadopted == context.state.unadopted().end()) return Journaled::known;
  const auto lacked_it = [&](const pb::Unadopted::Log& recovered) {
    return decode(recovered.era()) == era && (has_forked || held.revision() > recovered.revision());
  };
  return std::ranges::any_of(unadopted->second.logs(), lacked_it) ? Journaled::lost : Journaled::known;
}

pb::Unadopted::Log end_of_log(const Context& context, const State& state) {
  pb::Unadopted::Log end;
  // An empty log is behind every node, whatever epoch it has heard of.
  encode(Era{state.lineage(), state.revision() == 0 ? 0 : context.log->epoch()}, *end.mutable_era());
  end.set_term(context.log->status().last_term);
  end.set_revision(state.revision());
  return end;
}

pb::AdoptEntry adoption_of(const Plant& plant, const State& state, const Sittings& sittings, ProcessId node,
                           const pb::Unadopted& since, const pb::Holdings& held) {
  pb::AdoptEntry entry;
  entry.set_node(plant.processes[node].name);
  const Lead lead(since, sittings, held);
  entry.set_recovered(lead.recovered());
  entry.set_judged_at(state.revision());
  entry.set_spares_resends(true);
  entry.set_dates_locks(true);
  entry.set_heeds_set_back(true);
  entry.set_stops_rejected(true);
  entry.set_redates_salvos(true);
  entry.set_notes_copied(true);
  // Dates tell only once a lock's record has gone, since the time may have gone back.
  std::optional<std::map<PlantTime, Revision>> locks;
  const auto is_in_later_sitting = [&](PlantTime asked) {
    if (!locks) locks = locks_on_record(state);
    const auto found = locks->find(asked);
    return found != locks->end() ? sittings.of(found->second) > held.sitting()
                                 : sittings.has_opened_between(held.sitting(), asked);
  };
  for (const pb::Timeline& timeline : held.timelines()) {
    if (!lead.covers(timeline) || !fits_node(plant, node, timeline)) continue;
    leave_out_removed(plant, *entry.add_timelines() = timeline);
    // A registry that has gone back takes locks until it hears the node, though it gives it none.
    const auto& lock = state.timeline(timeline.destination()).lock;
    if (lead.is_in_all() && lock && is_in_later_sitting(decode_time(lock->since())))
      entry.add_relocked(timeline.destination());
  }
  for (const pb::NewFrame& each : held.new_frames()) {
    if (each.destination() < state.destinations() &&
        std::ranges::count(state.timeline(each.destination()).takes, each.key(), &Take::key) != 0)
      *entry.add_new_frames() = each;
  }
  add_settings(plant, state, lead, held, since.restore(), entry);
  add_headings(state, held, entry);
  return entry;
}

Nanos longest_prefetch(const Plant& plant) {
  Nanos link_offset{0};
  for (const DestinationId id : present(plant.destinations))
    link_offset = std::max(link_offset, plant.destinations[id].link_offset);
  return timing::prefetch(link_offset);
}

}  // namespace fabric::registry
