// Trunk datagrams.
//
//   media:    kind 8 | label | content | label | content | ... | zeros
//   label:    stream 20 | big 1 | a packet's size 11 | first packet's number 32 | count of packets 8 |
//             clock stamp 88
//   tagged:   as a label, with 0 for its count, and then before the stamp: count of packets 8 | stream tag 32
//   control:  kind 8 | a TrunkMessage
//
// A stream is a flow on one plane. A label's content is a run of its packets, with no header between them: a
// packet's number gives all that RTP would say of it. A control datagram is always sent alone, and leaves
// kControlSpare bytes of the MTU free for a runtime to authenticate it. A big flow (Format::big) has batches
// to itself, so that a runtime can sort them by their first label.
#pragma once

#include <algorithm>
#include <array>

#include "base/io/io.h"
#include "base/media/stream_tag.h"
#include "base/wire/rtp.h"

namespace fabric::wire {

// A `copy` is never on the wire: see by_kernel.h. A runtime that encrypts a link uses 6 and 7 beneath these.
enum class TrunkKind : std::uint8_t { live = 1, backlog = 2, control = 3, copy = 5 };

// The last datagram of some live media may have a cue for its kind, which tells the receiver when to act.
constexpr bool is_cue(TrunkKind kind) { return kind == TrunkKind{4} || kind >= TrunkKind{0x80}; }
constexpr bool is_live(TrunkKind kind) {
  return kind == TrunkKind::live || is_cue(kind) || kind == TrunkKind::copy;
}

// The kind's bits are 1, owing 1, slot 6. The last that a link will carry for now is 4. The datagram ends
// with `owed_from`.
struct Cue {
  static constexpr std::uint8_t kSlots = 64;
  static constexpr std::size_t kTailBytes = 2;
  static constexpr int kTimeShift = 15;

  bool more = false;            // a cue will come in every slot
  bool owing = false;           // it may have sent more than `owed_from` can say
  std::uint8_t slot = 0;        // the low bits of the slot through which all has been sent
  std::uint16_t owed_from = 0;  // the first appointment that is not yet kept closes then, in units that wrap

  TrunkKind kind() const { return TrunkKind(more ? 0x80 | owing << 6 | slot % kSlots : 4); }

  // Takes the tail off the body.
  static Cue read(TrunkKind kind, Bytes& body) {
    const auto bits = static_cast<std::uint8_t>(kind);
    Cue cue{bits != 4, (bits & 0x40) != 0, static_cast<std::uint8_t>(bits % kSlots)};
    if (body.size() < kTailBytes) return cue;
    cue.owed_from = get16(body.last(kTailBytes).data());
    body = body.first(body.size() - kTailBytes);
    return cue;
  }
};

using StreamId = std::uint32_t;
using RunStamp = std::array<std::uint8_t, 11>;

// A stamp with these bits set says nothing of confirmation, for or against. See clock/stamp.h.
inline constexpr std::size_t kFlawsAt = 8;
inline constexpr std::uint8_t kWithheld = 0b1110'1000;
constexpr bool is_withheld(const RunStamp& stamp) { return (stamp[kFlawsAt] & kWithheld) == kWithheld; }

inline constexpr std::size_t kKindBytes = 1;
inline constexpr std::size_t kRunLabelBytes = 9 + sizeof(RunStamp);
inline constexpr std::size_t kTagBytes = 1 + sizeof(StreamTag);  // more, which only a spare input's runs pay
inline constexpr std::uint32_t kBigBit = 1 << 11;                // of a label's first word
inline constexpr int kStreamShift = 12;
inline constexpr std::size_t kLongestRun = 255;
inline constexpr std::size_t kControlSpare = 32;
inline constexpr std::size_t kCipherSpare = 26;  // on an encrypted link; the largest packet still fits
inline constexpr std::size_t kIpAndUdpBytes = 28;

// Consecutive packets of one stream, of one size, tag and stamp. It may be cut between any two.
// They lie end to end, unless they are a train: one in each of some received datagrams, behind its own label.
struct Run {
  const std::uint8_t* data = nullptr;
  StreamId stream = 0;
  std::uint32_t first = 0;  // the low bits of a packet number
  std::uint16_t packet_bytes = 0;
  std::uint16_t datagram_bytes : 15 = 0;  // of the received datagram that it lies in, if that holds no other
  bool big : 1 = false;
  std::uint8_t count = 0;
  RunStamp stamp{};
  StreamTag tag = kUntagged;

  std::size_t label_bytes() const { return kRunLabelBytes + (tag == kUntagged ? 0 : kTagBytes); }
  std::size_t size() const { return std::size_t{count} * packet_bytes; }
  bool is_train() const { return datagram_bytes != 0 && datagram_bytes < size(); }
  std::size_t stride() const { return is_train() ? datagram_bytes : packet_bytes; }
  Bytes bytes() const { return {data, size()}; }  // not of a train
  std::uint32_t end() const { return first + count; }

  Run part(std::size_t skipped, std::size_t packets) const {
    Run run = *this;
    run.data += skipped * stride();
    run.first += skipped;
    run.count = packets;
    if (!is_train()) run.datagram_bytes = 0;
    return run;
  }
};

inline std::uint8_t& label_count(std::uint8_t* label) { return label[label[8] == 0 ? 9 : 8]; }

inline void write_label(std::uint8_t* out, const Run& run) {
  put32(out, run.stream << kStreamShift | (run.big ? kBigBit : 0) | run.packet_bytes);
  put32(out + 4, run.first);
  if (run.tag != kUntagged) [[unlikely]] {
    out[8] = 0;
    put32(out + 10, run.tag);
    out[9] = run.count;
    out += kTagBytes;
  } else {
    out[8] = run.count;
  }
  std::memcpy(out + 9, run.stamp.data(), sizeof run.stamp);
}

// A run that has a received datagram to itself may be sent on from there, so its label must keep up with it.
inline void restamp_in_place(const Run& run) {
  if (run.datagram_bytes == 0) return;
  std::uint8_t* const stamp = const_cast<std::uint8_t*>(run.data) - sizeof run.stamp;
  for (std::size_t i = 0; i < (run.is_train() ? run.count : 1U); ++i)
    std::memcpy(stamp + i * run.datagram_bytes, run.stamp.data(), sizeof run.stamp);
}

// Whether a label of the run's stream could stand for the run too.
inline bool may_share(const std::uint8_t* label, const Run& run) {
  const bool tagged = label[8] == 0;
  const std::uint32_t count = label[tagged ? 9 : 8];
  return get32(label + 4) + count == run.first && get32(label) % kBigBit == run.packet_bytes &&
         count + run.count <= kLongestRun && (tagged ? get32(label + 10) : kUntagged) == run.tag &&
         std::memcmp(label + run.label_bytes() - sizeof run.stamp, run.stamp.data(), sizeof run.stamp) == 0;
}

// Calls visit(kind, body) for each datagram.
template <class Visit>
void for_each_datagram(Datagrams datagrams, Visit&& visit) {
  for (Bytes rest = datagrams.bytes; !rest.empty();) {
    const std::size_t size = datagrams.segment == 0 ? rest.size() : std::min(datagrams.segment, rest.size());
    visit(TrunkKind{rest[0]}, rest.subspan(kKindBytes, size - kKindBytes));
    rest = rest.subspan(size);
  }
}

// Whether a datagram begins with a big flow's run.
inline bool is_big(Bytes datagram) {
  return datagram.size() > kKindBytes + kRunLabelBytes && TrunkKind{datagram[0]} != TrunkKind::control &&
         (get32(&datagram[kKindBytes]) & kBigBit) != 0;
}

// Room for the runs that this many bytes of datagrams can hold, and for a bad one after them.
constexpr std::size_t most_runs(std::size_t bytes) { return bytes / (kRunLabelBytes + 1) + 1; }

// Reads all of a run but its place, from at least kRunLabelBytes. Returns the label's size, or 0 if it is
// bad.
[[gnu::always_inline]] inline std::size_t read_label(Bytes from, std::size_t stream_count, Run& run) {
  const std::uint32_t word = get32(from.data());
  const bool tagged = from[8] == 0;
  const std::size_t label = kRunLabelBytes + (tagged ? kTagBytes : 0);
  const std::uint8_t count = from[tagged ? 9 : 8];
  const StreamTag tag = tagged ? get32(&from[10]) : kUntagged;
  if (word >> kStreamShift >= stream_count || word % kBigBit * count == 0 || label > from.size() ||
      (tagged && tag == kUntagged))
    return 0;
  // Field by field: GCC builds a whole Run on the stack, and then waits for those stores to copy it.
  run.stream = word >> kStreamShift;
  run.first = get32(&from[4]);
  run.packet_bytes = word % kBigBit;
  run.datagram_bytes = 0;
  run.big = (word & kBigBit) != 0;
  run.count = count;
  std::memcpy(run.stamp.data(), &from[label - sizeof(RunStamp)], sizeof(RunStamp));
  run.tag = tag;
  return label;
}

// Writes the runs of a media datagram's body at `out`, and moves that on. False if it stopped at a bad label.
inline bool read_runs(Bytes body, std::size_t stream_count, Run*& out) {
  Run* const start = out;
  for (Bytes rest = body; rest.size() > kRunLabelBytes && get32(rest.data()) != 0; ++out) {
    const std::size_t label = read_label(rest, stream_count, *out);
    if (label == 0 || label + out->size() > rest.size()) return false;
    out->data = &rest[label];
    rest = rest.subspan(label + out->size());
  }
  if (out == start + 1 && kKindBytes + body.size() < 1 << 15)
    start->datagram_bytes = kKindBytes + body.size();
  return true;
}

// Reads as many of a batch's first datagrams as make a train, and returns their size, or 0 if they make none.
// A big flow's usually all do, and then cost one decision in place of dozens.
inline std::size_t read_train(Datagrams batch, std::size_t stream_count, Run& train) {
  constexpr std::size_t kNumberAt = kKindBytes + 4;
  const std::size_t segment = batch.segment;
  if (segment == 0 || segment >= 1 << 15 || batch.bytes.size() < 2 * segment ||
      !is_big(batch.bytes.first(segment)))
    return 0;
  const std::uint8_t* const first = batch.bytes.data();
  const std::size_t packet_bytes = get32(first + kKindBytes) % kBigBit;
  const bool plain = TrunkKind{*first} == TrunkKind::live || TrunkKind{*first} == TrunkKind::backlog ||
                     TrunkKind{*first} == TrunkKind::copy;
  const bool tagged = first[kKindBytes + 8] == 0;
  const std::size_t head = kKindBytes + kRunLabelBytes + (tagged ? kTagBytes : 0);
  if (!plain || first[kKindBytes + (tagged ? 9 : 8)] != 1 || packet_bytes <= head ||
      head + packet_bytes != segment)
    return 0;
  Run* end = &train;
  if (!read_runs({first + kKindBytes, segment - kKindBytes}, stream_count, end)) return 0;
  for (const std::size_t most = std::min(batch.bytes.size() / segment, kLongestRun); train.count < most;
       ++train.count) {
    const std::uint8_t* const next = first + train.count * segment;
    if (std::memcmp(next, first, kNumberAt) != 0 || get32(next + kNumberAt) != train.end() ||
        std::memcmp(next + kNumberAt + 4, first + kNumberAt + 4, head - kNumberAt - 4) != 0)
      break;
  }
  return train.count * segment;
}

}  // namespace fabric::wire
