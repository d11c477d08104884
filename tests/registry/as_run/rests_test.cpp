// What the as-run log says of a time for which every replica was told to stop.
#include "registry/as_run/rests.h"

#include "tests/registry/as_run/kept_log.h"

namespace fabric::lab {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;

class RestedLog : public KeptLog {
 protected:
  void stop_registry() {
    for (const char* replica : kReplicas) stop_cleanly(replica);
  }
  void start_registry() {
    for (const char* replica : kReplicas) start(replica);
    wait(12s);
  }

  void stop_plant() {
    stop_registry();
    for (const char* node : {"in", "out", "aux"}) kill(node);
    wait(5s);
  }
  void start_plant() {
    for (const char* node : {"in", "out", "aux"}) start(node);
    start_registry();
  }
};

TEST_F(RestedLog, AStopOfTheWholePlantLeavesNoGap) {
  take("before", "cam2");
  stop_registry();
  for (const char* process : {"in", "out", "aux", "hub"}) kill(process);
  wait(1min);
  for (const char* process : {"in", "out", "aux", "hub"}) start(process);
  start_registry();
  const Lines whole = all();
  EXPECT_THAT(whole, testing::IsSupersetOf({"before cut cam2", "unheard", "started cam2"}));
  EXPECT_THAT(whole, Not(Contains("missing")));
  kill("reg3");
  lose_disk("reg3");
  start("reg3");
  wait(15s);
  for (const char* replica : kReplicas) EXPECT_EQ(all(replica), whole);
}

TEST_F(RestedLog, NodesThatPlayOnTellWhatHappenedMeanwhile) {
  stop_registry();
  wait(5s);
  lose_signal(1s);
  wait(10s);
  start_registry();
  for (const char* replica : kReplicas) EXPECT_THAT(all(replica), ElementsAre("marked cam1", "clear cam1"));
}

TEST_F(RestedLog, APeriodDeepInItHasTheOutageUnderWay) {
  begin_loss("cam1", 0, 150s);
  wait(2s);
  stop_registry();
  wait(68s);
  const auto second = world_.now().time_since_epoch() / 1s;
  wait(70s);
  start_registry();
  for (const char* replica : kReplicas) {
    EXPECT_THAT(lines(fmt::format("all=true&since={}:0&until={}:0", second, second + 3), replica),
                ElementsAre("marked cam1"));
  }
}

TEST_F(RestedLog, AReplicaThatLostItsFileCannotSayThatItDidNotServe) {
  stop_cleanly("reg3");
  wait(5s);
  lose_signal(1s);
  wait(6s);
  for (const char* replica : {"reg1", "reg2"}) stop_cleanly(replica);
  for (const char* node : {"in", "out", "aux"}) kill(node);
  for (const char* replica : {"reg1", "reg2"}) disks_.erase(id_of(replica));
  for (const char* node : {"in", "out", "aux"}) start(node);
  start_registry();
  for (const char* replica : {"reg2", "reg3"}) EXPECT_THAT(all(replica), Contains("missing"));
  stop_cleanly("reg2");
  start("reg2");
  wait(20s);
  for (const char* replica : {"reg2", "reg3"}) EXPECT_THAT(all(replica), Contains("missing"));
}

TEST_F(RestedLog, NorCanOneWhoseFileIsAnOldCopy) {
  const as_run::MemoryStorage old = disk("reg2");
  stop_cleanly("reg3");
  wait(5s);
  lose_signal(1s);
  wait(6s);
  for (const char* replica : {"reg1", "reg2"}) stop_cleanly(replica);
  for (const char* node : {"in", "out", "aux"}) kill(node);
  disks_.erase(id_of("reg1"));
  disk("reg2") = old;
  for (const char* node : {"in", "out", "aux"}) start(node);
  start_registry();
  for (const char* replica : {"reg2", "reg3"}) EXPECT_THAT(all(replica), Contains("missing"));
}

TEST_F(RestedLog, ARunOnALowDiskIsAGap) {
  stop_plant();
  is_low_ = true;
  start_plant();
  lose_signal(1s);
  stop_plant();
  is_low_ = false;
  start_plant();
  for (const char* replica : kReplicas) EXPECT_THAT(all(replica), Contains("missing"));
}

TEST_F(RestedLog, SoIsOneThatCouldWriteNothingAtAllThoughItsNodesKeptItsOutages) {
  stop_plant();
  for (const char* replica : kReplicas) disk(replica).set_full(true);
  start_plant();
  lose_signal(1s);
  stop_plant();
  for (const char* replica : kReplicas) disk(replica).set_full(false);
  start_plant();
  EXPECT_THAT(all(), testing::IsSupersetOf({"missing", "marked cam1", "clear cam1"}));
}

TEST_F(RestedLog, ItDoesNotCountTowardTheRetention) {
  take("before", "cam2");
  stop_registry();
  retention_ = 40s;
  wait(1min);
  start_registry();
  EXPECT_THAT(all(), ElementsAre("before cut cam2"));
}

TEST_F(RestedLog, ATimeInWhichOthersServedStaysAGapIfTheyLoseItsLines) {
  const as_run::MemoryStorage old = disk("reg1");
  stop_cleanly("reg3");
  wait(3s);
  lose_signal(1s);
  wait(10s);
  for (const char* replica : {"reg1", "reg2"}) {
    kill(replica);
    disk(replica) = old;
  }
  start_registry();
  for (const char* replica : kReplicas) EXPECT_THAT(all(replica), Contains("missing"));
}

TEST(Rests, OneThatEndedAtAWrongDateHidesNoLaterGap) {
  using as_run::Spans;
  const auto seconds = [](as_run::Second from, as_run::Second until) {
    return Spans(as_run::Span(from * kNanosPerSecond, until * kNanosPerSecond));
  };
  const Spans covered = seconds(1, 100) + seconds(200, 300) + seconds(400, 9000);
  EXPECT_EQ(as_run::with_rests(covered, seconds(100, 3800)), covered);
}

}  // namespace
}  // namespace fabric::lab
