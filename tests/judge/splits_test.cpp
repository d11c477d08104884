// A split salvo is excused only by a fault that lay in the way of each destination that missed.
#include "tests/judge/stage.h"

namespace fabric::lab {
namespace {

using Kind = FaultNote::Kind;
using Injury = std::function<void(Stage&)>;

// While reg1 is down, mon1 cuts on frame 200 to "split", and mon2 a frame later to cam2.
bool excuses_split(const Injury& injure) {
  Stage stage;
  stage.fault(Kind::down, {"reg1"}, 199, 210);
  injure(stage);
  stage.post("a", 10, "accepted", 200, {{"mon1", "split"}, {"mon2", "cam2"}});
  stage.ask("GET", "a", 230, "accepted", 200, {{"mon1", "split"}, {"mon2", "cam2", "accepted", 201}});
  stage.play(400, [](Shot& shot) {
    if (shot.destination == "mon1" && shot.number == 200) shot.show("split");
    if (shot.destination == "mon2" && shot.number == 201) shot.show("cam2");
  });
  const Verdict verdict = stage.finish();
  EXPECT_EQ(verdict.split_salvos, 1U);
  return verdict.violations.empty();
}

Injury hit(Kind kind, const std::string& process, std::int64_t from = 195, std::int64_t until = 205) {
  return [=](Stage& stage) { stage.fault(kind, {process}, from, until); };
}

Injury cut_link(const std::string& a, const std::string& b) {
  return [=](Stage& stage) {
    const Plant& plant = stage.plant();
    const auto& ports = plant.processes[plant.process_ids.at(a)].ports;
    const LinkId link = std::ranges::find(ports, plant.process_ids.at(b), &Port::peer)->link;
    stage.judge().note({.kind = Kind::cut, .from = stage.due(195), .until = stage.due(205), .links = {link}});
  };
}

Injury lose_signal(const std::string& source) {
  return [=](Stage& stage) {
    const auto& flows = stage.plant().sources[stage.plant().source_ids.at(source)].flows;
    stage.judge().note({Kind::essence, stage.due(195), stage.due(205), {}, {}, {flows.begin(), flows.end()}});
  };
}

Injury step(const std::string& node, Nanos amount) {
  return [=](Stage& stage) {
    stage.judge().note(
        {Kind::clock, stage.due(195), TrueTime::max(), {stage.plant().process_ids.at(node)}, {}, {}, amount});
  };
}

TEST(Splits, AreExcusedByAFaultInTheWayOfTheOneThatMissed) {
  EXPECT_TRUE(excuses_split(hit(Kind::down, "reg2")));
  EXPECT_TRUE(excuses_split(hit(Kind::disk, "reg2")));
  EXPECT_TRUE(excuses_split(hit(Kind::partition, "out")));
  EXPECT_TRUE(excuses_split(hit(Kind::down, "in1")));
  EXPECT_TRUE(excuses_split(hit(Kind::down, "red2")));
  EXPECT_TRUE(excuses_split(cut_link("in1", "red1")));
  EXPECT_TRUE(excuses_split(cut_link("reg2", "blue1")));
  EXPECT_TRUE(excuses_split(lose_signal("cam2")));
  EXPECT_TRUE(excuses_split(step("out", 20ms)));
}

TEST(Splits, AreNotExcusedByAFaultElsewhere) {
  EXPECT_FALSE(excuses_split([](Stage&) {}));
  EXPECT_FALSE(excuses_split(hit(Kind::disk, "reg1")));
  EXPECT_FALSE(excuses_split(hit(Kind::down, "in2")));       // it serves only the one that cut
  EXPECT_FALSE(excuses_split(hit(Kind::partition, "in1")));  // of control alone
  EXPECT_FALSE(excuses_split(cut_link("in2", "red1")));
  EXPECT_FALSE(excuses_split(lose_signal("split")));
  EXPECT_FALSE(excuses_split(step("out", 50us)));
  EXPECT_FALSE(excuses_split(step("in2", 20ms)));
}

TEST(Splits, AreNotExcusedByAFaultLongBeforeOrAfterTheFrame) {
  EXPECT_FALSE(excuses_split(hit(Kind::partition, "out", 5, 140)));
  EXPECT_FALSE(excuses_split(hit(Kind::down, "reg2", 5, 40)));
  EXPECT_FALSE(excuses_split(hit(Kind::down, "reg2", 201, 220)));
}

TEST(Splits, CountATakeThatMissedAndWasReplacedBeforeItCouldCut) {
  Stage stage({.strict = false});
  stage.post("a", 10, "accepted", 12, {{"mon1", "cam2"}, {"mon2", "cam2"}});
  stage.post("b", 14, "accepted", 16, {{"mon2", "split"}});
  stage.ask("GET", "a", 50, "accepted", 12, {{"mon1", "cam2"}, {"mon2", "cam2", "accepted", 16}});
  stage.play(60, [](Shot& shot) {
    if (shot.destination == "mon1" && shot.number == 12) shot.show("cam2");
    if (shot.destination == "mon2" && shot.number == 16) shot.show("split");
  });
  EXPECT_EQ(stage.finish().split_salvos, 1U);
}

TEST(Splits, LeaveOutAStoppedDestinationUnlessItShowsTheOldSourceAgain) {
  for (const std::int64_t old_frames : {0, 1}) {
    Stage stage({.strict = false});
    stage.post("a", 10, "accepted", 12, {{"mon1", "cam2"}, {"mon2", "cam2"}});
    stage.play(60, [&](Shot& shot) {
      const bool stops = shot.destination == "mon2";
      if (shot.destination != "mon3" && shot.number == (stops ? 15 + old_frames : 12)) shot.show("cam2");
      if (stops && shot.number >= 11 && shot.number < 15) shot.skip = true;
    });
    const Verdict verdict = stage.finish();
    EXPECT_EQ(verdict.split_salvos, old_frames);
    EXPECT_THAT(verdict.take_ms.at("small_salvo"),
                testing::ElementsAre(std::numeric_limits<double>::infinity()));
  }
}

TEST(Splits, AStallAfterTheFirstCutLeavesNothingUnproven) {
  Stage stage({.hitless = true});
  stage.fault(Kind::down, {"reg1"}, 9, 20);
  stage.judge().note_host_stalls({{stage.due(12), stage.due(14)}});
  stage.post("a", 10, "accepted", 10, {{"mon1", "cam2"}, {"mon2", "cam2"}});
  stage.ask("GET", "a", 50, "accepted", 10, {{"mon1", "cam2"}, {"mon2", "cam2", "accepted", 20}});
  stage.play(60, [](Shot& shot) {
    if (shot.destination != "mon3" && shot.number == (shot.destination == "mon1" ? 10 : 20))
      shot.show("cam2");
  });
  EXPECT_THAT(kinds(stage.finish()), testing::ElementsAre("split_salvo"));
}

}  // namespace
}  // namespace fabric::lab
