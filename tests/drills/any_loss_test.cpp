// The router-loss drill tries some routers and links. This tries every one, with and without the registry.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <boost/json/serialize.hpp>

#include "lab/drill/run.h"
#include "plant/load.h"

namespace fabric::lab {
namespace {

const Plant& plant() {
  static const Plant loaded = load_plant(FABRIC_SOURCE_DIR "/drills/plants/two-planes.toml");
  return loaded;
}

void expect_no_loss(const std::string& fault, bool registry_down) {
  const std::string drill = fmt::format(
      "plant = 'two-planes'\nseconds = 3\nwarm_up_s = 0\nsettle_s = 0\njudge.reroute_within_s = 1\n"
      "event = [{{ at_s = 0.1, spread_ms = 40, {} }}{}]",
      fault, registry_down ? ", { kind = 'kill', target = 'role:registry' }" : "");
  EXPECT_EQ(serialize(run_drill(plant(), parse_drill(drill, "any-loss.toml")).at("violations")), "[]")
      << drill;
}

class AnyLoss : public testing::TestWithParam<bool> {};

TEST_P(AnyLoss, OfARouterCostsNoFrameOnTwoPlanes) {
  for (const Process& process : plant().processes) {
    if (process.role != Role::router) continue;
    for (const char* how : {"'kill', duration_s = 1.5", "'pause', duration_s = 1.5", "'restart'"}) {
      expect_no_loss(fmt::format("target = '{}', kind = {}", process.name, how), GetParam());
    }
  }
}

TEST_P(AnyLoss, OfALinkCostsNoFrameOnTwoPlanes) {
  for (const Link& link : plant().links) {
    expect_no_loss(fmt::format("kind = 'link_cut', target = '{}', peer = '{}', duration_s = 1.5",
                               plant().processes[link.a].name, plant().processes[link.b].name),
                   GetParam());
  }
}

INSTANTIATE_TEST_SUITE_P(Registry, AnyLoss, testing::Bool(),
                         [](const auto& down) { return down.param ? "Down" : "Up"; });

}  // namespace
}  // namespace fabric::lab
