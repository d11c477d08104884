#include "registry/diagnosis/why.h"

#include "tests/registry/diagnosis/two_planes.h"

namespace fabric::test {
namespace {

using diagnosis::Explanation;
using diagnosis::Finding;
using diagnosis::Happening;
using testing::Contains;
using testing::Field;
using testing::HasSubstr;

class Why : public TwoPlanes {
 protected:
  Explanation why(const std::string& name, std::optional<PlantTime> at = {}) {
    const ProcessId via = process("reg3");
    const auto snapshot = status(via);
    return diagnosis::explain(plant, *snapshot, registry(via).annals(), plant.destination_ids.at(name), at);
  }

  static auto tells(const std::string& text) { return Contains(Field(&Happening::text, HasSubstr(text))); }
};

TEST_F(Why, HasNothingToSayOfASoundOutput) {
  EXPECT_EQ(why("mon1").summary, "\"mon1\" is live");
  EXPECT_TRUE(why("mon1").findings.empty());
  EXPECT_EQ(why("mon1", now() - 1s).summary, "\"mon1\" was live");
  EXPECT_EQ(why("unused").findings.at(0).cause, "nothing is routed to it");
}

TEST_F(Why, NamesTheAbsentEssenceNowAndAfterwards) {
  inject({.kind = FaultKind::essence_loss,
          .targets = {process("in")},
          .flows = {route("mon1", "cam1").flows[1]}},
         3s);
  run(2s);
  const PlantTime during = now();
  const Explanation present = why("mon1");
  run(10s);
  submit({.id = "since", .routes = {route("mon1", "cam2")}});
  run(1s);
  for (const Explanation& each : {present, why("mon1", during)}) {
    EXPECT_EQ(each.status, Liveness::marked);
    ASSERT_EQ(each.findings.size(), 1);
    EXPECT_EQ(each.findings[0].level, "audio");
    EXPECT_THAT(each.findings[0].cause, HasSubstr("\"cam1\" is absent"));
    EXPECT_THAT(each.events, tells("went absent"));
  }
  EXPECT_EQ(why("mon1", during + 5s).status, Liveness::live);
  EXPECT_EQ(why("mon2", during).status, Liveness::live);
}

TEST_F(Why, RemembersMarkedFramesThatFellBetweenTwoReports) {
  for (int i = 0; i < 5; ++i) {
    const PlantTime at = now();
    inject({.kind = FaultKind::essence_loss,
            .targets = {process("in")},
            .flows = {route("mon1", "cam1").flows[1]}},
           10ms);
    run(3s + 40ms);
    EXPECT_EQ(why("mon1", at).status, Liveness::marked) << i;
    EXPECT_EQ(why("mon1", at).findings.at(0).level, "audio") << i;
  }
}

TEST_F(Why, BlamesARunThatBeginsWithACutOnTheNewSourceAndKnowsItBeforeItEnds) {
  inject({.kind = FaultKind::essence_loss,
          .targets = {process("in")},
          .flows = {route("mon1", "cam4").flows[1]}},
         6s);
  run(1s);
  const PlantTime before = now();
  run(300ms);
  submit({.id = "forced", .force = true, .routes = {route("mon1", "cam4")}});
  for (const Nanos wait : {3s, 6s}) {
    run(wait);
    const Explanation found = why("mon1", before);
    EXPECT_EQ(found.status, Liveness::marked);
    EXPECT_THAT(found.findings, Contains(Field(&Finding::cause, HasSubstr("\"cam4\" is absent"))));
  }
}

TEST_F(Why, RemembersARunFromWhileTheNodeCouldNotReport) {
  const PlantTime at = now() + 100ms;
  inject({.kind = FaultKind::partition, .targets = {process("out")}, .control_only = true}, 1700ms);
  inject({.kind = FaultKind::essence_loss,
          .targets = {process("in")},
          .flows = {route("mon1", "cam1").flows[1]}},
         200ms);
  run(1s);
  EXPECT_EQ(why("mon1", at).status, std::nullopt);
  run(3s);
  EXPECT_EQ(why("mon1", at).status, Liveness::marked);
}

TEST_F(Why, DoesNotCallADeadOrPausedNodeLive) {
  const auto expect_not_live = [&](PlantTime from, Nanos length) {
    run(5s);
    for (Nanos into = 100ms; into < length; into += 100ms)
      EXPECT_NE(why("mon1", from + into).status, Liveness::live) << into / 1ms << " of " << length / 1ms;
    EXPECT_EQ(why("mon1", now() - 1s).status, Liveness::live);
  };
  for (const Nanos length : {300ms, 1500ms, 4000ms}) {
    PlantTime from = now();
    sim.kill(process("out"), false);
    run(length);
    sim.start(process("out"));
    expect_not_live(from, length);

    from = now();
    sim.set_paused(process("out"), true);
    run(length);
    sim.set_paused(process("out"), false);
    expect_not_live(from, length - 100ms);
  }
}

TEST_F(Why, NamesTheHopThatCostsAPlaneAndThoseThatCostTheOutput) {
  inject({.kind = FaultKind::link_cut, .targets = {process("in")}, .peers = {process("blue")}});
  run(1s);
  const PlantTime one_plane = now();
  inject({.kind = FaultKind::link_cut,
          .targets = {process("out")},
          .peers = {process("red1"), process("red2")}});
  run(1s);
  EXPECT_EQ(why("mon1").status, Liveness::marked);
  EXPECT_THAT(why("mon1").findings, Contains(Field(&Finding::hop, HasSubstr("out - red"))));
  EXPECT_THAT(why("mon1").findings, Contains(Field(&Finding::hop, "in - blue")));

  const Explanation before = why("mon1", one_plane - 100ms);
  EXPECT_THAT(before.summary, HasSubstr("was live, but not protected"));
  ASSERT_EQ(before.findings.size(), 1);
  EXPECT_EQ(before.findings[0].hop, "in - blue");
  EXPECT_EQ(before.findings[0].level, "video, audio");
}

TEST_F(Why, NamesTheClockThatStepped) {
  const PlantTime at = now();
  inject({.kind = FaultKind::clock_step, .targets = {process("desk")}, .amount = 300us});
  run(4s);
  const Explanation then = why("mixed", at);
  EXPECT_EQ(then.status, Liveness::marked);
  EXPECT_EQ(then.findings.at(0).level, "audio");
  EXPECT_EQ(then.findings.at(0).clock, "desk");
}

TEST_F(Why, LeavesOutHarmlessChangesOfAClocksBound) {
  const auto snapshot = status(process("reg3"));
  registry::Annals annals = registry(process("reg3")).annals();
  auto& bounds = annals.events[static_cast<std::size_t>(registry::Topic::clock)] = {};
  bounds.push_back({now(), process("in"), 2'000, 3'100});
  bounds.push_back({now(), process("in"), 3'100, 12'000});
  bounds.push_back({now(), process("in"), 12'000, 4'200});
  const auto told = diagnosis::explain(plant, *snapshot, annals, plant.destination_ids.at("mon1"), {}).events;
  EXPECT_THAT(told, testing::AllOf(testing::Not(tells("3.1 us")), tells("12.0 us"), tells("4.2 us")));
}

TEST_F(Why, NamesADeadNodeAndWhoLockedItThoughTheLeaderHasChanged) {
  submit({.id = "l", .who = "ada at here", .routes = {{0}}, .intent = ask::Lock{"on air"}});
  stop(leader() == process("reg3") ? "reg1" : plant.processes[leader()].name);
  stop("out");
  run(4s);
  const Explanation now = why("mon1");
  EXPECT_EQ(now.status, Liveness::stale);
  EXPECT_EQ(now.findings.at(0).hop, "out");
  EXPECT_EQ(now.findings.at(1).cause, "it is locked by ada: on air");
  EXPECT_THAT(now.events, tells("locked by ada"));
}

TEST_F(Why, AdmitsWhatThisReplicaDidNotSee) {
  EXPECT_THAT(why("mon1", now() - 1h).summary, HasSubstr("does not go back"));
  EXPECT_THAT(why("mon1", now() + 1h).summary, HasSubstr("has not come"));
  inject({.kind = FaultKind::partition, .targets = {process("reg3")}}, 5s);
  run(8s);
  EXPECT_EQ(why("mon1", now() - 4s).status, std::nullopt);
  EXPECT_EQ(why("mon1").status, Liveness::live);
}

}  // namespace
}  // namespace fabric::test
