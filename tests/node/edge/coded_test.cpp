// Compressed pictures at the edges. The packets are made here from the RFCs, apart from the product's packer.
#include "base/wire/h264.h"
#include "control/hand_over_state.pb.h"
#include "node/signal/coded_signal.h"
#include "tests/known_issue.h"
#include "tests/node/edge/edge_bench.h"

namespace fabric::coded {
namespace {

using Packets = std::vector<Packet>;

Packet joined(Packet front, Bytes back) {
  front.insert(front.end(), back.begin(), back.end());
  return front;
}

Packets units_of(const Packet& frame) {
  Packets units;
  for (auto at = frame.begin(); at != frame.end();) {
    const auto next =
        std::search(at + 4, frame.end(), wire::h264::kStartCode.begin(), wire::h264::kStartCode.end());
    units.emplace_back(at + 4, next);
    at = next;
  }
  return units;
}

// The parameter sets share a STAP-A, the user data is in FU-As, and the slice is by itself.
Packets h264_payloads(const Packet& frame) {
  const Packets units = units_of(frame);
  Packets payloads{{24}};
  for (const Packet& unit : {units[0], units[1]})
    payloads[0] = joined(payloads[0], joined({0, static_cast<std::uint8_t>(unit.size())}, unit));
  const Bytes data = Bytes(units[2]).subspan(1);
  for (std::size_t at = 0; at < data.size(); at += 900) {
    const std::uint8_t flags = (at == 0 ? 0x80 : 0) | (at + 900 >= data.size() ? 0x40 : 0) | 6;
    payloads.push_back(joined({28, flags}, data.subspan(at, std::min<std::size_t>(900, data.size() - at))));
  }
  payloads.push_back(units[3]);
  return payloads;
}

// In slice mode, every two packets are a unit.
Packets xs_payloads(Bytes segment, std::uint32_t field = 0, bool slices = false) {
  Packets payloads;
  for (std::uint32_t at = 0, count = 0; at < segment.size(); at += 500, ++count) {
    const bool last = at + 500 >= segment.size() || (slices && count % 2 == 1);
    const std::uint32_t place =
        slices ? 1U << 30 | ((count / 2 - 1) & 0x7FF) << 11 | count % 2 : 1U << 31 | count;
    Packet header(4);
    wire::put32(header.data(), place | (last ? 1U << 29 : 0) | field << 27);
    payloads.push_back(joined(header, segment.subspan(at, std::min<std::size_t>(500, segment.size() - at))));
  }
  return payloads;
}

// A sender at 50 frames/s, whose frames are captured five frames later.
struct Rig {
  static constexpr FrameNumber kStart{90'000'000'000};

  explicit Rig(const std::string& keys)
      : plant(parse_plant("formats.v = { width = 64, height = 36, max_bit_rate = '2Mbit/s', " + keys + R"( }
          registry = [{ name = "r" }]
          node = [{ name = "n" }]
          source = [{ name = "s", node = "n", video = { format = "v", input = 10 } }]
          destination = [{ name = "d", node = "n", video = { format = "v", output = 10 } }])")) {}

  static Packet frame_of(const Format& format, int number) {
    Packet frame(format.max_frame_bytes());
    const auto fill = [&](MutableBytes block) {
      for (std::size_t i = 0; i < block.size(); ++i) block[i] = i % 5 == 4 ? number + i : 0;
    };
    frame.resize(CodedSignal(format).write(FrameNumber{number}, 977UL * number, fill, frame));
    return frame;
  }
  Packet frame(int number) const { return frame_of(format, number); }

  Packets stamp(const Packets& payloads, std::uint32_t later_by = 0) {
    Packets packets;
    for (const Packet& payload : payloads) {
      Packet header(wire::kRtpHeaderBytes);
      wire::write_rtp_header(header.data(),
                             {&payload == &payloads.back(), 96, sequence++, 1800U * sent + later_by, 7});
      packets.push_back(joined(header, payload));
    }
    return packets;
  }

  PlantTime now() const { return frame_start(kStart + sent, format.rate) + 1ms; }

  // One frame's time passes.
  void deliver(const Packets& packets) {
    for (const Packet& packet : packets) edges.on_packet(now(), 10, packet);
    Packet out(format.max_frame_bytes());
    out.resize(edges.input(0)->picture(kStart + sent++, {}, out));
    if (!out.empty()) played.push_back(out);
  }
  void drain() {
    for (int i = 0; i < 8; ++i) deliver({});
  }

  std::uint64_t count(std::string_view wanted) const {
    std::uint64_t found = 0;
    edges.count([&](std::string_view name, std::uint64_t value) { found += name == wanted ? value : 0; });
    return found;
  }
  InputTrouble trouble() { return static_cast<edge::ForeignStream*>(edges.input(0))->trouble(now()); }

  // Sends 40 frames, and lets `spoil` change the twentieth's payloads, and `damage` its packets. All the
  // others must play.
  void expect_loses_only_one(const std::function<void(Packets&)>& spoil,
                             const std::function<void(Packets&)>& damage = {}) {
    Packets wanted;
    for (int number = 0; number < 40; ++number) {
      Packets payloads =
          format.codec == Codec::h264 ? h264_payloads(frame(number)) : xs_payloads(frame(number));
      number == 20 ? spoil(payloads) : wanted.push_back(frame(number));
      Packets packets = stamp(payloads);
      if (number == 20 && damage) damage(packets);
      deliver(packets);
    }
    drain();
    EXPECT_TRUE(played == wanted) << played.size();
  }

  Plant plant;
  Format format = plant.flows[0].format;
  RecordingIo io;
  Edges edges{plant, 1, io};
  std::uint16_t sequence = 65'500;
  int sent = 0;
  Packets played;
};

constexpr const char* kH264 = "codec = 'h264'";
constexpr const char* kXs = "codec = 'jpeg-xs'";

TEST(CodedInput, RepeatsParameterSetsThatWereSentOnlyOnce) {
  Rig rig(kH264);
  Packets wanted;
  for (int number = 0; number < 30; ++number) {
    Packets payloads = h264_payloads(wanted.emplace_back(rig.frame(number)));
    if (number > 0) payloads.erase(payloads.begin());
    rig.deliver(rig.stamp(payloads));
  }
  rig.drain();
  EXPECT_TRUE(rig.played == wanted) << rig.played.size();
}

TEST(CodedInput, ASuccessorIsHandedTheParameterSets) {
  Rig old(kH264);
  Rig successor(kH264);
  for (int number = 0; number < 60; ++number) {
    Packets payloads = h264_payloads(old.frame(number));
    if (number > 0) payloads.erase(payloads.begin());
    const Packets packets = old.stamp(payloads);
    old.deliver(packets);
    successor.deliver(number >= 20 ? packets : Packets{});
    if (number < 20) continue;
    pb::HandOverState handed;
    old.edges.write_hand_over(old.now(), handed);
    successor.edges.inputs().inherit(successor.now(), handed);
  }
  ASSERT_GE(successor.played.size(), 30);
  EXPECT_TRUE(std::equal(successor.played.rbegin(), successor.played.rend(), old.played.rbegin()));
}

TEST(CodedInput, LossAndDisorderCostOnlyTheFramesThatLackAPacket) {
  for (const char* keys : {kH264, kXs}) {
    Rig rig(keys);
    SeededDraws draws(1);
    Packets wanted;
    for (int number = 0; number < 2000; ++number) {
      const Packet frame = rig.frame(number);
      Packets packets =
          rig.stamp(rig.format.codec == Codec::h264 ? h264_payloads(frame) : xs_payloads(frame));
      const std::size_t at = draws.next() % packets.size();
      const std::uint64_t fate = number < 5 ? 9 : draws.next() % 10;
      if (fate == 0) packets.erase(packets.begin() + static_cast<std::ptrdiff_t>(at));
      if (fate == 1) packets.clear();
      if (fate == 2) std::swap(packets[at], packets[draws.next() % packets.size()]);
      if (fate == 3) packets.push_back(Packet(packets[at]));
      if (fate > 1) wanted.push_back(frame);
      rig.deliver(packets);
    }
    rig.drain();
    EXPECT_TRUE(rig.played == wanted) << keys << ": " << rig.played.size() << " of " << wanted.size();
    EXPECT_EQ(rig.count("edge_frames_malformed"), 0);
    EXPECT_EQ(rig.count("edge_stream_starts"), 1);
  }
}

TEST(CodedInput, AStreamOfLongGroupsIsRefusedUntilItIsIntraOnly) {
  Rig rig(kH264);
  for (int number = 0; number < 100; ++number) {
    Packets payloads = h264_payloads(rig.frame(number));
    if (number % 25 != 0) payloads.back()[0] = 0x41;
    rig.deliver(rig.stamp(payloads));
  }
  EXPECT_TRUE(rig.played.empty());
  EXPECT_EQ(rig.trouble().fault, InputFault::not_intra);
  for (int number = 0; number < 200; ++number) rig.deliver(rig.stamp(h264_payloads(rig.frame(number))));
  EXPECT_GT(rig.played.size(), 185);
  EXPECT_EQ(rig.trouble().fault, InputFault::none);
}

TEST(CodedInput, SaysWhenItHasNoParameterSets) {
  Rig rig(kH264);
  for (int number = 0; number < 20; ++number)
    rig.deliver(rig.stamp({h264_payloads(rig.frame(number)).back()}));
  EXPECT_TRUE(rig.played.empty());
  EXPECT_EQ(rig.trouble().fault, InputFault::no_parameter_sets);
}

TEST(CodedInput, AnOversizedFrameIsCountedAndHarmsNoOther) {
  for (const std::int64_t megabits : {3, 40}) {
    Rig rig(kXs);
    Format larger = rig.format;
    larger.max_bit_rate = megabits * 980'000;
    rig.expect_loses_only_one([&](Packets& payloads) { payloads = xs_payloads(Rig::frame_of(larger, 0)); });
    EXPECT_EQ(rig.count("edge_frames_oversized"), 1);
    EXPECT_EQ(rig.trouble(), (InputTrouble{InputFault::oversized_frame, megabits}));
  }
}

TEST(CodedInput, AMalformedFrameIsCountedAndHarmsNoOther) {
  const std::pair<const char*, std::function<void(Packets&)>> cases[] = {
      {kXs, [](Packets& payloads) { payloads.back().pop_back(); }},
      {kXs, [](Packets& payloads) { payloads[0][7] = 0; }},   // a box's length
      {kXs, [](Packets& payloads) { payloads[2][3] = 77; }},  // a packet's number
      {kH264, [](Packets& payloads) { payloads.pop_back(); }},
      {kH264, [](Packets& payloads) { payloads[1][1] = 6; }},  // a unit with no first part
      {kH264, [](Packets& payloads) { payloads.push_back(Packet(payloads.back())); }}};
  for (const auto& [keys, spoil] : cases) {
    Rig rig(keys);
    rig.expect_loses_only_one(spoil);
    EXPECT_EQ(rig.count("edge_frames_malformed"), 1);
    EXPECT_EQ(rig.trouble().fault, InputFault::malformed_frame);
  }
}

TEST(CodedInput, AMarkerOnAPacketThatCannotEndAPictureIsPassedOver) {
  for (const char* keys : {kH264, kXs}) {
    Rig rig(keys);
    Packets wanted;
    for (int number = 0; number < 40; ++number) {
      const Packet& frame = wanted.emplace_back(rig.frame(number));
      Packets packets =
          rig.stamp(rig.format.codec == Codec::h264 ? h264_payloads(frame) : xs_payloads(frame));
      if (number >= 10) packets[number % packets.size()][1] |= 0x80;
      rig.deliver(packets);
    }
    rig.drain();
    EXPECT_TRUE(rig.played == wanted) << keys << ": " << rig.played.size();
    EXPECT_EQ(rig.count("edge_stream_jumps"), 0);
  }
}

TEST(CodedInput, AFrameWithNoMarkerHarmsNoOther) {
  for (const char* keys : {kH264, kXs})
    Rig(keys).expect_loses_only_one([](Packets&) {}, [](Packets& packets) { packets.back()[1] &= 0x7F; });
}

TEST(CodedInput, NorDoesAPacketWithTheNextFramesTimestamp) {
  for (const char* keys : {kH264, kXs}) {
    for (std::size_t odd = 0; odd < 10; ++odd) {
      SCOPED_TRACE(testing::Message() << keys << ' ' << odd);
      Rig(keys).expect_loses_only_one(
          [](Packets&) {},
          [&](Packets& packets) { wire::put32(&packets[1 + odd % (packets.size() - 1)][4], 21 * 1800); });
    }
  }
}

TEST(CodedInput, KnownIssueTakesAPictureOfManySmallSlices) {
  const test::KnownIssue issue("rig.played");
  Rig rig(kH264);
  for (int number = 0; number < 20; ++number) {
    const Packets whole = h264_payloads(rig.frame(number));
    Packets payloads{whole.front(), whole.back()};
    payloads.insert(payloads.end(), 80, {0x65, 0x4E});  // only a slice's header is read
    rig.deliver(rig.stamp(payloads));
  }
  rig.drain();
  EXPECT_EQ(rig.played.size(), 20);
}

TEST(CodedInput, TakesAMarkerOnEachSlice) {
  Rig rig(kH264);
  for (int number = 0; number < 20; ++number) {
    Packets packets = rig.stamp(h264_payloads(rig.frame(number)));
    packets.push_back(rig.stamp({{0x65, 0x4E}}).front());
    rig.deliver(packets);
  }
  rig.drain();
  EXPECT_EQ(rig.played.size(), 20);
}

TEST(CodedInput, WithAMarkerOnEachSliceAPictureThatLacksItsLastDoesNotPlay) {
  Rig rig(kH264);
  for (int number = 0; number < 60; ++number) {
    Packets packets = rig.stamp(h264_payloads(rig.frame(number)));
    const Packet last = rig.stamp({{0x65, 0x4E}}).front();
    if (number % 15 != 4) packets.push_back(last);
    rig.deliver(packets);
  }
  rig.drain();
  EXPECT_GE(rig.played.size(), 55);
  for (const Packet& frame : rig.played) EXPECT_EQ(units_of(frame).back(), (Packet{0x65, 0x4E}));
}

TEST(CodedInput, TakesParameterSetsThatAreStampedEarly) {
  for (const std::uint32_t early : {20U, 1800U}) {
    Rig rig(kH264);
    Packets wanted;
    for (int number = 0; number < 40; ++number) {
      Packets packets = rig.stamp(h264_payloads(wanted.emplace_back(rig.frame(number))));
      if (number > 0) wire::put32(&packets[0][4], 1800U * number - early);
      rig.deliver(packets);
    }
    rig.drain();
    EXPECT_TRUE(rig.played == wanted) << early << ": " << rig.played.size();
  }
}

TEST(CodedInput, APictureOfAnotherSizeIsNamed) {
  for (const char* keys : {kH264, kXs}) {
    Rig rig(keys);
    Format other = rig.format;
    other.width = 50;
    const Packet frame = Rig::frame_of(other, 0);
    rig.expect_loses_only_one([&](Packets& payloads) {
      payloads = other.codec == Codec::h264 ? h264_payloads(frame) : xs_payloads(frame);
    });
    EXPECT_EQ(rig.trouble(), (InputTrouble{InputFault::wrong_picture, SentPicture{50, 36}.packed()}));
  }
}

TEST(CodedInput, TakesJpegXsInSlicesOutOfOrderOrPaddedOrWithoutBoxes) {
  Rig rig(kXs);
  Packets wanted;
  for (int number = 0; number < 30; ++number) {
    const Packet& frame = wanted.emplace_back(rig.frame(number));
    Packets payloads = number % 3 == 0   ? xs_payloads(frame, 0, true)
                       : number % 3 == 1 ? xs_payloads(joined(frame, Packet(37)))
                                         : xs_payloads(Bytes(frame).subspan(60));
    if (number % 3 == 0) std::swap_ranges(&payloads[2], &payloads[4], &payloads[6]);
    rig.deliver(rig.stamp(payloads));
  }
  rig.drain();
  EXPECT_TRUE(rig.played == wanted) << rig.played.size();
}

TEST(CodedInput, TakesJpegXsFieldsUnderOneTimestampOrTwo) {
  for (const std::uint32_t later_by : {0, 900}) {
    Rig rig("codec = 'jpeg-xs', interlaced = true");
    Packets wanted;
    for (int number = 0; number < 30; ++number) {
      const Bytes frame = wanted.emplace_back(rig.frame(number));
      Packets packets = rig.stamp(xs_payloads(frame.first(frame.size() / 2), 2));
      for (const Packet& packet : rig.stamp(xs_payloads(frame.last(frame.size() / 2), 3), later_by))
        packets.push_back(packet);
      rig.deliver(packets);
    }
    rig.drain();
    EXPECT_TRUE(rig.played == wanted) << rig.played.size();
  }
}

// An empty frame is a marked one, where the plant file names no black frame.
TEST(CodedOutput, NumbersRunOnAcrossFramesOfAnySizeAndReadBack) {
  for (const char* keys : {kH264, kXs, "codec = 'jpeg-xs', interlaced = true"}) {
    Rig rig(keys);
    Packets wanted;
    std::optional<std::uint16_t> next;
    for (int number = 0; number < 30; ++number) {
      const Packet frame = number == 10 ? Packet{} : wanted.emplace_back(rig.frame(number));
      const OutputLevel level{.bytes = frame};
      const PlantTime due = frame_due(Rig::kStart + number, rig.format.rate, 40ms);
      rig.edges.write({.frame = Rig::kStart + number, .due = due, .levels = {&level, 1}});
      while (rig.edges.next_due() != PlantTime::max()) rig.edges.send(rig.edges.next_due());
      const Packets packets = std::exchange(rig.io.sent[10], {});
      EXPECT_EQ(packets.empty(), frame.empty());
      for (const Packet& packet : packets) {
        const std::uint16_t sequence = wire::rtp_sequence(packet.data());
        EXPECT_EQ(std::exchange(next, sequence + 1).value_or(sequence), sequence);
        EXPECT_LE(packet.size(), kMaxRtpBytes);
      }
      rig.deliver(packets);
    }
    rig.drain();
    EXPECT_TRUE(rig.played == wanted) << keys << ": " << rig.played.size();
    EXPECT_EQ(rig.count("edge_packets_unpaced"), 0);
  }
}

TEST(CodedOutput, ASuccessorSendsTheRestOfItsFramesOnTimeOnceTheRehearsalsRingsAreGone) {
  for (const char* keys : {kH264, kXs}) {
    Rig old(keys);
    Rig successor(keys);
    const PlantTime due = frame_due(Rig::kStart, old.format.rate, 40ms);
    std::map<Rig*, std::array<Packet, 2>> rings;
    for (Rig* rig : {&old, &successor}) {
      for (int number = 0; number < 2; ++number) {
        const OutputLevel level{.bytes = rings[rig][number] = rig->frame(number + 3)};
        rig->edges.write({.frame = Rig::kStart + number, .due = due + number * 20ms, .levels = {&level, 1}});
      }
      rig->edges.send(rig->edges.next_due());
      rig->io.sent.clear();
    }
    pb::HandOverState handed;
    old.edges.write_hand_over(due, handed);
    ASSERT_TRUE(successor.edges.take_up_sending(handed));

    successor.edges.copy_rehearsed();
    for (Packet& ring : rings[&successor]) std::ranges::fill(ring, 0);
    while (old.edges.next_due() != PlantTime::max()) {
      const PlantTime now = old.edges.next_due();
      for (Rig* rig : {&old, &successor}) rig->edges.send(now);
      ASSERT_TRUE(successor.io.sent[10] == old.io.sent[10]) << keys;
    }
    EXPECT_GT(old.io.sent[10].size(), 2);
  }
}

}  // namespace
}  // namespace fabric::coded
