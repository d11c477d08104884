#include "mesh/run_packer.h"

#include <utility>

namespace fabric {
namespace {

using wire::kKindBytes;
using wire::kRunLabelBytes;

// To send datagrams from where they arrived takes a call of their own, which costs what copying these would.
constexpr std::size_t kLeastUncopiedBytes = 32 << 10;

// A batch's datagrams are padded to one size, which need be no more than the fullest of them. That saves a
// fifth of the bytes where packets of 1,200 travel alone. Small packets soon fill one, and end the search.
std::size_t fullest_datagram(std::span<const wire::Run> runs, std::size_t room) {
  std::size_t fullest = kKindBytes;
  std::size_t used = kKindBytes;
  for (const wire::Run& run : runs) {
    if (kKindBytes + kRunLabelBytes + run.packet_bytes > room) continue;
    for (std::size_t left = run.count; left > 0;) {
      if (used + kRunLabelBytes + run.packet_bytes > room) used = kKindBytes;
      const std::size_t packets = std::min(left, (room - used - kRunLabelBytes) / run.packet_bytes);
      used += kRunLabelBytes + packets * run.packet_bytes;
      left -= packets;
      fullest = std::max(fullest, used);
      if (fullest > room - room / 32) return room;
    }
  }
  return fullest;
}

const std::uint8_t* datagram_of(const wire::Run& run) { return run.data - kRunLabelBytes - kKindBytes; }

// How many of the first runs lie as one batch of whole datagrams that this trunk can carry as they are.
std::size_t ready_made(std::span<const wire::Run> runs, wire::TrunkKind kind, std::size_t room) {
  const std::size_t segment = runs.front().datagram_bytes;
  if (segment == 0 || segment > room) return 0;
  const std::size_t most = std::min({runs.size(), kMaxBatchBytes / segment, kMaxBatchDatagrams});
  std::size_t count = 0;
  while (count < most) {
    const wire::Run& run = runs[count];
    if (run.datagram_bytes == 0 || run.datagram_bytes > segment ||
        run.data != runs.front().data + count * segment || wire::TrunkKind{*datagram_of(run)} != kind)
      break;
    ++count;
    if (run.datagram_bytes < segment) break;
  }
  return count;
}

std::size_t pack_copies(std::span<const wire::Run> runs, const Packaging& packaging, MutableBytes scratch,
                        const SendBatch& send) {
  constexpr std::size_t kLead = 4;
  constexpr std::size_t kLongestPrefetch = 1536;
  std::size_t oversized = 0;
  const std::size_t tail = packaging.cue ? wire::Cue::kTailBytes : 0;
  const std::size_t segment = std::min(fullest_datagram(runs, packaging.room) + tail, packaging.room);
  std::uint8_t* const start = scratch.data();
  std::uint8_t* const limit = start + std::min(kMaxBatchBytes / segment, kMaxBatchDatagrams) * segment;
  std::uint8_t* next = start;
  std::uint8_t* datagram_end = start;
  std::uint8_t* label = nullptr;  // the last in this datagram, while more may go behind it
  const auto open_datagram = [&] {
    if (datagram_end == limit) {
      send({Bytes(start, next), segment});
      datagram_end = start;
    } else {
      std::memset(next, 0, datagram_end - next);
    }
    *datagram_end = static_cast<std::uint8_t>(packaging.kind);
    next = datagram_end + kKindBytes;
    datagram_end += segment;
    label = nullptr;
  };

  for (std::size_t i = 0; i < runs.size(); ++i) {
    if (i + kLead < runs.size())
      prefetch(runs[i + kLead].data, std::min(runs[i + kLead].size(), kLongestPrefetch));
    const wire::Run& run = runs[i];
    const std::size_t packet_bytes = run.packet_bytes;
    if (label != nullptr &&
        (!run.follows(runs[i - 1]) || wire::label_count(label) + std::size_t{run.count} > wire::kLongestRun))
      label = nullptr;
    if (kKindBytes + kRunLabelBytes + packet_bytes > segment) {
      oversized += run.count;
      continue;
    }
    for (std::size_t done = 0; done < run.count;) {
      if ((label == nullptr ? kRunLabelBytes : 0) + packet_bytes > std::size_t(datagram_end - next))
        open_datagram();
      if (label == nullptr) {
        label = std::exchange(next, next + kRunLabelBytes);
        wire::write_label(label, run.part(done, 0));
      }
      const auto free = static_cast<std::uint32_t>(datagram_end - next);
      const std::size_t left = run.count - done;
      const std::size_t packets = left * packet_bytes <= free ? left : free / run.packet_bytes;
      copy_short(next, {run.data + done * packet_bytes, packets * packet_bytes});
      wire::label_count(label) += packets;
      next += packets * packet_bytes;
      done += packets;
    }
  }
  if (packaging.cue) {
    if (std::size_t(datagram_end - next) < wire::Cue::kTailBytes) open_datagram();
    *(datagram_end - segment) = static_cast<std::uint8_t>(packaging.cue->kind());
    wire::put16(std::exchange(next, next + wire::Cue::kTailBytes), packaging.cue->owed_from);
  }
  if (next != start) send({Bytes(start, next), segment});
  return oversized;
}

}  // namespace

std::size_t pack_runs(std::span<const wire::Run> runs, const Packaging& packaging, MutableBytes scratch,
                      const SendBatch& send) {
  std::size_t oversized = 0;
  std::size_t sent = 0;
  for (std::size_t at = 0; at < runs.size();) {
    const std::size_t segment = runs[at].datagram_bytes;
    const std::size_t count = segment == 0 ? 0 : ready_made(runs.subspan(at), packaging.kind, packaging.room);
    if (count * segment >= kLeastUncopiedBytes) {
      oversized +=
          pack_copies(runs.subspan(sent, at - sent), {packaging.room, packaging.kind}, scratch, send);
      const wire::Run& last = runs[at + count - 1];
      send({Bytes(datagram_of(runs[at]), datagram_of(last) + last.datagram_bytes), segment});
      sent = at + count;
    }
    at += std::max<std::size_t>(count, 1);
  }
  return oversized + pack_copies(runs.subspan(sent), packaging, scratch, send);
}

}  // namespace fabric
