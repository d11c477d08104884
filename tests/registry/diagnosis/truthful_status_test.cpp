// Status must not say better than the truth, on a plant with two planes.
#include "control/version.h"
#include "tests/registry/diagnosis/two_planes.h"

namespace fabric::test {
namespace {

class TruthfulStatus : public TwoPlanes {
 protected:
  // A row refers to its snapshot.
  DestinationStatus row(const std::string& name, const std::string& via = "reg3") {
    snapshot_ = status(process(via));
    return snapshot_->destination(plant.destination_ids.at(name));
  }

  void lose_audio(const std::string& source, Nanos duration) {
    inject({.kind = FaultKind::essence_loss,
            .targets = {process("in")},
            .flows = {route("mon1", source).flows[1]}},
           duration);
  }

  void impair(const std::string& router, Impairment impairment, Nanos duration) {
    inject({.kind = FaultKind::link_impair,
            .targets = {process(router)},
            .peers = {process("out")},
            .impairment = impairment},
           duration);
  }

 private:
  std::shared_ptr<const StatusSnapshot> snapshot_;
};

TEST_F(TruthfulStatus, AnOutputThatKeepsLosingFramesIsDegradedUntilItStops) {
  for (int i = 0; i < 30; ++i) {
    lose_audio("cam1", 40ms);
    run(170ms);
    if (i < 5) continue;
    EXPECT_EQ(row("mon1").status, Liveness::degraded) << i;
    EXPECT_THAT(std::string(row("mon1").reason), testing::StartsWith("audio: "));
    EXPECT_EQ(row("mon2").status, Liveness::live);
  }
  run(500ms);
  EXPECT_GE(row("mon1").lost_frames, 60);  // 40 ms touch two frames or three
  EXPECT_LE(row("mon1").lost_frames, 90);
  run(4s);
  EXPECT_EQ(row("mon1").status, Liveness::live);
  EXPECT_EQ(row("mon1").lost_frames, 0);
}

TEST_F(TruthfulStatus, LongOutagesThatRecurAreDegradedInBetween) {
  for (int i = 0; i < 3; ++i) {
    lose_audio("cam1", 1s);
    run(950ms);
    EXPECT_EQ(row("mon1").status, Liveness::marked);
    run(3s);
    EXPECT_EQ(row("mon1").status, i == 0 ? Liveness::live : Liveness::degraded);
  }
}

TEST_F(TruthfulStatus, WhatTheSourceNeverSentIsNoPlanesLoss) {
  lose_audio("cam1", 300ms);
  run(1s);
  EXPECT_EQ(row("mon1").protection, Protection::both);
}

TEST_F(TruthfulStatus, APlaneThatWouldNotCarryTheRouteAloneIsNoProtection) {
  for (const Impairment& harm :
       {Impairment{.loss = 0.4}, Impairment{.loss = 0.02}, Impairment{.delay = 60ms}}) {
    impair("blue", harm, 4s);
    run(1s);
    for (int i = 0; i < 20; ++i) {
      EXPECT_EQ(row("mon1").status, Liveness::live);
      EXPECT_EQ(row("mon1").protection, Protection::single) << harm.loss << ", read " << i;
      run(110ms);
    }
    run(5s);
    EXPECT_EQ(row("mon1").protection, Protection::both);
  }
}

TEST_F(TruthfulStatus, TwoLossyPlanesThatPlayOnlyTogetherAreNoProtection) {
  for (const char* router : {"red1", "red2", "blue"}) impair(router, {.loss = 0.02}, 1h);
  run(3s);
  EXPECT_EQ(row("mon1").protection, Protection::none);
}

TEST_F(TruthfulStatus, PacketsThatOvertakeEachOtherAreNotLost) {
  impair("blue", {.reorder = 0.1}, 1h);
  run(3s);
  EXPECT_EQ(row("mon1").protection, Protection::both);
}

TEST_F(TruthfulStatus, AFailedTakeShowsUntilTheNextOrAnAcknowledgementThatOutlastsAPowerCut) {
  submit({.id = "half",
          .frame = frame_at(now() + 200ms, plant.house_rate),
          .routes = {route("mon1", "cam4"), route("mon2", "cam4"), route("mon3", "cam4"),
                     route("mixed", "cam1")}});
  lose_audio("cam4", 1500ms);
  run(20s);
  for (const char* name : {"mon1", "mon2", "mon3"}) EXPECT_EQ(row(name).status, Liveness::failed) << name;
  EXPECT_EQ(row("mixed").status, Liveness::live);

  submit({.id = "next", .routes = {route("mon1", "cam4")}});
  submit({.id = "seen",
          .routes = {{.destination = plant.destination_ids.at("mon2")}},
          .intent = ask::Acknowledge{}});
  run(1s);
  for (const ProcessId replica : plant.replicas) sim.kill(replica, true);
  for (const ProcessId replica : plant.replicas) sim.start(replica);
  run(5s);
  EXPECT_EQ(row("mon1").status, Liveness::live);
  EXPECT_EQ(row("mon2").status, Liveness::live);
  EXPECT_EQ(row("mon3").status, Liveness::failed);

  stop("out");
  run(3s);
  EXPECT_EQ(row("mon3").status, Liveness::stale);
}

TEST_F(TruthfulStatus, AnOutputWhoseNodeKeepsStallingIsDegraded) {
  for (int i = 0; i < 5; ++i) {
    sim.set_paused(process("out"), true);
    run(70ms);
    sim.set_paused(process("out"), false);
    run(400ms);
  }
  EXPECT_EQ(row("mon1").status, Liveness::degraded);
}

TEST_F(TruthfulStatus, LossIsStillMeasuredAfterTheClockHasBeenFarOut) {
  for (const Nanos step : {Nanos{1h}, Nanos{-1h}}) {
    inject({.kind = FaultKind::clock_step, .targets = {process("out")}, .amount = step}, 24h);
    run(6s);
  }
  EXPECT_EQ(row("mon1").protection, Protection::both);
  impair("blue", {.loss = 0.1}, 1h);
  run(1s);
  EXPECT_EQ(row("mon1").protection, Protection::single);
}

TEST_F(TruthfulStatus, OneLateWakeUpIsNoLossOfProtection) {
  for (int i = 0; i < 10; ++i) {
    impair("blue", {.delay = 60ms}, 20ms);
    for (int read = 0; read < 7; ++read) {
      run(100ms);
      EXPECT_EQ(row("mon1").protection, Protection::both);
    }
    run(10s);
  }
}

TEST_F(TruthfulStatus, LateWakeUpsThatWouldLeaveAPlaneDegradedAre) {
  for (int i = 0; i < 10; ++i) {
    impair("blue", {.delay = 60ms}, 20ms);
    run(700ms);
    EXPECT_TRUE(i < 3 || row("mon1").protection == Protection::single) << i;
  }
  run(4s);
  EXPECT_EQ(row("mon1").protection, Protection::both);
}

TEST_F(TruthfulStatus, AnInputLeftWithOneLegProtectsNoneOfItsDestinations) {
  StatusSnapshot::Contents contents = status(process("reg3"))->contents();
  contents.latest[process("in")].unprotected =
      std::make_shared<const std::vector<FlowId>>(1, route("mon1", "cam1").flows[1]);
  const StatusSnapshot seen(plant, std::move(contents));
  EXPECT_EQ(seen.destination(plant.destination_ids.at("mon1")).protection, Protection::single);
  EXPECT_EQ(seen.destination(plant.destination_ids.at("mon2")).protection, Protection::both);
}

TEST_F(TruthfulStatus, EachProcessHasItsVersion) {
  const auto seen = status(process("reg3"));
  for (ProcessId id = 0; id < plant.processes.size(); ++id)
    EXPECT_EQ(seen->process(id).version, program_version());
}

}  // namespace
}  // namespace fabric::test
