#include "plant/link_offsets.h"

#include "plant/edition.pb.h"
#include "plant/offset_need.h"
#include "plant/stored_offsets.h"

namespace fabric {
namespace {

// A file may state no delay, so "auto" starts with enough for a link halfway round the world.
constexpr Nanos kUnmeasuredOffset = 250ms;
constexpr Nanos kLeastSpare = 10ms;  // about a slot
constexpr Nanos kAutoStep = 5ms;     // so that neighbours with nearly the same need get the same offset

// For the change to be stored, through a failover if need be, and for every process and status reader to have
// it. A large plant's edition takes longer to judge and to build.
constexpr Nanos kLeastNotice = 2s;
constexpr Nanos kNoticeForADestination = 150us;

std::vector<OffsetChange> with_change(const Destination& destination, Nanos offset, PlantTime from) {
  const OutputTimes times = destination.times();
  const FrameNumber frame = times.first_due(from);
  std::vector<OffsetChange> changes(times.changes.begin(), times.changes.end());
  std::erase_if(changes, [&](const OffsetChange& change) { return change.frame >= frame; });
  changes.push_back({frame, times.offset_of(frame - 1), offset});
  return changes;
}

// One that replaces another of its name has a new ring, so it starts at once where that one was to settle.
Destination as_it_starts(const Plant& running, Destination added) {
  const auto replaced = running.destination_ids.find(added.name);
  if (replaced == running.destination_ids.end()) return added;
  const Destination& was = running.destinations[replaced->second];
  if (was.stated_offset == added.stated_offset) added.link_offset = was.link_offset;
  return added;
}

}  // namespace

// With some to spare, so that figures which wander do not move it, and a rare stall costs no frame.
Nanos auto_offset_for(Nanos need) {
  const Nanos enough = need + std::max(need / 10, kLeastSpare);
  return std::min(kAutoStep * scale_ceil(enough.count(), 1, kAutoStep.count()), kLongestLinkOffset);
}

void start_auto_offsets(Plant& file) {
  if (std::ranges::none_of(file.destinations, &Destination::has_auto_offset)) return;
  OffsetNeeds needs(file, Paths(file));
  for (Destination& destination : file.destinations.edit()) {
    if (!destination.has_auto_offset()) continue;
    destination.link_offset =
        std::max(kUnmeasuredOffset, auto_offset_for(needs.of_reach(destination).link_offset));
  }
}

Nanos offset_notice(const Plant& plant) {
  return kLeastNotice + kNoticeForADestination * std::ssize(plant.destinations);
}

void write_offsets(const Plant& running, const Plant& file, const Numbering& numbering,
                   const AskedOffsets& asked, pb::EditionRecord& record) {
  const PlantTime from = PlantTime{Nanos{record.made()}} + offset_notice(running);
  std::map<std::pair<Nanos, std::vector<OffsetChange>>, std::vector<DestinationId>> alike;
  for (std::size_t at = 0; at < file.destinations.size(); ++at) {
    const Destination& given = file.destinations[at];
    const DestinationId id = numbering.destinations.of[at];
    std::optional<Destination> added;
    if (id >= running.destinations.size()) added = as_it_starts(running, given);
    const Destination& was = added ? *added : running.destinations[id];
    const bool restated = !given.has_auto_offset() && given.stated_offset != was.stated_offset;
    const Nanos offset = asked.contains(id) ? asked.at(id) : (restated ? given : was).link_offset;
    std::vector<OffsetChange> changes(was.offset_changes.begin(), was.offset_changes.end());
    if (offset != was.link_offset) changes = with_change(was, offset, from);
    if (!changes.empty() || given.has_auto_offset() || offset != given.link_offset)
      alike[{offset, std::move(changes)}].push_back(id);
  }
  for (const auto& [offsets, destinations] : alike) {
    pb::EditionRecord::Offsets& out = *record.add_offsets();
    out.mutable_destinations()->Assign(destinations.begin(), destinations.end());
    out.set_settled(offsets.first.count());
    for (const OffsetChange& change : offsets.second) write_offset_change(change, *out.add_changes());
  }
}

bool read_offsets(const pb::EditionRecord& record, Plant& plant) {
  for (const pb::EditionRecord::Offsets& offsets : record.offsets()) {
    const SharedList<OffsetChange> changes(read_offset_changes(offsets.changes()));
    if (!is_link_offset(Nanos{offsets.settled()}) || !are_sound(changes)) return false;
    for (const DestinationId id : offsets.destinations()) {
      if (id >= plant.destinations.size() || plant.destinations[id].removed) return false;
      // Only those that are removed share a row.
      Destination& destination = plant.destinations.edit_stored()[plant.destinations.place(id)];
      destination.link_offset = Nanos{offsets.settled()};
      destination.offset_changes = changes;
    }
  }
  return true;
}

std::vector<DestinationId> retimed(const Plant& running, const Plant& next) {
  std::vector<DestinationId> ids;
  pb::EditionRecord
      record;  // it lists every destination that has ever moved, which is quicker than a look at all
  record.ParseFromString(next.edition.record);
  for (const pb::EditionRecord::Offsets& offsets : record.offsets()) {
    for (const DestinationId id : offsets.destinations()) {
      if (!offsets.changes().empty() && id < running.destinations.size() &&
          next.destinations[id].offset_changes != running.destinations[id].offset_changes)
        ids.push_back(id);
    }
  }
  std::ranges::sort(ids);
  return ids;
}

}  // namespace fabric
