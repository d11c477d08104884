// Which takes get a new frame, and in which order.
#include <gmock/gmock.h>

#include "tests/registry/core/life.h"

namespace fabric::test {
namespace {

using Rescheduling = Life;

// The withdrawn take's source may be that of the one before it, and then nothing needs putting back.
TEST_F(Rescheduling, ATakeThatAnEarlierRunMayHaveFiredIsNotFiredAgain) {
  for (const auto& [first, second] : {std::pair("cam2", "cam3"), {"cam4", "cam4"}}) {
    const ProcessId node = process("out1");
    const std::string earlier = take(first, 200ms);
    const std::string later = take(second, 300ms);
    const FrameNumber frame = lookup(earlier)->routes[0].frame;
    tap = [&](ProcessId from, ProcessId, std::string_view) { return from != node; };
    run(400ms);
    sim.kill(node, false);
    sim.start(node);
    tap = [&](ProcessId from, ProcessId, std::string_view) {
      return from != node || playing("mon1").empty();
    };
    run(3s);
    ASSERT_EQ(playing("mon1"), fmt::format("{0} {0}", second));
    cancel(later);
    heal();
    EXPECT_EQ(state(later), TakeState::reverted);
    EXPECT_EQ(playing("mon1"), fmt::format("{0} {0}", first));
    EXPECT_EQ(state(earlier), TakeState::unknown);
    EXPECT_EQ(lookup(earlier)->routes[0].frame, frame);
  }
}

}  // namespace
}  // namespace fabric::test
