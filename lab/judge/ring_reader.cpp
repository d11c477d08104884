#include "lab/judge/ring_reader.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace fabric::lab {
namespace {

std::uint64_t load_word(Bytes ring, std::size_t offset) {
  return __atomic_load_n(reinterpret_cast<const std::uint64_t*>(ring.data() + offset), __ATOMIC_ACQUIRE);
}

}  // namespace

RingReader::RingReader(const Plant& plant, ProcessId node, std::size_t count, std::span<Tape> tapes,
                       std::atomic<Nanos>& true_lead)
    : plant_(plant),
      node_(node),
      tapes_(tapes),
      true_lead_(true_lead),
      heads_(count),
      noted_heads_(heads_.size()),
      sightings_(heads_.size()) {}

bool RingReader::fits(const RingEntry& entry) const {
  if (entry.destination >= plant_.destinations.size()) return false;
  const Destination& destination = plant_.destinations[entry.destination];
  return destination.node == node_ && entry.level_count == destination.levels.size() &&
         entry.slot_count > 0 &&
         entry.slot_bytes >= sizeof(SlotHeader) + entry.level_count * sizeof(SlotLevel) &&
         (entry.slots_offset | entry.slot_bytes) % 8 == 0 && entry.slots_offset <= ring_.size() &&
         entry.slot_bytes <= (ring_.size() - entry.slots_offset) / entry.slot_count;
}

bool RingReader::open() {
  if (!attached_ || malformed_ || ring_.size() < sizeof(RingHeader) || load_word(ring_, 0) != kRingMagic)
    return false;
  RingHeader header{};
  std::memcpy(&header, ring_.data(), sizeof header);
  const auto inside = [&](std::uint64_t offset, std::size_t each) {
    return offset % 8 == 0 && offset <= ring_.size() && heads_.size() * each <= ring_.size() - offset;
  };
  malformed_ = header.version != kRingVersion || header.destination_count != heads_.size() ||
               !inside(header.heads_offset, sizeof(std::uint64_t)) ||
               !inside(header.entries_offset, sizeof(RingEntry));
  for (std::size_t i = 0; i < heads_.size() && !malformed_; ++i) {
    RingEntry entry{};
    std::memcpy(&entry, ring_.data() + header.entries_offset + i * sizeof entry, sizeof entry);
    malformed_ = !fits(entry);
    if (!malformed_)
      outputs_.push_back({entry, Inspector(plant_, plant_.destinations[entry.destination], true_lead_)});
  }
  heads_offset_ = header.heads_offset;
  return open_ = !malformed_;
}

void RingReader::look(const std::function<TrueTime()>& clock) {
  if (!open_ && !open()) return;
  const TrueTime started = clock();
  for (std::size_t i = 0; i < heads_.size(); ++i) heads_[i] = load_word(ring_, heads_offset_ + 8 * i);
  const TrueTime seen = clock();

  bool news = false;
  for (std::size_t i = 0; i < heads_.size(); ++i) {
    const std::uint64_t noted = noted_heads_[i].load(std::memory_order_relaxed);
    if (heads_[i] == noted) continue;
    const std::uint64_t count = std::min({heads_[i] - noted, heads_[i], std::uint64_t{kSightings}});
    for (std::uint64_t write = heads_[i] - count; write < heads_[i]; ++write) {
      sightings_[i][write % kSightings].seen.store(seen, std::memory_order_relaxed);
      sightings_[i][write % kSightings].looked_before.store(last_look_, std::memory_order_relaxed);
    }
    noted_heads_[i].store(heads_[i], std::memory_order_release);
    news = true;
  }
  if (news) news_ = true;
  last_look_ = started;
}

void RingReader::read() {
  if (!news_) return;
  const std::unique_lock held(mutex_, std::try_to_lock);
  if (!held) return;
  news_ = false;
  for (std::size_t i = 0; i < outputs_.size(); ++i) {
    Output& output = outputs_[i];
    const std::uint64_t head = noted_heads_[i].load(std::memory_order_acquire);
    if (head < output.read) output.read = 0;  // the node started its ring afresh
    if (head - output.read > kSightings) {
      output.read = head - kSightings;
      output.gap = Flaw::unread;
    }
    for (; output.read < head; ++output.read) read_frame(i);
  }
}

void RingReader::read_frame(std::size_t index) {
  Output& output = outputs_[index];
  const Bytes slot = ring_.subspan(
      output.entry.slots_offset + output.read % output.entry.slot_count * output.entry.slot_bytes,
      output.entry.slot_bytes);
  const auto intact = [&] { return load_word(slot, 0) == output.read + 1; };
  const Flaw gap = std::exchange(output.gap, Flaw::unread);
  if (!intact()) return;

  const Noted& noted = sightings_[index][output.read % kSightings];
  const Finding finding = output.inspector.inspect(
      slot,
      {noted.seen.load(std::memory_order_relaxed), noted.looked_before.load(std::memory_order_relaxed)});
  std::atomic_thread_fence(std::memory_order_acquire);
  if (!intact()) return;
  tapes_[output.entry.destination].add(finding, output.inspector.route(), gap);
  output.gap = Flaw::skipped;
}

}  // namespace fabric::lab
