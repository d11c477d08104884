#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "edge/output_sdp.h"
#include "plant/seeded.h"
#include "plant/timing.h"
#include "tests/edge/edge_bench.h"

namespace fabric {
namespace {

constexpr Rate kRate{60'000, 1001};
constexpr FrameNumber kFirst{107'892'107'893};

class Output : public testing::TestWithParam<const char*>, public EdgeBench {
 protected:
  Output() : EdgeBench("59.94", GetParam()) {}

  static Packet content(std::size_t size, std::int64_t first) {
    Packet bytes(size);
    std::iota(bytes.begin(), bytes.end(), static_cast<std::uint8_t>(first));
    return bytes;
  }

  static PlantTime due(FrameNumber frame) { return frame_due(frame, kRate, 40ms); }
  Packet picture(FrameNumber frame) const {
    return content(plant.flows[0].format.max_frame_bytes(), frame.value);
  }

  // Each frame comes from another source, as if it were a cut.
  void write(FrameNumber frame) {
    const SampleNumber first = first_sample(frame, kRate);
    const Packet video = picture(frame);
    const Packet sound = content(4 * (first_sample(frame + 1, kRate) - first), 4 * first.value);
    const auto flow = static_cast<FlowId>(frame.value);
    const OutputLevel levels[] = {
        {flow, Mark::none, video}, {flow, Mark::none, sound}, {kNoFlow, Mark::unrouted}};
    edges.write({.frame = frame, .due = due(frame), .levels = levels});
  }

  void play(int frames) {
    for (FrameNumber frame = kFirst; frame < kFirst + frames; ++frame) {
      write(frame);
      edges.poll(due(frame + 1) - 6ms);
    }
    edges.poll(due(kFirst + frames + 1));
  }

  // Checks that the SSRC stays and the sequence runs on.
  std::vector<wire::RtpPacket> stream(std::uint16_t port) {
    std::vector<wire::RtpPacket> packets;
    for (const Packet& bytes : io.sent[port]) {
      const wire::RtpPacket packet = wire::parse_rtp(bytes).value_or(wire::RtpPacket{});
      if (!packets.empty()) {
        EXPECT_EQ(packet.header.ssrc, packets.back().header.ssrc);
        EXPECT_EQ(wrapped_lead(packet.header.sequence, packets.back().header.sequence), 1);
      }
      packets.push_back(packet);
    }
    return packets;
  }
};

TEST_P(Output, NothingLeavesEarlyAndPacketsAreSpreadOverTheFrame) {
  write(kFirst);
  EXPECT_EQ(edges.poll(due(kFirst) - 1ns), due(kFirst));
  EXPECT_EQ(count("edge_packets_sent"), 0);
  edges.poll(due(kFirst) + 8ms);
  EXPECT_EQ(io.sent[kVideo].size(), 2);
  EXPECT_EQ(io.sent[kAudio].size(), 7);
  EXPECT_EQ(edges.poll(due(kFirst + 1) + 1ms), PlantTime::max());
  EXPECT_EQ(io.sent[kVideo].size(), 4);
}

TEST_P(Output, EverySampleLeavesOnceInWholePackets) {
  play(20);
  const std::vector<wire::RtpPacket> packets = stream(kAudio);
  ASSERT_EQ(packets.size(), 4 * 4004 / 48);
  SampleNumber next = first_sample(kFirst, kRate);
  for (const wire::RtpPacket& packet : packets) {
    EXPECT_EQ(packet.header.timestamp, static_cast<std::uint32_t>(next.value));
    EXPECT_EQ(Packet(packet.payload.begin(), packet.payload.end()), content(192, 4 * next.value));
    next = next + 48;
  }
  EXPECT_EQ(stream(kData).size(), 20);
}

TEST_P(Output, AnotherNodeTakesThePicturesBackIn) {
  play(5);
  EXPECT_EQ(stream(kVideo).at(16).header.timestamp,
            static_cast<std::uint32_t>(frame_ticks(kFirst + 4, kRate).value));
  for (const Packet& packet : io.sent[kVideo]) edges.on_packet(frame_start(kFirst, kRate), kVideo, packet);
  for (FrameNumber frame = kFirst; frame < kFirst + 5; ++frame) {
    Packet back(picture(frame).size());
    EXPECT_TRUE(edges.input(0)->picture(frame + 6, {}, back));
    EXPECT_EQ(back, picture(frame));
  }
}

TEST_P(Output, AStallLosesNoPacket) {
  for (FrameNumber frame = kFirst; frame < kFirst + 10; ++frame) write(frame);
  edges.poll(due(kFirst + 11));
  EXPECT_EQ(stream(kVideo).size(), 40);
}

TEST_P(Output, ReportsTieTimestampsToPlantTime) {
  play(70);
  ASSERT_EQ(io.sent[kAudio + 1].size(), 2);
  const edge::SenderReport report =
      edge::parse_sender_report(io.sent[kAudio + 1][1]).value_or(edge::SenderReport{});
  EXPECT_EQ(report.ssrc, stream(kAudio)[0].header.ssrc);
  EXPECT_EQ(report.timestamp, static_cast<std::uint32_t>(sample_at(PlantTime{report.wall}).value));
  EXPECT_THAT(output_sdp(plant, 0, plant.destinations[0].levels),
              testing::HasSubstr("m=audio 20 RTP/AVP 97\r\n"));
}

TEST(ManyOutputs, TakeTurnsWithinTheJitterThatAes67Allows) {
  std::string text = R"(registry = [{ name = "r" }]
node = [{ name = "n" }]
)";
  constexpr DestinationId kOutputs = 600;
  for (DestinationId i = 0; i < kOutputs; ++i) {
    text += "[[destination]]\nname = 'd" + std::to_string(i) +
            "'\nnode = 'n'\naudio.output = " + std::to_string(2'000 + 2 * i) + "\n";
  }
  const Plant plant = parse_plant(text);
  RecordingIo io;
  Edges edges(plant, 1, io);
  const Packet sound(4 * 960);
  const OutputLevel levels[] = {{0, Mark::none, sound}};
  for (DestinationId i = 0; i < kOutputs; ++i)
    edges.write({.destination = i, .frame = kFirst, .levels = levels});

  const PlantTime first_due = frame_due(kFirst, plant.house_rate, 40ms) + 1ms;
  for (int elapsed = 0; elapsed < 32; ++elapsed) {
    const std::size_t calls_before = io.calls;
    edges.poll(first_due + elapsed * 1ms);
    // The first poll sends every output's report too.
    EXPECT_LE(io.calls - calls_before, kOutputs / 12 + (elapsed == 0 ? kOutputs : 0));
    for (DestinationId i = 0; i < kOutputs; ++i) {
      const auto sent = std::ssize(io.sent[2'000 + 2 * i]);
      ASSERT_LE(sent, elapsed + 1);
      ASSERT_GE(sent, std::min(elapsed + 1 - 11, 20));
    }
  }
}

TEST(PacketSizes, ThePlantFilesBoundHoldsForThePacker) {
  SeededDraws draws(1);
  Packet payload(2 * kMaxRtpBytes);
  for (int round = 0; round < 300; ++round) {
    const Format format{.width = static_cast<std::uint32_t>(2 + draws.next() % (round + 1) * 4),
                        .height = static_cast<std::uint32_t>(2 + draws.next() % 40 * 2),
                        .depth = round % 2 == 0 ? 8U : 10U,
                        .interlaced = round % 3 == 0};
    ASSERT_LE(largest_packet(format), kMaxRtpBytes);
    const wire::VideoPacker packer(format, packets_per_frame(format));
    const Packet picture(format.max_frame_bytes());
    for (std::size_t packet = 0; packet < packer.packet_count(); ++packet) {
      ASSERT_LE(wire::rtp_header_bytes(15) + packer.pack(packet, picture, 0, payload.data()),
                largest_packet(format));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Pictures, Output, testing::Values("", ", interlaced = true, depth = 10"));

}  // namespace
}  // namespace fabric
