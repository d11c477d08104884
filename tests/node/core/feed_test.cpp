#include "node/core/feed.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/wire/rtp.h"

namespace fabric {
namespace {

using Buffer = std::vector<std::uint8_t>;

constexpr Rate kRate{60000, 1001};

// An audio flow in which each sample holds the low bits of its own number.
class AudioFeed {
 public:
  AudioFeed(std::uint32_t samples_per_packet, FrameNumber from)
      : shelf({.essence = Essence::audio, .channels = 1, .samples_per_packet = samples_per_packet}, 80ms),
        feed(shelf, packing.parts(from, kRate).first) {}

  Buffer packet(PacketNumber number) const {
    const ClockStamp stamp;
    Buffer bytes(wire::rtp_header_bytes(ClockStamp::kBytes) + packing.unit_bytes());
    const std::uint32_t first = packing.timestamp(number.value);
    const wire::RtpHeader header{.sequence = static_cast<std::uint16_t>(number.value), .timestamp = first};
    std::uint8_t* out = &bytes[wire::write_rtp_header(bytes.data(), header, stamp.bytes)];
    for (std::size_t i = 0; i < packing.unit_bytes() / 2; ++i) wire::put16(out + 2 * i, first + i);
    return bytes;
  }

  Arrival give(const Buffer& bytes) {
    const PacketNumber number = feed.number_of(wire::rtp_sequence(bytes.data()));
    return feed.has(number) ? Arrival::repeated : feed.store(number, bytes, ledger);
  }

  FeedShelf shelf;
  const Packing& packing = shelf.packing();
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
        ASSERT_EQ(audio.give(audio.packet(number)), Arrival::stored);
        ASSERT_EQ(audio.give(audio.packet(number)), Arrival::repeated);
      }
      ASSERT_EQ(audio.feed.check(parts, stamps), Mark::none);
      Buffer out(2 * max_samples_per_frame(kRate));
      const SampleNumber first = first_sample(frame, kRate);
      const std::int64_t count = first_sample(frame + 1, kRate) - first;
      ASSERT_EQ(audio.feed.copy(parts, out), 2 * count);
      for (std::int64_t i = 0; i < count; ++i) {
        ASSERT_EQ(wire::get16(&out[2 * i]), static_cast<std::uint16_t>(first.value + i));
      }
    }
  }
}

TEST(Feed, ALateOrMalformedPacketChangesNothing) {
  AudioFeed audio(48, {60'000});
  const PacketNumber first = audio.feed.newest() + 1;
  ASSERT_EQ(audio.give(audio.packet(first + 500)), Arrival::stored);
  EXPECT_EQ(audio.give(audio.packet(first + 500 - 128)), Arrival::late);
  EXPECT_EQ(audio.give(audio.packet(first + 501 + 65536)), Arrival::malformed) << "from a minute later";
  Buffer short_one = audio.packet(first + 501);
  short_one.pop_back();
  EXPECT_EQ(audio.give(short_one), Arrival::malformed);
  EXPECT_EQ(audio.feed.newest(), first + 500);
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
