#include "mesh/joins.h"

#include <gtest/gtest.h>

#include "plant/load.h"
#include "tests/base/io/silent_io.h"

namespace fabric {
namespace {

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
    return joins.drop_tails(now, port, {&run, 1}) != &run;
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
  test::SilentIo io;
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
  EXPECT_TRUE(takes_a_run_after(20ms));
}

TEST_F(LeftStream, OnlyTheAnswerToTheLatestJoinEndsTheWait) {
  joins.join(kStream, 0);
  takes_a_run_after(10ms);
  joins.leave(kStream);
  wire::Hello hello;
  joins.restate(port, hello);
  joins.join(kStream, 0);
  joins.on_rejoined(port, 1);
  EXPECT_FALSE(takes_a_run_after(10ms));
  joins.on_rejoined(port, 2);
  EXPECT_TRUE(takes_a_run_after(10ms));
}

TEST_F(LeftStream, AnOfferEndsTheWait) {
  joins.join(kStream, 0);
  EXPECT_FALSE(takes_a_run_after(10ms));
  joins.on_offer(port, kStream);
  EXPECT_TRUE(takes_a_run_after(10ms));
}

}  // namespace
}  // namespace fabric
