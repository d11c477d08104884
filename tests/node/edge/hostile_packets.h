// Well-formed packets and reports, at any time, with any timestamp and in any order.
#pragma once

#include "tests/node/edge/scripted_sender.h"

namespace fabric::scripted {

// The first byte chooses the plant, and each six after it one packet. Content states its own timestamp.
// Returns how many pieces a locked source proved, or -1 if one of them was not in its place.
inline int play_hostile(Bytes script) {
  if (script.empty()) return 0;
  static const auto plants = [] {
    std::vector<Plant> all;
    for (const char* source :
         {"", ", locked_within = '2us'", ", input_buffer = '1ms'", ", input_buffer = '2s', lag = '1s'"}) {
      all.push_back(EdgeBench("25", "", source).plant);
      all.push_back(EdgeBench("59.94", ", interlaced = true", source).plant);
    }
    return all;
  }();
  const Plant& plant = plants[script[0] % plants.size()];
  RecordingIo io;
  io.on_read = [](EdgeSocket) {};
  Edges edges(plant, 1, io);
  for (FlowId flow = 0; flow < 3 && script[0] >= 128; ++flow) {
    const auto port = static_cast<std::uint16_t>(10 + 10 * flow);
    const auto type = static_cast<std::uint8_t>(96 + flow);
    edges.inputs().bind(flow, {{{"", port}, type}, {{"", static_cast<std::uint16_t>(port + 2)}, type}});
  }
  const Rate rate = plant.house_rate;
  const wire::VideoPacker packer(plant.flows[0].format, 2);
  const auto signed_scale = [](std::uint8_t byte) {  // from microseconds to hours, either way
    return (byte % 2 == 0 ? 1 : -1) * (byte / 2 % 4) * Nanos{std::int64_t{1000} << byte / 8};
  };

  PlantTime now = kBegin;
  std::array<std::uint16_t, 3> sequences{};
  std::array<Nanos, 3> clocks{};
  int proved = 0;
  for (Bytes rest = script.subspan(1); rest.size() >= 6; rest = rest.subspan(6)) {
    const std::uint8_t flags = rest[1];
    const FlowId flow = rest[0] % 3;
    const auto essence = static_cast<Essence>(flow);
    now +=
        rest[2] < 240 ? rest[2] / 16 * 250us : signed_scale(rest[2] * 37);  // the node's own clock steps too
    if (rest[3] >= 192) clocks[flow] = rest[3] < 224 ? signed_scale(rest[4]) : 0ns;
    const PlantTime stamped = now + clocks[flow] + (rest[3] < 32 ? signed_scale(rest[4]) : -1ms);
    const FrameNumber frame = frame_at(stamped, rate);
    const std::int64_t ticks = essence == Essence::audio ? sample_at(stamped).value
                               : (flags & 1) != 0
                                   ? scale_floor(epoch_ns(stamped), kVideoClockRate, kNanosPerSecond)
                                   : frame_ticks(frame, rate).value;
    wire::RtpHeader header{(flags & 2) != 0, usual_payload_type(essence),
                           sequences[flow] += rest[5] < 200 ? 1 : rest[5] * 997,
                           static_cast<std::uint32_t>(ticks), flags >= 240 ? 2U : 1U};
    Packet payload{0,    0,    0,    12,   1,    static_cast<std::uint8_t>(flags << 4 & 0xC0),
                   0,    0,    0x7F, 0xFF, 0xFF, 0,
                   0x98, 0x26, 0x08, 0,    0,    0,
                   0,    0};
    if (essence == Essence::audio) payload = words(48 << (flags >> 2 & 1), ticks, 1);
    if (essence == Essence::video) {
      payload.resize(wire::kMaxRtpBytes);
      payload.resize(packer.pack(flags >> 1 & 1, words(64, ticks, 0), 0, payload.data()));
      header.timestamp += packer.tick_offset(flags >> 1 & 1);
    }
    const EdgeSocket socket = 10 + 10 * flow + (script[0] >= 128 ? rest[0] / 3 % 2 * 2 : 0);
    if (rest[0] >= 240) {
      const Nanos wall = now.time_since_epoch() + signed_scale(rest[5]);
      edges.on_packet(now, socket + 1, edge::write_sender_report({header.ssrc, wall, header.timestamp}, "x"));
    } else {
      edges.on_packet(now, socket, rtp_packet(header, payload));
    }

    edges.inputs().read_due(now);
    edges.inputs().trouble(now, flow);
    const PlantTime pulled = now - plant.flows[0].lag;
    Packet out(kMaxDataBytes);
    edges.input(2)->data(frame_at(pulled, rate), {}, out);
    if (edges.input(0)->picture(frame_at(pulled, rate), {}, out) && !edges.input(0)->assumed()) {
      const auto due = static_cast<std::uint32_t>(frame_ticks(frame_at(pulled, rate), rate).value);
      if (std::abs(wrapped_lead(wire::get32(out.data()), due)) > 1) return -1;
      ++proved;
    }
    if (edges.input(1)->samples(sample_at(pulled), {}, {out.data(), 4}) && !edges.input(1)->assumed()) {
      if (wire::get32(out.data()) != static_cast<std::uint32_t>(sample_at(pulled).value)) return -1;
      ++proved;
    }
  }
  return proved;
}

}  // namespace fabric::scripted
