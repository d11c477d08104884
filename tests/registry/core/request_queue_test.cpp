#include "registry/core/request_queue.h"

#include <gtest/gtest.h>

namespace fabric::registry {
namespace {

// Its judge proposes any request that is not told to wait, and overtakes none that is.
class LeadersQueue : public testing::Test {
 protected:
  void add(std::uint64_t call, std::string id, DestinationId destination, std::uint64_t after = 0) {
    SalvoRequest request{.id = std::move(id), .routes = {{.destination = destination}}};
    queue_.add({.request = std::make_shared<const SalvoRequest>(std::move(request)),
                .call = call,
                .expires = now_ + 1s},
               after);
  }

  std::string turn(Nanos later = 100ms) {
    now_ += later;
    queue_.forget_expired(now_);
    while (queue_.judge_next(now_)) {
    }
    queue_.end_turn();
    return std::exchange(proposed_, {});
  }

  std::map<std::uint64_t, Awaits> waits_;  // by call
  std::string proposed_;
  SteadyTime now_;
  RequestQueue queue_{[this](const ForwardedRequest& each, Nanos) -> std::optional<Wait> {
    if (waits_.contains(each.call)) return Wait{waits_[each.call]};
    if (queue_.renew(each)) return std::nullopt;
    if (queue_.claims().block(*each.request, each.via)) return Wait{Awaits::entry};
    proposed_ += each.request->id;
    return std::nullopt;
  }};
};

TEST_F(LeadersQueue, ARequestThatWasLostStillGoesFirst) {
  add(3, "c", 3, 2);
  add(2, "b", 2, 1);
  add(9, "x", 9);
  EXPECT_EQ(turn(), "x");
  add(1, "a", 1);
  EXPECT_EQ(turn(), "abc");
}

TEST_F(LeadersQueue, ARequestGoesOnceItsReplicaHasGivenUpTheOneBefore) {
  add(2, "b", 2, 1);
  EXPECT_EQ(turn(), "");
  add(2, "b", 2);
  EXPECT_EQ(turn(), "b");
}

TEST_F(LeadersQueue, ARequestWhosePredecessorNeverComesIsForgotten) {
  add(2, "b", 2, 1);
  EXPECT_EQ(turn(2s), "");
  add(1, "a", 1);
  EXPECT_EQ(turn(), "a");
}

TEST_F(LeadersQueue, OneThatWaitsHoldsUpOnlyItsOwnDestinationAndIsQueuedOnce) {
  waits_[1] = Awaits::node;
  add(1, "a", 7);
  add(2, "b", 7);
  add(3, "c", 8);
  EXPECT_EQ(turn(), "c");
  add(1, "a", 7);
  EXPECT_EQ(turn(), "");
  waits_.clear();
  EXPECT_EQ(turn(0ms), "");
  queue_.look_again();
  EXPECT_EQ(turn(0ms), "ab");
  EXPECT_EQ(queue_.next_look(), SteadyTime::max());
}

TEST_F(LeadersQueue, ARequestThatIsReadAgainTakesItsOldPlace) {
  waits_[1] = Awaits::reading;
  add(1, "a", 7);
  add(2, "b", 8);
  EXPECT_EQ(turn(), "");
  add(3, "a", 8);
  EXPECT_EQ(turn(), "ab");
  EXPECT_EQ(turn(), "");
}

TEST_F(LeadersQueue, ALongQueueIsWorkedOffOverSeveralTurns) {
  for (DestinationId i = 1; i <= 100; ++i) add(i, "a", i);
  std::string all = turn();
  EXPECT_LT(all.size(), 50U);
  while (queue_.has_unjudged()) all += turn(0ms);
  EXPECT_EQ(all.size(), 100U);
}

}  // namespace
}  // namespace fabric::registry
