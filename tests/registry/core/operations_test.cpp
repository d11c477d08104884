#include "tests/registry/core/operations.h"

#include "registry/planning/intents.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

TEST_F(Operations, ALockStopsEveryoneOnEveryInterfaceAndOutlastsTheLeader) {
  ASSERT_EQ(submit(lock("ada", "mon1"))->outcome, Outcome::accepted);
  const ProcessId survivor = fail_over();
  for (const ProcessId via : {survivor, process("out1")}) {
    const Answer answer = submit(via, by("ada", {route("mon1", "cam2"), route("mon2", "cam2")}));
    EXPECT_EQ(answer->routes.at(0).reason, "locked by ada: on air");
    EXPECT_TRUE(answer->routes.at(0).locked);
  }
  run(200ms);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
}

TEST_F(Operations, OnlyItsOwnerLiftsALockUnlessAnOverrideIsRecorded) {
  submit(lock("ada", "mon1"));
  EXPECT_EQ(submit(lock("bob", "mon1"))->outcome, Outcome::rejected);
  EXPECT_EQ(submit(lock("bob", "mon1", Verb::unlock))->outcome, Outcome::rejected);
  SalvoRequest trial = overriding(by("bob", {route("mon1", "cam3")}));
  trial.dry_run = true;
  EXPECT_THAT(submit(trial)->routes.at(0).reason, HasSubstr("overrode"));

  EXPECT_EQ(submit(overriding(by("bob", {route("mon1", "cam2")})))->outcome, Outcome::accepted);
  EXPECT_EQ(submit(by("bob", {route("mon1", "cam3")}))->outcome, Outcome::rejected);
  EXPECT_EQ(submit(overriding(lock("bob", "mon1", Verb::unlock)))->outcome, Outcome::accepted);
  EXPECT_EQ(submit(by("bob", {route("mon1", "cam4")}))->outcome, Outcome::accepted);

  const auto now = status(leader());
  const registry::Overrides& overrides = now->contents().overrides;
  ASSERT_EQ(overrides.size(), 2);
  EXPECT_EQ(overrides[0]->who(), "bob at 127.0.0.1");
  EXPECT_EQ(overrides[1]->destination(), "mon1");
  EXPECT_EQ(overrides[1]->lock().owner(), "ada");
}

TEST_F(Operations, ALockCancelsScheduledTakesAndWholeSalvosThatRequireAll) {
  const SalvoRequest any = later(by("bob", {route("mon1", "cam2"), route("mon2", "cam2")}));
  SalvoRequest all = later(by("bob", {route("mon1", "cam3"), route("far1", "cam3")}));
  all.require_all = true;
  submit(any);
  submit(all);
  EXPECT_EQ(progress(any.id), Progress::waiting);
  std::map<std::string, bool> whole;
  const Answer answer = submit(lock("ada", "mon1"));
  for (const Stoppage& each : answer->stopped) whole[each.salvo] = each.whole;
  EXPECT_EQ(whole, (std::map<std::string, bool>{{any.id, false}, {all.id, true}}));
  run(3s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
  EXPECT_EQ(playing("far1"), "cam1 cam1");
  EXPECT_EQ(progress(any.id), Progress::cancelled);
  EXPECT_THAT(lookup(all.id)->routes.at(1).reason, HasSubstr("\"mon1\" was locked by ada"));
}

// Whichever way a scheduled take and a lock race, the lock's answer says what happens.
TEST_F(Operations, ATakeThatALockCannotStopIsNamedInItsAnswer) {
  std::set<bool> outcomes;
  for (int ms = 0; ms < 40; ms += 2) {
    const std::string before = playing("mon1");
    SalvoRequest take = by("bob", {route("mon1", before == "cam1 cam1" ? "cam2" : "cam1")});
    take.frame = frame_in(200ms);
    const PlantTime cut = submit(take)->time;
    sim.run_until(TrueTime{cut.time_since_epoch()} - ms * 1ms - 3ms);
    const TakeState said = submit(lock("ada", "mon1"))->stopped.at(0).state;
    run(500ms);
    outcomes.insert(playing("mon1") == before);
    EXPECT_EQ(said, playing("mon1") == before ? TakeState::cancelled : TakeState::cut) << ms;
    submit(lock("ada", "mon1", Verb::unlock));
  }
  EXPECT_EQ(outcomes.size(), 2);
}

// The leader finds that there is time, and its disk then holds the entry up.
TEST_F(Operations, ACancelOrALockThatIsHeldUpSaysWhetherTheTakeCut) {
  for (const bool locks : {false, true}) {
    std::set<bool> outcomes;
    for (Nanos stall = 20ms; stall < 70ms; stall += 3ms) {
      SCOPED_TRACE(testing::Message() << locks << " " << stall.count());
      SalvoRequest take = by("bob", {route("mon1", "cam2")});
      take.frame = frame_in(200ms);
      sim.run_until(TrueTime{submit(take)->time.time_since_epoch()} - 50ms);
      std::vector<std::tuple<ProcessId, ProcessId, std::string>> held;
      tap = [&, slow = leader()](ProcessId from, ProcessId to, std::string_view message) {
        if (from == slow) held.emplace_back(from, to, message);
        return from != slow;
      };
      sim.at(sim.now() + stall, [&] {
        tap = {};
        for (const auto& [from, to, message] : held) deliver(from, to, message);
      });
      const std::uint64_t before = counter(process("out1"), "takes_fired");
      const Answer answer = locks ? submit(lock("ada", "mon1")) : cancel(take.id);
      run(1s);
      const bool cut = counter(process("out1"), "takes_fired") > before;
      outcomes.insert(cut);
      EXPECT_EQ(answer->outcome, cut && !locks ? Outcome::rejected : Outcome::accepted);
      for (const Answer& each : {answer, lookup(answer->id), lookup(take.id)}) {
        EXPECT_EQ(each->verb == Verb::lock ? each->stopped.at(0).state : each->routes.at(0).state,
                  cut ? TakeState::reverted : TakeState::cancelled);
      }
      EXPECT_EQ(progress(take.id), cut ? Progress::reverted : Progress::cancelled);
      EXPECT_EQ(playing("mon1"), "cam1 cam1");
      submit(lock("ada", "mon1", Verb::unlock));
    }
    EXPECT_EQ(outcomes.size(), 2);
  }
}

TEST_F(Operations, ACancelSaysWhichNodesAreCutOffAndTheRecordWhatTheyDid) {
  const SalvoRequest take = later(by("bob", {route("mon1", "cam2"), route("far1", "cam2")}));
  submit(take);
  run(20ms);
  tap = [&](ProcessId from, ProcessId to, std::string_view) {
    return from != process("out2") && to != process("out2");
  };
  const Answer answer = cancel(take.id);
  EXPECT_EQ(answer->outcome, Outcome::accepted);
  EXPECT_EQ(answer->routes.at(0).state, TakeState::cancelled);
  EXPECT_EQ(answer->routes.at(1).state, TakeState::withdrawn);
  run(1500ms);
  EXPECT_EQ(cancel(take.id)->outcome, Outcome::unknown);
  EXPECT_EQ(playing("far1"), "cam2 cam2");

  const ProcessId old = leader();
  fail_over();
  sim.start(old);
  tap = {};
  run(3s);
  EXPECT_EQ(playing("far1"), "cam1 cam1");
  EXPECT_EQ(lookup(take.id)->routes.at(1).state, TakeState::reverted);
}

TEST_F(Operations, ANodeThatRestartsAfterTheFrameCannotConfirmACancel) {
  const SalvoRequest take = later(by("bob", {route("mon1", "cam2")}));
  submit(take);
  run(20ms);
  tap = [&](ProcessId, ProcessId to, std::string_view) { return to != process("out1"); };
  cancel(take.id);
  run(2s);
  ASSERT_EQ(playing("mon1"), "cam2 cam2");
  sim.kill(process("out1"), false);
  tap = {};
  sim.start(process("out1"));
  run(3s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(lookup(take.id)->routes.at(0).state, TakeState::lost);
  EXPECT_EQ(cancel(take.id)->refusal, Refusal::too_late);
}

TEST_F(Operations, ASalvoBehindALockInTheLogIsRejectedThoughTheLockIsNotYetApplied) {
  const ProcessId via = leader();
  on(via, [this, via, request = lock("ada", "mon1")](LocalTime now) {
    registry(via).submit(now, request, [](auto) {});
  });
  EXPECT_EQ(submit(via, by("bob", {route("mon1", "cam2")}))->routes.at(0).reason, "locked by ada: on air");
}

TEST_F(Operations, ATakeThatMissedAndWasOvertakenIsNeverSaidToHaveCut) {
  Fault loss{.kind = FaultKind::essence_loss, .start = sim.now(), .targets = {process("in")}};
  loss.flows = route("mon1", "cam2").flows;
  sim.inject(loss);
  run(60ms);  // so that the loss has reached the frames being output, and has not yet been reported
  const SalvoRequest first = by("ada", {route("mon1", "cam2")});
  ASSERT_EQ(submit(first)->outcome, Outcome::accepted);
  run(40ms);
  const SalvoRequest second = by("bob", {route("mon1", "cam3")});
  submit(second);
  for (int i = 0; i < 100; ++i, run(5ms)) ASSERT_NE(progress(first.id), Progress::cut) << i;
  EXPECT_EQ(progress(first.id), Progress::replaced);
  EXPECT_EQ(lookup(first.id)->routes.at(0).state, TakeState::replaced);
  EXPECT_EQ(progress(second.id), Progress::cut);
}

TEST_F(Operations, UndoSkipsWhatOthersChangedAndWorksAfterAFailover) {
  submit(by("ada", {route("mon1", "cam4")}));
  run(60ms);  // so that it plays
  const SalvoRequest mine = by("ada", {route("mon1", "cam2"), route("mon2", "cam2"), route("mon3", "cam2")});
  submit(mine);
  submit(by("bob", {route("mon2", "cam3")}));
  submit(lock("bob", "mon3"));
  run(500ms);
  EXPECT_EQ(progress(mine.id), Progress::cut);

  const ProcessId survivor = fail_over();
  SalvoRequest request = by("ada", {}, ask::Undo{});
  request.fingerprint = 7;
  const Answer answer = submit(survivor, request);
  EXPECT_EQ(answer->subject, mine.id);
  EXPECT_THAT(answer->routes.at(1).reason, HasSubstr("changed since by bob"));
  EXPECT_THAT(answer->routes.at(2).reason, HasSubstr("locked"));
  EXPECT_TRUE(submit(survivor, request)->resent);
  run(200ms);
  EXPECT_EQ(playing("mon1"), "cam4 cam4");
  EXPECT_EQ(playing("mon2"), "cam3 cam3");
  EXPECT_EQ(playing("mon3"), "cam2 cam2");
}

TEST_F(Operations, UndoIsOfOnesOwnSalvoAndOnlyOnceItHasFired) {
  EXPECT_THAT(undo("ada")->reason, HasSubstr("no salvo of ada"));
  const SalvoRequest mine = by("ada", {route("mon1", "cam2")});
  submit(mine);
  cancel(submit(later(by("ada", {route("mon3", "cam2")})))->id);
  EXPECT_THAT(undo("ada")->reason, HasSubstr("nothing to undo"));
  EXPECT_EQ(submit(by("ada", {}, ask::Undo{mine.id}))->subject, mine.id);
  EXPECT_THAT(submit(by("bob", {}, ask::Undo{mine.id}))->reason, HasSubstr("only its sender"));
  submit(later(by("ada", {route("mon2", "cam2")})));
  EXPECT_THAT(undo("ada")->routes.at(0).reason, HasSubstr("cancel the salvo instead"));
  run(200ms);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
}

TEST_F(Operations, ASavedSalvoIsNeverFiredOrReplacedFromAnOldReading) {
  const auto save = [&](std::optional<std::uint64_t> revision) {
    return submit(by("ada", {}, ask::Save{.name = "wall", .routes = "[]", .revision = revision}));
  };
  const auto fire = [&](std::uint64_t revision) {
    return submit(by("bob", {route("mon1", "cam2")}, ask::Fire{"wall", revision}));
  };
  EXPECT_THAT(fire(0)->reason, HasSubstr("no salvo is saved"));
  ASSERT_EQ(save(0)->outcome, Outcome::accepted);
  EXPECT_EQ(save(0)->outcome, Outcome::rejected);
  const std::uint64_t first = registry(follower()).library()->find("wall")->revision();
  ASSERT_EQ(save(first)->outcome, Outcome::accepted);
  EXPECT_THAT(fire(first)->reason, HasSubstr("since you read it"));
  EXPECT_EQ(fire(registry(follower()).library()->find("wall")->revision())->outcome, Outcome::accepted);
}

TEST_F(Operations, TheRoutesOfALargePlantCanBeSaved) {
  const std::string routes(5 << 20, ' ');
  ASSERT_EQ(submit(by("ada", {}, ask::Save{.name = "all", .routes = routes}))->outcome, Outcome::accepted);
  EXPECT_EQ(registry(fail_over()).library()->find("all")->routes().size(), routes.size());
}

TEST(Library, HasLimits) {
  registry::Library library;
  const auto put = [&](std::size_t name, std::size_t bytes) {
    pb::Saved saved;
    saved.set_name(std::to_string(name));
    saved.set_routes(std::string(bytes, ' '));
    return library.put(std::move(saved));
  };
  EXPECT_THAT(put(0, registry::kMaxSavedBytes + 1), HasSubstr("must fit"));
  for (std::size_t i = 0; i < registry::kMaxSavedSalvos; ++i) ASSERT_EQ(put(i, 0), "");
  EXPECT_THAT(put(registry::kMaxSavedSalvos, 0), HasSubstr("delete some"));
  for (std::size_t i = 0; i < 4; ++i) ASSERT_EQ(put(i, registry::kMaxSavedBytes), "");
  EXPECT_THAT(put(8, 1), HasSubstr("delete some"));
  library.erase("0");
  EXPECT_EQ(put(8, 1), "");
}

}  // namespace
}  // namespace fabric::test
