#include <gmock/gmock.h>

#include <random>

#include "base/wire/anc.h"
#include "gateway/ancillary.h"

namespace fabric::gateway {
namespace {

// What is said on each of CEA-608's fields, and in CEA-708, without padding.
using Said = std::array<Triplets, 3>;

void add_said(Said& said, const Triplets& triplets) {
  for (std::size_t at = 0; at < triplets.size(); at += 3) {
    if ((triplets[at] & 4) != 0 && triplets[at + 1] != 0x80)
      std::copy_n(&triplets[at], 3, std::back_inserter(said[std::min(triplets[at] & 3, 2)]));
  }
}

TEST(Captions, NoneIsLostOrRepeatedAtAnyRate) {
  const std::pair<Rate, std::size_t> rates[] = {
      {{24'000, 1001}, 25}, {{25, 1}, 24}, {{30'000, 1001}, 20}, {{50, 1}, 12}, {{60'000, 1001}, 10}};
  std::mt19937 random(1);
  for (const auto& [rate, each_frame] : rates) {
    CaptionQueue queue;
    Said sent, got;
    for (FrameNumber frame{1000}; frame.value < 1400; frame = frame + 1) {
      Triplets triplets;
      for (int count = 0; count < 4 && frame.value < 1200 && frame.value % 3 == 0; ++count) {
        for (const auto byte : {0xFC + random() % 4, 1 + random() % 127, random() % 256})
          triplets.push_back(byte);
      }
      add_said(sent, triplets);
      queue.add(triplets);
      const std::vector<std::uint8_t> payload = write_ancillary({queue.take(frame, rate)}, frame, rate);
      ASSERT_TRUE(wire::parse_anc(payload));
      const Triplets read = read_ancillary(payload).captions;
      ASSERT_TRUE(read.size() == 3 * each_frame || frame.value < 1002 || frame.value > 1200) << frame.value;
      add_said(got, read);
    }
    EXPECT_EQ(got, sent);
    EXPECT_THAT(queue.take(FrameNumber{1400}, rate), testing::IsEmpty());
  }
}

TEST(Captions, ADamagedPacketIsPassedOver) {
  std::vector<std::uint8_t> payload = write_ancillary({{0xFC, 0x94, 0x2C}}, FrameNumber{1}, {25, 1});
  EXPECT_THAT(read_ancillary(payload).captions, testing::ElementsAre(0xFC, 0x94, 0x2C));
  payload[28] ^= 0x18;
  EXPECT_THAT(read_ancillary(payload).captions, testing::IsEmpty());
}

}  // namespace
}  // namespace fabric::gateway
