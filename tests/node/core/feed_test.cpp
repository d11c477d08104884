#include "node/core/feed.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace fabric {
namespace {

using Buffer = std::vector<std::uint8_t>;

constexpr Rate kRate{60000, 1001};

// An audio flow in which each sample holds the low bits of its own number.
class AudioFeed {
 public:
  AudioFeed(std::uint32_t samples_per_packet, FrameNumber from)
      : packing({.essence = Essence::audio, .channels = 1, .samples_per_packet = samples_per_packet}),
        feed(packing, 80ms, packing.parts(from, kRate).first) {}

  Arrival give(PacketNumber number, std::uint8_t count = 1, const ClockStamp& stamp = {}, int short_by = 0) {
    Buffer bytes(count * packing.packet_bytes());
    for (std::size_t i = 0; i < bytes.size() / 2; ++i)
      wire::put16(&bytes[2 * i], packing.timestamp(number.value) + i);
    return feed.store({.data = bytes.data(),
                       .first = static_cast<std::uint32_t>(number.value),
                       .packet_bytes = static_cast<std::uint16_t>(packing.packet_bytes() - short_by),
                       .count = count,
                       .stamp = stamp.bytes});
  }

  bool plays(FrameNumber frame) const {
    const FrameParts parts = packing.parts(frame, kRate);
    StampSpan stamps;
    if (feed.check(parts, stamps) != Mark::none) return false;
    Buffer out(2 * max_samples_per_frame(kRate));
    const SampleNumber first = first_sample(frame, kRate);
    const std::int64_t count = first_sample(frame + 1, kRate) - first;
    EXPECT_EQ(feed.copy(parts, out), 2 * count);
    for (std::int64_t i = 0; i < count; ++i)
      EXPECT_EQ(wire::get16(&out[2 * i]), static_cast<std::uint16_t>(first.value + i));
    return true;
  }

  Packing packing;
  Feed feed;
  ClockLedger ledger{Plant{}};
};

constexpr SampleNumber kWrap{std::int64_t{20'000} << 32};

// Every phase of the five-frame cadence, at every packet phase, across a wrap of the timestamp.
TEST(Feed, CutsFramesOnTheSampleWhateverThePacketSizeAndOrder) {
  std::mt19937 random(1);
  for (const std::uint32_t samples_per_packet : {6, 16, 48, 192}) {
    const FrameNumber start = frame_of(kWrap, kRate) - 100;
    AudioFeed audio(samples_per_packet, start);
    for (FrameNumber frame = start; frame < start + 300; ++frame) {
      const FrameParts parts = audio.packing.parts(frame, kRate);
      std::vector<PacketNumber> lacking;
      for (PacketNumber number = parts.first; number < parts.end; ++number) {
        if (!audio.feed.has(number)) lacking.push_back(number);
      }
      std::ranges::shuffle(lacking, random);
      StampSpan stamps;
      for (const PacketNumber number : lacking) {
        ASSERT_NE(audio.feed.check(parts, stamps), Mark::none);
        ASSERT_EQ(audio.give(number), Arrival::stored);
        ASSERT_EQ(audio.give(number), Arrival::repeated);
      }
      ASSERT_TRUE(audio.plays(frame));
    }
  }
}

// The planes cut a flow differently, and each loses runs.
TEST(Feed, HasExactlyThePacketsOfTheRunsThatCame) {
  std::mt19937 random(2);
  const FrameNumber start = frame_of(SampleNumber{std::int64_t{48} << 32}, kRate) - 100;  // numbers wrap
  AudioFeed audio(48, start);
  std::set<PacketNumber> given;
  int played = 0;
  for (FrameNumber frame = start; frame < start + 500; ++frame) {
    const FrameParts parts = audio.packing.parts(frame, kRate);
    if (frame == start + 250) audio.feed.lengthen(130ms);
    for (int run = 0; run < 14; ++run) {
      const PacketNumber first = parts.first - 8 + random() % 28;
      const std::uint8_t count = 1 + random() % 9;
      audio.give(first, count, ClockStamp::of({.bound = 100ns * (random() % 2)}));
      for (int i = 0; i < count; ++i) given.insert(first + i);
    }
    bool whole = true;
    for (PacketNumber packet = parts.first - 30; packet < parts.end + 30; ++packet) {
      ASSERT_EQ(audio.feed.has(packet), given.contains(packet));
      whole &= packet < parts.first || packet >= parts.end || given.contains(packet);
    }
    ASSERT_EQ(audio.plays(frame), whole);
    played += whole ? 1 : 0;
  }
  EXPECT_GT(played, 50);
  EXPECT_LT(played, 450);
}

TEST(Feed, SumsUpTheStampsOfAllAFramesRuns) {
  const FrameNumber frame{60'000};
  AudioFeed audio(48, frame);
  const FrameParts parts = audio.packing.parts(frame, kRate);
  audio.give(parts.first, 5);
  audio.give(parts.first + 6, 30);
  audio.give(parts.first, 20, ClockStamp{}.as_assumed());
  StampSpan stamps;
  ASSERT_EQ(audio.feed.check(parts, stamps), Mark::none);
  EXPECT_EQ(audio.ledger.judge(stamps, stamps, {}, {}), Agreement::assumed);
  ASSERT_EQ(audio.feed.check(audio.packing.parts(frame + 1, kRate), stamps), Mark::none);
  EXPECT_EQ(audio.ledger.judge(stamps, stamps, {}, {}), Agreement::proven);
}

TEST(Feed, ALateOrMalformedPacketChangesNothing) {
  AudioFeed audio(48, {60'000});
  const PacketNumber first = audio.feed.newest() + 1;
  ASSERT_EQ(audio.give(first + 500), Arrival::stored);
  EXPECT_EQ(audio.give(first + 500 - 128), Arrival::late);
  EXPECT_EQ(audio.give(first + 501 + 65536), Arrival::malformed) << "from a minute later";
  EXPECT_EQ(audio.give(first + 501, 1, {}, 1), Arrival::malformed);
  EXPECT_EQ(audio.feed.newest(), first + 500);
}

// Pictures are lodged, sent in pieces that come late or twice, and turned out again, all at random.
TEST(Feed, GivesEveryPictureWholeWhereverItWasLodged) {
  const Packing packing({.rate = {50, 1}, .width = 10, .height = 7, .packets_per_frame = 6});
  const std::size_t size = packing.unit_bytes();
  const auto byte_at = [](std::int64_t frame, std::size_t at) {
    return static_cast<std::uint8_t>(frame * 37 + at);
  };
  constexpr std::int64_t kFirst = 1000;
  Feed feed(packing, 100ms, {6 * kFirst});
  std::vector<Buffer> rooms(12, Buffer(size + 1, 0xEE));
  std::minstd_rand dice(7);
  const auto give = [&](std::int64_t first, std::uint8_t count) {
    Buffer bytes(count * packing.packet_bytes());
    for (std::size_t i = 0; i < bytes.size(); ++i) {
      const std::int64_t packet = first + static_cast<std::int64_t>(i / packing.packet_bytes());
      bytes[i] = byte_at(packet / 6, packet % 6 * packing.packet_bytes() + i % packing.packet_bytes());
    }
    feed.store({.data = bytes.data(),
                .first = static_cast<std::uint32_t>(first),
                .packet_bytes = static_cast<std::uint16_t>(packing.packet_bytes()),
                .count = count});
  };
  int whole = 0;
  int lodged = 0;
  for (std::int64_t next = 6 * kFirst; next < 6 * (kFirst + 3000);) {
    Buffer& room = rooms[dice() % rooms.size()];
    const auto [to, from] = feed.leave(room.data());
    std::copy_n(from, to.size(), to.begin());
    std::fill_n(room.begin(), size, 0);
    if (const FrameNumber frame{next / 6 + static_cast<int>(dice() % 4)}; feed.may_lodge(frame))
      feed.lodge(frame, room.data());

    const std::uint8_t count = 1 + dice() % 8;
    if (dice() % 5 != 0) give(next, count);
    next += count;
    give(next - 3 - static_cast<int>(dice() % 30), 3);
    for (FrameNumber frame{next / 6 - 6}; frame.value <= next / 6; ++frame) {
      StampSpan stamps;
      if (feed.check(packing.parts(frame, {50, 1}), stamps) != Mark::none) continue;
      const std::uint8_t* picture = feed.picture(frame).data();
      for (std::size_t at = 0; at < size; ++at) ASSERT_EQ(picture[at], byte_at(frame.value, at));
      ++whole;
      lodged +=
          std::ranges::any_of(rooms, [&](const Buffer& each) { return each.data() == picture; }) ? 1 : 0;
    }
  }
  EXPECT_GT(lodged, 1000);
  EXPECT_GT(whole - lodged, 1000);
  for (const Buffer& room : rooms) EXPECT_EQ(room.back(), 0xEE);
}

TEST(Feed, GivesLongFramesWholeWhenTheyBypassTheCache) {
  // Frames differ in size, so their copies begin and end all over a line, and some wrap round the ring.
  const Packing packing({.essence = Essence::audio, .channels = 13, .samples_per_packet = 24});
  const FrameNumber start{90'000'000'000};
  PacketNumber next = packing.parts(start, kRate).first;
  Feed feed(packing, 80ms, next);
  std::minstd_rand dice(5);
  Buffer sent;
  for (FrameNumber frame = start; frame < start + 50; ++frame) {
    const FrameParts parts = packing.parts(frame, kRate);
    Buffer run((parts.end - next) * packing.packet_bytes());
    ASSERT_GT(run.size(), 2 * kLeastUncachedBytes);
    std::ranges::generate(run, std::ref(dice));
    ASSERT_EQ(feed.store({.data = run.data(),
                          .first = static_cast<std::uint32_t>(next.value),
                          .packet_bytes = static_cast<std::uint16_t>(packing.packet_bytes()),
                          .count = static_cast<std::uint8_t>(parts.end - next)}),
              Arrival::stored);
    sent.insert(sent.end(), run.begin(), run.end());
    next = parts.end;

    const std::size_t shift = dice() % kCacheLine;
    const std::size_t at = sent.size() - (parts.end - parts.first) * packing.packet_bytes() + parts.skip;
    Buffer out(parts.bytes + 2 * kCacheLine);
    Buffer right = out;
    std::ranges::copy(Bytes(sent).subspan(at, parts.bytes), &right[shift]);
    ASSERT_EQ(feed.copy(parts, MutableBytes(out).subspan(shift), false), parts.bytes);
    ASSERT_EQ(out, right);
  }
}

TEST(Copies, PutEveryByteInPlaceWhateverTheirSizesAndSeams) {
  std::minstd_rand dice(3);
  Buffer from(4000);
  std::ranges::generate(from, dice);
  for (int trial = 0; trial < 200; ++trial) {
    Buffer to(4000);
    Buffer right = to;
    Copies copies(0);
    for (std::size_t at = dice() % 16; at < 3000; at += dice() % 4 == 0 ? dice() % 20 : 0) {
      const Bytes piece = Bytes(from).subspan(dice() % 1000, dice() % 2 == 0 ? dice() % 40 : dice() % 300);
      copies.add(&to[at], piece);
      std::ranges::copy(piece, &right[at]);
      at += piece.size();
    }
    copies.make();
    ASSERT_EQ(to, right);
  }
}

TEST(Cadence, SendsNothingBeforeItIsCapturedAndAllOfAPictureWithinItsFrame) {
  Plant plant;
  plant.flows.edit() = {
      {.format = {.rate = kRate, .width = 32, .height = 18, .packets_per_frame = 6}},
      {.format = {.essence = Essence::audio, .rate = kRate, .channels = 1, .samples_per_packet = 16}}};
  plant.flow_sources = {15, 0};
  const Packing pictures(plant.flows[0].format);
  const Packing samples(plant.flows[1].format);
  const Cadence video(pictures, plant, 0);
  const Cadence audio(samples, plant, 1);
  const FrameNumber start = frame_of(kWrap, kRate);
  for (FrameNumber frame = start; frame < start + 1000; ++frame) {
    const FrameParts parts = pictures.parts(frame, kRate);
    ASSERT_GE(video.send_time(parts.first), frame_start(frame, kRate));
    ASSERT_LT(video.send_time(parts.end - 1), frame_start(frame + 1, kRate));
    ASSERT_EQ(video.next_after(video.send_time(parts.first)), parts.first + 1);
    const PacketNumber packet = samples.parts(frame, kRate).first;
    ASSERT_GE(audio.send_time(packet), sample_time(SampleNumber{16 * (packet.value + 1)}));
  }
}

}  // namespace
}  // namespace fabric
