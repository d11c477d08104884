#include "plant/timetable.h"

#include <gtest/gtest.h>

#include "plant/paths.h"
#include "tests/plant/small_plant.h"

namespace fabric {
namespace {

// Four routers in a row, with 6 ms of delay in all.
Plant chain(const std::string& destination) {
  return small_plant(R"(link = [{ a = "in", b = "r1" }, { a = "r1", b = "r2", delay = "4ms" },
      { a = "r2", b = "r3", delay = "2ms" }, { a = "r3", b = "r4" }, { a = "r4", b = "out" }]
source = [{ name = "a" }]
destination = [{ name = "d", )" +
                     destination + " }]");
}

std::vector<Port> path_of(const Plant& plant) {
  return Paths(plant).path(plant.destinations[0].node, 0, Plane::red);
}

TEST(Timetable, AHopAddsAMillisecondAndNotASlot) {
  const Plant plant = chain(R"(link_offset = "40ms")");
  const auto rounded = [](Nanos time) { return std::chrono::round<std::chrono::milliseconds>(time); };
  EXPECT_EQ(rounded(slot_journey(plant, path_of(plant))), 6ms + 5 * 1ms);
  EXPECT_EQ(rounded(slot_transit(plant, 0, {50, 1}, true, path_of(plant))), 14ms);
  // Frames at another rate end anywhere in a slot.
  EXPECT_GE(slot_transit(plant, 0, {60'000, 1'001}, true, path_of(plant)), 14ms + plant.tick);
}

TEST(Timetable, ARouteIsHurriedBeforeSlotsTakeAllItsSlack) {
  const auto hurried = [](const std::string& link_offset) {
    const Plant plant = chain("link_offset = \"" + link_offset + "\"");
    return needs_hurry(plant, plant.destinations[0], 0, false, path_of(plant));
  };
  EXPECT_FALSE(hurried("25ms"));
  EXPECT_TRUE(hurried("18ms"));
}

TEST(Timetable, RoutersNearTheDestinationKeepToTheirSlotsIfTheyCan) {
  const auto unhurried = [](const std::string& link_offset) {
    const Plant plant = chain("link_offset = \"" + link_offset + "\"");
    return unhurried_routers(plant, plant.destinations[0], 0, false, path_of(plant));
  };
  EXPECT_EQ(unhurried("18ms"), 0U);
  EXPECT_EQ(unhurried("32ms"), 1U);
  EXPECT_EQ(unhurried("40ms"), 4U);
}

TEST(Timetable, SlotsKeepToTheHouseFrameAtAFractionalRate) {
  const Plant plant = small_plant("house_rate = 59.94");
  const PlantTime start = frame_start({107'865'469'373}, plant.house_rate);
  EXPECT_EQ(slots_at(plant, 0ns).next_after(start), start + kSlotMargin);
}

}  // namespace
}  // namespace fabric
