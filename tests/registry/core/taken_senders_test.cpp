// A source that takes a registered sender has its input rewritten whenever that sender is edited.
#include <gmock/gmock.h>

#include "control/connection.pb.h"
#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

class TakenSenders : public testing::Test, protected Rig {
 protected:
  TakenSenders()
      : Rig(R"(
    source = [{ name = "cam1" }, { name = "booth", node = "out1", sender = "Booth" },
              { name = "guest", node = "out1", sender = "*" }]
    destination = [{ name = "slow", node = "out1", route = "cam1", link_offset = "1s" }]
  )") {
    start();
    sender_.set_peer("first");
    store_sender("booth");
    store_sender("guest");
    run(2s);
  }

  void store_sender(const std::string& source) {
    const std::string key = input_key(plant, route("slow", source).flows[0]);
    submit({.id = "store " + std::to_string(++stored_),
            .settings = {{"out1", key, sender_.SerializeAsString()}}});
  }

  RouteResult undo_to_edited(const std::string& source) {
    submit({.id = "there", .force = true, .routes = {route("slow", source)}});
    run(3s);
    submit({.id = "away", .who = "ada", .routes = {route("slow", "cam1")}});
    run(3s);
    store_sender(source);
    run(2s);
    return submit({.id = "undo", .force = true, .who = "ada", .intent = ask::Undo{"away"}})->routes.at(0);
  }

  void recolour() { sender_.set_sdp("a=fmtp:96 colorimetry=BT2100; TCS=HLG"); }

  pb::Connection sender_;
  int stored_ = 0;
};

TEST_F(TakenSenders, AnUndoGoesBackToANamedOneThatHasChangedItsColour) {
  recolour();
  const RouteResult undone = undo_to_edited("booth");
  EXPECT_EQ(undone.state, TakeState::accepted) << undone.reason;
}

TEST_F(TakenSenders, AnUndoSkipsAnUnnamedOneThatIsAnotherDevice) {
  sender_.set_peer("next");
  EXPECT_THAT(undo_to_edited("guest").reason, testing::HasSubstr("another stream"));
}

TEST_F(TakenSenders, AnUndoGoesBackToAnUnnamedOneThatHasChangedItsColour) {
  recolour();
  const RouteResult undone = undo_to_edited("guest");
  EXPECT_EQ(undone.state, TakeState::accepted) << undone.reason;
}

TEST_F(TakenSenders, ANewLabelRefusesNoTakeOfAnUnnamedOne) {
  const auto try_soon = [&] {
    const RouteRequest to = route("slow", "guest");
    return submit({.frame = frame_in(500ms), .force = true, .dry_run = true, .routes = {to}})->routes.at(0);
  };
  ASSERT_EQ(try_soon().state, TakeState::accepted);
  sender_.set_label("Guest: Ann");
  store_sender("guest");
  const RouteResult taken = try_soon();
  EXPECT_EQ(taken.state, TakeState::accepted) << taken.reason;
}

}  // namespace
}  // namespace fabric::test
