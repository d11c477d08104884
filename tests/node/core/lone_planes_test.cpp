#include "node/core/lone_planes.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "plant/load.h"

namespace fabric {
namespace {

// Whether only one plane could play some channels of the venue's sound, or all of them, in 40 ms.
bool leaves_one(std::string_view blue, std::optional<ChannelRange> channels) {
  const Plant plant = parse_plant(fmt::format(R"(
    formats.stereo = {{ channels = 2 }}
    lists.plane = "{{red,blue}}"
    registry = [{{ name = "reg" }}]
    router = [{{ name = "{{venue,room}}-{{red,blue}}" }}]
    node = [{{ name = "{{in,out}}" }}]
    source = [{{ name = "mic", node = "in", audio = "stereo" }}]
    destination = [{{ name = "mon", node = "out", audio = "stereo", link_offset = "40ms" }}]
    link = [{{ each = "plane", a = "venue-{{plane}}", b = "in", plane = "{{plane}}" }},
            {{ each = "plane", a = "room-{{plane}}", b = "{{reg,out}}", plane = "{{plane}}" }},
            {{ a = "venue-red", b = "room-red", plane = "red", latency = "30ms", max_asymmetry = "1ms" }},
            {{ a = "venue-blue", b = "room-blue", plane = "blue", {} }}])",
                                              blue));
  const std::array route{with_channels(plant.sources[0].flows.front(), channels)};
  return LonePlanes().leave_one(plant, Paths(plant), plant.destinations[0].node, 0, route);
}

class LonePlanesTest : public testing::TestWithParam<std::optional<ChannelRange>> {};

TEST_P(LonePlanesTest, PlanesThatAreAlikeBothProtect) {
  EXPECT_FALSE(leaves_one(R"(latency = "30ms", max_asymmetry = "1ms")", GetParam()));
}

TEST_P(LonePlanesTest, APlaneThatIsTooLateIsNoProtection) {
  EXPECT_TRUE(leaves_one(R"(latency = "60ms", max_asymmetry = "1ms")", GetParam()));
}

TEST_P(LonePlanesTest, NorIsOneByWhichTheClocksWouldLeanTooFar) {
  EXPECT_TRUE(leaves_one(R"(latency = "30ms", max_asymmetry = "60ms")", GetParam()));
}

INSTANTIATE_TEST_SUITE_P(WholeOrMapped, LonePlanesTest, testing::Values(std::nullopt, ChannelRange{1, 1}));

}  // namespace
}  // namespace fabric
