// Channels in routes and in the plant file.
#include "plant/channel_map.h"

#include <gmock/gmock.h>

#include "tests/plant/small_plant.h"

namespace fabric::channel_map {
namespace {

using testing::HasSubstr;

Plant plant_with(const std::string& destination) {
  return small_plant(
      "source = [{ name = 'cam', audio = { channels = 8, encoding = 'L24' } }, { name = 'mic', "
      "audio.channels = 1 }]\n"
      "destination = [{ name = 'mon', " +
      destination + " }]");
}

TEST(ChannelMap, EveryRangeSurvivesBeingStoredAndWritten) {
  for (std::uint8_t first = 0; first < kMaxChannels; ++first) {
    for (std::uint8_t last = first == 63 ? 1 : 0; last < kMaxChannels; ++last) {
      const FlowId routed = with_channels(kMaxFlows - 1, ChannelRange{first, last});
      ASSERT_EQ(whole_flow(routed), kMaxFlows - 1);
      const std::string text = "a@b" + channels_suffix(routed);
      std::string_view name = text;
      ASSERT_EQ(strip_channels(name), (ChannelRange{first, last}));
      ASSERT_EQ(name, "a@b");
    }
  }
  EXPECT_EQ(with_channels(kNoFlow, ChannelRange{1, 2}), kNoFlow);
  EXPECT_FALSE(channels_of(kNoFlow));
  for (const char* text : {"", "0", "65", "-1", "1-", "1-2-3", "+1", " 1", "1,2", "64-1", "99999999999"})
    EXPECT_FALSE(parse_channels(text)) << text;
}

TEST(ChannelMap, ARoutesChannelsGoBeforeThePickAndThatBeforeTheWholeFlow) {
  const Plant plant = plant_with("audio = { channels = 2, pick = '3-4' }, route.audio = 'cam@8-7'");
  const Destination& mon = plant.destinations[0];
  const auto audio = std::ranges::find(mon.levels, "audio", &Level::name);
  EXPECT_EQ(channels_suffix(mon.first_route[audio - mon.levels.begin()]), "@8-7");
  const auto played = [&](std::uint32_t channels, const char* named) {
    const Format flow{.essence = Essence::audio, .channels = channels};
    return channels_suffix(with_channels(0, channels_played(flow, parse_channels(named), *audio)));
  };
  EXPECT_EQ(played(8, "5-6"), "@5-6");
  EXPECT_EQ(played(8, "5"), "@5");
  EXPECT_EQ(played(8, ""), "@3-4");
  EXPECT_EQ(played(2, ""), "@1-2");
  EXPECT_EQ(played(3, "") + played(8, "8-9") + played(8, "1-3"), "");
}

TEST(ChannelMap, MistakesAreNamed) {
  const std::pair<std::string, std::string> cases[] = {
      {"audio.channels = 2, route.audio = 'cam'", R"(name the channels, as in "cam@1-2")"},
      {"audio.channels = 2, route.audio = 'mic'", R"(as in "mic@1")"},
      {"audio.channels = 2, route.audio = 'cam@8-9'", "no channel 9"},
      {"audio.channels = 2, route.audio = 'cam@1-3'", "names 3 channels"},
      {"audio = { channels = 2, pick = '1-3' }", "the level has 2"},
      {"audio.pick = 'left'", "write a channel"},
      {"data.pick = '1'", "sound only"},
      {"audio.channels = 2, audio2.into = 'audio'", "write a level and its channels"},
      {"audio.channels = 2, audio2.into = 'audio@2-3'", "no channel 3"},
      {"audio2.into = 'audio2@1'", "that has no `into`"},
      {"audio.channels = 2, audio2 = { into = 'audio@1', output = 5000 }", "part of audio"},
      {"audio.channels = 4, audio2.into = 'audio@1-2', audio3.into = 'audio@2-3'", "audio2 goes into"}};
  for (const auto& each : cases)
    EXPECT_THAT([&] { plant_with(each.first); }, testing::ThrowsMessage<PlantError>(HasSubstr(each.second)));
}

}  // namespace
}  // namespace fabric::channel_map
