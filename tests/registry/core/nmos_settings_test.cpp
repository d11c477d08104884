// What the registry keeps to for the settings that NMOS makes.
#include <gmock/gmock.h>

#include "tests/registry/core/life.h"

namespace fabric::test {
namespace {

TEST(FreedSource, IsCutToOnNothingThatWasCapturedBeforeItsNextDevice) {
  Rig rig(R"(
    source = [{ name = "cam1" }, { name = "guest", node = "out1", sender = "*" }]
    destination = [{ name = "slow", node = "out1", route = "cam1", link_offset = "1s" }]
  )");
  rig.start();
  const RouteRequest to = rig.route("slow", "guest");
  const auto give = [&](const std::string& device) {
    rig.submit({.id = "give " + device, .settings = {{"out1", input_key(rig.plant, to.flows[0]), device}}});
  };
  give("first");
  rig.run(2s);
  give("");
  const FrameNumber captured_before = rig.frame_in(1s);
  give("next");
  const Answer taken = rig.submit({.id = "take", .force = true, .routes = {to}});
  EXPECT_EQ(taken->outcome, Outcome::accepted);
  EXPECT_GT(taken->frame, captured_before);
}

using FailedActivation = Life;

TEST_F(FailedActivation, IsForgottenWhileTheRestOfItsBulkStays) {
  const auto key = [](const std::string& destination) { return setting_key::receiver(destination, "audio"); };
  const auto kept = [&](const std::string& destination) {
    std::vector<std::string> contents;
    for (const auto& value : agent(process("out1")).settings().at(key(destination))->values())
      contents.push_back(value.content());
    return contents;
  };
  submit({.id = "first", .routes = {route("mon1", "cam4")}, .settings = {{"out1", key("mon1"), "first", 0}}});
  submit({.id = "bulk",
          .frame = frame_in(1s),
          .routes = {route("mon1", "cam2"), route("mon2", "cam3")},
          .settings = {{"out1", key("mon1"), "fails", 0}, {"out1", key("mon2"), "cuts", 1}}});
  lose("cam2", 5s);
  run(5s);
  ASSERT_EQ(state("bulk"), TakeState::failed);
  EXPECT_THAT(kept("mon1"), testing::ElementsAre("first"));
  EXPECT_THAT(kept("mon2"), testing::ElementsAre("cuts"));
}

}  // namespace
}  // namespace fabric::test
