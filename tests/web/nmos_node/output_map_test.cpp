#include "web/nmos_node/output_map.h"

#include <gtest/gtest.h>

#include <random>

#include "control/timeline.h"
#include "plant/channel_map.h"
#include "plant/load.h"

namespace fabric::nmos_node {
namespace {

struct OutputMaps : testing::Test {
  const Plant plant = parse_plant(R"(
    registry = [{ name = "r" }]
    node = [{ name = "n" }]
    source = [{ name = "wide", node = "n", audio.channels = 8 }, { name = "pair", node = "n", audio.channels = 2 }]
    [[destination]]
    name = "d"
    node = "n"
    audio = { channels = 4, pick = "3-6" }
    audio2.into = "audio@1"
    audio3.into = "audio@3-4")");
  const AudioOutput output{plant, plant.destinations[0], 0};
  std::mt19937 random{1};

  Route any_route() {
    Route route;
    while (route.size() < 3) {
      const ChannelRange range{static_cast<std::uint8_t>(random() % 8),
                               static_cast<std::uint8_t>(random() % 8)};
      const FlowId flow = random() % 2;
      const FlowId routed = random() % 20 == 0   ? kNoFlow
                            : random() % 20 == 0 ? flow
                                                 : with_channels(flow, range);
      if (routed == kNoFlow || can_play(plant, routed, output.destination.levels[route.size()]))
        route.push_back(routed);
    }
    return route;
  }
};

TEST_F(OutputMaps, WhatAnyRoutePlaysCanBeAskedForFromAnyOtherWhateverIsTakenMeanwhile) {
  for (int round = 0; round < 20'000; ++round) {
    const OutputMap wanted = output.map_of(any_route());
    const Route take = output.take_for(any_route(), wanted, 0b1111).value_or(Route());
    Route route = any_route();
    overlay(route, take);
    ASSERT_EQ(output.map_of(route), wanted) << round;
  }
}

TEST_F(OutputMaps, ChannelsOfAnInsertLeaveTheOtherLevelsAlone) {
  const Route camera{0, kNoFlow, kNoFlow};
  const OutputMap commentary{{0, 2}, {0, 3}, {1, 0}, {1, 1}};
  EXPECT_EQ(output.take_for(camera, commentary, 0b1100), (Route{kKeepFlow, kKeepFlow, 1}));
  EXPECT_EQ(output.take_for({0, kNoFlow, 1}, output.map_of(camera), 0b1100), (Route{0, kKeepFlow, kNoFlow}));
  EXPECT_FALSE(output.take_for(camera, {{0, 2}, {0, 3}, {1, 0}, {0, 5}}, 0b0100));
}

}  // namespace
}  // namespace fabric::nmos_node
