#include "mesh/keepers.h"

#include <gtest/gtest.h>

#include "plant/load.h"

namespace fabric {
namespace {

class KeepersTest : public testing::Test {
 protected:
  // Of the port by which the camera comes.
  Keepers at(const std::string& router) {
    const ProcessId self = plant_.process_ids.at(router);
    Keepers keepers(self, paths_);
    keepers.take_edition(plant_);
    keepers.note(0, Plane::red);
    keepers.review(now_);
    port_ = *paths_.upstream(self, 0, Plane::red);
    return keepers;
  }

  const Plant plant_ = parse_plant(R"(
    registry = [{ name = "r" }]
    router = [{ name = "r{1..6}" }]
    node = [{ name = "n" }]
    link = [{ a = "{r,n}", b = "r1", capacity = "80Mbit/s" }, { a = "r1", b = "r2" }, { a = "r2", b = "r3" }, { a = "r3", b = "r4" },
            { a = "r4", b = "r5", delay = "1ms" }, { a = "r5", b = "r6" }]
    source = [{ name = "cam", node = "n", audio = true }])");
  const Paths paths_{plant_};
  LocalTime now_{1s};
  PortId port_ = 0;
};

TEST_F(KeepersTest, AFetchGoesAtMostTwoNearHopsFurther) {
  std::string keeping;
  for (const std::string name : {"r1", "r2", "r3", "r4", "r5", "r6"}) {
    Keepers keepers = at(name);
    if (keepers.keeps(port_, 0)) keeping += name;
  }
  EXPECT_EQ(keeping, "r3r5");
}

TEST_F(KeepersTest, ALinkWithLittleRoomIsNotCrossedTwice) {
  Keepers keepers = at("r1");
  EXPECT_FALSE(keepers.keeps(port_, 3'000'000));
  keepers.review(now_ + 1s);
  EXPECT_TRUE(keepers.keeps(port_, 2'000'000));
  keepers.review(now_ + 2s);
  EXPECT_FALSE(keepers.keeps(port_, 0));
}

TEST_F(KeepersTest, ManyRepairsAreServedNearbyForAWhile) {
  Keepers keepers = at("r1");
  for (int i = 0; i < 50; ++i) keepers.note_repair(now_, 0, Plane::red);
  for (int review = 0; review < 12; ++review) {
    EXPECT_FALSE(keepers.keeps(port_, 1000)) << "its flows have only just started";
    keepers.review(now_ += 250ms);
  }
  keepers.note_repair(now_, 0, Plane::red);
  EXPECT_FALSE(keepers.keeps(port_, 0));
  for (int i = 0; i < 50; ++i) keepers.note_repair(now_, 0, Plane::red);
  keepers.review(now_ + 9s);
  EXPECT_TRUE(keepers.keeps(port_, 0));
  keepers.review(now_ + 11s);
  EXPECT_FALSE(keepers.keeps(port_, 0));
}

}  // namespace
}  // namespace fabric
