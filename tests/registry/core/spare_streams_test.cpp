// A spare input is only a place, so what remembers one must not air another stream that it has been given.
#include <gmock/gmock.h>

#include "tests/registry/core/spare_rig.h"

namespace fabric::test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

class SpareStreams : public testing::Test, protected SpareRig {
 protected:
  SpareStreams()
      : SpareRig(R"(
    source = [{ name = "cam1" }, { name = "spare", node = "out1", spare = true, sync_by_arrival = true },
              { name = "guest", node = "out1", sender = "*", sync_by_arrival = true }]
    destination = [{ name = "mon{1..2}", node = "out1", route = "cam1" },
                   { name = "slow", node = "out1", route = "cam1", link_offset = "1s" },
                   { name = "far", node = "out2", route = "cam1" },
                   { name = "booth", node = "out2", route = "guest" }]
  )") {
    start();
    connect("mon1", 1);
  }

  RouteResult connect(const std::string& destination, int stream, Nanos then = 2s) {
    const Answer answer = submit(activation(destination, "spare", stream));
    run(then);
    return answer->routes.at(0);
  }

  void leave(const std::string& destination, Nanos then = 1s) {
    submit({.id = "leave " + std::to_string(++left_), .who = "ada", .routes = {sound(destination, "cam1")}});
    run(then);
  }

  // The destination's node is left cut off.
  void cancel_unheard(const RouteRequest& to) {
    submit({.id = "cancelled", .frame = frame_in(3s), .force = true, .routes = {to}});
    run(500ms);
    cut_off(plant.destinations[to.destination].node);
    run(1500ms);
    cancel("cancelled");
  }

  // In an all-or-nothing salvo, whose other take is for a node that is cut off once it is ready.
  void leave_beside_an_unheard_take() {
    tap = [id = process("out2")](ProcessId from, ProcessId to, std::string_view bytes) {
      return (from != id && to != id) || is_of_arming(bytes);
    };
    RouteRequest other = route("far", "cam1");
    std::ranges::fill(other.flows, kNoFlow);
    submit({.id = "both", .require_all = true, .routes = {sound("mon1", "cam1"), other}});
  }

  // Neither waits for its answer.
  void send(const SalvoRequest& request) {
    on(leader(),
       [=, this, id = leader()](LocalTime now) { registry(id).submit(now, request, [](const Answer&) {}); });
  }
  void lock_far() {
    send({.id = "lock", .routes = {{plant.destination_ids.at("far")}}, .intent = ask::Lock{}});
  }

  void run_until_playing(const std::string& destination, const std::string& sources) {
    for (int waited = 0; waited < 3000 && playing(destination) != sources; ++waited) run(1ms);
    EXPECT_EQ(playing(destination), sources);
  }

  void give_guest(const std::string& group, int stream) {
    pb::Connection device = connection_to(stream);
    device.set_group(group);
    EXPECT_EQ(submit({.id = group, .settings = {input("guest", device)}})->outcome, Outcome::accepted);
    run(2s);
  }

  RouteResult try_to(const Intent& intent, std::vector<RouteRequest> routes = {}) {
    return submit(
               {.force = true, .dry_run = true, .who = "ada", .routes = std::move(routes), .intent = intent})
        ->routes.at(0);
  }

  int left_ = 0;
};

TEST_F(SpareStreams, AnUndoSkipsOneThatHasAnotherStream) {
  leave("mon1", 2s);
  EXPECT_EQ(try_to(ask::Undo{}).state, TakeState::accepted);
  connect("mon2", 2);
  const RouteResult undone = try_to(ask::Undo{});
  EXPECT_EQ(undone.state, TakeState::rejected);
  EXPECT_THAT(undone.reason, HasSubstr("another stream"));
}

TEST_F(SpareStreams, ASavedSalvoIsRefusedOneForAsLongAsItHasAnotherStream) {
  submit({.id = "save", .intent = ask::Save{.name = "show", .routes = "[]", .count = 1}});
  const ask::Fire fire{.name = "show", .revision = registry(follower()).library()->find("show")->revision()};
  EXPECT_EQ(try_to(fire, {sound("mon1", "spare")}).state, TakeState::accepted);
  leave("mon1");
  connect("mon2", 2);
  const RouteResult fired = try_to(fire, {sound("mon1", "spare")});
  EXPECT_EQ(fired.state, TakeState::rejected);
  EXPECT_THAT(fired.reason, HasSubstr("another stream"));
  leave("mon2");
  connect("mon2", 1);
  EXPECT_EQ(try_to(fire, {sound("mon1", "spare")}).state, TakeState::accepted);
}

TEST_F(SpareStreams, ItStillIsAfterAnEditThatLeavesThatRouteAlone) {
  submit({.id = "save", .intent = ask::Save{.name = "show", .routes = "[]", .count = 1}});
  leave("mon1");
  connect("mon2", 2);
  submit(
      {.id = "edit", .intent = ask::Save{.name = "show", .description = "new", .routes = "[]", .count = 1}});
  const ask::Fire fire{.name = "show", .revision = registry(follower()).library()->find("show")->revision()};
  EXPECT_EQ(try_to(fire, {sound("mon1", "spare")}).state, TakeState::rejected) << "it airs the other stream";
}

class DescribedSalvo : public SpareStreams {
 protected:
  void save(const std::string& description) {
    const std::string body = R"({"routes": [{"destination": "mon1", "audio": "spare"}], "id": "as )" +
                             description + R"(", "description": ")" + description + R"("})";
    sim.request(leader(), {"PUT", "/api/v1/saved/show", body, {{"content-type", "application/json"}}},
                [](const auto&) {});
    run(1s);
    const auto library = registry(leader()).library();
    ASSERT_NE(library->find("show"), nullptr);
    ASSERT_EQ(library->find("show")->description(), description);
    revision_ = library->find("show")->revision();
  }

  void expect_it_to_keep_its_stream_once_it_is(const std::string& description) {
    save("first half");
    leave("mon1");
    connect("mon2", 2);
    save(description);
    EXPECT_EQ(try_to(ask::Fire{.name = "show", .revision = revision_}, {sound("mon1", "spare")}).state,
              TakeState::rejected)
        << "it airs the other stream";
  }

 private:
  std::uint64_t revision_ = 0;
};

TEST_F(DescribedSalvo, KeepsItsStreamIfItIsDescribedAnew) {
  expect_it_to_keep_its_stream_once_it_is("second half");
}

TEST_F(DescribedSalvo, KeepsItIfItsDescriptionIsCleared) { expect_it_to_keep_its_stream_once_it_is(""); }

TEST_F(SpareStreams, ATakeCutsOnNothingThatWasCapturedBeforeItsNewStream) {
  leave("mon1");
  const FrameNumber captured_before = frame_in(1s);
  connect("mon1", 2, 200ms);
  const auto soon = submit({.id = "soon",
                            .frame = frame_in(500ms),
                            .force = true,
                            .routes = {sound("slow", "spare"), route("mon2", "cam1")}});
  EXPECT_THAT(soon->routes.at(0).reason, HasSubstr("only just"));
  EXPECT_NE(soon->routes.at(1).state, TakeState::rejected);
  const auto taken = submit({.id = "second", .force = true, .routes = {sound("slow", "spare")}});
  EXPECT_EQ(taken->outcome, Outcome::accepted);
  EXPECT_GT(taken->frame, captured_before);
  run(3s);
  EXPECT_THAT(heard["slow"].streams, ElementsAre(2));
}

TEST_F(SpareStreams, OneThatPlaysIsGivenNoOther) {
  EXPECT_THAT(connect("mon2", 2).reason, HasSubstr("another destination"));
  EXPECT_EQ(heard["mon1"].last, 1);
}

TEST_F(SpareStreams, AnActivationWaitsForTheTakeThatHasJustLeftOneToBeSettled) {
  leave("mon1", 0s);
  run_until_playing("mon1", "cam1 cam1");
  const RouteResult connected = connect("mon2", 2);
  EXPECT_EQ(connected.state, TakeState::accepted) << connected.reason;
  EXPECT_THAT(heard["mon2"].streams, ElementsAre(2));
  EXPECT_EQ(heard["mon2"].marked, 0);
}

TEST_F(SpareStreams, ATakeThatRacesAnActivationMeansTheNewStream) {
  leave("mon1");
  send(activation("mon2", "spare", 2));
  send({.id = "racing", .force = true, .routes = {sound("far", "spare")}});
  run(2s);
  EXPECT_EQ(heard["far"].last, 2);
}

TEST_F(SpareStreams, OneKeepsItsStreamWhileAnotherNodeMayFireACancelledTakeOfIt) {
  leave("mon1");
  cancel_unheard(sound("far", "spare"));
  EXPECT_THAT(connect("mon2", 2).reason, HasSubstr("may yet play"));
  EXPECT_THAT(agent(process("out1")).lent(), Contains(sound_of("spare")));
  tap = {};
  run(3s);
  EXPECT_EQ(connect("mon2", 3).state, TakeState::accepted);
}

TEST_F(SpareStreams, OneKeepsItsStreamUntilADestinationHasBeenPutBackOnIt) {
  cancel_unheard(sound("mon1", "cam1"));
  run(2s);
  tap = {};
  for (int tries = 0; playing("mon1") == "cam1 cam1"; ++tries) {
    ASSERT_LT(tries, 1000);
    ASSERT_NE(connect("mon2", 2, 20ms).state, TakeState::accepted);
  }
  run(1s);
  EXPECT_EQ(heard["mon1"].last, 1);
}

TEST_F(SpareStreams, OneKeepsItsStreamWhileTheSalvoThatLeftItMayBeWithdrawnWhole) {
  leave_beside_an_unheard_take();
  lock_far();
  run_until_playing("mon1", "cam1 cam1");
  run(200ms);
  EXPECT_EQ(connect("mon2", 2, 4s).state, TakeState::rejected);
  EXPECT_EQ(heard["mon1"].last, 1);
  leave("mon1");
  EXPECT_EQ(connect("mon2", 3).state, TakeState::accepted);
}

TEST_F(SpareStreams, OneKeepsItsStreamIfALockComesJustAfterTheSalvoThatLeftItHasCut) {
  leave_beside_an_unheard_take();
  run_until_playing("mon1", "cam1 cam1");
  send(activation("mon2", "spare", 2));
  run(10ms);
  lock_far();
  run(4s);
  EXPECT_THAT(heard["mon1"].streams, ElementsAre(1));
  EXPECT_EQ(heard["mon1"].last, 1);
}

TEST_F(SpareStreams, ANodeThatFiredACancelledTakeOfOnePlaysNoneOfItsNextStream) {
  leave("mon1");
  cancel_unheard(sound("far", "spare"));
  run(2s);
  ASSERT_EQ(heard["far"].last, 1);

  // Its node confirms the cancel, and is cut off again before it can be put back.
  tap = [this](ProcessId, ProcessId to, std::string_view message) {
    pb::Control control;
    return to != process("out2") || !control.ParseFromString(std::string(message)) || !control.has_push() ||
           agent(to).crosspoint(plant.destination_ids.at("far")).timeline().withdrawn.empty();
  };
  run(1s);
  ASSERT_EQ(connect("mon2", 2).state, TakeState::accepted);
  ASSERT_EQ(playing("far"), "cam1 spare");
  EXPECT_THAT(heard["far"].streams, ElementsAre(1));
  EXPECT_GT(heard["far"].other_stream, 0);
}

TEST_F(SpareStreams, ARestoredRouteIsMarkedUntilTheSparesNodeHasHeardOfItsStream) {
  submit({.id = "there", .force = true, .routes = {sound("far", "spare")}});
  run(2s);
  const registry::Restored before = backup();
  leave("far");
  leave("mon1");
  connect("mon1", 2);
  cut_off(process("out1"));
  restore(before);
  run(5s);
  EXPECT_EQ(playing("far"), "cam1 spare");
  EXPECT_GT(heard["far"].other_stream, 0);
  EXPECT_EQ(heard["mon1"].last, 2);
  tap = {};
  run(4s);
  EXPECT_EQ(heard["far"].last, 1);
  EXPECT_THAT(heard["far"].streams, ElementsAre(1));
}

TEST_F(SpareStreams, ANodeThatMissesARestorePlaysNoneOfTheStreamThatItBrings) {
  const registry::Restored before = backup();
  leave("mon1");
  connect("mon2", 2);
  submit({.id = "there", .force = true, .routes = {sound("far", "spare")}});
  run(2s);
  cut_off(process("out2"));
  restore(before);
  run(4s);
  EXPECT_EQ(heard["mon1"].last, 1);
  EXPECT_THAT(heard["far"].streams, ElementsAre(2));
  EXPECT_GT(heard["far"].other_stream, 0);
}

TEST_F(SpareStreams, OneThatARestoreChangesPlaysItsLastStreamAlmostUntilTheCut) {
  const registry::Restored before = backup();
  leave("mon1");
  connect("mon1", 2);
  heard.clear();
  restore(before);
  run(5s);
  EXPECT_EQ(heard["mon1"].last, 1);
  EXPECT_LE(heard["mon1"].marked, 10);  // its input buffer, and two frames
}

TEST_F(SpareStreams, OneThatARestoreEmptiesPlaysUntilTheCut) {
  leave("mon1");
  registry::Restored before = backup();
  before.settings->clear();
  connect("mon1", 2);
  heard.clear();
  restore(before);
  run(5s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(heard["mon1"].marked, 0);
}

TEST_F(SpareStreams, ATakeJustAfterARestoreWaitsForTheLastStreamToPass) {
  const registry::Restored before = backup();
  leave("mon1");
  connect("mon1", 2);
  restore(before);
  const FrameNumber captured_before = frame_in(1s);
  run(500ms);
  const auto taken = submit({.id = "soon", .force = true, .routes = {sound("slow", "spare")}});
  EXPECT_EQ(taken->outcome, Outcome::accepted) << taken->reason;
  EXPECT_GT(taken->frame, captured_before);
}

TEST_F(SpareStreams, ATakeThatWakesOneWaitsForItsAudioDelayToo) {
  leave("mon1");
  submit({.id = "delay", .settings = {{"out1", setting_key::delay("spare"), "24000"}}});
  run(2s);
  const FrameNumber too_soon = frame_in(900ms);
  const auto taken = submit({.id = "wake", .routes = {sound("mon1", "spare")}});
  EXPECT_EQ(taken->outcome, Outcome::accepted) << taken->routes.at(0).reason;
  EXPECT_GT(taken->frame, too_soon);
}

TEST_F(SpareStreams, AFirstRouteToAnUnnamedSenderMeansTheFirstDeviceAndNoOther) {
  give_guest("first", 2);
  EXPECT_EQ(heard["booth"].last, 2);
  leave("booth");
  submit({.id = "release", .settings = {input("guest", {})}});
  give_guest("next", 3);
  EXPECT_THAT(try_to(ask::Undo{}).reason, HasSubstr("another stream"));
}

}  // namespace
}  // namespace fabric::test
