// What a node writes in its journal, and how it starts from that.
#include "control/codec.h"
#include "node/agent/agent.h"

namespace fabric {

void Agent::open_journal(JournalDisk disk) {
  for (const pb::Blemish& run : journal_.open(std::move(disk), *plant_)) blemishes_.recall(run);
}

// Encoding is all that this thread does for the disk, and it does no more of that at a time than of parsing.
bool Agent::fill_journal(Journal::Changes& changes, pb::JournalEntry& entry) {
  constexpr std::size_t kMostTakes = 2'000;
  std::vector<SalvoKey> salvos;
  while (!changes.timelines.empty() && salvos.size() + entry.timelines_size() < kMostTakes) {
    const DestinationId id = changes.timelines.extract(changes.timelines.begin()).value();
    if (!is_mine(id) || plant_->destinations[id].removed) continue;
    encode(id, crosspoint(id).timeline(), *entry.add_timelines());
    for (const Take& take : crosspoint(id).timeline().takes) salvos.push_back(take.key);
  }
  for (const std::string& key : std::exchange(changes.settings, {})) {
    const pb::Setting& setting = *entry.add_settings() = *settings_.at(key);
    for (const pb::Setting::Value& value : setting.values()) salvos.push_back(value.salvo());
  }
  headings_.write(std::move(salvos), *entry.mutable_salvos());
  if (!plant_->edition.digests.empty()) entry.set_edition(plant_->edition.digests.back());
  const bool is_whole = changes.timelines.empty() && revision_ > 0;
  const bool has_moved = is_whole && std::exchange(changes.written_through, revision_) != revision_;
  if (has_moved) {
    encode(era_, *entry.mutable_position()->mutable_era());
    entry.mutable_position()->set_revision(revision_);
    entry.mutable_position()->set_sitting(sitting_);
  }
  return blemishes_.write_news(entry) || has_moved || entry.timelines_size() + entry.settings_size() > 0;
}

// It is then as it was before it stopped, so the registry finds it estranged, and copies what it holds.
void Agent::resume_from_journal(LocalTime now, const pb::Grant& grant) {
  const pb::JournalEntry& recalled = journal_.recalled();
  if (!dated_ || !clock_.locked()) return;
  pb::Push push;
  *push.mutable_era() = recalled.position().era();
  push.set_revision(recalled.position().revision());
  push.set_sitting(recalled.position().sitting());
  for (pb::Timeline each : recalled.timelines()) {
    const DestinationId id = each.destination();
    const auto is_sound_take = [&](const pb::Take& take) { return is_sound(id, decode_flows(take.flows())); };
    // An edition may have removed it or its source since.
    if (!is_mine(id) || plant_->destinations[id].removed || !is_sound(id, decode_flows(each.base())) ||
        !std::ranges::all_of(each.takes(), is_sound_take))
      continue;
    // It has been locked since, by a registry that knew of no take to stop.
    if (!each.has_lock() && std::ranges::count(grant.locked(), id) != 0) {
      for (pb::Take& take : *each.mutable_takes()) take.set_closing(true);
    }
    push.add_timelines(each.SerializeAsString());
    push.set_term(std::max(push.term(), each.term()));
  }
  *push.mutable_settings() = recalled.settings();
  *push.mutable_salvos() = recalled.salvos();
  pushes_.add(self_, std::move(push));
  take_in_pushes(now);
  hurry_report({});
}

}  // namespace fabric
