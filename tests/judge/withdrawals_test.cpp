// Locks and cancels stop takes, and the history says what played.
#include <fmt/format.h>

#include "tests/judge/stage.h"

namespace fabric::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Kind = FaultNote::Kind;

std::vector<std::string> cut_on(Stage& stage, std::int64_t frame) {
  stage.play(300, on("mon1", frame, frame + 1, [](Shot& shot) { shot.show("cam2"); }));
  return kinds(stage.finish());
}

TEST(Withdrawals, ATakeIsAcceptedOnALockedDestinationOnlyWithOverride) {
  const auto judged = [](std::int64_t unlocked, bool overrides) {
    Stage stage;
    stage.change_lock("locks", "mon1", 10);
    stage.change_lock("unlock", "mon1", unlocked);
    stage.record(
        "POST", "/api/v1/salvos",
        fmt::format(
            R"({{"id": "a", "override": {}, "routes": [{{"destination": "mon1", "source": "cam2"}}]}})",
            overrides),
        50, 201, stage.reply("a", "accepted", 50, {{"mon1"}}));
    return cut_on(stage, 50);
  };
  EXPECT_THAT(judged(100, false), ElementsAre("cut_through_lock"));
  EXPECT_THAT(judged(100, true), IsEmpty());
  EXPECT_THAT(judged(40, false), IsEmpty());
}

TEST(Withdrawals, ATakeThatMissedGetsNoNewFrameAfterALockOrACancel) {
  const auto judged = [](bool by_lock, std::int64_t stopped) {
    Stage stage;
    stage.fault(Kind::partition, {"out"}, 10, 195);
    stage.post("a", 10, "accepted", 10, {{"mon1", "cam2"}});
    by_lock ? stage.change_lock("locks", "mon1", stopped)
            : stage.record("DELETE", "/api/v1/salvos/a", "", stopped, 409, R"({"outcome": "rejected"})");
    stage.ask("GET", "a", 250, "accepted", 10, {{"mon1", "cam2", "accepted", 200}});
    return cut_on(stage, 200);
  };
  EXPECT_THAT(judged(true, 100), ElementsAre("cut_through_lock"));
  EXPECT_THAT(judged(false, 100), ElementsAre("cut_after_cancel"));
  EXPECT_THAT(judged(true, 200), IsEmpty());
  EXPECT_THAT(judged(false, 200), IsEmpty());
}

TEST(Withdrawals, ANodeDoesNotStartOnATakeThatWasStoppedWhileItWasDown) {
  const auto judged = [](bool locked) {
    Stage stage;
    stage.post("a", 10, "accepted", 80, {{"mon1", "cam2"}});
    stage.fault(Kind::down, {"out"}, 30, 200);
    if (locked) stage.change_lock("locks", "mon1", 120);
    stage.play(300, [](Shot& shot) {
      shot.skip = shot.number >= 30 && shot.number < 200;
      if (shot.destination == "mon1" && shot.number == 200) shot.show("cam2");
    });
    return kinds(stage.finish());
  };
  EXPECT_THAT(judged(true), ElementsAre("started_on_stopped"));
  EXPECT_THAT(judged(false), IsEmpty());
}

TEST(Withdrawals, ACancelledTakeIsNeverRescheduled) {
  Stage stage;
  stage.post("a", 10, "accepted", 50, {{"mon1", "cam2"}});
  stage.ask("DELETE", "a", 20, "accepted", 50, {{"mon1", "cam2", "cancelled"}});
  stage.ask("GET", "a", 250, "accepted", 50, {{"mon1", "cam2", "cancelled", 200}});
  EXPECT_THAT(cut_on(stage, 300), ElementsAre("withdrawn_renamed"));
}

TEST(Withdrawals, AnotherFrameIsNoNewOneOnlyIfItsEntryBoundedThat) {
  const auto is_renamed = [](std::int64_t frame, const std::string& reason) {
    Stage stage;
    stage.post("a", 10, "accepted", 50, {{"mon1", "cam2"}});
    stage.ask("DELETE", "a", 20, "accepted", 50, {{"mon1", "cam2", "cancelled"}});
    stage.ask("GET", "a", 250, "accepted", 50,
              {{.destination = "mon1",
                .source = "cam2",
                .state = "cancelled",
                .rescheduled_to = frame,
                .reason = reason}});
    return std::ranges::count(cut_on(stage, 300), "withdrawn_renamed") != 0;
  };
  const std::string bound = "it cut on the last frame that its entry allowed, for want of the pick";
  const std::string picked = "it cut on a frame that was picked while its node was out of touch";
  EXPECT_FALSE(is_renamed(65, bound));
  EXPECT_FALSE(is_renamed(40, picked));
  EXPECT_TRUE(is_renamed(65, picked));
  EXPECT_TRUE(is_renamed(65, "it was late"));
  EXPECT_TRUE(is_renamed(200, bound));
}

TEST(Withdrawals, TheBoundThatATakeWasWithdrawnWithIsNoNewFrameOnceItsPickIsKnown) {
  const auto is_renamed = [](bool is_shown, std::int64_t last) {
    Stage stage;
    stage.post("a", 10, "accepted", 50, {{"mon1", "cam2", "accepted", 65}});
    if (is_shown) stage.ask("DELETE", "a", 20, "accepted", 50, {{"mon1", "cam2", "cancelled", 65}});
    stage.ask("GET", "a", 200, "accepted", 50,
              {{.destination = "mon1",
                .source = "cam2",
                .state = "cancelled",
                .rescheduled_to = 55,
                .reason = "it cut on a frame that was picked while its node was out of touch"}});
    if (last != 0) stage.ask("GET", "a", 250, "accepted", 50, {{"mon1", "cam2", "cancelled", last}});
    return std::ranges::count(cut_on(stage, 300), "withdrawn_renamed") != 0;
  };
  for (const bool is_shown : {true, false}) {
    EXPECT_FALSE(is_renamed(is_shown, 0));
    EXPECT_TRUE(is_renamed(is_shown, 66));
  }
}

TEST(Withdrawals, ACancelIsHeldToThePickThatATakeCutOnAndNotToItsBound) {
  const auto judged = [](std::int64_t picked) {
    Stage stage;
    stage.post("a", 10, "accepted", 20, {{"mon1", "cam2", "accepted", 50}});
    const std::string reason = "it cut on a frame that was picked while its node was out of touch";
    for (const auto& [method, at] : {std::pair("DELETE", 26), std::pair("GET", 250)}) {
      stage.ask(method, "a", at, "accepted", 20,
                {{.destination = "mon1", .source = "cam2", .rescheduled_to = picked, .reason = reason}});
    }
    return cut_on(stage, picked);
  };
  EXPECT_THAT(judged(25), IsEmpty());
  EXPECT_THAT(judged(45), ElementsAre("cut_after_cancel"));
}

// It takes what is playing, so no cut shows. By its bound a later take has the destination.
TEST(AsRun, ATakeThatCutOnAPickIsJudgedOnThatFrame) {
  const auto judged = [](std::int64_t picked) {
    Stage stage;
    stage.post("a", 10, "accepted", 40, {{"mon1", "cam1", "accepted", 65}});
    stage.post("b", 20, "accepted", 50, {{"mon1", "cam2"}});
    stage.ask("GET", "a", 250, "accepted", 40,
              {{.destination = "mon1",
                .source = "cam1",
                .rescheduled_to = picked,
                .reason = "it cut on a frame that was picked while its node was out of touch"}});
    stage.record("GET", std::string(kAsRun) + "a", "", 290, 200,
                 R"({"id": "a", "routes": [{"result": "cut", "levels": []}]})");
    return cut_on(stage, 50);
  };
  EXPECT_THAT(judged(45), IsEmpty());
  EXPECT_THAT(judged(55), ElementsAre("false_history"));
}

// Two takes name frame 50, and the second wins it.
TEST(AsRun, NamesOnlyTheTakeThatPlayedWithItsSourcesAndFrame) {
  const auto judged = [](const std::string& id, const std::string& from, const std::string& to,
                         std::int64_t frame) {
    Stage stage;
    stage.post("beaten", 10, "accepted", 50, {{"mon1", "cam3"}});
    stage.post("winner", 20, "accepted", 50, {{"mon1", "cam2"}});
    stage.record("GET", std::string(kAsRun) + id, "", 290, 200,
                 fmt::format(R"({{"id": "{}", "routes": [{{"result": "cut", "levels": [)"
                             R"({{"level": "audio", "from": "{}", "to": "{}", "frame": {}}}]}}]}})",
                             id, from, to, stage.absolute(frame)));
    return cut_on(stage, 50);
  };
  EXPECT_THAT(judged("winner", "cam1", "cam2", 50), IsEmpty());
  EXPECT_THAT(judged("beaten", "cam1", "cam3", 50), ElementsAre("false_history"));
  EXPECT_THAT(judged("winner", "cam3", "cam2", 50), ElementsAre("false_history"));
  EXPECT_THAT(judged("winner", "cam1", "cam2", 49), ElementsAre("false_history"));
  EXPECT_THAT(judged("winner", "cam1", "cam2", 51), ElementsAre("false_history"));
}

}  // namespace
}  // namespace fabric::lab
