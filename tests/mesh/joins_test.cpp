#include "mesh/joins.h"

#include <gtest/gtest.h>

#include "plant/load.h"
#include "tests/base/io/silent_io.h"

namespace fabric {
namespace {

struct NumberLog final : test::SilentIo {
  void send_trunk(PortId, Lane, Datagrams datagrams) override {
    const Bytes body = datagrams.bytes.subspan(wire::kKindBytes);
    wire::TrunkMessage message;
    ASSERT_TRUE(message.ParseFromArray(body.data(), static_cast<int>(body.size())));
    if (message.number() != 0) numbers.push_back(message.number());
  }

  std::vector<std::uint32_t> numbers;
};

// A router, 100 ms from the source, that has joined a stream and has just left it.
class LeftStream : public testing::Test {
 protected:
  LeftStream() {
    joins.join(kStream, 0);
    joins.flush(now);
    now += 150ms;
    joins.leave(kStream);
    wire::Hello hello;
    joins.restate(port, hello);
    joins.flush(now);
  }

  bool takes_a_run_after(Nanos time) {
    now += time;
    joins.flush(now);
    wire::Run run{.stream = kStream, .count = 1};
    return joins.drop_tails(port, {&run, 1}) != &run;
  }

  static constexpr StreamId kStream = 0;
  const Plant plant = parse_plant(R"(
    registry = [{ name = "r" }]
    router = [{ name = "hub" }]
    node = [{ name = "n" }]
    link = [{ a = "r", b = "hub" }, { a = "n", b = "hub", delay = "100ms" }]
    source = [{ name = "cam", node = "n", video = { width = 32, height = 2 } }])");
  const ProcessId self = plant.process_ids.at("hub");
  LocalTime now{1s};
  NumberLog io;
  const Paths paths{plant};
  const PortId port = *paths.upstream(self, 0, Plane::red);
  Trunks trunks{plant, self, io, now};
  Joins joins{plant, self, paths, trunks};
};

TEST_F(LeftStream, NothingThatWasOnItsWayCountsForANewJoin) {
  takes_a_run_after(50ms);  // the first join's answer
  joins.join(kStream, std::nullopt);
  EXPECT_FALSE(takes_a_run_after(10ms));
  EXPECT_FALSE(takes_a_run_after(130ms));
  EXPECT_FALSE(takes_a_run_after(200ms));  // the link may have grown
  joins.on_answer(port, io.numbers.back());
  EXPECT_TRUE(takes_a_run_after(0ms));
}

TEST_F(LeftStream, ALostAnswerIsAskedForAgain) {
  joins.join(kStream, 0);
  takes_a_run_after(0ms);
  const std::uint32_t lost = io.numbers.back();
  EXPECT_FALSE(takes_a_run_after(110ms));
  ASSERT_GT(io.numbers.back(), lost);
  joins.on_answer(port, io.numbers.back());
  EXPECT_TRUE(takes_a_run_after(0ms));
}

TEST_F(LeftStream, AJoinWaitsForNothingOnceTheLeaveIsAnswered) {
  joins.on_answer(port, io.numbers.back());
  joins.join(kStream, 0);
  EXPECT_TRUE(takes_a_run_after(0ms));
}

TEST_F(LeftStream, OnlyTheAnswerToTheLatestJoinEndsTheWait) {
  joins.join(kStream, 0);
  takes_a_run_after(10ms);
  const std::uint32_t earlier = io.numbers.back();
  joins.leave(kStream);
  wire::Hello hello;
  joins.restate(port, hello);
  joins.join(kStream, 0);
  joins.on_answer(port, earlier);
  EXPECT_FALSE(takes_a_run_after(10ms));
  joins.on_answer(port, io.numbers.back());
  EXPECT_TRUE(takes_a_run_after(10ms));
}

TEST_F(LeftStream, AnOfferEndsTheWait) {
  joins.join(kStream, 0);
  EXPECT_FALSE(takes_a_run_after(10ms));
  joins.on_offer(port, kStream);
  EXPECT_TRUE(takes_a_run_after(10ms));
}

// A room's router, whose stream has just moved from one core router to the other, which is as near.
class MovedStream : public testing::Test {
 protected:
  MovedStream() {
    joins.join(kStream, 0);
    set_slow(first);
  }

  void set_slow(PortId port) {
    std::vector<Strain> strains(plant.processes.size());
    strains[plant.processes[self].ports[port].peer] = Strain::slow;
    paths.set_strains(strains);
    follow_paths();
  }

  void follow_paths() {
    joins.follow_paths([](StreamId) { return std::nullopt; });
    joins.flush(now);
  }

  void receive(PortId port) {
    wire::Run run{.stream = kStream, .count = 1};
    joins.drop_tails(port, {&run, 1});
  }

  bool is_joined_at(PortId port) {
    wire::Hello hello;
    joins.restate(port, hello);
    EXPECT_EQ(joins.comes_from(kStream, port), !hello.joined().empty());
    return !hello.joined().empty();
  }

  static constexpr StreamId kStream = 0;
  const Plant plant = parse_plant(R"(
    registry = [{ name = "r" }]
    router = [{ name = ["room", "core{1..2}"] }]
    node = [{ name = "n" }]
    link = [{ a = ["room", "n"], b = "core{1..2}" }, { a = "r", b = "room" }]
    source = [{ name = "cam", node = "n", video = { width = 32, height = 2 } }])");
  const ProcessId self = plant.process_ids.at("room");
  LocalTime now{1s};
  NumberLog io;
  Paths paths{plant};
  const PortId first = *paths.upstream(self, 0, Plane::red);
  const PortId second = 1 - first;
  Trunks trunks{plant, self, io, now};
  Joins joins{plant, self, paths, trunks};
};

TEST_F(MovedStream, KeepsItsOldWayUntilTheNewOneDelivers) {
  receive(first);
  EXPECT_TRUE(is_joined_at(first));
  EXPECT_TRUE(is_joined_at(second));
  receive(second);
  EXPECT_FALSE(is_joined_at(first));
  EXPECT_TRUE(is_joined_at(second));
}

TEST_F(MovedStream, IsLeftOnBothWays) {
  joins.leave(kStream);
  EXPECT_FALSE(is_joined_at(first));
  EXPECT_FALSE(is_joined_at(second));
}

TEST_F(MovedStream, LeavesAnOldWayThatIsDrained) {
  paths.set_drained(plant.processes[self].ports[first].peer, true);
  follow_paths();
  EXPECT_FALSE(is_joined_at(first));
  EXPECT_TRUE(is_joined_at(second));
}

TEST_F(MovedStream, MayGoBackBeforeItHasCome) {
  set_slow(second);
  receive(first);
  EXPECT_TRUE(is_joined_at(first));
  EXPECT_FALSE(is_joined_at(second));
}

TEST_F(MovedStream, ATailDoesNotEndAMoveBack) {
  receive(second);
  ASSERT_FALSE(is_joined_at(first));
  const std::uint32_t leave = io.numbers.back();
  set_slow(second);
  receive(first);
  EXPECT_TRUE(is_joined_at(second));
  joins.on_answer(first, leave);
  receive(first);
  EXPECT_FALSE(is_joined_at(second));
}

}  // namespace
}  // namespace fabric
