// An undo must cut to what really played before its salvo.
#include <fmt/format.h>

#include "tests/judge/stage.h"

namespace fabric::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// cam1 plays. A take of cam3 misses, and one of cam2 replaces it on frame 20. That is undone on frame 100.
std::vector<std::string> judge_undo(const RouteAnswer& answer, const std::string& shown) {
  Stage stage;
  stage.post("a", 10, "accepted", 10, {{.destination = "mon1", .source = "cam3", .replaced = true}});
  stage.post("b", 20, "accepted", 20, {{"mon1", "cam2"}});
  stage.record("POST", "/api/v1/undo", R"({"id": "u", "salvo": "b"})", 100, 201,
               stage.reply("u", answer.state, 100, {answer}));
  stage.play(250, [&](Shot& shot) {
    if (shot.destination == "mon1" && shot.number >= 20) shot.show(shot.number < 100 ? "cam2" : shown);
  });
  return kinds(stage.finish());
}

TEST(Undo, RestoresWhatPlayedAndNothingElse) {
  EXPECT_THAT(judge_undo({"mon1"}, "cam1"), IsEmpty());
  EXPECT_THAT(judge_undo({"mon1"}, "cam3"), testing::Contains("wrong_undo"));
  EXPECT_THAT(judge_undo({"mon1"}, "cam2"), ElementsAre("lost_change"));
}

// "b" is undone on frame 100, and never plays. Its first frame was 20, and cam3 played from 30 to 50.
TEST(Undo, OfATakeThatNeverPlayedRestoresWhatPlayedMeanwhile) {
  const auto judged = [](const std::string& shown) {
    Stage stage({.strict = false});
    stage.post("b", 20, "accepted", 20,
               {{.destination = "mon1", .source = "cam2", .rescheduled_to = 110, .replaced = true}});
    stage.post("c", 30, "accepted", 30, {{"mon1", "cam3"}});
    stage.post("d", 50, "accepted", 50, {{"mon1", "cam1"}});
    stage.record("POST", "/api/v1/undo", R"({"id": "u", "salvo": "b"})", 100, 201,
                 stage.reply("u", "accepted", 100, {{"mon1"}}));
    stage.play(250, [&](Shot& shot) {
      if (shot.destination == "mon1" && shot.number >= 30)
        shot.show(shot.number < 50 ? "cam3" : shot.number < 100 ? "cam1" : shown);
    });
    return kinds(stage.finish());
  };
  EXPECT_THAT(judged("cam1"), IsEmpty());
  EXPECT_THAT(judged("cam3"), testing::Contains("wrong_undo"));
}

// "b" is for frame 30, and is cancelled. The take before it is late, and cuts on 60.
TEST(Undo, OfACancelledTakeKeepsAnEarlierOneThatCutLate) {
  const auto judged = [](const std::string& shown) {
    Stage stage({.strict = false});
    stage.post("a", 10, "accepted", 10, {{.destination = "mon1", .source = "cam3", .rescheduled_to = 60}});
    stage.post("b", 20, "accepted", 30, {{"mon1", "cam2"}});
    stage.record("POST", "/api/v1/undo", R"({"id": "u", "salvo": "b"})", 22, 201,
                 stage.reply("u", "accepted", 70, {{"mon1"}}));
    stage.cancels_are_sure = true;
    stage.ask("DELETE", "b", 23, "accepted", 30, {{"mon1", "cam2", "cancelled"}});
    stage.play(250, [&](Shot& shot) {
      if (shot.destination == "mon1" && shot.number >= 60) shot.show(shot.number < 70 ? "cam3" : shown);
    });
    return kinds(stage.finish());
  };
  EXPECT_THAT(judged("cam3"), IsEmpty());
  EXPECT_THAT(judged("cam2"), testing::Not(IsEmpty()));
  EXPECT_THAT(judged("split"), testing::Contains("wrong_undo"));
}

}  // namespace
}  // namespace fabric::lab
