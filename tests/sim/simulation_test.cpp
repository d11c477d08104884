#include "lab/sim/simulation.h"

#include <gmock/gmock.h>

#include "tests/host/faults/fixture.h"

namespace fabric::lab {
namespace {

constexpr std::array<std::uint8_t, 44> kBytes{};

// Wakes once in 10 ms, and notes what it is given.
struct Probe : Machine {
  using Log = std::vector<std::pair<std::string, Nanos>>;

  explicit Probe(Log& log) : log(log) {}
  void note(const char* what, LocalTime time) {
    log.emplace_back(what, time.time_since_epoch() - kStart.time_since_epoch());
  }

  void on_trunk(LocalTime now, PortId, Datagrams, const BufferHold&) override { note("trunk", now); }
  void on_clock(LocalTime, PortId, Bytes, LocalTime arrived) override { note("clock", arrived); }
  void on_clock_sent(PortId, std::uint32_t, LocalTime left) override { note("sent", left); }
  void on_control(LocalTime now, ProcessId, std::string_view) override { note("control", now); }
  void on_signal_fault(FlowId, bool present) override { log.emplace_back(present ? "found" : "lost", 0ns); }
  LocalTime poll(LocalTime now) override { return now + 10ms; }

  Log& log;
};

struct World : Simulation {
  explicit World(std::uint64_t seed = 1)
      : Simulation(two_ways(), seed, kStart,
                   [this](const Plant&, ProcessId, Io&, LocalTime, const RoleOptions&) {
                     return RunningRole{nullptr, std::make_unique<Probe>(log),
                                        [](const web::Request&, const web::Reply& reply) {
                                          reply([] { return web::Response{}; });
                                        }};
                   }) {
    for (ProcessId id = 0; id < two_ways().processes.size(); ++id) start(id);
    run_until(kStart);
  }
  Io& io(const std::string& name) { return *process(id_of(name)); }

  Probe::Log log;
};

auto entry(const char* what, Nanos from, Nanos until) {
  return testing::Pair(what, testing::AllOf(testing::Ge(from), testing::Le(until)));
}

TEST(Simulation, LiveTrafficWaitsForAWakeUp) {
  World world;
  world.io("in").send_trunk(0, Lane::live, {kBytes, kBytes.size()});
  world.run_until(kStart + 20ms);
  EXPECT_THAT(world.log, testing::ElementsAre(entry("trunk", 10ms, 11ms)));
}

TEST(Simulation, UrgentTrafficAndControlWakeTheReceiver) {
  World world;
  world.io("in").send_trunk(0, Lane::urgent, {kBytes, kBytes.size()});
  world.io("in").send_control(id_of("reg"), "hello");
  world.run_until(kStart + 3ms);
  EXPECT_THAT(world.log, testing::ElementsAre(entry("trunk", 1ms, 1100us), entry("control", 2ms, 2100us)));
}

// What "in" sends on its first link, and to "reg", 1 ms into a stall of 50 ms.
Probe::Log heard_in_a_stall_of(const std::vector<ProcessId>& host) {
  World world;
  world.begin({host, HostStalls{{host}, Pauses{0ns, 50ms, 50ms}}, kStart + 50ms});
  world.run_until(kStart + 1ms);
  world.io("in").send_clock(0, kBytes, 0);
  world.io("in").send_control(id_of("reg"), "hello");
  world.run_until(kStart + 49ms);
  EXPECT_THAT(world.log, testing::IsEmpty());
  world.run_until(kStart + 1s);
  return world.log;
}

TEST(Simulation, AHostsNetworkStallsWithIt) {
  using testing::UnorderedElementsAre;
  const ProcessId router = two_ways().processes[id_of("in")].ports[0].peer;
  EXPECT_THAT(heard_in_a_stall_of({router, id_of("reg")}),
              UnorderedElementsAre(entry("clock", 50ms, 51ms), entry("control", 50ms, 51ms)));
  EXPECT_THAT(heard_in_a_stall_of({id_of("in")}),
              UnorderedElementsAre(entry("clock", 51ms, 52ms), entry("control", 52ms, 53ms)));
  EXPECT_THAT(heard_in_a_stall_of({id_of("in"), router, id_of("reg")}),
              UnorderedElementsAre(entry("clock", 2ms, 3ms), entry("control", 50ms, 51ms)));
}

// How many reads it takes to receive a batch of four datagrams.
std::size_t reads_across(Wan wan) {
  World world;
  wan.sides.assign(two_ways().processes.size(), 0);
  wan.sides[id_of("in")] = 1;
  world.begin({{}, wan, kStart + 1s});
  world.io("in").send_trunk(0, Lane::live, {kBytes, kBytes.size() / 4});
  world.run_until(kStart + 1s);
  return world.log.size();
}

TEST(Simulation, AWanSplitsABatchOnlyIfItsDatagramsMayFareDifferently) {
  EXPECT_EQ(reads_across({.delay = 30ms}), 1U);
  EXPECT_EQ(reads_across({.loss = 0.0001, .burst = 5ms, .reroute_every = 600s, .reroute = 5ms}), 1U);
  EXPECT_EQ(reads_across({.loss = 0.0001}), 4U);
  EXPECT_EQ(reads_across({.jitter = 1ms}), 4U);
  EXPECT_EQ(reads_across({.bits_per_s = 1e9}), 4U);
}

TEST(Simulation, ClockStampsHaveTheMeasuredNoise) {
  World world;
  std::vector<Nanos> noise;
  for (int round = 0; round < 5'000; ++round) {
    const Nanos sent = world.now() - kStart;
    world.io("in").send_clock(0, kBytes, 0);
    world.run_until(world.now() + 20ms);
    noise.push_back(world.log.at(round).second - sent - 1ms);
  }
  std::ranges::sort(noise);
  EXPECT_NEAR(noise[2'500].count(), 1'300, 100);
  EXPECT_NEAR(noise[4'950].count(), 2'900, 400);
  EXPECT_GT(noise.back(), 5us);
}

TEST(Simulation, ASeedReplaysExactly) {
  const auto run = [](std::uint64_t seed) {
    World world(seed);
    world.inject(fault(R"({"kind":"link_impair","target":"in","jitter_ms":3,"loss":0.3})"));
    for (int round = 0; round < 50; ++round) world.io("in").send_trunk(0, Lane::urgent, {kBytes, 11});
    world.run_until(kStart + 1s);
    return world.log;
  };
  EXPECT_EQ(run(1), run(1));
  EXPECT_NE(run(1), run(2));
}

TEST(Simulation, AKillLetsAWriteFinishAndAPowerLossDoesNot) {
  for (const bool power_loss : {false, true}) {
    World world;
    bool written = false;
    world.io("reg").offload([&] { written = true; }, [](LocalTime) { ADD_FAILURE(); });
    world.kill(id_of("reg"), power_loss);
    world.run_until(kStart + 1s);
    EXPECT_EQ(written, !power_loss);
  }
}

TEST(Simulation, APausedProcessAnswersOnlyOnceResumed) {
  World world;
  int answers = 0;
  world.set_paused(id_of("reg"), true);
  world.request(id_of("reg"), {}, [&](const auto& response) { answers += response.has_value(); });
  world.run_until(kStart + 1s);
  EXPECT_EQ(answers, 0);
  world.set_paused(id_of("reg"), false);
  world.run_until(kStart + 1s);
  EXPECT_EQ(answers, 1);
}

TEST(Simulation, ARestartedProcessKeepsItsFaults) {
  World world;
  world.inject(fault(R"({"kind":"essence_loss","target":"mic","duration_s":2})"));
  world.run_until(kStart + 1s);
  world.kill(id_of("in"), false);
  world.start(id_of("in"));
  world.run_until(kStart + 3s);
  EXPECT_THAT(world.log,
              testing::ElementsAre(testing::Key("lost"), testing::Key("lost"), testing::Key("found")));
}

}  // namespace
}  // namespace fabric::lab
