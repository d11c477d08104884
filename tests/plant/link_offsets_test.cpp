#include "plant/link_offsets.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "plant/change.h"
#include "plant/offset_need.h"

namespace fabric {
namespace {

PlantText two_planes(std::string_view offset, std::string_view blue = "delay = '1ms'") {
  return {"plant.toml", fmt::format(R"(
    registry = [{{ name = "reg" }}]
    router = [{{ name = "{{red,blue}}" }}]
    node = [{{ name = "{{in,out}}" }}]
    link = [{{ a = "red", b = "{{in,out,reg}}", plane = "red" }}, {{ a = "blue", b = "out", plane = "blue" }},
            {{ a = "blue", b = "in", plane = "blue", {} }}]
    source = [{{ name = "mic", node = "in", audio = true }}]
    destination = [{{ name = "both", node = "out", audio = true, link_offset = "{}" }},
                   {{ name = "one", node = "out", audio = true, plane = "red" }}])",
                                    blue, offset)};
}

TEST(OutputTimes, FramesStayInOrderAndEachIsFoundByItsTime) {
  std::mt19937 dice(1);
  for (const Rate rate : {Rate{25, 1}, Rate{60'000, 1001}}) {
    std::vector<OffsetChange> changes;
    OutputTimes times{rate, 40ms, {}};
    const FrameNumber first = frame_at(PlantTime{1'800'000'000s}, rate);
    for (FrameNumber frame = first + 10; frame < first + 5000; frame = frame + 1 + dice() % 500) {
      const OffsetChange change{frame, times.offset_of(frame - 1), 1ms + dice() % 400'000 * 1us};
      changes.push_back(change);
      times = {rate, change.after, changes};
    }
    for (FrameNumber frame = first; frame < first + 6000; frame = frame + 1) {
      ASSERT_LE(abs(times.offset_of(frame + 1) - times.offset_of(frame)), frame_period(rate) / 16);
      ASSERT_EQ(times.first_due(times.due(frame)), frame);
      ASSERT_EQ(times.first_due(times.due(frame) + 1ns), frame + 1);
      const auto [least, most] = times.range_from(times.due(frame - dice() % 300));
      ASSERT_TRUE(least <= times.offset_of(frame) && times.offset_of(frame) <= most);
    }
    EXPECT_EQ(times.offset_of(first + 6000), times.settled);
  }
}

TEST(OffsetNeeds, TheWorsePlaneDecidesAndLossCostsRoundTrips) {
  const auto need = [](std::string_view blue, DestinationId id) {
    const Plant plant = parse_plant(two_planes("40ms", blue), 1, {});
    return OffsetNeeds(plant, with_stated_loss(plant, Paths(plant))).of_reach(plant.destinations[id]);
  };
  const OffsetNeed clean = need("delay = '30ms'", 0);
  EXPECT_EQ(clean.plane, Plane::blue);
  EXPECT_EQ(clean.link_offset, 34ms);
  EXPECT_GT(need("delay = '30ms', loss = 0.001", 0).link_offset, clean.link_offset + 60ms);
  EXPECT_GT(need("delay = '30ms', loss = 0.05", 0).link_offset,
            need("delay = '30ms', loss = 0.001", 0).link_offset);
  EXPECT_EQ(need("delay = '30ms', loss = 0.05", 1).link_offset, 4ms);
}

TEST(LinkOffsets, AutoStartsWithWhatTheFileNeeds) {
  EXPECT_EQ(parse_plant(two_planes("auto"), 1, {}).destinations[0].link_offset, 250ms);
  EXPECT_EQ(parse_plant(two_planes("auto", "delay = '400ms'"), 1, {}).destinations[0].link_offset, 445ms);
}

TEST(LinkOffsets, OneThatWasAskedForStaysUntilTheFileStatesAnother) {
  const Plant first = parse_plant(two_planes("40ms"), 1, {});
  const PlantTime now{1'800'000'000s};
  const auto asked = next_edition(first, 0, two_planes("40ms"), now, {{0, 90ms}});
  const auto edited = next_edition(*asked, 0, two_planes("40ms", "delay = '2ms'"), now + 1min);
  const auto automatic = next_edition(*edited, 0, two_planes("auto"), now + 2min);
  const auto stated = next_edition(*automatic, 0, two_planes("60ms"), now + 3min);
  EXPECT_TRUE(retimed(*asked, *automatic).empty());
  ASSERT_EQ(stated->destinations.size(), 2);
  const OutputTimes times = stated->destinations[0].times();
  EXPECT_EQ(times.offset_at(now + 1s), 40ms);
  EXPECT_EQ(times.offset_at(now + 3min), 90ms);
  EXPECT_EQ(times.offset_at(now + 4min), 60ms);
}

}  // namespace
}  // namespace fabric
