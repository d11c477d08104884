// Status may not show green where an operator should have been warned.
#include "tests/judge/stage.h"

namespace fabric::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Kind = FaultNote::Kind;

TEST(Warnings, AnOutputThatKeepsLosingFramesIsNotLive) {
  const auto judged = [](std::string_view word, std::int64_t until) {
    Stage stage({.strict = false});
    stage.play(300, [&](Shot& shot) {
      if (shot.destination == "mon1" && shot.number % 20 == 1 && shot.number < until) lose(shot);
    });
    stage.status(290, word, "cam1");
    return kinds(stage.finish());
  };
  EXPECT_THAT(judged("live", 300), ElementsAre("live_while_losing"));
  EXPECT_THAT(judged("degraded", 300), IsEmpty());
  EXPECT_THAT(judged("live", 30), IsEmpty());
  EXPECT_THAT(judged("degraded", 30), ElementsAre("not_live"));
}

TEST(Warnings, AFailedTakeShowsUntilItIsAcknowledged) {
  const auto judged = [](std::string_view word, bool fails, bool acknowledged) {
    Stage stage;
    if (fails) {
      stage.post("a", 10, "accepted", 10, {{"mon1", "cam2"}});
      stage.ask("GET", "a", 70, "accepted", 10, {{"mon1", "cam2", "failed"}});
    }
    stage.change_lock("acknowledge", acknowledged ? "mon1" : "mon2", 100);
    stage.play(400);
    stage.status(390, word, "cam1");
    return kinds(stage.finish());
  };
  EXPECT_THAT(judged("live", true, false), ElementsAre("live_after_failure"));
  EXPECT_THAT(judged("failed", true, false), IsEmpty());
  EXPECT_THAT(judged("live", true, true), IsEmpty());
  EXPECT_THAT(judged("failed", true, true), ElementsAre("not_live"));
  EXPECT_THAT(judged("failed", false, false), ElementsAre("not_live"));
}

TEST(Warnings, AFailureDoesNotOutlastTheNextTake) {
  Stage stage;
  stage.post("a", 10, "accepted", 10, {{"mon1", "cam2"}});
  stage.ask("GET", "a", 70, "accepted", 10, {{"mon1", "cam2", "failed"}});
  stage.post("b", 300, "accepted", 300, {{"mon1", "cam3"}});
  stage.play(700, on("mon1", 300, 700, [](Shot& shot) { shot.show("cam3"); }));
  stage.status(690, "failed", "cam3");
  EXPECT_THAT(kinds(stage.finish()), ElementsAre("not_live"));
}

TEST(Warnings, ARegistryThatWentBackExcusesOnlyPending) {
  for (const std::string_view word : {"pending", "stale", "degraded"}) {
    Stage stage;
    for (const ProcessId replica : stage.plant().replicas)
      stage.judge().note({Kind::disk, stage.due(5), stage.due(5), {replica}});
    stage.play(400);
    stage.status(390, word, "cam1");
    EXPECT_EQ(kinds(stage.finish()).empty(), word == "pending") << word;
  }
}

TEST(Warnings, APlaneThatLosesTooMuchOnItsWayInProtectsNothing) {
  const auto judged = [](std::string_view protection, const std::string& sender) {
    Stage stage;
    const Plant& plant = stage.plant();
    stage.judge().note({.kind = Kind::loss,
                        .from = stage.due(5),
                        .links = {plant.processes[plant.process_ids.at("out")].ports[0].link},
                        .loss = 0.4,
                        .one_way = true,
                        .senders = {plant.process_ids.at(sender)}});
    stage.play(200);
    stage.status(190, "live", "cam1", protection);
    return kinds(stage.finish());
  };
  EXPECT_THAT(judged("both", "red2"), ElementsAre("false_protection"));
  EXPECT_THAT(judged("single", "red2"), IsEmpty());
  EXPECT_THAT(judged("both", "out"), IsEmpty());
}

}  // namespace
}  // namespace fabric::lab
