// What a hidden delay takes from a route's slack, by the judge's own arithmetic.
#include "lab/judge/as_built.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "plant/load.h"

namespace fabric::lab {
namespace {

// The root is beside the source, so only the output's clock can lean.
Nanos lean_across(std::string_view link, std::string_view last_link = "mtu = 1500") {
  const Plant plant = as_built(parse_plant(fmt::format(R"(
    formats.small = {{ width = 32, height = 18 }}
    registry = [{{ name = "reg" }}]
    router = [{{ name = "{{room,venue}}" }}]
    node = [{{ name = "{{in,out}}" }}]
    source = [{{ name = "cam", node = "in", video = "small" }}]
    destination = [{{ name = "mon", node = "out", video = "small", link_offset = "200ms" }}]
    link = [{{ a = "venue", b = "{{in,reg}}" }}, {{ a = "venue", b = "room", {} }},
            {{ a = "room", b = "out", {} }}])",
                                                       link, last_link)));
  const Paths paths = paths_as_built(plant);
  EXPECT_EQ(paths.lean(plant.process_ids.at("in")), Lean{});
  return paths.lean(plant.process_ids.at("out")).outputs_early;
}

TEST(AsBuilt, AClockLeansByWhatIsHiddenBeyondAStatedDelayBetweenItAndTheRoot) {
  const auto beyond = [](int ms) {
    return fmt::format(R"(delay = "1ms", max_asymmetry = "0ms", hidden_delay = "{}ms")", ms);
  };
  EXPECT_EQ(lean_across(beyond(4)), 0ms);
  EXPECT_EQ(lean_across(beyond(5)), 2ms);
  EXPECT_EQ(lean_across(beyond(30)), 30ms);
  EXPECT_EQ(lean_across(beyond(30), beyond(3)), 33ms);
  EXPECT_EQ(lean_across(R"(hidden_delay = "30ms")"), 0ms);
}

TEST(AsBuilt, AStatedAsymmetryHoldsOnlyIfTheLinkIsNoLongerThanStated) {
  EXPECT_EQ(lean_across(R"(hidden_delay = "30ms", latency = "30ms", max_asymmetry = "1ms")"), 0ms);
  EXPECT_EQ(lean_across(R"(hidden_delay = "30ms", latency = "20ms", max_asymmetry = "1ms")"), 10500us);
  EXPECT_EQ(lean_across(R"(hidden_delay = "30ms", delay = "1ms", max_asymmetry = "20ms")"), 30ms);
}

TEST(AsBuilt, ALinkThatHidesNothingExcusesNothing) {
  EXPECT_EQ(lean_across(R"(delay = "30ms", max_asymmetry = "60ms")", R"(hidden_delay = "1ms")"), 0ms);
}

}  // namespace
}  // namespace fabric::lab
