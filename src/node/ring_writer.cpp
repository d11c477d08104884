#include "node/ring_writer.h"

#include <atomic>

namespace fabric {
namespace {

constexpr std::uint32_t kSlots = kOutputFramesKept;

constexpr std::size_t whole_lines(std::size_t bytes) { return (bytes + 63) / 64 * 64; }

template <class T>
T* at(std::uint8_t* base, std::size_t offset = 0) {
  return reinterpret_cast<T*>(base + offset);
}

void publish(std::uint64_t& word, std::uint64_t value) {
  std::atomic_ref(word).store(value, std::memory_order_release);
}

}  // namespace

std::size_t RingWriter::level_room(const Format& format) { return whole_lines(format.max_frame_bytes()); }

RingWriter::RingWriter(const Plant& plant, ProcessId self, Io& io) {
  const std::vector<DestinationId>& destinations = plant.processes[self].destinations;
  if (destinations.empty()) return;
  for (const Flow& flow : plant.flows) source_of_.push_back(flow.source);

  const std::size_t heads_offset = whole_lines(sizeof(RingHeader));
  const std::size_t entries_offset = heads_offset + whole_lines(destinations.size() * sizeof(std::uint64_t));
  std::size_t size = entries_offset + whole_lines(destinations.size() * sizeof(RingEntry));
  for (const DestinationId id : destinations) {
    const std::vector<Level>& levels = plant.destinations[id].levels;
    const std::uint32_t content_offset = whole_lines(sizeof(SlotHeader) + levels.size() * sizeof(SlotLevel));
    std::uint32_t slot_bytes = content_offset;
    for (const Level& level : levels) slot_bytes += level_room(level.format);
    places_.push_back({size, slot_bytes, kSlots, content_offset});
    size += std::size_t{slot_bytes} * kSlots;
  }

  // After a restart the heads carry on, so that readers need not notice.
  ring_ = io.map_ring(size);
  heads_ = at<std::uint64_t>(ring_.data(), heads_offset);
  for (std::size_t index = 0; index < destinations.size(); ++index) {
    const Destination& destination = plant.destinations[destinations[index]];
    Place& place = places_[index];
    place.head = heads_[index];
    RingEntry entry{.destination = destinations[index],
                    .level_count = static_cast<std::uint32_t>(destination.levels.size()),
                    .slots_offset = place.slots_offset,
                    .slot_bytes = place.slot_bytes,
                    .slot_count = place.slot_count,
                    .rate_num = static_cast<std::uint32_t>(destination.rate.num),
                    .rate_den = static_cast<std::uint32_t>(destination.rate.den)};
    destination.name.copy(entry.name, sizeof entry.name - 1);
    at<RingEntry>(ring_.data(), entries_offset)[index] = entry;
  }
  RingHeader& header = *at<RingHeader>(ring_.data());
  header.version = kRingVersion;
  header.destination_count = destinations.size();
  header.heads_offset = heads_offset;
  header.entries_offset = entries_offset;
  publish(header.magic, kRingMagic);
}

std::uint8_t* RingWriter::slot(const Place& place) const {
  return &ring_[place.slots_offset + place.head % kSlots * place.slot_bytes];
}

void RingWriter::expect(std::size_t index) const {
  constexpr std::uint32_t kLongest = 3328;
  prefetch<true>(slot(places_[index]), std::min(places_[index].slot_bytes, kLongest));
}

MutableBytes RingWriter::begin(std::size_t index) {
  const Place& place = places_[index];
  publish(at<SlotHeader>(slot(place))->sequence, 0);
#ifndef __SANITIZE_THREAD__  // which has no fences, and cannot see other processes anyway
  std::atomic_thread_fence(std::memory_order_release);
#endif
  return {slot(place) + place.content_offset, place.slot_bytes - place.content_offset};
}

void RingWriter::finish(std::size_t index, const OutputFrame& frame, std::span<const Format> formats) {
  Place& place = places_[index];
  std::uint8_t* start = slot(place);
  SlotHeader& header = *at<SlotHeader>(start);
  header.frame = frame.frame.value;
  header.due_ns = epoch_ns(frame.due);
  header.alignment = static_cast<std::uint8_t>(frame.alignment);
  for (std::size_t i = 0; i < frame.levels.size(); ++i) {
    const OutputLevel& level = frame.levels[i];
    at<SlotLevel>(start, sizeof(SlotHeader))[i] = {
        .source = level.flow == kNoFlow ? kNoSource : source_of_[level.flow],
        .offset = static_cast<std::uint32_t>(level.bytes.data() - start),
        .size = static_cast<std::uint32_t>(level.bytes.size()),
        .essence = static_cast<std::uint8_t>(formats[i].essence),
        .mark = static_cast<std::uint8_t>(level.mark)};
  }
  publish(header.sequence, ++place.head);
  publish(heads_[index], place.head);
}

}  // namespace fabric
