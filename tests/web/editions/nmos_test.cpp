// What NMOS and the lists show of a plant that runs in virtual time.
#include "tests/web/editions/apply.h"
#include "web/nmos/ids.h"
#include "web/nmos/resources.h"

namespace fabric::test {
namespace {

std::string nowhere(ProcessId /*process*/) { return "http://127.0.0.1:80"; }

TEST(Versions, OfAReceiverGrowWithEachCutOnEitherSideOfAnEdition) {
  Plant plant = parse_plant(std::string(kHall) + std::string(kCameras));
  const PlantTime made = plant.edition.made = PlantTime{1'800'000'000s};
  const nmos::Resources resources(plant, nowhere);
  PlantTime last = made - 1ns;
  for (const Nanos cut : {-3'600'000ms, -2000ms, -60ms, -40ms, 0ms, 20ms}) {
    const json::object receiver = resources.receiver({0, 0}, made + cut, {});
    const PlantTime version = nmos::parse_tai(receiver.at("version").as_string()).value_or(PlantTime{});
    EXPECT_GT(version, last);
    last = version;
  }
}

using NameLists = Apply;

TEST_F(NameLists, AreNotSplitAtACommaWithASpaceAfterItOrABackslashBefore) {
  EXPECT_EQ(get("/api/v1/sources?name=cam1,cam2").as_array().size(), 2U);
  EXPECT_EQ(get("/api/v1/sources?name=cam1,%20left").as_array().size(), 0U);
  EXPECT_EQ(get("/api/v1/sources?name=cam1%5C,cam2").as_array().size(), 0U);
}

}  // namespace
}  // namespace fabric::test
