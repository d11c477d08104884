#include "node/edge/flow_output.h"

#include <algorithm>
#include <array>

#include "base/wire/rtp.h"

namespace fabric::edge {

void FlowOutput::take(PlantTime captured, Bytes packet) {
  const Legs* legs = value_at(schedule_, captured);
  if (legs == nullptr || legs->empty()) return;
  std::optional<wire::RtpPacket> parts = wire::parse_rtp(packet);
  if (!parts) return;
  parts->header.payload_type = legs->front().payload_type;
  std::array<std::uint8_t, wire::kMaxRtpBytes> plain;
  const std::size_t header = wire::write_rtp_header(plain.data(), parts->header);
  std::ranges::copy(parts->payload, &plain[header]);
  const Bytes bytes(plain.data(), header + parts->payload.size());
  for (const EdgeAddress& leg : *legs) io_.send_edge(socket_, leg, {bytes, bytes.size()});
  counts_.sent += legs->size();
}

}  // namespace fabric::edge
