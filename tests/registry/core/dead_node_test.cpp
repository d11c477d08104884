// What a node starts on, after a take that came due while it was down has been stopped.
#include "control/hand_over_state.pb.h"
#include "tests/known_issue.h"
#include "tests/registry/core/life.h"

namespace fabric::test {
namespace {

class DeadNode : public Life {
 protected:
  void restart_replicas_in_turn() {
    for (const ProcessId replica : plant.replicas) {
      sim.kill(replica, false);
      sim.start(replica);
      run(2s);
    }
  }

  void expect_only(const std::string& sources, const std::vector<std::string>& destinations) {
    for (int looks = 0; looks < 400; ++looks) {
      run(10ms);
      for (const std::string& each : destinations) ASSERT_THAT(playing(each), testing::AnyOf("", sources));
    }
    for (const std::string& each : destinations) EXPECT_EQ(playing(each), sources);
  }

  void expect_it_to_start_on(const std::string& sources) {
    sim.start(process("out1"));
    expect_only(sources, {"mon1"});
  }

  void await_cut(const std::string& source) {
    const std::string both = source + " " + source;
    ASSERT_EQ(submit(by("ada", {route("mon1", source)}))->outcome, Outcome::accepted);
    for (int waited = 0; waited < 1000 && playing("mon1") != both; ++waited) run(1ms);
    ASSERT_EQ(playing("mon1"), both);
  }

  void lock_after_a_power_cut() {
    sim.kill(process("out1"), true);
    for (const ProcessId replica : plant.replicas) sim.kill(replica, true);
    for (const ProcessId replica : plant.replicas) sim.start(replica);
    run(3s);
    submit(lock("bob", "mon1"));
  }

  std::string miss_a_cue() {
    std::string cue = take("cam2", 1s);
    sim.kill(process("out1"), true);
    run(2s);
    restart_replicas_in_turn();
    return cue;
  }
};

TEST_F(DeadNode, ItsCueDoesNotAirThroughALockThoughEveryReplicaHasRestarted) {
  miss_a_cue();
  ASSERT_EQ(submit(lock("bob", "mon1"))->stopped.size(), 1);
  expect_it_to_start_on("cam1 cam1");
}

TEST_F(DeadNode, NorAfterACancel) {
  cancel(miss_a_cue());
  expect_it_to_start_on("cam1 cam1");
}

// It cannot be settled, so only the log's note of its cut tells it from one that missed.
TEST_F(DeadNode, ATakeThatCutBehindOneThatWasMissingStays) {
  lose("cam2", 600ms);
  SalvoRequest picture = by("ada", {route("mon1", "cam2")});
  picture.routes[0].flows[1] = kKeepFlow;
  SalvoRequest sound = by("ada", {route("mon1", "cam3")});
  sound.routes[0].flows[0] = kKeepFlow;
  ASSERT_EQ(submit(picture)->outcome, Outcome::accepted);
  ASSERT_EQ(submit(sound)->outcome, Outcome::accepted);
  run(400ms);
  ASSERT_EQ(playing("mon1"), "cam1 cam3");
  sim.kill(process("out1"), true);
  restart_replicas_in_turn();
  submit(lock("bob", "mon1"));
  expect_it_to_start_on("cam1 cam3");
}

// Only the node's own disk has the cut.
TEST_F(DeadNode, ATakeThatCutJustBeforeAPowerCutStays) {
  await_cut("cam2");
  lock_after_a_power_cut();
  expect_it_to_start_on("cam2 cam2");
}

TEST_F(DeadNode, ButNotOneThatCameDueDuringIt) {
  await_cut("cam3");
  take("cam2", 1s);
  lock_after_a_power_cut();
  expect_it_to_start_on("cam3 cam3");
}

TEST_F(DeadNode, TheSecondOfTwoQuickCutsStaysToo) {
  await_cut("cam3");
  await_cut("cam2");
  lock_after_a_power_cut();
  expect_it_to_start_on("cam2 cam2");
}

TEST_F(DeadNode, KnownIssueSoDoesOneWhoseSyncThePowerCutOvertakes) {
  const KnownIssue issue("Actual: \"cam3 cam3\"");
  await_cut("cam3");
  const std::string synced = sim.aired(process("out1"));
  await_cut("cam2");
  lock_after_a_power_cut();
  sim.aired(process("out1")) = synced;
  expect_it_to_start_on("cam2 cam2");
}

TEST_F(DeadNode, ItsCueOfAnAbsentSourceFails) {
  const std::string cue = take("cam2", 3s);
  lose("cam2", 60s);
  run(2s);
  sim.kill(process("out1"), true);
  run(3s);
  sim.start(process("out1"));
  run(6s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1") << "it starts on the absent source";
  EXPECT_EQ(state(cue), TakeState::failed);
}

TEST_F(DeadNode, ItsCueFailsTooIfTheReplicasStartWithIt) {
  take("cam2", 3s);
  lose("cam2", 60s);
  run(2s);
  sim.kill(process("out1"), true);
  for (const ProcessId replica : plant.replicas) sim.kill(replica, true);
  run(3s);
  for (const ProcessId replica : plant.replicas) sim.start(replica);
  sim.start(process("out1"));
  run(6s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1") << "it starts on the absent source";
}

TEST_F(DeadNode, ButItStandsIfTheEarlierSourceIsAbsentToo) {
  const std::string cue = take("cam2", 3s);
  run(2s);
  for (const char* node : {"out1", "in"}) sim.kill(process(node), true);
  run(3s);
  sim.start(process("out1"));
  run(5s);
  sim.start(process("in"));
  expect_only("cam2 cam2", {"mon1"});
  EXPECT_EQ(state(cue), TakeState::resumed);
}

TEST_F(DeadNode, ATakeThatHadCutStaysThoughItsSourceHasSinceGone) {
  await_cut("cam2");
  sim.kill(process("out1"), true);
  lose("cam2", 5s);
  run(3s);
  sim.start(process("out1"));
  for (int looks = 0; looks < 500; ++looks, run(10ms)) ASSERT_NE(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
}

// No replica hears of the cut, so only the node's note has it.
class UnheardCue : public DeadNode {
 protected:
  void air_it() {
    cue = take("cam2", 2s);
    submit({.id = "other", .frame = frame_in(6s), .routes = {route("mon2", "cam3")}});
    run(500ms);
    before_the_cut = sim.aired(process("out1"));
    tap = [this, node = process("out1")](ProcessId from, ProcessId to, std::string_view) {
      return (from != node && to != node) ||
             std::ranges::count(plant.replicas, from == node ? to : from) == 0;
    };
    run(2500ms);
    ASSERT_EQ(playing("mon1"), "cam2 cam2");
  }

  void hand_over() {
    const ProcessId node = process("out1");
    pb::HandOverState handed;
    on(node, [&](LocalTime now) { agent(node).write_hand_over(now, handed, 0); });
    run(1ms);
    sim.kill(node, false);
    sim.start(node);
    on(node, [&](LocalTime now) { agent(node).inherit(now, handed); });
    run(1ms);
  }

  void expect_it_to_outlast_its_source() {
    lose("cam2", 7s);
    run(3s);
    tap = nullptr;
    sim.start(process("out1"));
    run(7s);
    EXPECT_EQ(playing("mon1"), "cam2 cam2");
    EXPECT_NE(state(cue), TakeState::failed);
  }

  std::string cue;
  std::string before_the_cut;  // the journal
};

TEST_F(UnheardCue, OutlastsAHandOverAndACrashThoughItsSourceHasGone) {
  air_it();
  hand_over();
  run(5s);
  ASSERT_EQ(playing("mon2"), "cam3 cam3");
  sim.kill(process("out1"), true);
  expect_it_to_outlast_its_source();
}

TEST_F(UnheardCue, IsOnRecordWithItsFrameAfterACrash) {
  air_it();
  sim.kill(process("out1"), false);
  run(1s);
  tap = nullptr;
  expect_it_to_start_on("cam2 cam2");
  EXPECT_EQ(state(cue), TakeState::cut);
  EXPECT_EQ(lookup(cue)->routes.at(0).aired_from, lookup(cue)->routes.at(0).frame);
  EXPECT_THAT(as_run(cue), testing::ElementsAre("cam1>cam2", "cam1>cam2"));
}

TEST_F(UnheardCue, IsOnlyResumedIfTheJournalLacksIt) {
  air_it();
  sim.kill(process("out1"), true);
  sim.aired(process("out1")) = before_the_cut;
  tap = nullptr;
  expect_it_to_start_on("cam2 cam2");
  EXPECT_EQ(state(cue), TakeState::resumed);
}

TEST_F(UnheardCue, KnownIssueOneBeforeItIsOnRecordToo) {
  const KnownIssue issue("state(earlier)");
  const std::string earlier = take("cam3", 1s);
  air_it();
  sim.kill(process("out1"), false);
  tap = nullptr;
  expect_it_to_start_on("cam2 cam2");
  EXPECT_EQ(state(earlier), TakeState::cut);
}

TEST_F(UnheardCue, AndTheLossOfTheNote) {
  air_it();
  sim.kill(process("out1"), true);
  sim.aired(process("out1")).clear();
  expect_it_to_outlast_its_source();
}

TEST_F(UnheardCue, AndABadByteBeforeTheNote) {
  air_it();
  sim.kill(process("out1"), true);
  sim.aired(process("out1")).at(before_the_cut.size() + 10) ^= 1;
  expect_it_to_outlast_its_source();
}

// The journal is then just what a node would have left that died before the cue.
TEST_F(UnheardCue, AndAnOldCopyOfTheJournal) {
  air_it();
  sim.kill(process("out1"), true);
  sim.aired(process("out1")) = before_the_cut;
  expect_it_to_outlast_its_source();
}

TEST_F(UnheardCue, IsNotedOnceAFullDiskHasRoom) {
  air_it();
  bool has_room = false;
  int writes = 0;
  std::string disk;
  const auto replace = [&](std::string_view bytes, std::size_t /*room*/) {
    ++writes;
    if (has_room) disk = bytes;
    return has_room;
  };
  Journal journal;
  journal.open({.aside = [](const auto& work, const auto& done) { work(), done(); }, .replace = replace},
               plant);
  const DestinationId mon1 = plant.destination_ids.at("mon1");
  journal.note_cuts(plant.destinations[mon1], agent(process("out1")).crosspoint(mon1));
  for (Nanos time = 0s; time < 3s; time += 10ms) {
    has_room = time >= 1s;
    journal.poll(SteadyTime{} + time, [](auto&, auto&) { return false; });
  }
  const pb::JournalEntry kept = JournalFile::read(disk);
  ASSERT_EQ(kept.cuts_size(), 1);
  EXPECT_EQ(kept.cuts(0).marks_size(), 2) << "that it aired, and how it cut";
  EXPECT_LE(writes, 6);
}

TEST_F(UnheardCue, StaysInTheNoteThroughAHandOver) {
  air_it();
  hand_over();
  run(5s);
  ASSERT_EQ(playing("mon2"), "cam3 cam3");
  lock_after_a_power_cut();
  tap = nullptr;
  expect_it_to_start_on("cam2 cam2");
}

// The parameter is the cue's second destination.
class WholeCueInPowerCut : public DeadNode, public testing::WithParamInterface<std::string> {
 protected:
  std::string lose_power(bool after_the_cut) {
    SalvoRequest cue = by("ada", {route("mon1", "cam2"), route(GetParam(), "cam2")});
    cue.frame = frame_in(1s);
    cue.require_all = true;
    EXPECT_EQ(submit(cue)->outcome, Outcome::accepted);
    run(300ms);
    for (const ProcessId replica : plant.replicas) sim.kill(replica, true);
    if (after_the_cut) run(2s);
    for (const char* node : {"out1", "out2"}) sim.kill(process(node), true);
    run(2s);
    for (const ProcessId replica : plant.replicas) sim.start(replica);
    run(3s);
    return cue.id;
  }

  void expect_both_to_start_on(const std::string& sources) {
    run(1s);
    sim.start(process("out2"));
    if (GetParam() == "far1") expect_only(sources, {"far1"});
    sim.start(process("out1"));
    expect_only(sources, {"mon1", GetParam()});
  }
};

INSTANTIATE_TEST_SUITE_P(With, WholeCueInPowerCut, testing::Values("mon2", "far1"),
                         [](const auto& each) { return each.param; });

TEST_P(WholeCueInPowerCut, StaysOnAirThroughALock) {
  const std::string cue = lose_power(true);
  ASSERT_EQ(submit(lock("bob", "mon1"))->outcome, Outcome::accepted);
  expect_both_to_start_on("cam2 cam2");
  EXPECT_EQ(state(cue), TakeState::cut);
}

TEST_P(WholeCueInPowerCut, StaysOnAirThroughACancel) {
  cancel(lose_power(true));
  expect_both_to_start_on("cam2 cam2");
}

TEST_P(WholeCueInPowerCut, LeavesBothInDoubtWithinTheCommandLinesPatience) {
  const std::string cue = lose_power(true);
  TrueTime asked = sim.now();
  EXPECT_EQ(submit(lock("bob", "mon1"))->stopped.at(0).state, TakeState::closing);
  EXPECT_LT(sim.now() - asked, 1s);
  asked = sim.now();
  EXPECT_EQ(cancel(cue)->outcome, Outcome::unknown);
  EXPECT_LT(sim.now() - asked, 1s);
}

TEST_P(WholeCueInPowerCut, IsStoppedWholeIfItNeverAired) {
  const std::string cue = lose_power(false);
  ASSERT_EQ(submit(lock("bob", "mon1"))->outcome, Outcome::accepted);
  expect_both_to_start_on("cam1 cam1");
  EXPECT_FALSE(is_pending(state(cue, 0)));
  EXPECT_FALSE(is_pending(state(cue, 1)));
}

}  // namespace
}  // namespace fabric::test
