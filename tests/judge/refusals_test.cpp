// A refusal stands only if its stated cause held.
#include <fmt/format.h>

#include "tests/judge/stage.h"

namespace fabric::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Kind = FaultNote::Kind;

// Of a take of cam2 to mon1, at frame 300.
bool refusal_stands(
    const std::string& reason, const std::function<void(Stage&)>& prepare = [](Stage&) {}) {
  Stage stage;
  prepare(stage);
  stage.post("a", 300, "rejected", 0,
             {{.destination = "mon1", .source = "cam2", .state = "rejected", .reason = reason}});
  stage.play(310);
  return stage.finish().violation_counts["unfounded_refusal"] == 0;
}

TEST(Refusals, NoCauseHoldsInAHealthyPlant) {
  for (const char* reason : {"",
                             "because",
                             "locked by ada: on air",
                             "unknown destination",
                             "unknown source",
                             "its lock is being changed",
                             "see `fabric recover`",
                             "the registry has no contact with its node",
                             "its node is drained",
                             "the destination already has 256 takes waiting",
                             R"(the video of "cam2" is absent)",
                             "no path carries it",
                             R"(the link from "red1" to "red2" lacks capacity)",
                             "but the link offset of",
                             "the formats differ",
                             "the source has been removed from the plant",
                             "the salvo has an earlier route to this destination",
                             "the route changes no essence",
                             "all routes were required",
                             "frame 1 is past",
                             "is too soon",
                             "more than a year away",
                             "skipped: changed since",
                             "has no audio2 level"})
    EXPECT_FALSE(refusal_stands(reason)) << reason;
}

TEST(Refusals, ALiftedLockIsACauseOnlyIfMostDisksWereLostAndItsNodeIsAway) {
  const auto stands = [](bool was_locked, int disks_lost, bool node_away) {
    return refusal_stands("locked by ada: on air", [=](Stage& stage) {
      if (was_locked) stage.change_lock("locks", "mon1", 10);
      stage.change_lock("unlock", "mon1", 20);
      for (int disk = 1; disk <= disks_lost; ++disk)
        stage.fault(Kind::disk, {fmt::format("reg{}", disk)}, 30, 30);
      if (node_away) stage.fault(Kind::partition, {"out"}, 30, 310);
    });
  };
  EXPECT_TRUE(stands(true, 2, true));
  EXPECT_FALSE(stands(false, 2, true));
  EXPECT_FALSE(stands(true, 1, true));
  EXPECT_FALSE(stands(true, 2, false));
}

TEST(Refusals, AProcessHasNoCpuTimeOnlyIfItWasStarvedOrThePlantFilledItsCpus) {
  const std::string reason = R"("red1" has no CPU time for another flow)";
  const auto starve = [](const char* name, std::int64_t until) {
    return [=](Stage& stage) {
      stage.judge().note_starvation(
          {{stage.plant().process_ids.at(name), {{stage.due(0), stage.due(until)}}}});
    };
  };
  EXPECT_FALSE(refusal_stands(reason));
  EXPECT_TRUE(refusal_stands(reason, starve("red1", 290)));
  EXPECT_FALSE(refusal_stands(reason, starve("red1", 100)));
  EXPECT_FALSE(refusal_stands(reason, starve("red2", 290)));
  EXPECT_TRUE(refusal_stands(reason, [](Stage& stage) {
    stage.judge().note_full_cpus({stage.due(250), stage.due(290)});
  }));
}

TEST(Refusals, ALinkIsFullOnlyIfItWasLatelyHeldToLessThanIsAskedOfIt) {
  const std::string reason =
      R"(the link from "red1" to "red2" is full: it has just carried no more than 1 Mbit/s)";
  const auto limit = [](bool that_link, std::int64_t until, double bits_per_s) {
    return [=](Stage& stage) {
      const Plant& plant = stage.plant();
      const auto link = std::ranges::find_if(plant.links, [&](const Link& each) {
        return (plant.processes[each.a].name + plant.processes[each.b].name == "red2red1") == that_link;
      });
      stage.judge().note_rate_limits(
          {{static_cast<LinkId>(link - plant.links.begin()), {stage.due(0), stage.due(until)}, bits_per_s}});
    };
  };
  EXPECT_FALSE(refusal_stands(reason));
  EXPECT_TRUE(refusal_stands(reason, limit(true, 290, 1e6)));
  EXPECT_FALSE(refusal_stands(reason, limit(false, 290, 1e6)));
  EXPECT_FALSE(refusal_stands(reason, limit(true, 100, 1e6)));
  EXPECT_FALSE(refusal_stands(reason, limit(true, 290, 1e9)));
}

TEST(Refusals, StrainRefusesNoForcedTakeAndNoCueOverTwoSecondsAhead) {
  const auto stands = [](const char* reason, bool host_stalls, std::int64_t ahead, bool force) {
    Stage stage;
    const Window starved{stage.due(250), stage.due(290)};
    host_stalls ? stage.judge().note_host_stalls({starved}) : stage.judge().note_full_cpus(starved);
    const std::string body = fmt::format(
        R"({{"id": "a", "frame": {}, "force": {}, "routes": [{{"destination": "mon1", "source": "cam2"}}]}})",
        stage.absolute(300 + ahead), force);
    const RouteAnswer route{.destination = "mon1", .state = "rejected", .reason = reason};
    stage.record("POST", "/api/v1/salvos", body, 300, 200, stage.reply("a", "rejected", 0, {route}));
    stage.play(310, on("mon1", 280, 285, lose));
    return stage.finish().violation_counts["unfounded_refusal"] == 0;
  };
  for (const auto& [reason, host_stalls] :
       {std::pair("has no CPU time", false), {"has no CPU time", true}, {"cannot keep up", false}}) {
    SCOPED_TRACE(fmt::format("{}, host stalls: {}", reason, host_stalls));
    EXPECT_TRUE(stands(reason, host_stalls, 90, false));
    EXPECT_FALSE(stands(reason, host_stalls, 90, true));
    EXPECT_FALSE(stands(reason, host_stalls, 110, false));
  }
}

TEST(Refusals, AWholeRequestNeedsItsCauseToo) {
  const auto judged = [](int status, const std::string& reply, bool cut_off) {
    Stage stage;
    if (cut_off) stage.fault(Kind::partition, {"reg1"}, 5, 20);
    stage.record("POST", "/api/v1/salvos",
                 R"({"id": "a", "routes": [{"destination": "mon1", "source": "cam2"}]})", 10, status, reply);
    stage.play(30);
    return kinds(stage.finish());
  };
  const std::string no_quorum = R"({"outcome": "rejected", "reason": "this replica has no quorum"})";
  EXPECT_THAT(judged(503, no_quorum, true), IsEmpty());
  EXPECT_THAT(judged(503, no_quorum, false), ElementsAre("unfounded_refusal"));
  EXPECT_THAT(judged(503, R"({"outcome": "rejected", "reason": "overloaded"})", true),
              ElementsAre("unfounded_refusal"));
  EXPECT_THAT(judged(409, R"({"outcome": "rejected", "reason": "other contents"})", true),
              ElementsAre("unfounded_refusal"));
  EXPECT_THAT(judged(400, R"({"error": "it is not JSON"})", true), ElementsAre("unfounded_refusal"));
}

TEST(Refusals, ARequestWasHeldUpOnlyIfAFaultKeptItsAnswerThatLong) {
  const auto judged = [](Nanos taken, bool fault = true) {
    Stage stage;
    if (fault) stage.fault(Kind::partition, {stage.plant().processes[stage.plant().replicas[0]].name}, 5, 70);
    stage.judge().record({"POST", "/api/v1/salvos",
                          R"({"id": "a", "routes": [{"destination": "mon1", "source": "cam2"}]})",
                          stage.plant().replicas[0], stage.due(10), stage.due(10) + taken, 503,
                          R"({"outcome": "rejected", "reason": "the request was held up for too long"})"});
    stage.play(200);
    return kinds(stage.finish());
  };
  EXPECT_THAT(judged(2500ms), IsEmpty());
  EXPECT_THAT(judged(2400ms), ElementsAre("unfounded_refusal"));
  EXPECT_THAT(judged(2500ms, false), ElementsAre("unfounded_refusal"));
}

TEST(Refusals, AFaultFoundsOnlyItsOwnCauseAndOnlyWhileItLasts) {
  const auto cut_off = [](const std::string& node, std::int64_t until) {
    return [=](Stage& stage) { stage.fault(Kind::partition, {node}, 5, until); };
  };
  EXPECT_TRUE(refusal_stands("no contact with its node", cut_off("out", 300)));
  EXPECT_FALSE(refusal_stands("no contact with its node", cut_off("out", 100)));
  EXPECT_FALSE(refusal_stands("no contact with its node", cut_off("in2", 300)));
  EXPECT_FALSE(refusal_stands("the formats differ", cut_off("out", 300)));

  const auto lose_picture = [](Stage& stage) {
    const FlowId flow = stage.plant().sources[stage.plant().source_ids.at("cam2")].flows[0];
    stage.judge().note({.kind = Kind::essence, .from = stage.due(290), .flows = {flow}});
  };
  EXPECT_TRUE(refusal_stands(R"(the video of "cam2" is absent)", lose_picture));
  EXPECT_FALSE(refusal_stands(R"(the audio of "cam2" is absent)", lose_picture));
}

TEST(Refusals, ALockFoundsThemOnItsDestinationUntilItIsLifted) {
  const auto locked = [](const std::string& destination, std::int64_t until) {
    return [=](Stage& stage) {
      stage.change_lock("locks", destination, 10);
      stage.change_lock("unlock", destination, until);
    };
  };
  EXPECT_TRUE(refusal_stands("locked by ada", locked("mon1", 305)));
  EXPECT_FALSE(refusal_stands("locked by ada", locked("mon1", 200)));
  EXPECT_FALSE(refusal_stands("locked by ada", locked("mon2", 305)));
}

TEST(Refusals, ANodeIsBehindOnlyAfterAChangeThatIsRecentOrWasKeptFromIt) {
  const auto stands = [](std::optional<std::int64_t> changed, const std::function<void(Stage&)>& prepare) {
    Stage stage;
    prepare(stage);
    if (changed)
      stage.record("POST", "/api/v1/admin/plant", "{}", *changed, 201, R"({"outcome": "accepted"})");
    stage.post("a", 900, "rejected", 0,
               {{.destination = "mon1",
                 .source = "cam2",
                 .state = "rejected",
                 .reason = "its node has not taken up the last change"}});
    stage.play(950);
    return stage.finish().violation_counts["unfounded_refusal"] == 0;
  };
  const auto cut_off = [](const std::string& node, std::int64_t from) {
    return [=](Stage& stage) { stage.fault(Kind::partition, {node}, from, 900); };
  };
  const auto stalled = [](Stage& stage) {
    stage.judge().note_host_stalls({{stage.due(890), stage.due(899)}});
  };
  EXPECT_TRUE(stands(750, [](Stage&) {}));
  EXPECT_FALSE(stands(10, [](Stage&) {}));
  EXPECT_TRUE(stands(10, cut_off("out", 5)));
  EXPECT_FALSE(stands(10, cut_off("in2", 5)));
  EXPECT_FALSE(stands(10, cut_off("out", 800)));
  EXPECT_FALSE(stands(940, cut_off("out", 5)));
  EXPECT_TRUE(stands(10, stalled));
  EXPECT_FALSE(stands(940, stalled));
  EXPECT_FALSE(stands(std::nullopt, stalled));
}

TEST(Refusals, OneThatAStallMayExplainIsUnproven) {
  Stage stage({.strict = false});
  stage.judge().note_host_stalls({{stage.due(5), stage.due(9)}});
  stage.post(
      "a", 10, "rejected", 0,
      {{.destination = "mon1", .source = "cam2", .state = "rejected", .reason = "no contact with its node"}});
  stage.play(30);
  const Verdict verdict = stage.finish();
  EXPECT_THAT(kinds(verdict), IsEmpty());
  EXPECT_EQ(verdict.unproven_salvos, 1U);
}

}  // namespace
}  // namespace fabric::lab
