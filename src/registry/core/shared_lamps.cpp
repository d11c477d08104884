#include "registry/core/shared_lamps.h"

#include "registry/core/timing.h"

namespace fabric::registry {
namespace {

// Nothing if no mixer could put its lamps out again.
std::optional<SourceId> tallied_source(const Plant& plant, const std::string& name) {
  const auto found = plant.source_ids.find(name);
  if (!plant.panels || !plant.panels->tally_port || found == plant.source_ids.end()) return std::nullopt;
  return plant.sources[found->second].removed ? std::nullopt : std::optional(found->second);
}

}  // namespace

bool SharedLamps::hear_mixer(const SourceLamps& said) {
  const PlantTime now = context_.knows_time() ? context_.time() : PlantTime{};
  pb::Control message;
  for (const auto& [source, lamps] : said) {
    // It is later than all that this replica knows of, whatever the clocks say.
    const PlantTime latest = std::max(heard_.contains(source) ? heard_[source].said : PlantTime{},
                                      context_.stored_lamps.of(context_.plant.sources[source].name).said);
    if (keep(source, {std::max(now, latest + 1ns), lamps.bits})) add(source, message);
    if (!caught_up_) heard_early_.insert(source);
  }
  tell_replicas(message);
  return message.has_lamps();
}

bool SharedLamps::hear_replica(const pb::Lamps& message) {
  bool changed = false;
  for (const pb::Lamps::Lamp& lamp : message.lamps()) {
    if (lamp.source() >= context_.plant.sources.size()) continue;
    changed |= keep(lamp.source(),
                    {decode_time(lamp.said()), static_cast<std::uint8_t>(lamp.colours() & Lamps::kMask)});
  }
  return changed;
}

void SharedLamps::note_change() {
  lit_.reset();
  all_stored_ = false;
}

void SharedLamps::poll(const Leader& leader) {
  if (!caught_up_ && context_.in_service()) catch_up();
  if (!all_stored_ && !storing_ && context_.steady() >= next_store_ && leader.active()) store();
  if (heard_.empty() || context_.steady() < next_repeat_) return;
  next_repeat_ = context_.steady() + timing::kLampsRepeat;
  pb::Control message;
  for (const auto& [source, saying] : heard_) add(source, message);
  tell_replicas(message);
}

std::shared_ptr<const SourceLamps> SharedLamps::lit() {
  if (lit_) return lit_;
  SourceLamps lit;
  for (const auto& [source, saying] : heard_) lit[source] = {saying.bits};
  for (const auto& [name, stored] : context_.stored_lamps.all()) {
    const std::optional<SourceId> source = tallied_source(context_.plant, name);
    if (caught_up_ && source && (!heard_.contains(*source) || heard_[*source] < stored))
      lit[*source] = {.bits = stored.bits, .remembered = true};
  }
  std::erase_if(lit, [](const auto& each) { return each.second.bits == 0; });
  return lit_ = std::make_shared<const SourceLamps>(std::move(lit));
}

bool SharedLamps::keep(SourceId source, LampSaying saying) {
  const auto [held, is_first] = heard_.try_emplace(source, saying);
  if (!is_first) {
    if (saying <= held->second) return false;
    const LampSaying was = std::exchange(held->second, saying);
    const bool was_shown = was >= context_.stored_lamps.of(context_.plant.sources[source].name);
    if (was_shown && was.bits == saying.bits) return false;
  }
  note_change();
  return true;
}

// What the mixer has said since this replica started is later than anything from before, though the replica
// may not have known the time then, or the time may have gone back.
void SharedLamps::catch_up() {
  caught_up_ = true;
  const PlantTime started = context_.time() - context_.evidence.clock().uptime();
  for (const SourceId source : std::exchange(heard_early_, {})) {
    const PlantTime stored = context_.stored_lamps.of(context_.plant.sources[source].name).said;
    if (stored < started || stored > context_.time())
      heard_[source].said = std::max(heard_[source].said, stored + 1ns);
  }
  next_repeat_ = context_.steady();
  note_change();
}

// It goes past Proposals, so that nothing waits for it and no take is timed by it.
void SharedLamps::store() {
  // By when each was last stored, so that lamps which flicker cannot keep the others out.
  std::multimap<PlantTime, std::pair<const std::string*, LampSaying>> due;
  for (const auto& [source, saying] : heard_) {
    const std::string& name = context_.plant.sources[source].name;
    const LampSaying stored = context_.stored_lamps.of(name);
    if (saying > stored && saying.bits != stored.bits && tallied_source(context_.plant, name) == source)
      due.insert({stored.said, {&name, saying}});
  }
  // A source that comes back does not bring its old lamps.
  for (const auto& [name, stored] : context_.stored_lamps.all()) {
    if (stored.bits != 0 && !tallied_source(context_.plant, name))
      due.insert({stored.said, {&name, {stored.said + 1ns}}});
  }
  all_stored_ = due.empty();
  if (all_stored_) return;

  pb::Entry entry;
  entry.set_format(kStoredFormat);
  for (const auto& [since, lamp] : due) {
    if (entry.lamps().lamps_size() == StoredLamps::kMostAtOnce) break;
    StoredLamps::add(*lamp.first, lamp.second, *entry.mutable_lamps());
  }
  next_store_ = context_.steady() + timing::kBetweenLampEntries;
  const auto on_fate = [this](LocalTime, log::Fate) { storing_ = false; };
  storing_ = context_.log->propose(context_.now, entry.SerializeAsString(), on_fate).has_value();
}

void SharedLamps::add(SourceId source, pb::Control& message) const {
  pb::Lamps::Lamp& lamp = *message.mutable_lamps()->add_lamps();
  lamp.set_source(source);
  lamp.set_colours(heard_.at(source).bits);
  lamp.set_said(epoch_ns(heard_.at(source).said));
}

void SharedLamps::tell_replicas(pb::Control& message) const {
  for (const ProcessId replica : context_.plant.replicas) {
    if (replica != context_.self && message.has_lamps()) context_.channel.send(replica, message);
  }
}

}  // namespace fabric::registry
