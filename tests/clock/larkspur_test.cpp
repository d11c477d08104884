#include <fmt/format.h>

#include "tests/clock/plants.h"
#include "tests/known_issue.h"

namespace fabric::test {
namespace {

// Larkspur's shortest allowance, for its furthest venue on the slower plane, is longer than this.
constexpr Nanos kLarkspurAllowance = 12ms;

class Larkspur : public testing::Test {
 protected:
  Larkspur() { network.allowance = kLarkspurAllowance; }

  std::uint64_t sent() {
    std::uint64_t sum = 0;
    for (ProcessId id = 0; id < network.plant().processes.size(); ++id) sum += network[id].datagrams;
    return sum;
  }

  Network network{larkspur()};
};

TEST_F(Larkspur, LocksQuicklyAndProvesEveryPairOfSources) {
  const Nanos to_lock = network.run_until_locked();
  EXPECT_LT(to_lock, 2s);
  const Tally first = network.run(1s);
  EXPECT_EQ(first.out_of_bound, 0U);

  const std::uint64_t before = sent();
  const Tally tally = network.run(10s);
  const std::uint64_t rate = (sent() - before) / 10;
  expect_clean(tally);
  EXPECT_LT(rate, 75'000U);
  EXPECT_EQ(network.total("clock_link_jumps"), 0U);

  const ClockState state = network.state("venue6-node1");
  EXPECT_EQ(state.root, network.id("core-red1"));
  EXPECT_EQ(state.leader, network.id("core-red1"));
  EXPECT_EQ(state.parents.size(), 2U);
  fmt::print("locked in {} ms, then muted for {} ms; two bounds {} ns, truly {} ns apart; {} datagrams/s\n",
             to_lock / 1ms, first.muted_for / 1ms, tally.worst_bounds.count(), tally.worst_apart.count(),
             rate);
}

TEST_F(Larkspur, KnownIssueItsClocksExceedTheirBudgetOfDatagrams) {
  const KnownIssue issue("(sent() - before) <");
  network.run_until_locked();
  network.run(1s);
  const std::uint64_t before = sent();
  network.run(10s);
  EXPECT_LT(sent() - before, 10 * 62'000U);
}

class LarkspurLoses : public Larkspur, public testing::WithParamInterface<const char*> {};

TEST_P(LarkspurLoses, ARouterAndGetsItBackWithoutMuting) {
  settle(network);
  network[GetParam()].clock.reset();
  const Tally without = network.run(3s);
  expect_clean(without);
  EXPECT_FALSE(network.state("venue6-node1").holdover);
  network[GetParam()].start(network.now());
  expect_clean(network.run(3s));
  EXPECT_TRUE(network.state(GetParam()).locked);
  EXPECT_EQ(network.total("clock_time_steps"), 0U);
  fmt::print("two bounds {} ns\n", without.worst_bounds.count());
}

INSTANTIATE_TEST_SUITE_P(Each, LarkspurLoses,
                         testing::Values("core-red1", "core-blue1", "venue6-red-border",
                                         "venue6-red-access"));

class LarkspurWakes : public Larkspur, public testing::WithParamInterface<int> {};

TEST_P(LarkspurWakes, AndProvesEveryPair) {
  network.wakes_a_beat = GetParam();
  settle(network);
  expect_clean(network.run(20s));
  network["venue6-node1"].step(network.now(), 30us);
  expect_recovery(network);
}

INSTANTIATE_TEST_SUITE_P(OnItsBeatsOrHurried, LarkspurWakes, testing::Values(1, 2));

}  // namespace
}  // namespace fabric::test
