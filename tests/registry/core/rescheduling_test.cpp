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

// More miss than can be rescheduled at once.
TEST(ManyMisses, GetTheirNewFramesInTheOrderInWhichTheyMissed) {
  constexpr int kTakes = 80;
  Rig rig(R"(
    source = [{ name = "cam{1,2}" }]
    destination = [{ name = "mon{1..80}", node = "out1", route = "cam1" }]
  )");
  rig.start();
  const ProcessId node = rig.process("out1");
  const FrameNumber first = rig.frame_in(400ms);
  rig.tap = [&](ProcessId, ProcessId to, std::string_view) { return to != node; };
  for (int i = 1; i <= kTakes; ++i) {
    const SalvoRequest request{
        .id = std::to_string(i), .frame = first + i, .routes = {rig.route(fmt::format("mon{}", i), "cam2")}};
    rig.on(rig.leader(), [&rig, request](LocalTime now) {
      rig.registry(rig.leader()).submit(now, request, [](const Answer&) {});
    });
  }
  rig.run(2500ms);
  rig.sim.inject(
      {.kind = FaultKind::disk_slow, .start = rig.sim.now(), .targets = rig.plant.replicas, .amount = 20ms});
  rig.tap = {};
  rig.run(3s);
  std::vector<FrameNumber> frames;
  for (int i = 1; i <= kTakes; ++i) frames.push_back(rig.lookup(std::to_string(i))->routes.at(0).frame);
  EXPECT_GT(frames.front(), first + kTakes);
  EXPECT_LT(frames.front(), frames.back());
  EXPECT_TRUE(std::ranges::is_sorted(frames));
}

using CloseCues = Life;

TEST_F(CloseCues, OnOneFrameFailTogether) {
  for (int i = 0; i < 6; ++i) {
    SalvoRequest cue = by("ada", {route("mon1", i % 2 == 0 ? "cam2" : "cam3")});
    cue.frame = frame_in(1s);
    post(cue);
  }
  run(100ms);
  lose("cam2", 3500ms);
  lose("cam3", 3500ms);
  run(10s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
}

TEST_F(CloseCues, OneWhoseSourceWasAbsentForASecondFailsThoughItIsBackByItsTurn) {
  const std::string first = take("cam2", 1s);
  for (int i = 1; i < 8; ++i) take("cam3", 1s + i * 500ms);
  lose("cam2", 4s);
  lose("cam3", 10s);
  run(10s);
  EXPECT_EQ(state(first), TakeState::failed);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
}

TEST_F(CloseCues, AllFailSoonAfterTheirSourcesHaveBeenAbsentForASecond) {
  std::vector<std::string> cues(10);
  for (int i = 0; i < 10; ++i) cues[i] = take(i % 2 == 0 ? "cam2" : "cam3", 1s + i * 200ms);
  lose("cam2", 4600ms);
  lose("cam3", 4600ms);
  run(10s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  for (const std::string& id : cues) EXPECT_EQ(state(id), TakeState::failed) << id;
}

}  // namespace
}  // namespace fabric::test
