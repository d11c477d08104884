// Seeded searches. FABRIC_CLOCK_SEEDS makes them longer.
#include <fmt/format.h>

#include <cmath>
#include <cstdlib>

#include "tests/clock/plants.h"

namespace fabric::test {
namespace {

std::uint64_t seeds(std::uint64_t usual) {
  const char* const given = std::getenv("FABRIC_CLOCK_SEEDS");
  return given != nullptr ? std::stoull(given) : usual;
}

// From `least` up to `most`, as likely in one decade as in another.
Nanos any_size(Dice& dice, Nanos least, Nanos most) {
  const double ratio = static_cast<double>(most.count()) / static_cast<double>(least.count());
  return std::chrono::duration_cast<Nanos>(least * std::pow(ratio, dice.fraction()));
}

// One fault of any kind in any process, undone at the end where it can be.
Tally one_fault(Network& network, Dice& dice, std::string& what) {
  const ProcessId id = dice.below(network.plant().processes.size());
  const std::string& name = network.plant().processes[id].name;
  Host& host = network[id];
  Host::Way& way = host.ways[dice.below(host.ways.size())];
  const Host::Way healthy = way;
  const Nanos span = any_size(dice, 10ms, 5s);
  const Nanos size = any_size(dice, 1us, dice.chance(0.2) ? 10s : 200us);
  const std::uint64_t kind = dice.below(7);
  what = fmt::format("fault {} in {}, of {} ns for {} ms", kind, name, size.count(), span / 1ms);

  if (kind == 0) host.step(network.now() + dice.between(0ms, 9ms), dice.chance(0.5) ? size : -size);
  if (kind == 1) host.clock.reset();
  if (kind == 2) host.paused_until = network.now() + span;
  if (kind == 3) network.isolate(name);
  if (kind == 4) way.impairment.delay += std::min<Nanos>(size, 5ms);
  if (kind == 5) way.cut = true;
  if (kind == 6) host.clock->set_rank(host.local(), dice.below(256), dice.chance(0.5));
  const Tally tally = network.run(span);
  if (kind == 1) host.start(network.now());
  network.isolate(name, false);
  way = healthy;
  return tally;
}

TEST(Sweep, FaultsOneAtATimeNeverLeakAndAlwaysClear) {
  for (std::uint64_t seed = 0; seed < seeds(10) && !HasFailure(); ++seed) {
    Network network(two_planes(seed), seed);
    network.allowance = 16ms;
    settle(network);
    Dice dice(seed, 99);
    for (int round = 0; round < 8 && !HasFailure(); ++round) {
      std::string what;
      const Tally tally = one_fault(network, dice, what);
      SCOPED_TRACE(fmt::format("seed {}, round {}: {}", seed, round, what));
      EXPECT_EQ(tally.leaked, 0U);
      expect_recovery(network);
    }
  }
}

// The operating system holds up every process now and then.
TEST(Sweep, LarkspurPlaysThroughStalls) {
  Tally all;
  for (std::uint64_t seed = 0; seed < seeds(1); ++seed) {
    Network network(larkspur(seed), seed);
    network.allowance = 12ms;
    settle(network, 1s);
    Dice dice(seed, 98);
    for (int round = 0; round < 100; ++round) {
      const ProcessId id = dice.below(network.plant().processes.size());
      if (network.plant().processes[id].flows.empty())
        network[id].paused_until = network.now() + any_size(dice, 2ms, 90ms);
      const Tally tally = network.run(100ms);
      EXPECT_EQ(tally.leaked + tally.out_of_bound, 0U) << "seed " << seed;
      all.proven += tally.proven;
      all.muted += tally.muted;
      all.worst_bounds = std::max(all.worst_bounds, tally.worst_bounds);
    }
  }
  EXPECT_LT(all.muted, all.proven / 1000);
  fmt::print("{} pairs proven, {} muted; two bounds {} ns\n", all.proven, all.muted,
             all.worst_bounds.count());
}

}  // namespace
}  // namespace fabric::test
