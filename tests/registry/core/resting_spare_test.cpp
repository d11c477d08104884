// A spare that nothing plays stops listening, and a take of it must wait for its buffer to fill again.
#include <gtest/gtest.h>

#include "tests/registry/core/spare_rig.h"

namespace fabric::test {
namespace {

// The stream that plays in the end, if the replicas' disks take so long to store the take.
int stream_after_waking(Nanos to_store, std::optional<ChannelRange> channels = {}) {
  SpareRig rig(R"(
    source = [{ name = "cam1" },
              { name = "spare", node = "out1", spare = true, input_buffer = "2s", sync_by_arrival = true }]
    destination = [{ name = "mon1", node = "out1", route = "cam1" },
                   { name = "far", node = "out2", route = "cam1" }]
  )");
  rig.start();
  rig.submit(rig.activation("mon1", "spare", 1));
  rig.run(5s);
  EXPECT_EQ(rig.heard["mon1"].last, 1);
  rig.submit({.id = "leave", .routes = {rig.sound("mon1", "cam1")}});
  rig.run(6s);
  rig.sim.inject({.kind = FaultKind::disk_slow,
                  .start = rig.sim.now(),
                  .end = rig.sim.now() + 1500ms,
                  .targets = {rig.plant.replicas.begin(), rig.plant.replicas.end()},
                  .amount = to_store});
  RouteRequest wake = rig.sound("far", "spare");
  wake.flows.back() = with_channels(wake.flows.back(), channels);
  rig.submit({.id = "wake", .routes = {wake}});
  rig.run(10s);
  EXPECT_EQ(rig.lookup("wake")->outcome, Outcome::accepted);
  return rig.heard["far"].last;
}

TEST(SpareAtRest, ATakeWaitsForItsLongBuffer) { EXPECT_EQ(stream_after_waking(1ms), 1); }

TEST(SpareAtRest, SoDoesOneThatIsStoredLate) {
  EXPECT_EQ(stream_after_waking(2s), 1) << "its stream never stopped";
}

TEST(SpareAtRest, SoDoesOneThatNamesItsChannels) {
  EXPECT_EQ(stream_after_waking(2s, ChannelRange{}), 1) << "its stream never stopped";
}

}  // namespace
}  // namespace fabric::test
