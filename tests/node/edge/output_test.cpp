#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "node/edge/output_sdp.h"
#include "plant/timing.h"
#include "tests/known_issue.h"
#include "tests/node/edge/edge_bench.h"

namespace fabric {
namespace {

constexpr Rate kRate{60'000, 1001};
constexpr FrameNumber kFirst{107'892'107'893};

PlantTime poll(Edges& edges, PlantTime now) {
  edges.send(now);
  return edges.next_due();
}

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
    auto& [video, sound] = slots[written++ % kOutputFramesKept];
    video = picture(frame);
    sound = content(4 * (first_sample(frame + 1, kRate) - first), 4 * first.value);
    const auto flow = static_cast<FlowId>(frame.value);
    const OutputLevel levels[] = {
        {flow, Mark::none, video}, {flow, Mark::none, sound}, {kNoFlow, Mark::unrouted}};
    edges.write({.frame = frame, .due = due(frame), .levels = levels});
  }

  void play(int frames) {
    for (FrameNumber frame = kFirst; frame < kFirst + frames; ++frame) {
      write(frame);
      poll(edges, due(frame + 1) - 6ms);
    }
    poll(edges, due(kFirst + frames + 1));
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

  std::array<std::pair<Packet, Packet>, kOutputFramesKept> slots;  // as in the ring
  std::size_t written = 0;
};

TEST_P(Output, NothingLeavesEarlyAndPacketsAreSpreadOverTheFrame) {
  write(kFirst);
  EXPECT_EQ(poll(edges, due(kFirst) - 1ns), due(kFirst));
  EXPECT_EQ(count("edge_packets_sent"), 0);
  poll(edges, due(kFirst) + 8ms);
  EXPECT_EQ(io.sent[kVideo].size(), 2);
  EXPECT_EQ(io.sent[kAudio].size(), 7);
  EXPECT_EQ(poll(edges, due(kFirst + 1) + 1ms), PlantTime::max());
  EXPECT_EQ(io.sent[kVideo].size(), 4);
}

// As the next process would send it, with draws of its own.
TEST_P(Output, ARestartLooksLikeLossOnOutputsAndSenders) {
  constexpr std::uint16_t kSender = 40;
  const auto play_by = [&](Edges& node, FrameNumber first, int frames) {
    node.flow_output(plant, 0).set({{PlantTime{}, {{.port = kSender}}}});
    for (FrameNumber frame = first; frame < first + frames; ++frame) {
      auto& [video, sound] = slots[written++ % kOutputFramesKept];
      video = picture(frame);
      sound = content(4 * (first_sample(frame + 1, kRate) - first_sample(frame, kRate)), 0);
      const OutputLevel levels[] = {
          {0, Mark::none, video}, {1, Mark::none, sound}, {kNoFlow, Mark::unrouted}};
      node.write({.frame = frame, .due = due(frame), .levels = levels});
      node.flow_output(plant, 0).take_picture(frame, video);
      poll(node, due(frame + 1) - 6ms);
    }
    poll(node, due(first + frames + 1));
  };
  play_by(edges, kFirst, 40);
  std::map<std::uint16_t, std::vector<wire::RtpHeader>> unbroken;
  std::set<std::uint32_t> ssrcs;
  for (const std::uint16_t port : std::initializer_list<std::uint16_t>{kVideo, kAudio, kData, kSender}) {
    for (const wire::RtpPacket& packet : stream(port)) unbroken[port].push_back(packet.header);
    ssrcs.insert(unbroken[port].at(0).ssrc);
  }
  EXPECT_EQ(ssrcs.size(), 4);

  io.sent.clear();
  Edges restarted(plant, 1, io);
  play_by(restarted, kFirst + 31, 2);
  for (const auto& [port, headers] : unbroken) {
    const wire::RtpHeader first = stream(port).at(0).header;
    const auto same = std::ranges::find_if(headers, [&](const wire::RtpHeader& each) {
      return wrapped_lead(each.timestamp, first.timestamp) >= 0;
    });
    ASSERT_NE(same, headers.end());
    EXPECT_EQ(first.ssrc, same->ssrc) << port;
    // Sound may be cut into packets at another sample.
    EXPECT_LE(std::abs(wrapped_lead(first.sequence, same->sequence)), port == kAudio ? 1 : 0) << port;
  }
}

// ffmpeg drops packets whose numbers seem to be old, by their 16 bits.
TEST_P(Output, KnownIssueNumbersStillGoForwardAfterALongRestart) {
  const test::KnownIssue issue("wrapped_lead(after, before)");
  play(2);
  const std::uint16_t before = stream(kAudio).at(0).header.sequence;
  io.sent.clear();
  Edges restarted(plant, 1, io);
  const FrameNumber frame = frame_at(frame_start(kFirst, kRate) + 40s, kRate);
  const Packet video = picture(frame);
  const Packet sound(4 * (first_sample(frame + 1, kRate) - first_sample(frame, kRate)));
  const OutputLevel levels[] = {{0, Mark::none, video}, {1, Mark::none, sound}, {kNoFlow, Mark::unrouted}};
  restarted.write({.frame = frame, .due = due(frame), .levels = levels});
  poll(restarted, due(frame + 1));
  const std::uint16_t after = stream(kAudio).at(0).header.sequence;
  EXPECT_GT(wrapped_lead(after, before), 0);
}

TEST_P(Output, ASegmentedFramesSenderGivesItOneTimestamp) {
  edge::FlowOutput& sender = edges.flow_output(plant, 0);
  sender.set({{PlantTime{}, {{.port = 40}}}});
  sender.set_segmented(true);
  sender.take_picture(kFirst, picture(kFirst));
  poll(edges, due(kFirst + 1));
  ASSERT_EQ(stream(40).size(), 4);
  for (const wire::RtpPacket& packet : stream(40))
    EXPECT_EQ(packet.header.timestamp, static_cast<std::uint32_t>(frame_ticks(kFirst, kRate).value));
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
  EXPECT_EQ(stream(kData).size(), plant.flows[0].format.interlaced ? 40 : 20);
}

TEST_P(Output, MarkedDataIsAnEmptyPayloadWhateverWasSentBefore) {
  const Packet timecode{0, 0, 0, 12, 1, 0, 0, 0, 0x7F, 0xFF, 0xFF, 0, 0x98, 0x26, 0x08, 0, 0, 0, 0, 0};
  const Packet video = picture(kFirst);
  const OutputLevel levels[] = {{0, Mark::none, video}, {}, {2, Mark::none, timecode}};
  edges.write({.frame = kFirst - 1, .levels = levels});
  poll(edges, due(kFirst) - 1ns);
  play(1);
  const bool interlaced = plant.flows[0].format.interlaced;
  const Bytes payload = stream(kData).at(interlaced ? 2 : 1).payload;
  EXPECT_THAT(Packet(payload.begin() + 2, payload.end()),
              testing::ElementsAre(0, 0, 0, interlaced ? 0x80 : 0, 0, 0));
}

TEST(InterlacedData, LeavesInAPacketForEachField) {
  const auto on_line = [](std::uint32_t line) {
    Packet packet{0, 0, 0, 0, 0x98, 0x26, 0x08, 0, 0, 0, 0, 0};
    wire::put32(packet.data(), line << 20);
    return packet;
  };
  Packet data{0, 0, 0, 36, 3, 0, 0, 0};
  for (const std::uint32_t line : {9, 272, 0x7FF}) std::ranges::copy(on_line(line), std::back_inserter(data));
  EdgeBench bench("59.94", ", interlaced = true");
  const Packet video(bench.plant.flows[0].format.max_frame_bytes());
  const OutputLevel levels[] = {{0, Mark::none, video}, {}, {2, Mark::none, data}};
  bench.edges.write({.frame = kFirst, .levels = levels});
  bench.edges.send(frame_start(kFirst + 9, kRate));
  const auto ticks = static_cast<std::uint32_t>(frame_ticks(kFirst, kRate).value);
  edge::FlowOutput& sender = bench.edges.flow_output(bench.plant, 2);
  sender.set({{PlantTime{}, {{"127.0.0.1", 40}}}});
  sender.take(frame_start(kFirst, kRate), {.marker = true, .timestamp = ticks}, data);

  for (const std::uint16_t port : {30, 40}) {
    ASSERT_EQ(bench.io.sent[port].size(), 2);
    for (const int second : {0, 1}) {
      const wire::RtpPacket packet = wire::parse_rtp(bench.io.sent[port][second]).value_or(wire::RtpPacket{});
      const wire::AncPayload anc = wire::parse_anc(packet.payload).value_or(wire::AncPayload{});
      EXPECT_EQ(anc.field, second == 1 ? wire::AncField::second : wire::AncField::first);
      EXPECT_EQ(anc.count, 1 + second);
      EXPECT_EQ(packet.header.timestamp, ticks + 750 * second);
      EXPECT_TRUE(packet.header.marker);
    }
  }
}

TEST_P(Output, SamplesKeepTheirTimestampsAcrossSkippedFrames) {
  for (const int offset : {0, 1, 9, 10}) write(kFirst + offset);
  poll(edges, due(kFirst + 12));
  const std::vector<wire::RtpPacket> packets = stream(kAudio);
  EXPECT_EQ(packets.size(), 2 * (1601 / 48));
  for (const wire::RtpPacket& packet : packets)
    EXPECT_EQ(Packet(packet.payload.begin(), packet.payload.end()),
              content(192, 4 * packet.header.timestamp));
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
  poll(edges, due(kFirst + 11));
  EXPECT_EQ(stream(kVideo).size(), 40);
  for (const wire::RtpPacket& packet : stream(kAudio))
    ASSERT_EQ(Packet(packet.payload.begin(), packet.payload.end()),
              content(192, 4 * packet.header.timestamp));
}

TEST_P(Output, ReportsAndPacingGoOnAfterTheTimeHasGoneBack) {
  play(4);
  auto play_on = [&, frame = kFirst - 200'000](int frames) mutable {
    for (const FrameNumber end = frame + frames; frame < end; ++frame) {
      write(frame);
      for (PlantTime now = due(frame); now < due(frame + 1); now += 1ms) poll(edges, now);
    }
  };
  play_on(10);
  const std::uint64_t unpaced = count("edge_packets_unpaced");
  io.sent.clear();
  play_on(600);
  EXPECT_EQ(count("edge_packets_unpaced"), unpaced);
  for (const EdgeSocket port : {kVideo, kAudio, kData}) EXPECT_FALSE(io.sent[port + 1].empty()) << port;
}

TEST(Rtcp, APacketOfAnUnknownTypeDoesNotSpoilItsReport) {
  Packet compound = edge::write_sender_report({.ssrc = 7}, "name");
  compound.insert(compound.end(), {0x80, 208, 0, 0});
  EXPECT_EQ(edge::parse_sender_report(compound).value_or(edge::SenderReport{}).ssrc, 7);
}

TEST_P(Output, ReportsTieTimestampsToPlantTime) {
  play(1200);
  std::vector<Nanos> walls;
  for (const Packet& bytes : io.sent[kAudio + 1]) {
    const edge::SenderReport report = edge::parse_sender_report(bytes).value_or(edge::SenderReport{});
    EXPECT_EQ(report.ssrc, wire::get32(&io.sent[kAudio][0][8]));
    EXPECT_EQ(report.timestamp, static_cast<std::uint32_t>(sample_at(PlantTime{report.wall}).value));
    walls.push_back(report.wall);
  }
  ASSERT_NEAR(walls.size(), 20, 3);
  std::adjacent_difference(walls.begin(), walls.end(), walls.begin());
  const auto [shortest, longest] = std::ranges::minmax(std::span(walls).subspan(1));
  EXPECT_TRUE(shortest >= 499ms && shortest < 900ms);
  EXPECT_TRUE(longest > 1100ms && longest < 1520ms);
  EXPECT_THAT(output_sdp(plant, 0, plant.destinations[0].levels),
              testing::HasSubstr("m=audio 20 RTP/AVP 97\r\n"));
}

Plant plant_of_outputs(DestinationId outputs, const std::string& packet_time) {
  std::string text = R"(registry = [{ name = "r" }]
node = [{ name = "n" }]
)";
  for (DestinationId i = 0; i < outputs; ++i) {
    text += "[[destination]]\nname = 'd" + std::to_string(i) + "'\nnode = 'n'\naudio.packet_time = '" +
            packet_time + "'\naudio.output = " + std::to_string(2'000 + 2 * i) + "\n";
  }
  return parse_plant(text);
}

TEST(ManyOutputs, TakeTurnsWithinTheJitterThatAes67Allows) {
  constexpr DestinationId kOutputs = 600;
  const Plant plant = plant_of_outputs(kOutputs, "1ms");
  RecordingIo io;
  Edges edges(plant, 1, io);
  const Packet sound(4 * 960);
  const OutputLevel levels[] = {{0, Mark::none, sound}};
  for (DestinationId i = 0; i < kOutputs; ++i)
    edges.write({.destination = i, .frame = kFirst, .levels = levels});

  const PlantTime first_due = frame_due(kFirst, plant.house_rate, 40ms) + 1ms;
  for (int elapsed = 0; elapsed < 32; ++elapsed) {
    const std::size_t calls_before = io.calls;
    poll(edges, first_due + elapsed * 1ms);
    // An output's first turn sends its report too.
    EXPECT_LE(io.calls - calls_before, kOutputs / 12 * (elapsed < 12 ? 2 : 1));
    for (DestinationId i = 0; i < kOutputs; ++i) {
      const auto sent = std::ssize(io.sent[2'000 + 2 * i]);
      ASSERT_LE(sent, elapsed + 1);
      ASSERT_GE(sent, std::min(elapsed + 1 - 11, 20));
    }
  }
}

TEST(ManyOutputs, FillEveryTurnAndWakeTheNodeOnlyWhenPacketsAreDue) {
  constexpr DestinationId kOutputs = 250;  // turns of 10 ms, so of three packets
  const Plant plant = plant_of_outputs(kOutputs, "4ms");
  RecordingIo io;
  Edges edges(plant, 1, io);
  const Packet sound(4 * 960);
  const OutputLevel levels[] = {{0, Mark::none, sound}};
  for (FrameNumber frame = kFirst; frame < kFirst + 6; ++frame) {
    for (DestinationId i = 0; i < kOutputs; ++i)
      edges.write({.destination = i, .frame = frame, .levels = levels});
  }

  const PlantTime first_due = frame_due(kFirst, plant.house_rate, 40ms) + 4ms;
  for (PlantTime now = first_due; now < first_due + 100ms;) {
    ASSERT_EQ((now - first_due) % 4ms, 0ns);
    const std::int64_t due = (now - first_due) / 4ms + 1;
    const auto before = io.sent;
    now = poll(edges, now);
    for (const auto& [port, packets] : before) {
      if (port % 2 == 1) continue;
      ASSERT_THAT(io.sent[port].size() - packets.size(), testing::AnyOf(0, 3));
      ASSERT_THAT(due - std::ssize(io.sent[port]), testing::AnyOf(0, 1, 2));
    }
  }
  EXPECT_EQ(io.sent.size(), 2 * kOutputs);
}

TEST(ManyOutputs, EachSendsItsOwnSoundWhoeverElsePlaysIt) {
  constexpr DestinationId kOutputs = 40;
  constexpr int kFrames = 3;
  const Plant plant = plant_of_outputs(kOutputs, "1ms");
  RecordingIo io;
  Edges edges(plant, 1, io);
  // Flows 0 and 16 take turns in one place of the table of recent ones, and every seventh output is marked.
  const auto flow_of = [](DestinationId i) { return i < 10 || i >= 30 ? FlowId{0} : 15 + i / 10; };
  const auto byte_of = [&](DestinationId i, int frame) {
    return i % 7 == 6 ? 0 : 1 + 4 * flow_of(i) + frame;
  };
  std::vector<Packet> slots;
  for (int frame = 0; frame < kFrames; ++frame) {
    for (DestinationId i = 0; i < kOutputs; ++i) {
      const OutputLevel levels[] = {{flow_of(i), i % 7 == 6 ? Mark::clock_bound : Mark::none,
                                     slots.emplace_back(4 * 960, byte_of(i, frame))}};
      edges.write({.destination = i, .frame = kFirst + frame, .levels = levels});
    }
  }
  std::ranges::fill(slots.front(), 0xFF);  // as when the first destination has run on
  poll(edges, frame_due(kFirst + kFrames + 1, plant.house_rate, 40ms));

  for (DestinationId i = 1; i < kOutputs; ++i) {
    const std::vector<Packet>& sent = io.sent[2'000 + 2 * i];
    ASSERT_EQ(sent.size(), 20 * kFrames);
    for (int n = 0; n < 20 * kFrames; ++n)
      ASSERT_EQ(std::count(sent[n].begin() + wire::kRtpHeaderBytes, sent[n].end(), byte_of(i, n / 20)),
                4 * 48)
          << i;
  }
}

// The calls that one frame takes, on a node that wakes whenever it asks to.
std::size_t calls_for_a_frame(const std::string& level, RecordingIo& io) {
  const Plant plant = parse_plant(R"(registry = [{ name = "r" }]
node = [{ name = "n" }]
destination = [{ name = "d", node = "n", )" +
                                  level + " }]");
  Edges edges(plant, 1, io);
  const Packet content(plant.destinations[0].levels[0].format.max_frame_bytes());
  const OutputLevel levels[] = {{0, Mark::none, content}};
  edges.write({.frame = FrameNumber{800}, .levels = levels});
  for (PlantTime now; now != PlantTime::max();) now = poll(edges, now);
  return io.calls - 1;  // a report
}

TEST(Bursts, AreAsLongAsThePlantFileAllows) {
  RecordingIo io[3];
  EXPECT_EQ(calls_for_a_frame("audio.output = 10", io[0]), 20);
  EXPECT_EQ(calls_for_a_frame("audio = { output = 10, burst = '4ms' }", io[1]), 5);
  EXPECT_EQ(calls_for_a_frame("audio = { output = 10, burst = '16ms', packet_time = '125us' }", io[2]),
            160 / 16);
  EXPECT_THROW(calls_for_a_frame("audio = { output = 10, burst = '17ms' }", io[0]), PlantError);
}

TEST(Bursts, FullPicturesLeaveInEqualPacketsTwelveToACall) {
  RecordingIo io;
  EXPECT_NEAR(calls_for_a_frame("video = { output = 10, width = 1920, height = 1080, depth = 10 }", io), 360,
              1);
  EXPECT_THAT(io.sent[10], testing::AllOf(testing::SizeIs(4320), testing::Each(testing::SizeIs(1220))));
}

// Judges a stream as ST 2110-21 does, by what its SDP declares.
class WideSender {
 public:
  WideSender(const std::string& sdp, Rate rate, std::int64_t packets)
      : rate_(rate),
        packets_(packets),
        spacing_(frame_period(rate) / packets),
        read_offset_(std::stoll(parse_sdp(sdp).at(0).parameters.at("troff")) * 1us),
        due_offset_(std::stoll(parse_sdp(sdp).at(0).parameters.at("tsdelay")) * 1us % frame_period(rate)) {
    EXPECT_LT(read_offset_, frame_period(rate));
  }

  void sent(PlantTime now, Bytes packet) {
    int headers = 0;
    wire::each_row_header(packet.subspan(wire::kRtpHeaderBytes), [&](const auto&) { ++headers; });
    ASSERT_LE(headers, 3);
    bucket_ = std::max(0.0, bucket_ - 1.1 * ((now - std::exchange(last_, now)) * 1.0 / spacing_)) + 1;
    ASSERT_LE(bucket_, 16);
    if (count_ == 0) first_ = frame_at(now, rate_) + (read_offset_ < due_offset_ ? 1 : 0);
    const PlantTime read =
        frame_start(first_ + count_ / packets_, rate_) + read_offset_ + count_ % packets_ * spacing_;
    ASSERT_LE(now, read);
    ASSERT_LE((read - now) / spacing_, 720);
    ++count_;
  }

  std::int64_t count() const { return count_; }

 private:
  Rate rate_;
  std::int64_t packets_;
  Nanos spacing_;
  Nanos read_offset_;
  Nanos due_offset_;  // if it is the greater, a packet is read in the period after that in which it is due
  double bucket_ = 0;
  PlantTime last_;
  FrameNumber first_;
  std::int64_t count_ = 0;
};

TEST(Pacing, SendersAndOutputsKeepToTheirSdpsAfterALateWakeUpToo) {
  for (const auto& [size, packets] : {std::pair("width = 64, height = 36", 18),
                                      {"width = 640, height = 360", 330},
                                      {"width = 1920, height = 1080", 3240}}) {
    const Plant plant = parse_plant(std::string("tick = '4ms'\nformats.v = { ") + size + R"( }
registry = [{ name = "r" }]
node = [{ name = "n" }]
source = [{ name = "s", node = "n", video = "v" }]
destination = [{ name = "d", node = "n", video = { format = "v", output = 10, burst = "16ms" } }])");
    const Flow& flow = plant.flows[0];
    const Rate rate = plant.house_rate;
    RecordingIo io;
    Edges edges(plant, 1, io);
    edges.flow_output(plant, 0).set({{PlantTime{}, {{.port = 20}}}});
    const SdpStream stream = sdp_stream(flow.format, {}, "red", edge::sender_delay(plant, flow));
    std::map<std::uint16_t, WideSender> judges{
        {10, {output_sdp(plant, 0, plant.destinations[0].levels), rate, packets}},
        {20, {write_sdp({}, {&stream, 1}), rate, packets}}};
    const Packet picture(flow.format.max_frame_bytes());
    const OutputLevel levels[] = {{0, Mark::none, picture}};
    for (FrameNumber frame{800}; frame < FrameNumber{803}; ++frame) {
      edges.write({.frame = frame, .levels = levels});
      edges.flow_output(plant, 0).take_picture(frame, picture);
    }
    for (PlantTime now{15s}, next; now != PlantTime::max(); now = next) {
      next = poll(edges, now);
      if (next != PlantTime::max() && next.time_since_epoch() / 30ms != now.time_since_epoch() / 30ms)
        next += 1ms;
      for (auto& [port, judge] : judges) {
        for (const Packet& packet : std::exchange(io.sent[port], {}))
          ASSERT_NO_FATAL_FAILURE(judge.sent(now, packet)) << size << port;
      }
    }
    for (const auto& [port, judge] : judges) EXPECT_EQ(judge.count(), 3 * packets);
  }
}

TEST(Pacing, TheReadOffsetIsWithinAFrameAndAsLongAfterAPacketIsDueAtAnyDelay) {
  const Format format{.rate = {60'000, 1001}, .width = 1280, .height = 720};
  const Nanos period = frame_period(format.rate);
  const Nanos slack = edge::read_offset(format, 0ns);
  for (Nanos delay = 0ns; delay < 200ms; delay += 700us) {
    const Nanos offset = edge::read_offset(format, delay);
    ASSERT_TRUE(offset >= 0ns && offset <= period) << delay.count();
    ASSERT_LT((delay + slack - offset + 1us) % period, 2us) << delay.count();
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
      ASSERT_LE(32 + packer.pack(packet, picture, 0, payload.data()), largest_packet(format));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Pictures, Output, testing::Values("", ", interlaced = true, depth = 10"));

}  // namespace
}  // namespace fabric
