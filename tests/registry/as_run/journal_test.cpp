// What the as-run log has of a node that restarted before any replica had stored what it aired.
#include "node/agent/journal_file.h"
#include "tests/registry/as_run/kept_log.h"

namespace fabric::lab {
namespace {

using testing::ElementsAre;

class NodesJournal : public KeptLog {
 protected:
  void restart_after(Nanos time) {
    kill("out");
    wait(time);
    start("out");
    wait(12s);
  }

  // Those before the node started again, on which every replica must agree.
  Lines before_its_start() {
    Lines found = all();
    for (const char* replica : kReplicas) EXPECT_EQ(all(replica), found);
    found.erase(std::ranges::find(found, "started cam1"), found.end());
    return found;
  }
};

TEST_F(NodesJournal, HasTheOutagesOfANodeThatWasCutOff) {
  cut_off("out", 12s);
  wait(3s);
  lose_signal(1s);
  lose_signal(200ms);
  restart_after(5s);
  EXPECT_THAT(before_its_start(),
              ElementsAre("unheard", "marked cam1", "clear cam1", "marked cam1", "clear cam1"));
}

TEST_F(NodesJournal, AndOneThatHadNotEnded) {
  cut_off("out", 8s);
  wait(3s);
  begin_loss("cam1", 0, 3s);
  wait(2s);
  restart_after(5s);
  EXPECT_THAT(before_its_start(), ElementsAre("unheard", "marked cam1"));
}

TEST_F(NodesJournal, KeepsThemThroughASecondRestart) {
  cut_off("out", 16s);
  wait(3s);
  lose_signal(1s);
  kill("out");
  start("out");
  wait(5s);
  restart_after(6s);
  EXPECT_THAT(before_its_start(), ElementsAre("unheard", "marked cam1", "clear cam1"));
}

TEST_F(NodesJournal, ThatOfAnotherPlantTellsNothing) {
  cut_off("out", 8s);
  wait(3s);
  lose_signal(1s);
  kill("out");
  pb::JournalEntry theirs = JournalFile::read(journal_of("out"));
  theirs.mutable_position()->mutable_era()->set_lineage(theirs.position().era().lineage() + 1);
  const auto replace = [&](std::string_view bytes, std::size_t) { return journal_of("out") = bytes, true; };
  JournalFile({.replace = replace}, {}).add(theirs, true);
  start("out");
  wait(12s);
  EXPECT_THAT(before_its_start(), ElementsAre("unheard"));
}

TEST_F(NodesJournal, TellsNothingTwice) {
  lose_signal(1s);
  restart_after(1s);
  EXPECT_THAT(before_its_start(), ElementsAre("marked cam1", "clear cam1", "unheard"));
}

}  // namespace
}  // namespace fabric::lab
