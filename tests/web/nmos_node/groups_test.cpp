#include "web/nmos_node/groups.h"

#include <gtest/gtest.h>

#include "plant/load.h"

namespace fabric::nmos_node {
namespace {

TEST(KeptGroups, MoveASenderOffASharedGroupThatItWasDueInExchange) {
  const Plant plant = parse_plant(R"(
    house_rate = 25
    allowed_networks = ["127.0.0.0/8", "239.0.0.0/8"]
    registry = [{ name = "reg" }]
    router = [{ name = "hub" }]
    node = [{ name = "in" }]
    link = [{ a = "{reg,in}", b = "hub", plane = "red" }]
    source = [{ name = "mic{1..3}", node = "in", audio = { channels = 1, encoding = "L16" } }]
  )");
  const auto own = [&](FlowId flow) { return KeptGroups().choose(plant, flow, 0, ""); };
  KeptGroups kept;
  kept.add(own(1), 2);
  kept.add(own(2), 0);
  kept.add(own(2), 1);
  const std::string chosen = kept.choose(plant, 1, 0, own(2));
  for (const std::string& other : {std::string(), own(0), own(1), own(2)}) EXPECT_NE(chosen, other);
  EXPECT_FALSE(kept.is_outdated(plant, 1, 0, chosen));
}

}  // namespace
}  // namespace fabric::nmos_node
