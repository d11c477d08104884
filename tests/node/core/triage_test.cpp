#include "node/core/triage.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace fabric {
namespace {

// A node on a host that loses every frame from 90% of its CPUs, of which a fifth go on other work.
struct TriagedNode {
  double share() const { return std::min(0.2 + cost * playing / outputs, 1.0); }

  void run(Nanos time) {
    for (; time > 0ns; time -= Triage::kPeriod) {
      const bool too_much = share() > 0.9 || playing > most;
      const int change = triage.review(Triage::kPeriod, {.no_room = too_much || stalls > 0,
                                                         .share = share(),
                                                         .lost = too_much ? 1 : stalls,
                                                         .playing = playing,
                                                         .shed = outputs - playing,
                                                         .next_to_go = rank,
                                                         .next_to_return = rank});
      playing += change;
      bad += too_much ? Triage::kPeriod : 0ns;
      times_shed += change < 0 ? 1 : 0;
    }
  }

  int outputs = 200;
  int playing = outputs;
  double cost = 0.5;   // of them all
  int most = outputs;  // for a cause that the share does not show
  double stalls = 0;   // frames that are lost whatever it does
  Triage::Rank rank = {};
  Triage triage = {};
  Nanos bad{0};
  int times_shed = 0;
};

TEST(Triage, PastCapacityItSettlesOnWhatFitsAndStaysThere) {
  for (const double load : {1.1, 1.5, 2.0, 4.0}) {
    TriagedNode node{.cost = 0.7 * load};
    node.run(5s);
    EXPECT_LT(node.bad, 1s) << load;
    const int settled = node.times_shed;
    node.run(10min);
    EXPECT_EQ(node.times_shed, settled) << load;
    EXPECT_GE(node.playing, 0.8 * node.outputs / load) << load;
  }
}

TEST(Triage, AllReturnWithinASecondOfTheRoom) {
  for (const int outputs : {2, 10, 200}) {
    TriagedNode node{.outputs = outputs, .cost = 3};
    node.run(2s);
    EXPECT_LT(node.playing, outputs);
    node.cost = 0.3;
    node.run(1s);
    EXPECT_EQ(node.playing, outputs);
  }
}

TEST(Triage, TriesThatFailGrowRare) {
  TriagedNode node{.cost = 0.2, .most = 120};
  node.run(5min);
  node.bad = 0ns;
  node.run(10min);
  EXPECT_LT(node.bad, 6s);
}

TEST(Triage, ItKeepsMostOutputsWhereSheddingDoesNotHelp) {
  TriagedNode node{.stalls = 0.1};
  node.run(1min);
  EXPECT_GE(node.playing, 135);
}

TEST(Triage, OnePauseOfTheHostShedsNothing) {
  TriagedNode node;
  for (int pause = 0; pause < 20; ++pause) {
    node.stalls = 1;
    node.run(Triage::kPeriod);
    node.stalls = 0;
    node.run(Triage::kPeriod);
  }
  EXPECT_EQ(node.times_shed, 0);
}

TEST(Triage, AHigherPriorityWaitsUntilOtherNodesHaveShedAllOfALowerOne) {
  TriagedNode low{.most = -1, .rank = {.above = 1}};
  TriagedNode high{.most = -1, .rank = {.below = 1}};
  while (high.playing == high.outputs) {
    low.run(Triage::kPeriod);
    high.run(Triage::kPeriod);
  }
  EXPECT_EQ(low.playing, 0);
  high.run(1min);
  EXPECT_EQ(high.playing, 1);  // the last is all that it could still do
}

}  // namespace
}  // namespace fabric
