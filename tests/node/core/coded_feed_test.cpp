// A feed of compressed frames, whose packets differ in size from one frame to the next.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "node/core/feed.h"

namespace fabric {
namespace {

struct CodedFeed : testing::Test {
  static constexpr FrameNumber kStart{90'000'000'000};

  // As a trunk carries it.
  void make(FrameNumber frame, std::size_t size) {
    std::vector<std::uint8_t>& bytes = frames[frame];
    bytes.resize(packing.packets_per_unit() * packing.packet_bytes(size));
    std::ranges::generate(bytes, std::ref(random));
    wire::put32(bytes.data(), size);
  }

  Arrival give(FrameNumber frame, std::size_t packet, std::size_t count) {
    const std::size_t size = frames[frame].size() / packing.packets_per_unit();
    return feed.store({.data = &frames[frame][packet * size],
                       .first = static_cast<std::uint32_t>(parts(frame).first.value + packet),
                       .packet_bytes = static_cast<std::uint16_t>(size),
                       .count = static_cast<std::uint8_t>(count)});
  }

  // If it does, it must be what was sent.
  bool plays(FrameNumber frame) {
    if (StampSpan stamps; feed.check(parts(frame), stamps) != Mark::none) return false;
    std::vector<std::uint8_t> out(packing.unit_bytes());
    out.resize(feed.copy(parts(frame), out));
    EXPECT_TRUE(std::ranges::equal(out, Bytes(frames[frame]).subspan(4, wire::get32(frames[frame].data()))));
    return true;
  }

  FrameParts parts(FrameNumber frame) const { return packing.parts(frame, packing.format().rate); }

  Packing packing{
      {.rate = {50, 1}, .width = 64, .height = 36, .codec = Codec::h264, .max_bit_rate = 1'000'000}};
  std::size_t packets = packing.packets_per_unit();
  Feed feed{packing, 60ms, parts(kStart).first};
  std::map<FrameNumber, std::vector<std::uint8_t>> frames;
  std::mt19937 random{1};
};

TEST_F(CodedFeed, GivesEachFrameAsItWasSentWhateverComesLate) {
  int played = 0;
  for (FrameNumber frame = kStart; frame < kStart + 2000; ++frame) {
    make(frame, random() % 4 == 0 ? packing.unit_bytes() : 1 + random() % packing.unit_bytes());
    for (std::size_t packet = 0; packet < packets; ++packet) {
      if (random() % 16 != 0) give(frame, packet, 1);
      if (random() % 2000 == 0) feed.lengthen(60ms + (frame - kStart) * 100us);
      const FrameNumber earlier = std::max(kStart, frame - static_cast<std::int64_t>(1 + random() % 14));
      if (random() % 4 == 0 && earlier < frame) give(earlier, packet, packets - packet);
      played += plays(earlier) ? 1 : 0;
    }
  }
  EXPECT_GT(played, 1000);
}

TEST_F(CodedFeed, ASmallFrameCostsLessThanAByteOfPaddingInEachPacket) {
  for (const std::size_t size : {1, 100, 2500})
    EXPECT_LT(packets * packing.packet_bytes(size), 4 + size + packets);
}

TEST_F(CodedFeed, DoesNotMixTwoVersionsOfAFrame) {
  make(kStart, 2000);
  EXPECT_EQ(give(kStart, 0, 5), Arrival::stored);
  make(kStart, 1000);
  EXPECT_EQ(give(kStart, 5, packets - 5), Arrival::malformed);
  EXPECT_FALSE(plays(kStart));
}

}  // namespace
}  // namespace fabric
