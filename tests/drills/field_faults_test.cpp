// Faults that other systems have had in cutting on a cadence, and in merging two legs.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <boost/json/serialize.hpp>

#include "lab/drill/run.h"
#include "lab/sim/simulation.h"
#include "mesh/station.h"
#include "plant/load.h"

namespace fabric::lab {
namespace {

Plant two_legs(int skew_ms, std::string_view packet_time = "1ms") {
  return parse_plant(fmt::format(R"(
    house_rate = "59.94"
    allow_faults = true
    formats.small = {{ width = 32, height = 18, packets_per_frame = 6 }}
    formats.mono = {{ channels = 1, encoding = "L16", packet_time = "{}" }}
    defaults.source = {{ video = "small", audio = "mono", data = true }}
    defaults.destination = {{ video = "small", audio = "mono", data = true, link_offset = "120ms" }}
    registry = [{{ name = "reg" }}]
    router = [{{ name = "{{red,blue}}" }}]
    node = [{{ name = "{{in,out}}" }}]
    link = [
      {{ a = "red", b = "{{reg,in,out}}", plane = "red" }},
      {{ a = "blue", b = "{{reg,out}}", plane = "blue" }},
      {{ a = "blue", b = "in", plane = "blue", delay = "{}ms" }},
    ]
    source = [{{ name = "cam{{1..2}}", node = "in" }}]
    destination = [{{ name = "mon", node = "out", route = "cam1" }}])",
                                 packet_time, skew_ms));
}

void expect_all_clean(const Plant& plant, const std::string& rest) {
  const std::string drill = "plant = 'two-legs'\nat_least.clean_share = 1\n" + rest;
  EXPECT_EQ(serialize(run_drill(plant, parse_drill(drill, "field.toml")).at("violations")), "[]");
}

// The takes are six frames apart, so each falls on the next of the five phases.
TEST(FieldFaults, CutsOnEveryPhaseOfTheCadenceLoseNoSample) {
  std::string events;
  for (int take = 0; take < 10; ++take) {
    events += fmt::format(
        "{{ kind = 'salvo', at_us = {}, scheduled_in_ms = 80, id = 't{}', expect = 'accepted', "
        "routes = [{{ destination = 'mon', source = 'cam{}' }}] }},",
        take * 100'100, take, 2 - take % 2);
  }
  for (const char* packet_time : {"125us", "1ms", "4ms"}) {
    SCOPED_TRACE(packet_time);
    expect_all_clean(two_legs(0, packet_time), fmt::format("event = [{}]", events));
  }
}

class SkewedLegs : public testing::TestWithParam<int> {};

TEST_P(SkewedLegs, MergeWithLossAndReorderingOnBoth) {
  expect_all_clean(two_legs(GetParam()),
                   "seconds = 10\njudge.loss_is_repaired = true\n"
                   "event = [{ kind = 'link_impair', target = 'out', loss = 0.02, reorder = 0.1 }]");
}

TEST_P(SkewedLegs, CountNoLossWhereThereIsNone) {
  const Plant plant = two_legs(GetParam());
  const Station* out = nullptr;
  Simulation world(plant, 1, TrueTime{1'800'000'000s}, [&](const Plant& known, ProcessId id, auto&&... rest) {
    RunningRole role = start_role(known, id, rest...);
    if (id == plant.process_ids.at("out")) out = dynamic_cast<const Station*>(role.machine.get());
    return role;
  });
  for (ProcessId id = 0; id < plant.processes.size(); ++id) world.start(id);
  const auto counts_after = [&](Nanos time) {
    world.run_until(world.now() + time);
    std::map<std::string, std::uint64_t> counts;
    out->count([&](std::string_view name, auto value) { counts[std::string(name)] = value; });
    return counts;
  };
  const auto before = counts_after(5s);
  const auto after = counts_after(5s);
  const auto gain = [&](const char* name) { return after.at(name) - before.at(name); };
  for (const char* name : {"packets_late", "packets_malformed", "packets_unwanted", "packets_asked_again",
                           "frames_marked", "frames_skipped_after_stall"})
    EXPECT_EQ(gain(name), 0U) << name;
  EXPECT_GT(gain("packets_stored"), 7'000U);
  EXPECT_NEAR(gain("packets_repeated"), gain("packets_stored"), 20);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, SkewedLegs, testing::Values(0, 1, 3, 10, 17, 30, 50));

}  // namespace
}  // namespace fabric::lab
