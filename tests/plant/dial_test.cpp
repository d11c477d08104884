#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "plant/load.h"

namespace fabric {
namespace {

Plant plant_with_links(const std::string& links, const std::string& truck = "host = 'truck'") {
  return parse_plant(R"(
    house_rate = 25
    defaults.link.capacity = "1Gbit/s"
    registry = [{ name = "reg", host = "studio", address = "192.0.2.1" }]
    router = [{ name = "hub{1,2}", host = "studio", address = "192.0.2.1" }, { name = "far", host = "far", address = "192.0.2.2" }]
    node = [{ name = "truck", )" +
                     truck + " }]\nlink = [{ a = 'hub1', b = ['reg', 'hub2'] }, " + links + "]");
}

TEST(DialledLinks, OnlyLinksBetweenHostsAreEncryptedUnlessTheyAreCalledPrivate) {
  const Plant plant = plant_with_links(
      "{ a = 'hub1', b = 'far' }, { a = 'hub2', b = 'far', encrypt = false }, "
      "{ a = 'truck', b = 'hub1', dial = 'hub.example.net:7800' }");
  std::deque<bool> encrypted(plant.links.size());
  std::ranges::transform(plant.links, encrypted.begin(), &Link::encrypted);
  EXPECT_THAT(encrypted, testing::ElementsAre(false, false, true, false, true));
  for (const Process& process : plant.processes) EXPECT_EQ(process.dials, process.name == "truck");
}

TEST(DialledLinks, MistakesAreNamed) {
  const std::string good = "{ a = 'truck', b = 'hub1', dial = 'hub:7800' }";
  const std::array<std::string, 3> cases[] = {
      {"{ a = 'truck', b = 'hub1', dial = 'hub' }", "host = 'truck'", "not a name and a UDP port"},
      {"{ a = 'truck', b = 'hub1', dial = 'hub:70000' }", "host = 'truck'", "not a name and a UDP port"},
      {"{ a = 'truck', b = 'hub1', dial = ':7800' }", "host = 'truck'", "not a name and a UDP port"},
      {"{ a = 'hub1', b = 'truck', dial = 'hub:7800' }", "host = 'truck'", "is no router"},
      {"{ a = 'truck', b = 'hub1', dial = 'hub:7800', encrypt = false }", "host = 'truck'",
       "always encrypted"},
      {"{ a = 'hub2', b = 'far', dial = 'far:7800' }", "host = 'truck'", "it is a replica"},
      {good, "site = 'away'", "needs a `host` of its own"},
      {good, "host = 'truck', address = '10.0.0.9'", "takes no `address`"},
      {good + ", { a = 'truck', b = 'far' }", "host = 'truck'", "with a `dial`"},
      {good + ", { a = 'truck', b = 'hub2', dial = 'hub:7800' }", "host = 'truck'", "answers on that port"}};
  for (const auto& each : cases) {
    EXPECT_THAT([&] { plant_with_links(each[0], each[1]); },
                testing::ThrowsMessage<PlantError>(testing::HasSubstr(each[2])));
  }
}

}  // namespace
}  // namespace fabric
