#include "web/console/glimpse.h"

#include <algorithm>
#include <atomic>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "base/media/mark.h"
#include "base/media/ring_layout.h"
#include "web/api/json_text.h"

namespace fabric::console {
namespace {

using api::JsonText;

constexpr std::uint32_t kWidest = 320;
constexpr std::uint32_t kTallest = 180;
constexpr std::size_t kDataShown = 256;

// Nothing, unless the whole range lies inside.
Bytes part(Bytes bytes, std::uint64_t offset, std::uint64_t size) {
  return offset <= bytes.size() && size <= bytes.size() - offset ? bytes.subspan(offset, size) : Bytes{};
}

template <class Record>
Record record_at(Bytes bytes, std::uint64_t offset) {
  Record record{};
  if (const Bytes found = part(bytes, offset, sizeof record); !found.empty()) {
    std::memcpy(&record, found.data(), sizeof record);
  }
  return record;
}

std::uint64_t word_at(Bytes bytes, std::uint64_t offset) {
  const Bytes word = part(bytes, offset, sizeof(std::uint64_t));
  return word.empty()
             ? 0
             : __atomic_load_n(reinterpret_cast<const std::uint64_t*>(word.data()), __ATOMIC_ACQUIRE);
}

// Keeps every n-th pixel group of every n-th row.
std::string shrink(JsonText& json, const Format& format, Bytes picture) {
  if (picture.size() < format.max_frame_bytes()) return {};
  const std::uint32_t step = std::max((format.width - 1) / kWidest, (format.height - 1) / kTallest) + 1;
  const std::uint32_t groups = (format.width / 2 - 1) / step + 1;
  const std::uint32_t rows = (format.height - 1) / step + 1;
  json.key("width").number(groups * 2L).key("height").number(rows);
  std::string small(std::size_t{groups} * rows * 4, '\0');
  char* out = small.data();
  for (std::size_t row = 0; row < format.height; row += step) {
    for (std::size_t group = 0; group < format.width / 2; group += step, out += 4) {
      const std::uint8_t* in = picture.data() + row * format.row_bytes() + group * format.group_bytes();
      if (format.depth == 8) {
        std::memcpy(out, in, 4);
        continue;
      }
      const std::uint64_t bits = boost::endian::load_big_u40(in);
      for (int i = 0; i < 4; ++i) out[i] = static_cast<char>(bits >> (32 - 10 * i));
    }
  }
  return small;
}

// Of each channel, out of 32,768.
void write_peaks(JsonText& json, const Format& format, Bytes samples) {
  json.key("peaks").open('[');
  for (std::size_t channel = 0; channel < format.channels; ++channel) {
    int peak = 0;
    for (std::size_t at = channel * format.sample_bytes; at + 2 <= samples.size();
         at += format.instant_bytes()) {
      peak = std::max(peak, std::abs(int{boost::endian::load_big_s16(&samples[at])}));
    }
    json.number(peak);
  }
  json.close(']');
}

SlotLevel level_at(Bytes slot, std::size_t level) {
  return record_at<SlotLevel>(slot, sizeof(SlotHeader) + level * sizeof(SlotLevel));
}

// Describes the slot in `json`, and returns its picture. None if a slot that it shares has been overwritten.
std::optional<std::string> read_slot(JsonText& json, const Destination& destination, Bytes ring, Bytes slot,
                                     bool coded) {
  std::string picture;
  json.key("frame").number(record_at<SlotHeader>(slot, 0).frame).key("levels").open('[');
  for (std::size_t i = 0; i < destination.levels.size(); ++i) {
    const Format& format = destination.levels[i].format;
    const SlotLevel level = level_at(slot, i);
    const std::uint64_t shared_at = level.offset % kSharedLevel * kSlotUnit;
    const Bytes holder = level.offset < kSharedLevel ? slot : part(ring, shared_at, ring.size() - shared_at);
    const std::uint64_t sequence = word_at(holder, 0);
    if (sequence == 0 || record_at<SlotHeader>(holder, 0).frame != record_at<SlotHeader>(slot, 0).frame)
      return std::nullopt;
    const Bytes bytes = part(holder, level_at(holder, i).offset, level.size);
    json.open('{').key("source").number(level.source == kNoSource ? -1 : std::int64_t{level.source});
    json.key("mark").text(describe(std::min(Mark{level.mark}, kLastMark)));
    if (format.compressed()) {
      json.key("codec").text(bytes.empty() ? "" : names_of(format.codec).title);
      if (coded && format.codec == Codec::h264) picture.assign(bytes.begin(), bytes.end());
    } else if (format.essence == Essence::video) {
      picture = shrink(json, format, bytes);
    }
    if (format.essence == Essence::audio) write_peaks(json, format, bytes);
    if (format.essence == Essence::data) {
      json.key("data").open('[');
      for (const std::uint8_t byte : bytes.first(std::min(bytes.size(), kDataShown))) json.number(byte);
      json.close(']');
    }
    json.close('}');
    std::atomic_thread_fence(std::memory_order_acquire);
    if (word_at(holder, 0) != sequence) return std::nullopt;
  }
  json.close(']');
  return picture;
}

}  // namespace

std::string glimpse(const Plant& plant, DestinationId destination, Bytes ring, bool coded) {
  if (word_at(ring, 0) != kRingMagic) return {};
  const auto header = record_at<RingHeader>(ring, 0);
  const auto entry_at = [&](std::size_t at) {
    return record_at<RingEntry>(ring, header.entries_offset + at * sizeof(RingEntry));
  };
  std::size_t index = 0;
  while (index + 1 < header.destination_count && entry_at(index).destination != destination) ++index;
  const RingEntry entry = entry_at(index);
  const std::uint64_t head = word_at(ring, header.heads_offset + index * sizeof head);
  if (entry.destination != destination || entry.slot_count == 0 || head == 0) return {};
  const Bytes slot =
      part(ring, entry.slots_offset + (head - 1) % entry.slot_count * entry.slot_bytes, entry.slot_bytes);
  if (word_at(slot, 0) != head) return {};

  JsonText json;
  json.open('{').key("destination").number(destination);
  const auto picture = read_slot(json, plant.destinations[destination], ring, slot, coded);
  std::atomic_thread_fence(std::memory_order_acquire);
  if (!picture || word_at(slot, 0) != head) return {};

  const std::string description = json.close('}').finish().body;
  std::array<std::uint8_t, 8> sizes{};
  boost::endian::store_big_u64(sizes.data(), description.size() << 32 | picture->size());
  return std::string(sizes.begin(), sizes.end()) + description + *picture;
}

}  // namespace fabric::console
