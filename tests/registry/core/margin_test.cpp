#include "registry/evidence/margin.h"

#include <gtest/gtest.h>

#include <random>

#include "base/time/stalls.h"

namespace fabric::registry {
namespace {

constexpr Nanos kFrame = 20ms;
constexpr Nanos kPrior = 7ms;

Nanos in_ms(double ms) { return Nanos{std::llround(ms * 1e6)}; }

// A salvo every two seconds.
class Salvos {
 public:
  void add(Nanos late, int count = 1) {
    for (; count > 0; --count) {
      wait(2s);
      seen_.insert(seen_.begin(), {late, 0s});
      seen_.resize(std::min<std::size_t>(seen_.size(), 64));
    }
  }
  void wait(Nanos time) {
    for (Observed& each : seen_) each.age += time;
  }
  Nanos safe() const { return margin_from(seen_, kPrior, 2 * kFrame, kFrame).safe; }

 private:
  std::vector<Observed> seen_;
};

struct Score {
  double missed = 0;
  Nanos mean_margin{0};
};

template <class Distribution>
Score score(Distribution lateness_ms) {
  constexpr int kSalvos = 20'000;
  std::mt19937_64 random(1);
  Salvos salvos;
  Score total;
  for (int i = 0; i < kSalvos; ++i) {
    const Nanos late = in_ms(lateness_ms(random));
    const Nanos margin = salvos.safe();
    total.missed += late > margin + kFrame * (i * 37 % 100) / 100 ? 1.0 / kSalvos : 0;
    total.mean_margin += margin / kSalvos;
    salvos.add(late);
  }
  return total;
}

TEST(Margin, IsThePriorUntilASalvoHasBeenMeasured) { EXPECT_EQ(Salvos().safe(), kPrior); }

TEST(Margin, ShrinksOnACalmPlantOnlyAsTheEvidenceGrows) {
  Salvos salvos;
  salvos.add(0ms);
  EXPECT_GT(salvos.safe(), 6ms);
  salvos.add(0ms, 15);
  EXPECT_EQ(salvos.safe(), 0ms);
}

// The tail is fitted to about 30 salvos, so the chance comes out at a few times the one aimed for.
TEST(Margin, MissesSeldomAndPadsLittleWhateverTheSpread) {
  const Score calm = score(std::normal_distribution(2.0, 1.0));
  EXPECT_LT(calm.missed, 2 * kChanceOfMissing);
  EXPECT_LT(calm.mean_margin, 5ms);
  const Score tailed = score(std::exponential_distribution(1 / 2.0));
  EXPECT_LT(tailed.missed, 5 * kChanceOfMissing);
  EXPECT_LT(tailed.mean_margin, 11ms);
  const Score busy = score(std::normal_distribution(15.0, 5.0));
  EXPECT_LT(busy.missed, 2 * kChanceOfMissing);
  EXPECT_LT(busy.mean_margin, 36ms);
}

TEST(Margin, RisesAtOnceAndForgetsAOneOffFault) {
  Salvos salvos;
  salvos.add(1ms, 40);
  const Nanos calm = salvos.safe();
  salvos.add(25ms);
  EXPECT_EQ(salvos.safe(), 25ms);
  salvos.add(1ms, 3);
  EXPECT_EQ(salvos.safe(), calm);
}

TEST(Margin, TakesOneSalvoThatWasALittleLateForTheTailButNotTwo) {
  Salvos salvos;
  salvos.add(1ms, 40);
  const Nanos calm = salvos.safe();
  salvos.add(7ms);
  EXPECT_LT(salvos.safe(), calm + 1ms);
  salvos.add(7ms);
  EXPECT_GE(salvos.safe(), 7ms);
}

TEST(Margin, RisesByTwoFramesAtMostUnlessTwoSalvosAgree) {
  Salvos salvos;
  salvos.add(0ms, 40);
  salvos.add(300ms);
  EXPECT_EQ(salvos.safe(), 2 * kFrame);
  salvos.add(300ms);
  EXPECT_GE(salvos.safe(), 300ms);
  EXPECT_LE(margin_from({{300ms, 0s}}, kPrior, 0ms, kFrame).safe, 2 * kPrior);
}

TEST(Margin, FallsWithinFourSalvosOfTheTroublesEndOrWithTimeAlone) {
  Salvos busy;
  busy.add(60ms, 40);
  Salvos idle = busy;
  busy.add(0ms, 4);
  EXPECT_LE(busy.safe(), kPrior);
  idle.wait(10min);
  EXPECT_LT(idle.safe(), kPrior + 1ms);
}

TEST(Stalls, OneOrTwoLongOnesForetellNothing) {
  EXPECT_TRUE(habitual({200ms, 100ms}).empty());
  EXPECT_EQ(habitual({3ms, 200ms, 4ms}), (std::vector<Nanos>{6ms, 4ms, 3ms}));
}

TEST(Stalls, CostNothingWhileTheyAreRareAndShort) {
  EXPECT_EQ(margin_for_stalls(std::vector<Nanos>{6ms, 4ms, 3ms, 3ms}, kFrame), 0ms);
}

TEST(Stalls, CostMoreTheMoreProcessesASalvoWaitsFor) {
  const Nanos few = margin_for_stalls(std::vector<Nanos>(2, 24ms), kFrame);
  const Nanos many = margin_for_stalls(std::vector<Nanos>(200, 24ms), kFrame);
  EXPECT_NEAR(few / 1.0ms, 15.2, 0.3);  // 2 * (24 - m)^2 / (2 * 20) = 4,000 / 1,000
  EXPECT_NEAR(many / 1.0ms, 23.2, 0.3);
  EXPECT_EQ(margin_for({2ms, 5ms}, std::vector<Nanos>(200, 24ms), kFrame).safe, 2ms + many);
}

TEST(Stalls, AProcessKeepsItsLongestForAFewSeconds) {
  Stalls stalls;
  const LocalTime start{1h};
  for (int i = 1; i <= 20; ++i) stalls.note(start, 1ms * i);
  stalls.note(start, 5s);
  const std::vector<Nanos> kept = stalls.longest(start + 1s);
  EXPECT_EQ(kept.size(), Stalls::kMost);
  EXPECT_EQ(std::ranges::min(kept), 13ms);
  EXPECT_EQ(std::ranges::max(kept), 20ms);
  EXPECT_TRUE(stalls.longest(start + Stalls::kWindow).empty());
}

}  // namespace
}  // namespace fabric::registry
