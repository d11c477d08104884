#include "lab/judge/ring_reader.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace fabric::lab {
namespace {

// Of a longer slot, the processor fetches the rest by itself.
constexpr std::size_t kPrefetchedBytes = 4096;

std::uint64_t load_word(Bytes ring, std::size_t offset) {
  return __atomic_load_n(reinterpret_cast<const std::uint64_t*>(ring.data() + offset), __ATOMIC_ACQUIRE);
}

}  // namespace

RingReader::RingReader(const Plant& plant, ProcessId node, std::size_t count, std::span<Tape> tapes,
                       std::atomic<Nanos>& true_lead, std::span<Tape> twins_tapes)
    : plant_(plant),
      node_(node),
      tapes_(tapes),
      twins_tapes_(twins_tapes),
      true_lead_(true_lead),
      read_(count),
      heads_(count),
      noted_heads_(count),
      sightings_(count * kSightings) {}

bool RingReader::fits(const RingEntry& entry) const {
  if (entry.destination >= plant_.destinations.size()) return false;
  const Destination& destination = plant_.destinations[entry.destination];
  return destination.plays_on(node_) && entry.level_count == destination.levels.size() &&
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
  shares_ = header.version == kSharingRingVersion && plant_.processes[node_].ring_layout == header.version;
  malformed_ = (header.version != kRingVersion && !shares_) || header.destination_count != heads_.size() ||
               !inside(header.heads_offset, sizeof(std::uint64_t)) ||
               !inside(header.entries_offset, sizeof(RingEntry));
  for (std::size_t i = 0; i < heads_.size() && !malformed_; ++i) {
    RingEntry entry{};
    std::memcpy(&entry, ring_.data() + header.entries_offset + i * sizeof entry, sizeof entry);
    malformed_ = !fits(entry);
    if (malformed_) break;
    const std::span<Tape> tapes =
        plant_.destinations[entry.destination].twin == node_ ? twins_tapes_ : tapes_;
    outputs_.push_back({ring_.subspan(entry.slots_offset), entry.slot_bytes, entry.slot_count,
                        &tapes[entry.destination], entry.level_count});
    inspectors_.emplace_back(plant_, plant_.destinations[entry.destination], tapes_[entry.destination].grid(),
                             true_lead_);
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
      sighting({i, write}).seen.store(seen, std::memory_order_relaxed);
      sighting({i, write}).looked_before.store(last_look_, std::memory_order_relaxed);
    }
    noted_heads_[i].store(heads_[i], std::memory_order_release);
    news = true;
  }
  if (news) news_ = true;
  last_look_ = started;
}

void RingReader::list_unread() {
  unread_.clear();
  for (std::size_t i = 0; i < read_.size(); ++i) {
    const std::uint64_t head = noted_heads_[i].load(std::memory_order_acquire);
    if (head < read_[i]) read_[i] = 0;  // the node started its ring afresh
    if (head - read_[i] > kSightings) {
      read_[i] = head - kSightings;
      outputs_[i].gap = Flaw::unread;
    }
    for (; read_[i] < head; ++read_[i]) unread_.push_back({i, read_[i]});
  }
}

// Nothing of a frame is in this CPU's cache, and waiting for it would take ten times as long as checking it.
void RingReader::read() {
  if (!news_) return;
  const std::unique_lock held(mutex_, std::try_to_lock);
  if (!held) return;
  news_ = false;
  list_unread();
  for (std::size_t i = 0; i < unread_.size(); ++i) {
    if (i + 2 < unread_.size()) {
      const std::size_t later = unread_[i + 2].output;
      prefetch(outputs_[later].tape, sizeof(Tape));
      prefetch(&inspectors_[later], sizeof(Inspector));
      prefetch(outputs_[later].slot(unread_[i + 2].write).data(), kCacheLine);
    }
    if (i + 1 < unread_.size()) {
      const Output& next = outputs_[unread_[i + 1].output];
      next.tape->prefetch_for();
      prefetch(next.slot(unread_[i + 1].write).data(), std::min(next.slot_bytes, kPrefetchedBytes));
    }
    read_frame(unread_[i]);
  }
}

// Empty unless a slot starts there.
Bytes RingReader::slot_at(std::uint64_t offset) const {
  for (const Output& output : outputs_) {
    const std::uint64_t within = offset - (output.slots.data() - ring_.data());
    if (within < output.slot_bytes * output.slot_count && within % output.slot_bytes == 0)
      return output.slot(within / output.slot_bytes);
  }
  return {};
}

// False if one has been overwritten since. A level that names no slot, or one of an earlier frame, is left to
// be found corrupt.
bool RingReader::find_holders(Bytes slot, std::size_t levels) {
  holders_.assign(levels, slot);
  holders_sequences_.assign(levels, load_word(slot, 0));
  for (std::size_t level = 0; level < levels; ++level) {
    SlotLevel label{};
    const std::size_t at = sizeof(SlotHeader) + level * sizeof label;
    std::memcpy(&label, &slot[at], sizeof label);
    const Bytes holder =
        label.offset < kSharedLevel ? Bytes() : slot_at(label.offset % kSharedLevel * kSlotUnit);
    if (holder.size() < at + sizeof label) continue;
    const std::uint64_t sequence = load_word(holder, 0);
    const auto lead = static_cast<std::int64_t>(load_word(holder, offsetof(SlotHeader, frame)) -
                                                load_word(slot, offsetof(SlotHeader, frame)));
    if (sequence == 0 || lead > 0) return false;
    if (lead == 0) std::tie(holders_[level], holders_sequences_[level]) = std::pair(holder, sequence);
  }
  return true;
}

void RingReader::read_frame(Unread frame) {
  Output& output = outputs_[frame.output];
  const Bytes slot = output.slot(frame.write);
  const auto intact = [&] { return load_word(slot, 0) == frame.write + 1; };
  const Flaw gap = std::exchange(output.gap, Flaw::unread);
  if (!intact() || (shares_ && !find_holders(slot, output.level_count))) return;

  Inspector& inspector = inspectors_[frame.output];
  const Noted& noted = sighting(frame);
  const Finding finding = inspector.inspect(
      slot, {noted.seen.load(std::memory_order_relaxed), noted.looked_before.load(std::memory_order_relaxed)},
      holders_);
  std::atomic_thread_fence(std::memory_order_acquire);
  const auto sequence_of = [](Bytes holder) { return load_word(holder, 0); };
  if (!intact() || !std::ranges::equal(holders_, holders_sequences_, {}, sequence_of)) return;
  output.tape->add(finding, inspector.route(), gap);
  output.gap = Flaw::skipped;
}

}  // namespace fabric::lab
