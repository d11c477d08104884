// One judge hears what witnesses on several hosts saw.
#include <boost/json.hpp>

#include "tests/judge/stage.h"

namespace fabric::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A good take, a lost one, a false `live`, and a frame each that is misaligned, late and repeated.
void eventful_run(Stage& stage) {
  stage.post("good", 10, "accepted", 10, {{"mon2", "cam2"}});
  stage.post("lost", 10, "accepted", 10, {{"mon1", "cam3"}});
  stage.status(100, "live", "cam1", "both", "pending");
  stage.play(200, [](Shot& shot) {
    if (shot.destination == "mon2" && shot.number == 10) shot.show("cam2");
    if (shot.destination != "mon3") return;
    if (shot.number == 20) shot.clock_error[1] = 1ms;
    if (shot.number == 30) shot.written_after_due = 8ms;
    shot.twice = shot.number == 40;
  });
}

// As it comes from a file.
boost::json::value testimony_of(Stage& stage) {
  return boost::json::parse(serialize(stage.judge().testify()));
}

// What a witness on a host with no outputs has heard so far.
void overhear(Stage& stage, Judge& judge) {
  boost::json::value host_record = testimony_of(stage);
  host_record.at("tapes").emplace_object();
  judge.hear(host_record);
}

TEST(Witness, TheVerdictIsThatOfAJudgeWhoWasThere) {
  Stage present;
  eventful_run(present);
  const Verdict expected = present.finish();
  ASSERT_THAT(kinds(expected),
              testing::IsSupersetOf({"false_live", "late", "lost_change", "misaligned", "repeated"}));

  Stage witness({.witness = true});
  eventful_run(witness);
  boost::json::value outputs = testimony_of(witness);
  boost::json::value requests = outputs;
  outputs.at("exchanges").emplace_array();
  requests.at("tapes").emplace_object();
  Judge judge(witness.plant(), {.strict = true});
  judge.hear(requests);
  judge.hear(outputs);
  judge.begin(witness.due(0) - 1ms);
  judge.end(witness.due(200) - 1ms);
  EXPECT_EQ(to_json(judge.finish(witness.due(200))), to_json(expected));
}

TEST(Witness, ARecordThatDoesNotFitIsRefused) {
  Stage stage({.witness = true});
  eventful_run(stage);
  const boost::json::value good = testimony_of(stage);
  const auto hear_changed = [&](const char* pointer) {
    boost::json::value changed = good;
    boost::json::error_code error;
    *changed.find_pointer(pointer, error) = 99;
    Judge(stage.plant(), {}).hear(changed);
  };
  EXPECT_THROW(hear_changed("/tapes/mon1/runs/0/1"), std::invalid_argument);   // its flaw
  EXPECT_THROW(hear_changed("/tapes/mon1/runs/0/12"), std::invalid_argument);  // its route
  EXPECT_THROW(hear_changed("/tapes/mon1/runs/0/0"), std::invalid_argument);   // a frame with no offset
  EXPECT_THROW(hear_changed("/exchanges/0/3"), std::invalid_argument);         // who was asked

  Judge judge(stage.plant(), {});
  judge.hear(good);
  EXPECT_THROW(judge.hear(good), std::invalid_argument);
}

TEST(Witness, LooksASalvoUpFromTwoSecondsOnUntilItsDestinationWasLiveBeforeALookup) {
  const std::vector<RouteAnswer> route = {{"mon1", "cam2"}};
  Stage stage({.witness = true});
  Judge judge(stage.plant(), {.witness = true});
  stage.post("a", 10, "accepted", 10, route);
  overhear(stage, judge);
  EXPECT_THAT(judge.lookups(stage.due(100)), IsEmpty());
  EXPECT_THAT(judge.lookups(stage.due(110)), ElementsAre("a"));

  stage.status(100, "stale", "cam2");
  stage.ask("GET", "a", 120, "accepted", 10, route);
  overhear(stage, judge);
  EXPECT_THAT(judge.lookups(stage.due(200)), ElementsAre("a"));

  stage.status(210, "live", "cam2");
  overhear(stage, judge);
  EXPECT_THAT(judge.lookups(stage.due(400)), ElementsAre("a"));

  stage.ask("GET", "a", 410, "accepted", 10, route);
  overhear(stage, judge);
  EXPECT_THAT(judge.lookups(stage.due(800)), IsEmpty());
  EXPECT_THAT(judge.lookups(stage.due(800), true), ElementsAre("a"));
}

}  // namespace
}  // namespace fabric::lab
