#include "registry/state/settings.h"

#include <gmock/gmock.h>

#include "control/hand_over_state.pb.h"
#include "registry/state/state.h"
#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Settings : public testing::Test, protected Rig {
 protected:
  Settings() { start(); }

  std::vector<std::string> values(const std::string& node, const std::string& key) {
    run(500ms);
    std::vector<std::string> found;
    const SettingsByKey& all = agent(process(node)).settings();
    if (!all.contains(key)) return found;
    for (const auto& value : all.at(key)->values()) found.push_back(value.content());
    return found;
  }
};

TEST_F(Settings, ThatASuccessorHasHadAreLeftOutOfItsOfferButStillChecked) {
  const auto state_after = [&](Revision after) {
    pb::HandOverState handed;
    on(process("in"), [&](LocalTime now) { agent(process("in")).write_hand_over(now, handed, after); });
    run(10ms);
    return handed;
  };
  submit({.id = "a", .settings = {{"in", "first", "1"}, {"in", "second", "2"}}});
  run(500ms);
  const pb::HandOverState whole = state_after(0);
  ASSERT_EQ(whole.settings_size(), 2);
  submit({.id = "b", .settings = {{"in", "third", "3"}}});
  run(500ms);
  const pb::HandOverState offer = state_after(whole.settings(0).revision());
  ASSERT_EQ(offer.settings_size(), 1);
  EXPECT_EQ(offer.settings(0).key(), "third");
  EXPECT_FALSE(agent(process("in")).lacks_settings_of(offer));
  EXPECT_TRUE(agent(process("out1")).lacks_settings_of(offer));
}

TEST(Colours, OneGoesWithTheLastTakeOfItsSpareThoughItsSalvoGoesOn) {
  Rig rig(R"(source = [{ name = "cam{1,2}" }, { name = "spare", node = "out1", spare = true }]
             destination = [{ name = "mon{1..3}", node = "out1", route = "cam1" }])");
  rig.start();
  const std::string key = setting_key::colour("spare", "video");
  const Answer bulk = rig.submit(
      {.id = "bulk",
       .frame = rig.frame_in(1h),
       .force = true,
       .routes = {rig.route("mon1", "spare"), rig.route("mon2", "spare"), rig.route("mon3", "cam2")},
       .settings = {{"out1", key, "HLG", 0}}});
  ASSERT_EQ(std::ranges::count(bulk->routes, TakeState::accepted, &RouteResult::state), 3);
  const auto values_after_locking = [&](const std::string& name) {
    rig.submit({.id = name, .routes = {rig.route(name, "cam1")}, .intent = ask::Lock{}});
    rig.run(500ms);
    return rig.agent(rig.process("out1")).settings().at(key)->values_size();
  };
  EXPECT_EQ(values_after_locking("mon1"), 1);
  EXPECT_EQ(values_after_locking("mon2"), 0);
}

TEST_F(Settings, OneAtOnceFollowsAnEarlierOneWhoseFrameIsFurtherOff) {
  sim.inject({.kind = FaultKind::disk_slow,
              .start = sim.now(),
              .end = sim.now() + 2s,
              .targets = plant.replicas,
              .amount = 300ms});
  PlantTime last;
  for (int round = 0; round < 200; ++round) {
    const Answer answer = submit({.id = std::to_string(round), .settings = {{"in", "key", "value"}}});
    ASSERT_EQ(answer->outcome, Outcome::accepted);
    ASSERT_GE(answer->time, std::exchange(last, answer->time)) << round;
    run(40ms);
  }
}

TEST_F(Settings, ReachANodeWithNoDestinationsAndOutlastItsRestart) {
  const Answer answer = submit(process("in"), {.id = "a", .settings = {{"in", "key", "one"}}});
  ASSERT_EQ(answer->outcome, Outcome::accepted) << answer->reason;
  EXPECT_GT(answer->time, answer->asked);
  EXPECT_THAT(values("in", "key"), ElementsAre("one"));
  EXPECT_THAT(values("out1", "key"), IsEmpty());

  sim.kill(process("in"), false);
  sim.start(process("in"));
  run(3s);
  EXPECT_THAT(values("in", "key"), ElementsAre("one"));
}

TEST_F(Settings, ThatARestoreRemovesLeaveANodeWithNoDestinations) {
  submit({.id = "a", .settings = {{"in", "key", "one"}}});
  ASSERT_THAT(values("in", "key"), ElementsAre("one"));
  on(leader(), [this, id = leader()](LocalTime now) {
    const registry::Restored backup{.routes = registry(id).held_routes(now).routes,
                                    .settings = std::vector<pb::Setting>()};
    registry(id).start_epoch(now, &backup, [](bool) {});
  });
  run(5s);
  EXPECT_THAT(values("in", "key"), IsEmpty());
  submit({.id = "b", .settings = {{"in", "key", "two"}}});
  EXPECT_THAT(values("in", "key"), ElementsAre("two"));
}

TEST_F(Settings, FollowTheFateOfTheirRoute) {
  submit({.id = "a",
          .routes = {route("mon1", "cam2"), route("mon2", "wide")},
          .settings = {{"out1", "good", "x", 0}, {"out1", "bad", "x", 1}}});
  EXPECT_THAT(values("out1", "good"), ElementsAre("x"));
  EXPECT_THAT(values("out1", "bad"), IsEmpty());
}

TEST_F(Settings, AreWithdrawnByACancelOnlyWhileThereIsTime) {
  submit({.id = "now", .settings = {{"in", "key", "one"}}});
  submit({.id = "later", .frame = frame_in(10s), .settings = {{"in", "key", "two"}}});
  EXPECT_THAT(values("in", "key"), ElementsAre("one", "two"));
  EXPECT_EQ(cancel("later")->outcome, Outcome::accepted);
  EXPECT_EQ(cancel("now")->refusal, Refusal::too_late);
  EXPECT_THAT(values("in", "key"), ElementsAre("one"));
}

class Spares : public testing::Test, protected Rig {
 protected:
  Spares()
      : Rig(R"(
    source = [{ name = "cam1" }, { name = "spare", node = "out1", spare = true },
              { name = "guest", node = "out1", sender = "*" }]
    destination = [{ name = "mon1", node = "out1", route = "cam1" }, { name = "far1", node = "out2", route = "cam1" }]
  )") {
    start();
  }

  Answer bind(const std::string& stream, std::optional<FrameNumber> frame = {}) {
    return submit({.id = stream,
                   .frame = frame,
                   .force = true,
                   .routes = {route("mon1", "spare")},
                   .settings = {{"out1", key, stream, 0}}});
  }

  void leave() {
    submit({.id = "leave", .routes = {route("mon1", "cam1")}});
    run(1s);
  }

  std::string stream() {
    run(1s);
    return agent(process("out1")).settings().at(key)->values().rbegin()->content();
  }

  const std::string key = input_key(plant, route("mon1", "spare").flows[0]);
};

TEST_F(Spares, ThatWereReleasedTakeNoOtherSenderWhileRouted) {
  const auto give = [&](const std::string& id, const std::string& sender) {
    SalvoRequest request{.id = id};
    for (const FlowId flow : plant.sources[plant.source_ids.at("guest")].flows)
      request.settings.push_back({"out1", input_key(plant, flow), sender});
    const Outcome outcome = submit(request)->outcome;
    run(500ms);
    return outcome;
  };
  submit({.id = "early", .force = true, .routes = {route("far1", "guest")}});
  EXPECT_EQ(give("first", "one"), Outcome::accepted);
  EXPECT_EQ(give("release", ""), Outcome::accepted);
  EXPECT_EQ(give("stranger", "two"), Outcome::rejected);
  submit({.id = "away", .routes = {route("far1", "cam1")}});
  run(2s);
  EXPECT_EQ(give("next", "two"), Outcome::accepted);
}

TEST_F(Spares, AreNotReboundWhileAnotherNodeHasATakeWaiting) {
  bind("one");
  submit({.id = "far", .frame = frame_in(60s), .force = true, .routes = {route("far1", "spare")}});
  leave();
  EXPECT_THAT(bind("two")->routes.at(0).reason, testing::HasSubstr("another destination"));
  EXPECT_EQ(stream(), "one");
  EXPECT_THAT(agent(process("out1")).lent(),
              testing::UnorderedElementsAreArray(route("far1", "spare").flows));

  cancel("far");
  EXPECT_EQ(bind("three")->outcome, Outcome::accepted);
  EXPECT_EQ(stream(), "three");
  EXPECT_THAT(agent(process("out1")).lent(), IsEmpty());
}

TEST_F(Spares, KeepTheirStreamThroughACancel) {
  bind("one");
  leave();
  bind("two", frame_in(60s));
  EXPECT_EQ(cancel("two")->outcome, Outcome::accepted);
  EXPECT_EQ(stream(), "two");
  bind("three");
  EXPECT_EQ(stream(), "three");
}

TEST(StoredSettings, PassThroughASnapshot) {
  registry::State state;
  pb::Entry entry;
  entry.set_format(registry::kStoredFormat);
  pb::SettingChange& change = *entry.mutable_salvo()->add_settings();
  change.set_node("in");
  change.set_key("key");
  change.set_value("one");
  state.apply(entry);

  std::vector<std::string> pieces;
  for (const auto next = state.snapshot(); const auto piece = next();) pieces.push_back(*piece);
  registry::State restored;
  restored.restore(pieces);
  EXPECT_EQ(restored.settings().of("in").revision, 1);
  EXPECT_EQ(restored.settings().of("in").by_key.at("key")->values(0).content(), "one");
}

}  // namespace
}  // namespace fabric::test
