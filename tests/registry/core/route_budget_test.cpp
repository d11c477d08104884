#include <gmock/gmock.h>

#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

// Each salvo of all 1000 destinations costs its client a second.
struct BudgetedWall : Rig {
  BudgetedWall()
      : Rig(R"(source = [{ name = "cam{1..6}" }]
               destination = [{ name = "mon{1..1000}", node = "out1" }, { name = "aux{1..30}", node = "out2" }])") {
    start(1500ms);
  }

  void send(const std::string& who, const std::string& prefix, int routes, const std::string& source) {
    SalvoRequest request{.id = source, .who = who};
    for (int i = 1; i <= routes; ++i) request.routes.push_back(route(prefix + std::to_string(i), source));
    send(request);
  }

  void send(const SalvoRequest& request) {
    on(follower(), [this, request](LocalTime now) {
      registry(follower()).submit(now, request, [this](const Answer& answer) {
        answers[answer->id] = answer;
      });
    });
    run(1ms);
  }

  std::map<std::string, Answer> answers;  // by source
};

TEST(RouteBudget, AFloodWaitsInOrderAndHoldsUpNoOtherClient) {
  BudgetedWall rig;
  for (const char* source : {"cam1", "cam2", "cam3", "cam4"}) rig.send("script", "mon", 1000, source);
  rig.send("desk", "aux", 30, "cam5");
  rig.send("desk", "mon", 1, "cam6");
  rig.run(800ms);
  EXPECT_EQ(rig.playing("mon2"), "cam2 cam2");
  EXPECT_EQ(rig.playing("aux1"), "cam5 cam5");
  EXPECT_FALSE(rig.answers.contains("cam3"));
  EXPECT_FALSE(rig.answers.contains("cam4"));
  rig.run(1s);
  EXPECT_THAT(rig.answers.at("cam4")->reason, testing::HasSubstr("big salvos from this client"));
  EXPECT_EQ(rig.playing("mon2"), "cam3 cam3");
  EXPECT_EQ(rig.playing("mon1"), "cam6 cam6");
}

TEST(RouteBudget, ASalvoThatIsHeldDoesNotUndoALaterCue) {
  BudgetedWall rig;
  const FrameNumber frame = rig.submit({.id = "now", .routes = {rig.route("aux1", "cam1")}})->frame + 25;
  for (const char* source : {"cam1", "cam2", "cam3"}) rig.send("script", "mon", 1000, source);
  rig.send({.id = "cue", .frame = frame, .who = "script", .routes = {rig.route("mon1", "cam4")}});
  rig.run(2s);
  EXPECT_EQ(rig.playing("mon1"), "cam4 cam4");
  EXPECT_EQ(rig.playing("mon2"), "cam3 cam3");
}

TEST(RouteBudget, OneSheetOfBadRoutesShutsNobodyOut) {
  BudgetedWall rig;
  rig.send({.id = "bad", .who = "script", .routes = std::vector(10'000, rig.route("mon1", "cam1"))});
  rig.send("desk", "mon", 30, "cam2");
  rig.send("script", "aux", 30, "cam3");
  rig.run(1s);
  EXPECT_EQ(rig.playing("mon2"), "cam2 cam2");
  EXPECT_EQ(rig.playing("aux1"), "cam3 cam3");
}

TEST(RouteBudget, ACancelFindsASalvoThatIsHeld) {
  BudgetedWall rig;
  for (const char* source : {"cam1", "cam2", "cam3"}) rig.send("script", "mon", 1000, source);
  rig.run(200ms);
  EXPECT_EQ(rig.cancel("cam3")->routes.size(), 1000);
}

}  // namespace
}  // namespace fabric::test
