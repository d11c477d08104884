// The plants that the clock tests run on.
#pragma once

#include <gtest/gtest.h>

#include "plant/load.h"
#include "tests/clock/network.h"

namespace fabric::test {

inline Plant larkspur(std::uint64_t seed = 0) {
  return load_plant(FABRIC_SOURCE_DIR "/plants/larkspur.toml", seed);
}

// Two planes of west - core - east, joined at the core, with a source node at each end and one in the middle.
inline Plant two_planes(std::uint64_t seed = 0, const std::string& extra = "") {
  return parse_plant(R"(
    name = "two-planes"
    house_rate = 50
    tick = "2ms"
    [formats]
    mono = { channels = 1, encoding = "L16", packet_time = "1ms" }
    [defaults]
    process.clock = { max_offset = "5ms", max_drift_ppm = 20, max_wander_ppb_per_s = 10 }
    link = { max_asymmetry = "1us", asymmetry = "random" }
    [lists]
    plane = ["red", "blue"]
    place = ["west", "core", "east"]
    [[router]]
    name = "{core,west,east}-{red,blue}"
    [[registry]]
    name = "registry"
    [[node]]
    name = "{west,core,east}"
    [[link]]
    a = "core-red"
    b = ["core-blue", "registry"]
    [[link]]
    each = "plane"
    a = "core-{plane}"
    b = "{west,east}-{plane}"
    delay = "5ms"
    jitter = "0.5ms"
    [[link]]
    each = "place"
    a = "{place}"
    b = "{place}-{red,blue}"
    [[source]]
    each = "place"
    name = "{place}-mic"
    node = "{place}"
    audio = "mono"
  )" + extra,
                     "two-planes", seed);
}

// Every link ends at one router, so no leaf can tell its own step from the router's.
inline Plant one_hub(std::uint64_t seed = 0) {
  return parse_plant(R"(
    house_rate = 50
    tick = "2ms"
    formats.mono = { channels = 1, encoding = "L16", packet_time = "1ms" }
    defaults.process.clock = { max_offset = "50ms", max_drift_ppm = 20, max_wander_ppb_per_s = 10 }
    defaults.link = { max_asymmetry = "1us", asymmetry = "random" }
    router = [{ name = "hub" }]
    registry = [{ name = "registry" }]
    node = [{ name = "{west,core,east,north,south}" }]
    link = [{ a = "hub", b = "{registry,west,core,east,north,south}" }]
    source = [{ name = "mic{1..3}", node = "{west,core,east}", audio = "mono" }]
  )",
                     "one-hub", seed);
}

// One plane, and one link between the two.
inline Plant two_sites(const std::string& delay, std::uint64_t seed) {
  return parse_plant(R"(
    house_rate = 50
    tick = "2ms"
    defaults.process.clock = { max_offset = "5ms", max_drift_ppm = 20, max_wander_ppb_per_s = 10 }
    registry = [{ name = "registry" }]
    router = [{ name = "{home,away}" }]
    node = [{ name = "{desk,camera}" }]
    source = [{ name = "mic{1..2}", node = "{desk,camera}", audio = true }]
    link = [{ a = "home", b = ["registry", "desk"] }, { a = "away", b = "camera" }, { a = "home", b = "away", delay = ")" +
                         delay + "\" }]",
                     "two-sites", seed);
}

inline void lengthen(Network& network, Nanos there, Nanos back) {
  network.way("home", "away").impairment.delay += there;
  network.way("away", "home").impairment.delay += back;
}

// With no `latency` declared, nothing says how long a link between two machines should be.
inline Plant on_many_machines(Plant plant) {
  for (ProcessId id = 0; id < plant.processes.size(); ++id)
    plant.processes[id].host = "host" + std::to_string(id + 1);
  return plant;
}

inline void settle(Network& network, Nanos span = 3s) {
  ASSERT_LT(network.run_until_locked(), 5s);
  EXPECT_EQ(network.run(span).leaked, 0U);
}

// A source that holds back its frames is in no pair, so no tally shows it.
inline void expect_none_held(Network& network) {
  for (const Process& process : network.plant().processes) {
    const Host& host = network[process.name];
    EXPECT_FALSE(host.clock && host.clock->may_be_far_ahead()) << process.name;
  }
}

inline void expect_clean(const Tally& tally) {
  EXPECT_GT(tally.proven, 0U);
  EXPECT_EQ(tally.muted, 0U) << "the widest two bounds were " << tally.worst_bounds.count() << " ns";
  EXPECT_EQ(tally.leaked, 0U);
  EXPECT_EQ(tally.out_of_bound, 0U);
}

// Nothing leaks, the marks last 2 s at most, and afterwards all is well.
inline void expect_recovery(Network& network) {
  const Tally tally = network.run(4s);
  EXPECT_EQ(tally.leaked, 0U) << tally.worst_apart.count() << " ns apart";
  EXPECT_LE(tally.muted_for.count(), Nanos{2s}.count());
  expect_clean(network.run(2s));
  expect_none_held(network);
}

}  // namespace fabric::test
