// Drawn plants are valid and varied, and admission is right about them both ways.
#include "lab/drawn/drawn.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "host/faults/dice.h"
#include "lab/drill/run.h"
#include "plant/load.h"
#include "plant/readiness.h"
#include "plant/timing.h"
#include "registry/admission/admission.h"
#include "registry/admission/check_plant.h"

namespace fabric::lab {
namespace {

TEST(Drawn, PlantsAreValidAndVaryWidely) {
  std::set<std::size_t> sizes;
  std::set<Nanos> offsets;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    const Plant plant = parse_plant(draw_plant(seed, 1), "drawn", seed);
    EXPECT_EQ(plant.sources.size(), 2'400U);
    EXPECT_EQ(plant.destinations.size(), 9'000U);
    sizes.insert(plant.processes.size());
    for (const Destination& destination : plant.destinations) offsets.insert(destination.link_offset);
  }
  EXPECT_LT(*sizes.begin(), 100U);
  EXPECT_GT(*sizes.rbegin(), 300U);
  EXPECT_EQ(*offsets.begin(), 8ms);
  EXPECT_GT(*offsets.rbegin(), 380ms);
  EXPECT_EQ(draw_plant(3, 0.1), draw_plant(3, 0.1));
}

TEST(Drawn, CheckFindsNoErrorAtAnyScale) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    const double scale = seed == 1 ? 2 : seed % 2 == 0 ? kSmallestScale : 0.05;
    for (const fabric::Finding& finding : check_plant(parse_plant(draw_plant(seed, scale), "drawn", seed))) {
      EXPECT_THAT(finding.kind,
                  testing::AnyOf(fabric::Finding::Kind::reach, fabric::Finding::Kind::single_point))
          << seed << ": " << finding.message;
    }
  }
}

TEST(Drawn, ATakesFloorIsTheLongerOfItsFlowsWayAndTheLogs) {
  const Plant plant = parse_plant(R"(
    defaults.source.audio = true
    defaults.destination = { audio = true, link_offset = "100ms" }
    registry = [{ name = "registry" }]
    router = [{ name = "{room,venue}" }]
    node = [{ name = "{cameras,wall1,wall2}" }]
    link = [{ a = "room", b = "registry", delay = "1ms" }, { a = "room", b = "wall{1,2}", delay = "2ms" },
            { a = "room", b = "venue", delay = "20ms" }, { a = "venue", b = "cameras" }]
    source = [{ name = "{warm,cold}", node = "cameras" }]
    destination = [{ name = "mon1", node = "wall1", route = "warm" }, { name = "mon2", node = "wall2" }])");
  const auto report = run_drill(plant, parse_drill(R"(
    plant = "given"
    settle_s = 1
    event = [{ at_s = 0.1, kind = "salvo", id = "a", routes = [{ destination = "mon2", source = "warm" }] },
             { at_s = 0.5, kind = "salvo", id = "b", routes = [{ destination = "mon2", source = "cold" }] }])",
                                                   "floors.toml"));
  const auto& over = report.at("frames_over_floor");
  EXPECT_EQ(over.at("floor_ms").at("samples"), (boost::json::array{3.0, 43.0}));
  EXPECT_EQ(over.at("failed"), 0);
  for (const auto& sample : over.at("samples").as_array()) EXPECT_GE(sample.as_double(), 0);
}

std::string level_in_toml(const Flow& flow) {
  const Format& format = flow.format;
  if (format.essence == Essence::data) return "data = true\n";
  if (format.essence == Essence::audio)
    return fmt::format("{} = {{ channels = {}, encoding = 'L{}' }}\n", flow.level, format.channels,
                       format.sample_bytes * 8);
  return fmt::format("video = {{ width = {}, height = {}, depth = {}, interlaced = {} }}\n", format.width,
                     format.height, format.depth, format.interlaced);
}

// A drawn plant with added destinations, whose link offsets lie about the least that admission asks of their
// routes.
class AtTheLimit : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::size_t kRoutes = 60;

  AtTheLimit() {
    Dice dice(GetParam());
    while (routes_.size() < kRoutes) routes_.push_back(draw_route(dice));
    const Plant plant = with_probes([](std::size_t) { return std::vector<Nanos>{1ms}; });
    const Paths paths(plant);
    for (std::size_t i = 0; i < kRoutes; ++i) {
      const Destination& probe = plant.destinations[first_probe() + i];
      const auto unmet = readiness(plant, paths, probe, probe.first_route).unmet;
      needs.push_back(unmet ? std::chrono::ceil<std::chrono::microseconds>(unmet->link_offset) : 1ms);
      unsure.push_back(unmet ? unsure_of(plant, paths, probe, *unmet) : 0ms);
    }
  }

  DestinationId first_probe() const { return drawn_.destinations.size(); }

  Plant with_probes(const std::function<std::vector<Nanos>(std::size_t)>& offsets) const {
    std::string text = drawn_.edition.text.toml;
    for (std::size_t i = 0; i < kRoutes; ++i) {
      for (const Nanos offset : offsets(i)) {
        text += fmt::format("\n[[destination]]\nname = 'probe{0}-{1}'\nlink_offset = '{1}us'\n{2}", i,
                            offset / 1us, routes_[i]);
      }
    }
    return parse_plant(text, "drawn", GetParam());
  }

  std::vector<Nanos> needs;
  std::vector<Nanos> unsure;  // how much of each is a worst case that a second may never show

 private:
  // A whole source, or with one level from another.
  std::string draw_route(Dice& dice) const {
    const Source& source = dice.pick(drawn_.sources);
    const Flow& apart = drawn_.flows[dice.pick(source.flows)];
    const FlowId other = dice.below(drawn_.flows.size());
    const bool breaks_away = drawn_.flows[other].level == apart.level && apart.level != "audio2" &&
                             can_feed(drawn_.flows[other].format, apart.format);
    std::string text = fmt::format("node = '{}'\nrate = '{}/{}'\nroute.source = '{}'\n",
                                   drawn_.processes[dice.pick(drawn_.destinations).node].name,
                                   apart.format.rate.num, apart.format.rate.den, source.name);
    if (breaks_away) text += fmt::format("route.{} = '{}'\n", apart.level, drawn_.source_of(other).name);
    for (const FlowId flow : source.flows) text += level_in_toml(drawn_.flows[flow]);
    return text;
  }

  // Each process's wait and each link's jitter; when a clock is asked; and where a picture's last packet
  // falls. Word of a
  // clock may also come sooner by another destination's flows.
  static Nanos unsure_of(const Plant& plant, const Paths& paths, const Destination& probe, const Need& need) {
    const Flow& flow = plant.flows[need.flow];
    Nanos sure = flow.lag;
    for (const Port& port : paths.path(probe.node, need.flow, need.plane))
      sure += inbound(plant, port).steady;
    const bool confirms = need.wait == Need::Wait::confirmation;
    const Nanos packet =
        flow.format.essence == Essence::video  ? frame_period(probe.rate) / packets_per_frame(flow.format)
        : flow.format.essence == Essence::data ? (confirms ? frame_period(probe.rate) / 2 : 2ms)
        : confirms                             ? flow.format.packet_time()
                                               : 0ms;
    return need.transit - sure + packet + (confirms ? confirmation_time(plant, flow.node) : 0ms);
  }

  Plant drawn_ = parse_plant(draw_plant(GetParam(), kSmallestScale), "drawn", GetParam());
  std::vector<std::string> routes_;
};

TEST_P(AtTheLimit, WhatIsAdmittedPlays) {
  Plant plant = with_probes([&](std::size_t i) { return std::vector{needs[i]}; });
  const Paths paths(plant);
  Admission admission(plant, paths);
  for (DestinationId id = first_probe(); id < plant.destinations.size(); ++id)
    EXPECT_EQ(admission.check(id, plant.destinations[id].first_route).refusal, "");
  const auto report = run_drill(plant, {.seed = GetParam(), .length = 2s, .warm_up = 0s, .settle = 0s});
  EXPECT_EQ(report.at("outcome"), "passed") << summarise(report);
  if (report.at("clean_share") == 1.0) return;
  Destination worst =
      plant.destinations[plant.destination_ids.at(report.at("worst_destination").as_string().c_str())];
  worst.link_offset = 0ms;
  ADD_FAILURE() << describe_late(plant, readiness(plant, paths, worst, worst.first_route).unmet.value(),
                                 worst);
}

TEST_P(AtTheLimit, WhatIsRefusedCouldNotHavePlayed) {
  const Plant plant = with_probes([&](std::size_t i) {
    const Nanos offset = std::chrono::floor<std::chrono::microseconds>(needs[i] - unsure[i] - 200us);
    return std::vector<Nanos>(offset >= 1ms ? 1 : 0, offset);
  });
  Judge judge(plant, {});
  const auto harness = simulate_plant(plant, GetParam(), TrueTime{1'800'000'000s}, judge);
  harness->run_until(harness->now() + 5s);
  boost::json::value rows;
  harness->request(plant.replicas[0], {"GET", "/api/v1/destinations"},
                   [&](const auto& response) { rows = boost::json::parse(response.value().body); });
  harness->run_until(harness->now() + 1s);
  judge.finish(harness->now());

  const Paths paths(plant);
  Admission admission(plant, paths);
  for (const auto& row : rows.as_array()) {
    const DestinationId id = plant.destination_ids.at(row.at("name").as_string().c_str());
    const std::string refusal = admission.check(id, plant.destinations[id].first_route).refusal;
    EXPECT_EQ(refusal.empty(), id < first_probe()) << row;
    EXPECT_EQ(refusal.empty(), row.at("status") == "live") << row << refusal;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, AtTheLimit,
                         testing::Range<std::uint64_t>(1,
                                                       std::getenv("FABRIC_DRAWN_SEEDS")
                                                           ? std::atoi(std::getenv("FABRIC_DRAWN_SEEDS")) + 1
                                                           : 5));

}  // namespace
}  // namespace fabric::lab
