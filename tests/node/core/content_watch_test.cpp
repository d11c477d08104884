#include "node/core/content_watch.h"

#include <gtest/gtest.h>

#include <random>

#include "node/signal/canvas.h"

namespace fabric {
namespace {

class WatchedPicture : public testing::TestWithParam<std::uint32_t> {
 protected:
  // Each frame is of that luma, with this much noise.
  ContentFault show(Nanos time, int luma, int noise) {
    for (const PlantTime end = now + time; now < end; now += 40ms) {
      Canvas canvas(format, picture);
      for (std::size_t row = 0; row < format.height; ++row)
        canvas.fill({0, row, canvas.width(), 1},
                    {static_cast<std::uint8_t>(luma + dice() % (noise + 1)), 128, 128});
      watch.see(now, picture);
    }
    return watch.fault(now);
  }

  const Format format{
      .essence = Essence::video, .rate = {25, 1}, .width = 320, .height = 180, .depth = GetParam()};
  std::vector<std::uint8_t> picture = std::vector<std::uint8_t>(format.max_frame_bytes());
  ContentWatch watch{format, {}};
  PlantTime now{1'800'000'000s};
  std::mt19937 dice{1};
};

TEST_P(WatchedPicture, BlackAndAFreezeAreToldOnlyOnceTheyLast) {
  EXPECT_EQ(show(10s, 100, 6), ContentFault::none) << "a still scene has a camera's noise";
  EXPECT_EQ(show(4s, 16, 6), ContentFault::none) << "a fade to black";
  EXPECT_EQ(show(2s, 16, 6), ContentFault::black);
  EXPECT_EQ(show(10s, 30, 6), ContentFault::none) << "a dark scene";
  EXPECT_EQ(show(4s, 100, 1), ContentFault::none);
  EXPECT_EQ(show(2s, 100, 1), ContentFault::frozen);
  EXPECT_EQ(show(500ms, 100, 40), ContentFault::none);
}

TEST_P(WatchedPicture, AFlowThatHasStoppedHasNoContentAndStartsAfresh) {
  EXPECT_EQ(show(6s, 16, 0), ContentFault::black);
  now += 2s;
  EXPECT_EQ(watch.fault(now), ContentFault::none);
  EXPECT_EQ(show(4s, 16, 0), ContentFault::none);
}

TEST_P(WatchedPicture, AGraphicMayBeStillButNotBlack) {
  watch.set_rule({.after = 1s, .faults = 1U << static_cast<int>(ContentFault::black)});
  EXPECT_EQ(show(3s, 100, 0), ContentFault::none);
  EXPECT_EQ(show(2s, 16, 0), ContentFault::black);
}

INSTANTIATE_TEST_SUITE_P(Depths, WatchedPicture, testing::Values(8, 10));

TEST(WatchedSound, EachChannelHasItsPeakAndSilenceIsOfThemAll) {
  for (const std::uint32_t width : {2, 3}) {
    const Format format{.essence = Essence::audio, .rate = {25, 1}, .channels = 2, .sample_bytes = width};
    ContentWatch watch(format, {});
    PlantTime now{1'800'000'000s};
    const auto play = [&](Nanos time, std::int16_t right) {  // one sample in each packet has it
      std::vector<std::uint8_t> packet(48 * format.instant_bytes());
      packet[packet.size() - width] = static_cast<std::uint16_t>(right) >> 8U;
      packet[packet.size() - width + 1] = right & 0xFF;
      for (const PlantTime end = now + time; now < end; now += 1ms) watch.hear(now, packet);
      return watch.fault(now);
    };
    EXPECT_EQ(play(6s, -32'768), ContentFault::none);
    EXPECT_EQ(watch.levels(now), std::string({kQuietestLevel, 0}));
    EXPECT_EQ(play(6s, 100), ContentFault::none);
    EXPECT_EQ(watch.levels(now), std::string({kQuietestLevel, 50}));
    EXPECT_EQ(play(4s, 20), ContentFault::none);
    EXPECT_EQ(play(2s, 20), ContentFault::silent);
    EXPECT_EQ(watch.levels(now + 2s), "");
  }
}

}  // namespace
}  // namespace fabric
