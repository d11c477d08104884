// The site that holds the root steps as one.
#include "tests/clock/plants.h"

namespace fabric::test {
namespace {

// Four sites, each joined to the hub's in both planes, and perhaps to the next.
Plant four_sites(std::uint64_t seed, bool ring) {
  return parse_plant(
      R"(
    house_rate = 50
    tick = "2ms"
    defaults.process.clock = { max_offset = "5ms", max_drift_ppm = 20, max_wander_ppb_per_s = 10 }
    defaults.link = { max_asymmetry = "1us", asymmetry = "random" }
    lists = { plane = ["red", "blue"], site = ["hub", "a", "b", "c"] }
    registry = [{ name = "registry" }]
    router = [{ name = "{hub,a,b,c}-{red,blue}" }]
    node = [{ name = "{hub,a,b,c,gallery}" }]
    link = [
      { a = "hub-red", b = ["hub-blue", "registry", "gallery"] },
      { each = "site", a = "{site}", b = "{site}-{red,blue}" },
      { each = "plane", a = "hub-{plane}", b = "{a,b,c}-{plane}", delay = "2ms" },
      )" +
          std::string(ring ? R"({ each = "plane", a = "b-{plane}", b = "{a,c}-{plane}", delay = "3ms" },)"
                           : "") +
          R"(
    ]
    source = [{ each = "site", name = "{site}-mic", node = "{site}", audio = true }]
  )",
      "four-sites", seed);
}

TEST(RootSite, ThatStepsMovesNoOtherSitesClocks) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    for (const Nanos size : std::initializer_list<Nanos>{40us, -300us, 4ms, -4ms, 30ms}) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", " << size.count() << " ns");
      Network network(four_sites(seed, seed % 2 == 1), seed);
      network.allowance = 36ms;
      network.observer = network.id("b");
      settle(network, 4s);
      const std::string& root = network.plant().processes[network.state("a").root].name;
      ASSERT_TRUE(root.starts_with("hub")) << root;
      for (const char* name : {"hub", "hub-red", "hub-blue", "registry", "gallery"})
        network[name].step(network.now(), size);
      for (Nanos since{0}; since < 4s; since += 20ms) {
        const Nanos before = network.plant_offset("c");
        EXPECT_EQ(network.run(20ms).leaked, 0U);
        ASSERT_LT(abs(network.plant_offset("c") - before).count(), 3000) << since / 1ms << " ms after";
      }
      expect_clean(network.run(2s));
    }
  }
}

}  // namespace
}  // namespace fabric::test
