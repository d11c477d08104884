// What a forced recovery or a restore does to the state, and the entry that then adopts each node.
#include "control/codec.h"
#include "control/digest.h"
#include "control/input_stream.h"
#include "registry/state/heading.h"
#include "registry/state/relocks.h"
#include "registry/state/state.h"

namespace fabric::registry {

// One that was never adopted after the last recovery may still be ahead of that log, or else of this one.
void State::await_adoption(const std::string& node, const pb::Unadopted::Log& recovered) {
  pb::Unadopted& noted = unadopted_[node];
  noted.set_node(node);
  *noted.add_logs() = recovered;
  if (noted.has_restore()) noted.mutable_restore()->set_unsent(false);  // lost entries may have sent it
}

bool State::may_be_ahead(const std::string& node) const {
  const auto found = unadopted_.find(node);
  return found != unadopted_.end() && !std::ranges::all_of(found->second.logs(), &pb::Unadopted::Log::whole);
}

// The node's own lock must not replace one that has been made or lifted since the recovery.
void State::note_relocked(std::span<const DestinationId> destinations) {
  if (unadopted_.empty()) return;
  std::map<pb::Unadopted*, std::set<DestinationId>> by_node;
  for (const DestinationId id : destinations) {
    if (pb::Unadopted* node = unadopted_of(id)) by_node[node].insert(id);
  }
  for (auto& [node, relocked] : by_node) {
    relocked.insert(node->relocked().begin(), node->relocked().end());
    node->mutable_relocked()->Assign(relocked.begin(), relocked.end());
  }
}

// Any of them may hold the salvo. The first cancel is the one that could be in time.
void State::keep_for_unadopted(const pb::CancelEntry& cancel) {
  if (cancel.kept_since() == 0) return;
  for (auto& [name, node] : unadopted_) {
    if (std::ranges::count(node.cancels(), cancel.key(), &pb::CancelEntry::key) == 0)
      *node.add_cancels() = cancel;
  }
}

pb::Unadopted* State::unadopted_of(DestinationId id) {
  const std::uint32_t node = catalog().destinations(static_cast<int>(id)).node();
  if (std::cmp_greater_equal(node, catalog().processes_size())) return nullptr;
  const auto found = unadopted_.find(catalog().processes(static_cast<int>(node)));
  return found == unadopted_.end() ? nullptr : &found->second;
}

// It gets a revision of its own, by which timelines find it.
Record& State::put_heading(const pb::Record& heading) {
  const SalvoKey key = digest(heading.result().id());
  if (!history_.record(key)) {
    Record record{key, heading.content(), ++revision_, decode_heading(heading)};
    record.lost_entry = heading.entry();
    history_.put(std::move(record), false);
  }
  return *history_.edit(key);
}

// A leader that was lost may have logged its own version of a salvo, which was never committed. The resend
// was, and that is the one that nodes hold.
void State::redate(Record& record, const pb::Result& held) const {
  SalvoResult& salvo = record.result;
  if (epoch_ns(salvo.time) == held.time()) return;
  salvo.frame = decode_frame(held.frame());
  salvo.time = decode_time(held.time());
  salvo.asked = decode_time(held.asked());
  for (RouteResult& route : salvo.routes) {
    if (route.destination == kNoDestination || route.state == TakeState::rejected) continue;
    const FrameNumber first = schedule_.first_due(route.destination, salvo.time);
    if (!route.rescheduled) route.frame = first;
    route.rescheduled = route.frame != first;
  }
}

void State::note_lost_takes(const pb::Record& heading, bool notes_copied) {
  const SalvoKey key = digest(heading.result().id());
  const auto known = history_.record(key);
  if (known && !notes_copied) return;
  for (int place = 0; place < heading.needed_size(); ++place) {
    const DestinationId id = heading.needed(place) - 1;
    pb::Unadopted* node = id < destinations() ? unadopted_of(id) : nullptr;
    const bool is_lost =
        !known || (place < std::ssize(known->result.routes) && is_blank(known->result.routes[place]));
    const auto is_it = [&](const pb::Unadopted::LostTake& take) {
      return take.key() == key && take.destination() == id;
    };
    if (node == nullptr || !is_lost || (known && std::ranges::any_of(node->takes(), is_it))) continue;
    pb::Unadopted::LostTake& take = *node->add_takes();
    take.set_key(key);
    take.set_destination(id);
    take.set_route(place);
  }
}

// The lost takes whose destinations have been locked since the recovery.
LostTakes State::locked_out() const {
  LostTakes found;
  for (const auto& [name, node] : unadopted_) {
    for (const pb::Unadopted::LostTake& take : node.takes()) {
      const auto salvo = history_.record(take.key());
      if (!salvo || !std::ranges::binary_search(node.relocked(), take.destination())) continue;
      const pb::Lock* lock = first_lock_after(node, take.destination(), salvo->result.asked);
      if (lock == nullptr) lock = timeline(take.destination()).lock.get();
      if (lock != nullptr) *found.emplace_back(take).mutable_lock() = *lock;
    }
  }
  return found;
}

void State::restore_routes(pb::Unadopted::Restore restore, std::vector<RouteRequest> routes,
                           const std::set<DestinationId>& left, const std::set<SalvoKey>& spared) {
  const Record& salvo = put_heading(restore.salvo());
  restore.mutable_salvo()->set_entry(salvo.entry);
  const TagsByKey inputs = input_tags();
  Changed tagged;
  tag_routes(inputs, tagged);
  const TagsByFlow streams = by_flow(inputs, catalog());
  for (RouteRequest& route : routes) fill_in(route.tags, {route.flows.begin(), route.flows.end()}, streams);
  takes().restore(salvo.key, routes, spared);
  history_.note_last(salvo);
  restore.set_unsent(true);
  for (auto& [name, node] : unadopted_) {
    const bool had_settings = node.restore().has_settings();
    *node.mutable_restore() = restore;
    node.mutable_restore()->set_has_settings(had_settings || restore.has_settings());
  }
  for (const DestinationId id : left) {
    if (pb::Unadopted* node = unadopted_of(id)) node->mutable_restore()->add_left(id);
  }
}

std::shared_ptr<const Record> State::unsent_restore() const {
  for (const auto& [name, node] : unadopted_) {
    if (node.restore().unsent()) return history_.record(digest(node.restore().salvo().result().id()));
  }
  return nullptr;
}

// A spare input that the restore changes keeps its stream until as long before the cut as it was to.
void State::put_off_inputs(PlantTime restored, Nanos delay) {
  for (const SettingPtr& old : settings_.all()) {
    if (!is_input(*old) || old->values().empty() || old->values(0).begins() < epoch_ns(restored)) continue;
    pb::Setting input = *old;
    pb::Setting::Value& value = *input.mutable_values(0);
    value.set_begins(epoch_ns(decode_time(value.begins()) + delay));
    value.set_asked(value.begins());
    settings_.put(std::move(input));
  }
}

Changed State::send_restore(const pb::AdoptEntry& entry) {
  const auto salvo = unsent_restore();
  if (!salvo) return {};
  for (auto& [name, node] : unadopted_) {
    if (node.has_restore()) node.mutable_restore()->set_unsent(false);
  }
  const PlantTime time = decode_time(entry.restore_time());
  if (time <= salvo->result.time) return {};
  put_off_inputs(salvo->result.asked, time - salvo->result.time);
  return takes().put_off(salvo->key, decode_frame(entry.restore_frame()), time);
}

Changed State::apply_adoption(const pb::AdoptEntry& entry, PlantTime made) {
  note_relocked({entry.relocked().data(), static_cast<std::size_t>(entry.relocked_size())});
  Changed put_off;
  pb::Unadopted node;
  if (entry.estranged()) {
    *node.mutable_relocked() = entry.relocked();
    std::sort(node.mutable_relocked()->begin(), node.mutable_relocked()->end());
  } else {
    put_off = send_restore(entry);
    auto found = unadopted_.extract(entry.node());
    if (!found) return put_off;
    node = std::move(found.mapped());
  }
  if (node.restore().salvo().entry() <= entry.recovered()) node.clear_restore();  // the node has had that
  for (const pb::Record& heading : entry.salvos()) note_lost_takes(heading, entry.notes_copied());
  for (const pb::Record& heading : entry.salvos()) {
    Record& record = put_heading(heading);
    if (entry.redates_salvos() && record.entry <= entry.recovered()) redate(record, heading.result());
  }
  if (node.has_restore() && !entry.timelines().empty()) put_heading(node.restore().salvo());
  if (!entry.settings().empty()) {
    Settings settings = settings_;
    for (pb::Setting setting : entry.settings()) {
      const SettingPtr own = find_setting(settings.of(entry.node()).by_key, setting.key());
      setting.set_revision(revision_);
      if (!own || own->revision() <= entry.judged_at()) settings.put(std::move(setting));
    }
    set_settings(std::move(settings), made);
  }
  for (const pb::Timeline& held : entry.timelines()) {
    if (held.has_lock()) judge_relocks(node, held);
  }
  Changed changed = takes().adopt(entry, node, locked_out(), made);
  if (node.restore().overrides()) note_unseen_overrides(node, changed);
  for (pb::CancelEntry& cancel : *node.mutable_cancels()) {
    const auto is_its_salvo = [&](const pb::Record& each) {
      return digest(each.result().id()) == cancel.key();
    };
    const auto held = std::ranges::find_if(entry.salvos(), is_its_salvo);
    if (held == entry.salvos().end()) continue;
    cancel.set_near(held->result().time() <= cancel.kept_since());  // then what has cut stands
    std::ranges::copy(takes().cancel(cancel), std::back_inserter(changed));
  }
  changed.insert(changed.end(), put_off.begin(), put_off.end());
  std::ranges::sort(changed);
  changed.erase(std::unique(changed.begin(), changed.end()), changed.end());
  return changed;
}

// Of locks that only the node knew when the restore was made.
void State::note_unseen_overrides(const pb::Unadopted& node, std::span<const DestinationId> adopted) {
  const SalvoKey restore = digest(node.restore().salvo().result().id());
  for (const DestinationId id : adopted) {
    if (timeline(id).lock && !std::ranges::binary_search(node.relocked(), id) &&
        std::ranges::count(timeline(id).takes, restore, &Take::key) != 0)
      note_override(history_.record(restore)->result, {.destination = id}, *timeline(id).lock);
  }
}

}  // namespace fabric::registry
