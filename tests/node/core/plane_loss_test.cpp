#include "node/core/plane_loss.h"

#include <gtest/gtest.h>

namespace fabric {
namespace {

TEST(PlaneLoss, ANewFlowBearsItsPlanesDoubtUntilItHasBeenWatched) {
  const Packing packing({.essence = Essence::audio, .channels = 1});
  const PacketNumber first{1'000'000};
  Feed feed(packing, 80ms, first);
  ClockLedger ledger{Plant{}};
  const std::vector<std::uint8_t> samples(10 * packing.packet_bytes());
  feed.store({.data = samples.data(), .first = 1'000'000, .packet_bytes = 96, .count = 10}, ledger);

  PlaneLoss loss;
  loss.note_jump(0, Plane::red, first, first + 2);
  loss.note_jump(0, Plane::red, first + 3, first + 5);
  const PlantTime now = packing.packet_start(first + 70);
  loss.settle(now, [&](FlowId) { return PlaneLoss::Subject{&feed, 60ms}; });
  loss.settle(now, [](FlowId) { return PlaneLoss::Subject{}; });  // the take has let it go

  EXPECT_TRUE(loss.is_losing(1, Plane::red, {now}, now + 100ms));
  EXPECT_FALSE(loss.is_losing(1, Plane::blue, {now}, now + 100ms));
  EXPECT_FALSE(loss.is_losing(2, Plane::red, {now - 5s}, now + 100ms)) << "it has come whole all the while";
  EXPECT_FALSE(loss.is_losing(1, Plane::red, {now + 2s}, now + PlaneLoss::kDoubt));

  // The lossy flow came from process 0.
  EXPECT_TRUE(loss.is_losing(0, Plane::red, {now - 5s}, now + 100ms)) << "its other flows share the doubt";
  EXPECT_FALSE(loss.is_losing(0, Plane::red, {now - 5s}, now + 4s));
  EXPECT_TRUE(loss.is_losing(0, Plane::red, {now - 5s, now + 3s}, now + 4s)) << "silence clears nothing";
}

}  // namespace
}  // namespace fabric
