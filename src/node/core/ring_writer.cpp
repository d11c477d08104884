#include "node/core/ring_writer.h"

#include <algorithm>
#include <atomic>

#include "plant/record.h"

namespace fabric {
namespace {

// By size and not by Format::big, since a removed destination keeps its place and only its sizes are known.
constexpr std::uint32_t kLargePicture = 500'000;

constexpr std::size_t whole_lines(std::size_t bytes) { return (bytes + 63) / 64 * 64; }

template <class T>
T* at(std::uint8_t* base, std::size_t offset = 0) {
  return reinterpret_cast<T*>(base + offset);
}

void publish(std::uint64_t& word, std::uint64_t value) {
  std::atomic_ref(word).store(value, std::memory_order_release);
}

std::vector<std::uint32_t> frame_bytes(const Plant& plant, DestinationId id) {
  if (plant.destinations[id].removed) return plant.edition.vacancies.at(id).frame_bytes;
  std::vector<std::uint32_t> bytes;
  for (const Level& level : plant.destinations[id].levels) bytes.push_back(level.format.max_frame_bytes());
  return bytes;
}

}  // namespace

std::size_t RingWriter::level_room(const Format& format) { return whole_lines(format.max_frame_bytes()); }

// Where things lie in a ring of these destinations.
struct RingWriter::Layout {
  struct Slots {
    DestinationId id;
    std::size_t offset;
    std::uint32_t bytes;
    std::uint16_t content_offset;
    std::uint16_t count;
  };

  Layout(const Plant& plant, const std::vector<DestinationId>& destinations)
      : entries_offset(heads_offset + whole_lines(destinations.size() * sizeof(std::uint64_t))),
        size(entries_offset + whole_lines(destinations.size() * sizeof(RingEntry))) {
    for (const DestinationId id : destinations) {
      const std::vector<std::uint32_t> levels = frame_bytes(plant, id);
      const std::uint16_t content_offset =
          whole_lines(sizeof(SlotHeader) + levels.size() * sizeof(SlotLevel));
      std::uint32_t slot_bytes = content_offset;
      for (const std::uint32_t bytes : levels) slot_bytes += whole_lines(bytes);
      const std::uint16_t count = levels.front() >= kLargePicture ? kMostSlots : kOutputFramesKept;
      slots.push_back({id, size, slot_bytes, content_offset, count});
      size += std::size_t{slot_bytes} * count;
    }
  }

  std::size_t heads_offset = whole_lines(sizeof(RingHeader));
  std::size_t entries_offset;
  std::size_t size;
  std::vector<Slots> slots;
};

RingWriter::RingWriter(const Plant& plant, ProcessId self, Io& io)
    : io_(&io), next_added_(first_sizes(plant).destinations) {
  std::vector<DestinationId> first = plant.processes[self].destinations;
  std::erase_if(first, [&](DestinationId id) { return id >= next_added_; });
  for (const auto& [id, vacancy] : plant.edition.vacancies) {
    if (vacancy.node == self || vacancy.twin == self) first.insert(std::ranges::lower_bound(first, id), id);
  }
  // Though none of them stays, since their names may have been left in the ring while this node was down.
  if (first.empty()) return;
  const Layout layout(plant, first);
  const MutableBytes ring = io.map_ring(layout.size);
  const std::uint32_t version = plant.processes[self].ring_layout;
  open(plant, layout, ring, version);
  first_ring_ = ring.data();
  if (version == kSharingRingVersion && ring.size() <= kSharedLevel * kSlotUnit) sharers_ = places_.size();
  first_entries_ = {at<RingEntry>(ring.data(), layout.entries_offset), first.size()};
}

void RingWriter::prepare(const Plant& plant, ProcessId self, Io& io) {
  for (const DestinationId id : plant.processes[self].destinations) {
    if (id >= plant.edition.first.destinations) io.map_added_ring(id, Layout(plant, {id}).size);
  }
}

// A removed destination loses its name, so that a search finds only its successor.
void RingWriter::take_edition(const Plant& plant, ProcessId self) {
  for (RingEntry& entry : first_entries_) {
    if (plant.destinations[entry.destination].removed) entry.name[0] = 0;
  }
  for (const DestinationId id : plant.processes[self].destinations) {
    if (id < next_added_) continue;
    const Layout layout(plant, {id});
    open(plant, layout, io_->map_added_ring(id, layout.size));
  }
  next_added_ = plant.destinations.size();
  if (plant.processes[self].destinations.empty()) return;
  for (FlowId id = source_of_.size(); id < plant.flows.size(); ++id)
    source_of_.push_back(plant.flow_sources[id]);
}

// After a restart the heads carry on, so that readers need not notice.
void RingWriter::open(const Plant& plant, const Layout& layout, MutableBytes ring, std::uint32_t version) {
  for (std::size_t index = 0; index < layout.slots.size(); ++index) {
    const Layout::Slots& slots = layout.slots[index];
    const Destination& destination = plant.destinations[slots.id];
    RingEntry& entry = at<RingEntry>(ring.data(), layout.entries_offset)[index];
    if (destination.removed) entry.name[0] = 0;
    if (destination.removed && entry.slot_count != 0) continue;
    RingEntry described{.destination = slots.id,
                        .level_count = static_cast<std::uint32_t>(destination.levels.size()),
                        .slots_offset = slots.offset,
                        .slot_bytes = slots.bytes,
                        .slot_count = slots.count,
                        .rate_num = static_cast<std::uint32_t>(destination.rate.num),
                        .rate_den = static_cast<std::uint32_t>(destination.rate.den)};
    if (!destination.removed) destination.name.copy(described.name, sizeof described.name - 1);
    entry = described;
    if (destination.removed) continue;
    std::uint64_t* head = at<std::uint64_t>(ring.data(), layout.heads_offset) + index;
    places_.push_back({&ring[slots.offset], head, slots.bytes, slots.content_offset, slots.count, *head});
  }
  RingHeader& header = *at<RingHeader>(ring.data());
  header.version = version;
  header.destination_count = layout.slots.size();
  header.heads_offset = layout.heads_offset;
  header.entries_offset = layout.entries_offset;
  publish(header.magic, kRingMagic);
}

std::uint8_t* RingWriter::slot(const Place& place, std::uint32_t ahead) {
  const std::uint64_t write = place.head + ahead;  // a constant divides far faster
  return place.slots +
         (place.slot_count == kMostSlots ? write % kMostSlots : write % kOutputFramesKept) * place.slot_bytes;
}

FrameNumber RingWriter::last_frame(std::size_t index) const {
  Place last = places_[index];
  return FrameNumber{last.head-- == 0 ? 0 : at<SlotHeader>(slot(last))->frame};
}

FrameNumber RingWriter::last_dated_frame(std::size_t index) const {
  Place last = places_[index];
  if (last.head-- == 0) return {};
  const auto mark = static_cast<Mark>(at<SlotLevel>(slot(last), sizeof(SlotHeader))->mark);
  return mark == Mark::no_routes_yet ? FrameNumber{} : last_frame(index);
}

void RingWriter::prefetch_for(std::size_t index) const {
  constexpr std::uint32_t kLongest = 3328;
  prefetch<true>(slot(places_[index]), std::min(places_[index].slot_bytes, kLongest));
}

MutableBytes RingWriter::begin(std::size_t index, std::uint32_t ahead) {
  const Place& place = places_[index];
  publish(at<SlotHeader>(slot(place, ahead))->sequence, 0);
#ifndef __SANITIZE_THREAD__  // which has no fences, and cannot see other processes anyway
  std::atomic_thread_fence(std::memory_order_release);
#endif
  return {room(index, ahead), place.slot_bytes - place.content_offset};
}

void RingWriter::finish(std::size_t index, const OutputFrame& frame, std::span<const Format> formats,
                        std::span<const std::uint32_t> shared) {
  Place& place = places_[index];
  std::uint8_t* start = slot(place);
  SlotHeader& header = *at<SlotHeader>(start);
  header.frame = frame.frame.value;
  header.due_ns = epoch_ns(frame.due);
  header.alignment = static_cast<std::uint8_t>(frame.alignment);
  header.fallback = frame.fallback;
  header.within_ns = frame.within.count();
  for (std::size_t i = 0; i < frame.levels.size(); ++i) {
    const OutputLevel& level = frame.levels[i];
    at<SlotLevel>(start, sizeof(SlotHeader))[i] = {
        .source = level.flow == kNoFlow ? kNoSource : source_of_[level.flow],
        .offset = shared[i] != 0 ? shared[i] : static_cast<std::uint32_t>(level.bytes.data() - start),
        .size = static_cast<std::uint32_t>(level.bytes.size()),
        .essence = static_cast<std::uint8_t>(formats[i].essence),
        .mark = static_cast<std::uint8_t>(level.mark),
        .first_channel = static_cast<std::uint8_t>(level.channels ? level.channels->first + 1 : 0),
        .last_channel = static_cast<std::uint8_t>(level.channels ? level.channels->last + 1 : 0)};
  }
  publish(header.sequence, ++place.head);
  publish(*place.published_head, place.head);
}

}  // namespace fabric
