// Trunk datagrams.
//
//   media:    kind 8 | label | RTP packet | label | RTP packet | ... | zeros
//   label:    stream 20 | the packet's size 12
//   control:  kind 8 | a TrunkMessage
//
// A stream is a flow on one plane. A control datagram is always sent alone, and leaves kControlSpare bytes of
// the MTU free for a runtime to authenticate it.
#pragma once

#include <algorithm>

#include "base/io/io.h"
#include "base/wire/rtp.h"

namespace fabric::wire {

enum class TrunkKind : std::uint8_t { live = 1, backlog = 2, control = 3 };

using fabric::kLabelBytes;
using StreamId = std::uint32_t;

inline constexpr std::size_t kKindBytes = 1;
inline constexpr std::size_t kControlSpare = 32;
inline constexpr std::size_t kIpAndUdpBytes = 28;

inline void write_label(std::uint8_t* out, StreamId stream, std::size_t size) {
  put32(out, stream << 12 | size);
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

// Calls visit(stream, packet) for each packet of a media datagram's body. False if it stopped at a bad label.
template <class Visit>
bool for_each_packet(Bytes body, std::size_t stream_count, Visit&& visit) {
  while (body.size() >= kLabelBytes) {
    const std::uint32_t label = get32(body.data());
    if (label == 0) break;
    const StreamId stream = label >> 12;
    const std::size_t size = label & 0xFFF;
    const bool sized = size >= kRtpHeaderBytes && size <= kMaxRtpBytes && kLabelBytes + size <= body.size();
    if (stream >= stream_count || !sized) return false;
    visit(stream, body.subspan(kLabelBytes, size));
    body = body.subspan(kLabelBytes + size);
  }
  return true;
}

}  // namespace fabric::wire
