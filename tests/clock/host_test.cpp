#include "tests/clock/plants.h"
#include "tests/known_issue.h"

namespace fabric::test {
namespace {

// Each host is a little off TAI, within what is stated. The best simulated clock would otherwise lead.
Plant with_hosts(std::initializer_list<const char*> names, Nanos uncorrected_jitter = 0ns) {
  Plant plant = two_planes();
  plant.processes[plant.process_ids.at("core-red")].clock.priority = 0;
  Nanos offset = 800ns;
  for (const char* name : names) {
    plant.processes[plant.process_ids.at(name)].clock = {.offset = offset, .host = HostClockSpec{1us}};
    offset = -offset;
  }
  for (Link& link : plant.links) {
    if (uncorrected_jitter == 0ns) break;
    link.ptp_aware = false;
    link.injected.a_to_b.jitter = link.injected.b_to_a.jitter = link.a_to_b.spread = link.b_to_a.spread =
        uncorrected_jitter;
  }
  return plant;
}

struct Hosts : Network {
  explicit Hosts(Plant plant) : Network(std::move(plant)) { allowance = 16ms; }

  // The root moves from the edge to the centre, and a frame that spans that counts the way twice.
  void expect_handover(Nanos span) {
    const Tally tally = run(span);
    EXPECT_EQ(tally.leaked + tally.out_of_bound, 0U);
    EXPECT_LE(tally.muted_for, 20ms);
  }

  void expect_on_tai(Nanos within = 10us) {
    for (const Process& process : plant().processes)
      EXPECT_LT(abs(plant_offset(process.name)), within) << process.name;
  }
};

TEST(HostClock, LeadsAndKeepsThePlantOnTai) {
  Hosts network(with_hosts({"east"}));
  settle(network);
  expect_clean(network.run(60s));
  network.expect_on_tai();
  EXPECT_EQ(network.state("west").leader, network.id("east"));
  EXPECT_EQ(network.state("west").root, network.id("east"));
  EXPECT_LT(network.state("east").bound, 1100ns);
  EXPECT_EQ(network.total("clock_time_steps"), 0U);
}

TEST(HostClock, ProvesAlignmentAcrossANetworkThatCannot) {
  Hosts simulated(with_hosts({}, 200us));
  settle(simulated);
  EXPECT_EQ(simulated.run(5s).proven, 0U);

  Hosts network(with_hosts({"west", "core", "east"}, 200us));
  network.allowance = 30ms;
  settle(network);
  expect_clean(network.run(30s));
}

// The routers share a host whose daemon steers its clock. No source's time moves.
TEST(HostClock, KnownIssueASlewOfTheRoutersHostMutes) {
  const test::KnownIssue issue("tally.muted");
  Hosts network(with_hosts({"west", "core", "east"}));
  settle(network);
  for (const Process& process : network.plant().processes) {
    if (process.role == Role::router) network[process.name].oscillator.change_rate(network.now(), 20);
  }
  expect_clean(network.run(3s));
}

TEST(HostClock, OneThatLosesDisciplineFollowsAnother) {
  Hosts network(with_hosts({"west", "east"}));
  settle(network);
  network["west"].host.disciplined = false;
  expect_clean(network.run(1s));
  network["west"].oscillator.change_rate(network.now(), 0.5);
  expect_clean(network.run(60s));
  network.expect_on_tai();
  EXPECT_TRUE(network.state("west").host_unused);
  EXPECT_EQ(network.state("west").leader, network.id("east"));
}

TEST(HostClock, ThePlantHoldsOverWithoutAnyAndComesBack) {
  Hosts network(with_hosts({"east"}));
  settle(network, 10s);
  network["east"].host.disciplined = false;
  network.expect_handover(30s);
  EXPECT_EQ(network.state("west").leader, network.id("core-red"));
  network["east"].host.disciplined = true;
  expect_clean(network.run(4s));
  expect_recovery(network);
  network.expect_on_tai();
  EXPECT_EQ(network.state("west").leader, network.id("east"));
  EXPECT_EQ(network.total("clock_time_steps"), 0U);
}

TEST(HostClock, OneThatStepsAwayFromAnotherIsRefusedUntilItIsRight) {
  for (const Nanos step : std::initializer_list<Nanos>{30us, -30us, 15ms, -5s, 1h}) {
    SCOPED_TRACE(step.count());
    Hosts network(with_hosts({"west", "east"}));
    settle(network);
    network["west"].host.offset = step;
    expect_clean(network.run(12s));
    network["west"].start(network.now());
    expect_recovery(network);
    network.expect_on_tai();
    EXPECT_GT(network["west"].counter("clock_host_refusals"), 0U);
    EXPECT_EQ(network["west"].counter("clock_host_unused"), 1U);

    network["west"].host.offset = 0ns;
    expect_clean(network.run(7s));
    EXPECT_EQ(network["west"].counter("clock_host_unused"), 0U);
  }
}

TEST(HostClock, TheOnlyOneTakesThePlantWithItWithoutALeak) {
  for (const Nanos step : std::initializer_list<Nanos>{15us, -200us, 3ms, -50ms}) {
    SCOPED_TRACE(step.count());
    Hosts network(with_hosts({"east"}));
    settle(network);
    network["east"].host.offset = step;
    network.expect_handover(4900ms);
    EXPECT_EQ(network.run(4s).leaked, 0U);
    expect_clean(network.run(2s));
    EXPECT_LT(abs(network.plant_offset("west") - step), 10us);
  }
}

// As when a virtual machine is paused: the kernel sees no step, and only the links do.
TEST(HostClock, AStepUnderTheKernelNeverLeaks) {
  Hosts network(with_hosts({"west", "east"}));
  settle(network);
  network["west"].step(network.now(), -300us);
  expect_recovery(network);
  expect_clean(network.run(10s));
  network.expect_on_tai();
}

TEST(HostClock, APlantStartsWithoutDiscipline) {
  Hosts network(with_hosts({"west", "east"}));
  network["west"].host.disciplined = network["east"].host.disciplined = false;
  settle(network);
  expect_clean(network.run(5s));
  EXPECT_EQ(network.total("clock_host_unused"), 2U);
}

TEST(Metrics, ASourceNodeGivesWhatItsBoundLeavesForAnother) {
  Network network(two_planes());
  settle(network);
  Host& west = network["west"];
  EXPECT_NEAR(west.counter("clock_margin_ns"), 16'800 - network.state("west").bound.count(), 1000);
  network.isolate("west");
  network.run(2s);
  EXPECT_EQ(west.counter("clock_margin_ns"), 0U);
}

}  // namespace
}  // namespace fabric::test
