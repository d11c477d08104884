#include "registry/diagnosis/drain.h"

#include "control/connection.pb.h"
#include "tests/registry/diagnosis/two_planes.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

class Draining : public TwoPlanes {
 protected:
  std::string objection(const std::string& name, ProcessId replica) {
    const auto snapshot = status(replica);
    const auto links = registry(replica).annals().values_at(registry::Topic::link, PlantTime::max());
    revision_ = snapshot->revision();
    return diagnosis::judge_drain(plant, *snapshot, links, process(name)).objection;
  }

  SalvoRequest judged(const std::string& name) {
    const std::string cause = objection(name, follower());
    return {.id = std::to_string(++ids_), .intent = ask::Drain{name, {revision_, cause}}};
  }

  // Returns why it was refused.
  std::string drain(const std::string& name) {
    const Answer answer = submit(judged(name));
    run(1s);
    if (answer->outcome == Outcome::accepted) {
      EXPECT_EQ(status(follower())->process(process(name)).drain, Drain::drained) << name;
    }
    return answer->reason;
  }

  void undrain(const std::string& name) {
    submit({.id = std::to_string(++ids_), .intent = ask::Undrain{name}});
    run(1s);
  }

  void register_speaker() {
    nmos::stored::Batch batch;
    batch.set_number(1);
    for (const auto& [kind, id, parent] : {std::tuple(nmos::Kind::node, "node", ""),
                                           {nmos::Kind::device, "box", "node"},
                                           {nmos::Kind::receiver, "speaker", "box"}}) {
      nmos::stored::Resource& resource = *batch.add_changes()->mutable_put();
      resource.set_kind(static_cast<std::uint32_t>(kind));
      resource.set_id(id);
      resource.set_parent(parent);
      resource.set_essence("audio");
      resource.set_rtp(true);
      resource.add_hrefs("http://127.0.0.1/");
    }
    nmos::stored::Gossip gossip;
    gossip.set_batch(batch.SerializeAsString());
    on(leader(), [=, this](LocalTime now) {
      registry(leader()).wake(now);
      annex(leader()).on_message(gossip.SerializeAsString());
    });
    run(100ms);
  }

  bool forwards(const std::string& router) {
    const std::uint64_t before = counter(process(router), "packets_received");
    run(200ms);
    return counter(process(router), "packets_received") > before;
  }

 private:
  int ids_ = 0;
  Revision revision_ = 0;  // that was last judged
};

TEST_F(Draining, ARouterCarriesNothingUntilItIsUndrainedEvenIfItRestarts) {
  const PlantTime began = now();
  ASSERT_TRUE(forwards("red1"));
  EXPECT_EQ(drain("blue"), "");
  EXPECT_EQ(drain("red1"), "");
  EXPECT_FALSE(forwards("red1"));
  EXPECT_THAT(drain("red2"), HasSubstr("quorum"));

  sim.kill(process("red1"), true);
  run(1s);
  sim.start(process("red1"));
  run(3s);
  EXPECT_EQ(counter(process("red1"), "packets_received"), 0);
  undrain("red1");
  EXPECT_TRUE(forwards("red1"));

  const registry::Annals annals = registry(follower()).annals();
  const auto& blemishes = annals.of(registry::Topic::blemish);
  for (std::size_t at = 0; at < blemishes.end(); ++at)
    EXPECT_LT(blemishes[at].time, began) << blemishes[at].id;
}

TEST_F(Draining, AReplicaThatCannotStoreIsNoPartOfAQuorum) {
  const ProcessId sound = follower();
  const ProcessId bad =
      *std::ranges::find_if(plant.replicas, [&](ProcessId id) { return id != sound && id != leader(); });
  for (const FaultKind kind : {FaultKind::disk_full, FaultKind::disk_slow}) {
    inject({.kind = kind, .targets = {bad}, .amount = 6s}, 6s);
    // Nothing has been written since, so nothing shows the fault before the drain does.
    ASSERT_EQ(submit(judged(plant.processes[sound].name))->outcome, Outcome::accepted);
    run(2s);
    EXPECT_EQ(status(leader())->process(sound).drain, Drain::draining);
    undrain(plant.processes[sound].name);
    EXPECT_THAT(drain(plant.processes[sound].name), HasSubstr("quorum"));
    run(15s);
    EXPECT_EQ(drain(plant.processes[sound].name), "");
    undrain(plant.processes[sound].name);
  }
}

TEST_F(Draining, RefusesTheLastPathOfAnOutput) {
  inject({.kind = FaultKind::link_cut, .targets = {process("in")}, .peers = {process("red1")}});
  inject({.kind = FaultKind::link_cut, .targets = {process("out")}, .peers = {process("red2")}});
  run(1s);
  EXPECT_THAT(drain("blue"), HasSubstr("\"mon1\" would lose its output"));
  EXPECT_TRUE(forwards("blue"));
}

TEST_F(Draining, RefusesToLeaveAnOutputOnAPlaneThatLosesItsMedia) {
  EXPECT_EQ(drain("red1"), "");
  inject({.kind = FaultKind::link_impair,
          .targets = {process("in")},
          .peers = {process("blue")},
          .impairment = {.loss = 0.1}});
  run(3s);
  EXPECT_THAT(drain("red2"), HasSubstr("only the blue plane, which is losing"));
  EXPECT_EQ(drain("blue"), "");
}

TEST_F(Draining, AnAbsentSourceBlamesNeitherPlane) {
  inject({.kind = FaultKind::essence_loss, .targets = {process("in")}, .flows = {0}});
  run(3s);
  EXPECT_EQ(drain("blue"), "");
}

TEST_F(Draining, RefusesTheReplicaThatHoldsTheOthersTogether) {
  const ProcessId middle = leader();
  std::vector<ProcessId> others = plant.replicas;
  std::erase(others, middle);
  inject({.kind = FaultKind::partition, .targets = {others[0]}, .peers = {others[1]}, .control_only = true});
  run(3s);
  EXPECT_EQ(objection(plant.processes[middle].name, middle), "the registry would lose its quorum");
  EXPECT_EQ(objection(plant.processes[others[0]].name, middle), "");
}

TEST_F(Draining, KeepsTheReplicaThatHasJustComeToHoldTheOthersTogether) {
  const ProcessId middle = leader();
  std::vector<ProcessId> others = plant.replicas;
  std::erase(others, middle);
  inject({.kind = FaultKind::partition, .targets = {others[0]}, .peers = {others[1]}, .control_only = true});
  run(100ms);
  submit(judged(plant.processes[middle].name));
  run(1s);
  EXPECT_NE(status(middle)->process(middle).drain, Drain::drained);
  run(5s);
  EXPECT_NE(status(middle)->process(middle).drain, Drain::drained);
}

TEST_F(Draining, KeepsAReplicaUntilItIsKnownWhetherEachNodeHearsAnother) {
  inject({.kind = FaultKind::partition,
          .targets = {process("out")},
          .peers = {process("reg2"), process("reg3")},
          .control_only = true});
  ASSERT_EQ(submit(judged("reg1"))->outcome, Outcome::accepted);
  for (int look = 0; look < 30; ++look) {
    run(50ms);
    const bool drained = status(process("reg1"))->process(process("reg1")).drain == Drain::drained;
    EXPECT_TRUE(!drained || !objection("reg1", process("reg1")).empty()) << look;
  }
}

TEST_F(Draining, SeesAThirdPartysTakeThatCameAfterItWasJudged) {
  register_speaker();
  submit({.id = "free", .routes = {route("mixed", "cam1")}});
  run(1s);
  const SalvoRequest early = judged("desk");
  const RouteRequest cue{.refusal = "unknown", .name = "speaker", .asked = R"({"source": "split"})"};
  const Answer cued = submit({.id = "cue", .frame = frame_in(1h), .routes = {cue}});
  ASSERT_EQ(cued->outcome, Outcome::accepted) << cued->routes.at(0).reason;
  ASSERT_THAT(objection("desk", follower()), HasSubstr("would lose a scheduled take"));
  EXPECT_THAT(submit(early)->reason, HasSubstr("would lose a scheduled take"));
}

TEST_F(Draining, SeesASenderThatWasEnabledAfterItWasJudged) {
  submit({.id = "free", .routes = {route("mixed", "cam1")}});
  run(1s);
  const SalvoRequest early = judged("desk");
  pb::Connection enabled;
  enabled.set_enabled(true);
  const SettingChange change{"desk", setting_key::sender("split", "audio"), enabled.SerializeAsString()};
  ASSERT_EQ(submit({.id = "enable", .settings = {change}})->outcome, Outcome::accepted);
  EXPECT_THAT(submit(early)->reason, HasSubstr("its IS-05 sender is enabled"));
}

TEST_F(Draining, RefusesTheOnlyReplicaThatANodeInUseHears) {
  inject({.kind = FaultKind::partition,
          .targets = {process("out")},
          .peers = {process("reg2"), process("reg3")},
          .control_only = true});
  run(3s);
  EXPECT_THAT(objection("reg1", process("reg1")), HasSubstr("\"out\", would be cut off"));
  EXPECT_EQ(objection("reg2", process("reg1")), "");
}

TEST_F(Draining, SoDoesAReplicaThatThisNodeIsCutOffFrom) {
  inject({.kind = FaultKind::partition,
          .targets = {process("out")},
          .peers = {process("reg2"), process("reg3")},
          .control_only = true});
  run(6s);
  EXPECT_THAT(objection("reg1", process("reg2")), HasSubstr("\"out\", would be cut off"));
  EXPECT_EQ(objection("reg3", process("reg2")), "");
}

TEST_F(Draining, ADrainedRouterMustNotBeStoppedOnceAnOutputHasNoOtherPath) {
  EXPECT_EQ(drain("blue"), "");
  EXPECT_EQ(objection("blue", follower()), "");
  inject(
      {.kind = FaultKind::link_cut, .targets = {process("in")}, .peers = {process("red1"), process("red2")}});
  run(1s);
  EXPECT_THAT(objection("blue", follower()), HasSubstr("would lose its output"));
}

TEST_F(Draining, RefusesWhatAnOutputThatIsCutOffWillNeedAgain) {
  inject({.kind = FaultKind::partition, .targets = {process("out")}});
  run(13s);
  EXPECT_THAT(drain("desk"), HasSubstr("its source \"split\""));
  EXPECT_THAT(drain("out"), HasSubstr(R"(an output of "out")"));
  EXPECT_EQ(drain("blue"), "");
}

TEST_F(Draining, ALeaderHandsOverAndASecondReplicaIsRefused) {
  const ProcessId old = leader();
  EXPECT_EQ(drain(plant.processes[old].name), "");
  EXPECT_NE(leader(), old);
  EXPECT_EQ(drain(plant.processes[leader()].name), "the registry would lose its quorum");
}

TEST_F(Draining, OfTwoThatAreJudgedTogetherOnlyOneIsAccepted) {
  const SalvoRequest first = judged("reg1");
  const SalvoRequest second = judged("reg2");
  EXPECT_EQ(submit(first)->outcome, Outcome::accepted);
  EXPECT_THAT(submit(second)->reason, HasSubstr("same moment"));
}

TEST_F(Draining, ANodeMustBeUnusedAndThenTakesNoRoute) {
  EXPECT_THAT(drain("out"), HasSubstr(R"(an output of "out"; so would 4 more)"));
  EXPECT_THAT(drain("desk"), HasSubstr("its source \"split\""));
  submit({.id = "later", .frame = frame_in(60s), .routes = {route("unused", "cam1")}});
  EXPECT_THAT(drain("spare"), HasSubstr("\"unused\""));
  cancel("later");
  EXPECT_EQ(drain("spare"), "");
  EXPECT_THAT(submit({.id = "now", .routes = {route("unused", "cam1")}})->routes.at(0).reason,
              HasSubstr("is drained"));
}

TEST_F(Draining, ADrainedNodeMustNotBeStoppedOnceATakeIsForcedOntoIt) {
  EXPECT_EQ(drain("spare"), "");
  submit({.id = "forced", .force = true, .routes = {route("unused", "cam1")}});
  run(1s);
  EXPECT_THAT(objection("spare", follower()), HasSubstr("\"unused\" would lose its output"));
}

// Only blue leads from "in" to "spare", and nothing plays there yet.
TEST(DrainRace, ATakeAndADrainOfWhatItNeedsNeverBothSucceed) {
  struct Race : Draining {
    void TestBody() override {}
    bool take_wins(const std::string& name, Nanos lead) {
      SetUp();
      inject({.kind = FaultKind::link_cut, .targets = {process("in")}, .peers = {process("red1")}});
      inject({.kind = FaultKind::link_cut, .targets = {process("spare")}, .peers = {process("red2")}});
      run(1s);
      Answer drained;
      Answer taken;
      const auto send = [&](Nanos after, const SalvoRequest& request, Answer& answer) {
        sim.at(sim.now() + after, [&, request] {
          on(follower(), [&, request](LocalTime now) {
            registry(follower()).submit(now, request, [&](Answer got) { answer = std::move(got); });
          });
        });
      };
      send(30ms, judged(name), drained);
      send(30ms - lead, {.id = "take", .routes = {route("unused", "cam1")}}, taken);
      run(2s);
      const bool won = taken->outcome == Outcome::accepted;
      EXPECT_NE(won, drained->outcome == Outcome::accepted) << name << " " << lead.count();
      EXPECT_THAT(drained->reason, HasSubstr(won ? "\"unused\" would lose its output" : ""));
      return won;
    }
  };
  for (const std::string name : {"spare", "blue"}) {
    std::set<bool> outcomes;
    for (const Nanos lead : {20ms, 0ms, -3ms, -6ms, -9ms, -12ms, -15ms, -18ms})
      outcomes.insert(Race().take_wins(name, lead));
    EXPECT_EQ(outcomes.size(), 2);
  }
}

}  // namespace
}  // namespace fabric::test
