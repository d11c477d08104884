// The plant's time goes back, by an hour as a rule, as it meets an older part that has the right date.
#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <random>

#include "control/control.pb.h"
#include "tests/known_issue.h"
#include "tests/registry/core/rig.h"
#include "web/nmos_registry/registrar.h"

namespace fabric::test {
namespace {

constexpr std::string_view kFastHall = R"(
  house_rate = 50
  allow_faults = true
  formats.small = { width = 32, height = 18 }
  formats.mono = { channels = 1, encoding = "L16", packet_time = "1ms" }
  defaults.source = { video = "small", audio = "mono", node = "in" }
  defaults.destination = { video = "small", audio = "mono", link_offset = "40ms" }
  registry = [{ name = "reg{1..3}", clock.offset = "3600s" }]
  router = [{ name = "{core,border}" }, { name = "hub", clock.offset = "3600s" }]
  node = [{ name = "studio" }, { name = "{in,out1}", clock.offset = "3600s" }]
  link = [{ a = "hub", b = "{reg1,reg2,reg3,in,out1,border}" }, { a = "core", b = "{studio,border}" }]
  source = [{ name = "cam{1..4}" }, { name = "far", node = "studio" }, { name = "spare", node = "out1", spare = true }]
  destination = [{ name = "mon{1,2}", node = "out1", route = "cam1" }]
)";

class SetBack : public testing::Test, public Rig {
 protected:
  static constexpr std::array kFast{"reg1", "reg2", "reg3", "hub", "in", "out1"};

  explicit SetBack(std::chrono::seconds by = 1h)
      : Rig("", boost::replace_all_copy(std::string(kFastHall), "3600", std::to_string(by.count()))) {
    for (const char* name : {"core", "studio"}) sim.start(process(name));
    run(4s);
    for (const char* name : kFast) sim.start(process(name));
    run(8s);
  }

  void begin_to_go_back(const std::function<void()>& meanwhile = [] {}) {
    const std::uint64_t steps = counter(process("out1"), "clock_time_steps");
    sim.start(process("border"));
    for (int waited = 0; waited < 10'000 && counter(process("out1"), "clock_time_steps") == steps; ++waited) {
      meanwhile();
      run(1ms);
    }
  }

  void set_back() {
    begin_to_go_back();
    run(1s);
    tap = {};
    run(7s);
  }

  void go_back_unseen() {
    for (const ProcessId replica : plant.replicas) sim.kill(replica, false);
    run(1s);
    begin_to_go_back();
    for (const ProcessId replica : plant.replicas) sim.start(replica);
    run(3s);
  }

  void reboot_fast_without_the_node() {
    sim.kill(process("border"), true);
    for (const char* name : kFast) sim.kill(process(name), true);
    run(1s);
    for (const char* name : {"reg1", "reg2", "reg3", "hub", "in"}) sim.start(process(name));
    run(10s);
    const Answer fast = submit({.id = "lock", .routes = {route("mon2", "cam1")}, .intent = ask::Lock{}});
    ASSERT_GT(fast->asked, frame_start(frame_in(59min), plant.house_rate));
  }

  void expect_a_later_setting_to_keep_its_time(const std::function<void()>& meanwhile) {
    set_back();
    submit({.id = "ahead", .frame = frame_in(10min), .settings = {{"out1", "ahead", "new"}}});
    run(1s);
    const auto time = [&] { return agent(process("out1")).settings().at("ahead")->values(0).time(); };
    const std::int64_t before = time();
    meanwhile();
    run(3s);
    EXPECT_EQ(time(), before) << "its time has changed";
  }

  // So that its takes stay unsettled until the time has gone back.
  void cut_unheard(const std::string& source) {
    const std::string both = source + " " + source;
    tap = [node = process("out1")](ProcessId from, ProcessId, std::string_view) { return from != node; };
    for (int waited = 0; waited < 2000 && playing("mon1") != both; ++waited) run(1ms);
  }

  void take(const std::string& source) {
    ASSERT_EQ(submit({.id = source, .routes = {route("mon1", source)}})->outcome, Outcome::accepted);
  }

  void come_back_without_the_node() {
    cut_unheard("cam2");
    for (const char* name : kFast) sim.kill(process(name), true);
    tap = {};
    for (const char* name : {"border", "hub", "in"}) sim.start(process(name));
    run(4s);
    for (const ProcessId replica : plant.replicas) sim.start(replica);
    run(5s);
  }

  void lock_after_a_power_cut() {
    come_back_without_the_node();
    ASSERT_EQ(submit({.id = "lock", .routes = {route("mon1", "cam2")}, .intent = ask::Lock{}})->outcome,
              Outcome::accepted);
    sim.start(process("out1"));
    run(6s);
  }

  void start_replicas_on_copies() {
    for (const ProcessId replica : plant.replicas) sim.kill(replica, true);
    run(1s);
    for (const ProcessId replica : plant.replicas) {
      sim.disk(replica) = copies_.try_emplace(replica, sim.disk(replica)).first->second;
      sim.start(replica);
    }
    run(4s);
  }

  void recover(ProcessId replica) {
    on(replica, [=, this](LocalTime now) { registry(replica).start_epoch(now, nullptr, [](bool) {}); });
    run(4s);
  }

  void expect_a_lock_on_old_disks_to_stay() {
    tap = [node = process("out1")](ProcessId from, ProcessId to, std::string_view) {
      return from != node && to != node;
    };
    start_replicas_on_copies();
    const SalvoRequest lock{
        .id = "lock", .who = "ada", .routes = {route("mon1", "cam3")}, .intent = ask::Lock{"on air"}};
    ASSERT_EQ(submit(lock)->outcome, Outcome::accepted);
    tap = {};
    run(3s);
    recover(follower());
    EXPECT_THAT(submit({.id = "next", .routes = {route("mon1", "cam4")}})->routes.at(0).reason,
                testing::HasSubstr("locked by ada"))
        << "the lock is gone";
  }

  void expect_a_recovery_to_leave_a_cue(Nanos jump, Nanos wait) {
    const ProcessId survivor = follower();
    submit({.id = "cue", .frame = frame_in(jump + wait), .routes = {route("mon1", "cam2")}});
    run(300ms);
    sim.kill(survivor, false);
    run(wait + 1s);
    RouteRequest sound = route("mon1", "cam3");
    sound.flows[0] = kKeepFlow;
    submit(leader(), {.id = "sound", .routes = {sound}});
    run(1s);
    set_back();
    for (const ProcessId replica : plant.replicas) {
      if (replica != survivor) sim.kill(replica, true);
    }
    sim.start(survivor);
    run(4s);
    recover(survivor);
    ASSERT_EQ(playing("mon1"), "cam2 cam3");
    const Answer cue = ask<SalvoResult>(
        survivor, [&](LocalTime now, auto done) { registry(survivor).lookup(now, "cue", done); });
    EXPECT_EQ(cue->routes.at(0).state, TakeState::unknown) << "it is on air";
  }

  void expect_an_outage_on_record() {
    const auto recorded = [&] { return registry(leader()).annals().of(registry::Topic::blemish).end(); };
    const std::size_t before = recorded();
    sim.kill(process("in"), true);
    run(1s);
    sim.start(process("in"));
    run(8s);
    EXPECT_GT(recorded(), before) << "marked frames";
  }

  void expect_a_take_to_cut() {
    take("cam3");
    run(1s);
    EXPECT_EQ(playing("mon1"), "cam3 cam3");
    EXPECT_EQ(lookup("cam3")->routes[0].state, TakeState::cut);
  }

 private:
  std::map<ProcessId, log::MemoryStorage> copies_;  // as the disks were when they were first asked for
};

TEST_F(SetBack, ATakeCutsAtOnceThoughItsLeaderNamedOneBefore) {
  take("cam2");
  run(1s);
  const ProcessId before = leader();
  set_back();
  for (int tries = 0; leader() != before && tries < 2; ++tries) {
    const std::string name = plant.processes[leader()].name;
    submit({.id = name, .intent = ask::Drain{name, {1'000'000}}});
    run(1s);
  }
  ASSERT_EQ(leader(), before);
  expect_a_take_to_cut();
}

TEST_F(SetBack, ATakeThatHadJustCutIsRecordedAndHoldsNoneUp) {
  take("cam2");
  cut_unheard("cam2");
  set_back();
  EXPECT_EQ(lookup("cam2")->routes[0].state, TakeState::cut);
  expect_a_take_to_cut();
}

TEST_F(SetBack, TakesThatHadYetToCutDoSoInTheirOrder) {
  tap = [node = process("out1")](ProcessId, ProcessId to, std::string_view) { return to != node; };
  ASSERT_EQ(submit({.id = "both", .routes = {route("mon1", "cam4"), route("mon2", "cam4")}})->outcome,
            Outcome::accepted);
  take("cam2");
  ASSERT_EQ(playing("mon1"), "cam1 cam1");
  set_back();
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  EXPECT_EQ(playing("mon2"), "cam4 cam4");
  EXPECT_EQ(lookup("cam2")->routes[0].state, TakeState::cut);
  expect_a_take_to_cut();
}

TEST_F(SetBack, ATakeThatCutJustBeforeThePowerWentIsAiredAgain) {
  take("cam2");
  cut_unheard("cam2");
  for (const char* name : kFast) sim.kill(process(name), true);
  tap = {};
  sim.start(process("border"));
  for (const char* name : kFast) sim.start(process(name));
  run(10s);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  expect_a_take_to_cut();
}

TEST_F(SetBack, AScheduledTakeThatHadJustCutHoldsNoneUp) {
  submit({.id = "cue", .frame = frame_in(1h + 1s), .routes = {route("mon1", "cam2")}});
  cut_unheard("cam2");
  set_back();
  expect_a_take_to_cut();
}

TEST_F(SetBack, ATakeOfASpareInputThatHadYetToCutHoldsNoneUp) {
  tap = [node = process("out1")](ProcessId, ProcessId to, std::string_view) { return to != node; };
  ASSERT_EQ(submit({.id = "spare", .force = true, .routes = {route("mon1", "spare")}})->outcome,
            Outcome::accepted);
  set_back();
  expect_a_take_to_cut();
}

TEST_F(SetBack, APlanesLossesStillCount) {
  set_back();
  const ProcessId node = process("out1");
  const std::uint64_t before = counter(node, "packets_lost_red");
  sim.inject({.kind = FaultKind::link_impair,
              .start = sim.now(),
              .targets = {process("hub")},
              .peers = {node},
              .impairment = {.loss = 0.05}});
  run(3s);
  EXPECT_GT(counter(node, "packets_lost_red"), before);
}

TEST_F(SetBack, MarkedFramesAreRecordedBefore) { expect_an_outage_on_record(); }

TEST_F(SetBack, MarkedFramesAreRecordedAfterwardsToo) {
  expect_an_outage_on_record();
  set_back();
  expect_an_outage_on_record();
}

TEST_F(SetBack, SettingsThatWereInForceStaySoAndTheirVersionsGrow) {
  const auto last = [&](const std::string& key) {
    return *agent(process("out1")).settings().at(key)->values().rbegin();
  };
  submit({.id = "at once", .settings = {{"out1", "at once", "old"}}});
  submit({.id = "passed", .frame = frame_in(1h + 12s), .settings = {{"out1", "passed", "old"}}});
  submit({.id = "ahead", .frame = frame_in(2h), .settings = {{"out1", "ahead", "old"}}});
  run(13s);
  const std::int64_t version = version_of(last("at once"));
  const std::int64_t ahead = last("ahead").time();
  set_back();
  EXPECT_LT(last("at once").time(), version - Nanos{1h}.count() + Nanos{30s}.count());
  EXPECT_LT(last("passed").time(), version - Nanos{1h}.count() + Nanos{30s}.count());
  EXPECT_EQ(last("ahead").time(), ahead);
  EXPECT_EQ(version_of(last("at once")), version);

  submit({.id = "next", .settings = {{"out1", "at once", "new"}}});
  run(1s);
  EXPECT_EQ(last("at once").content(), "new");
  EXPECT_GT(version_of(last("at once")), version);
}

TEST_F(SetBack, AnUndoSkipsASpareThatHasSinceBeenGivenAnotherStream) {
  submit({.id = "first", .settings = {{"out1", setting_key::input("spare", "audio"), "one"}}});
  submit({.id = "spare", .force = true, .routes = {route("mon1", "spare")}});
  run(1s);
  take("cam2");
  run(1s);
  set_back();
  submit({.id = "other", .settings = {{"out1", setting_key::input("spare", "audio"), "two"}}});
  const Answer undo = submit({.id = "undo", .force = true, .intent = ask::Undo{"cam2"}});
  EXPECT_THAT(undo->routes.at(0).reason, testing::HasSubstr("another stream"));
}

TEST_F(SetBack, ADestinationsVersionGrowsWithEachCut) {
  const auto version = [&] { return agent(process("out1")).crosspoint(0).timeline().cut; };
  take("cam2");
  run(1s);
  set_back();
  expect_a_take_to_cut();
  const PlantTime before = version();
  take("cam4");  // its node is told of a settled cut only with the next take
  run(1s);
  EXPECT_GT(version(), before);
}

TEST_F(SetBack, ATimelyCancelIsConfirmed) {
  set_back();
  const SalvoRequest cue{.id = "cue", .frame = frame_in(10min), .routes = {route("mon1", "cam2")}};
  ASSERT_EQ(submit(cue)->outcome, Outcome::accepted);
  run(1s);
  const Answer answer = cancel("cue");
  EXPECT_EQ(answer->outcome, Outcome::accepted);
  EXPECT_EQ(answer->routes[0].state, TakeState::cancelled);
}

// Its replica dies, and it is repeated until the time goes back.
TEST_F(SetBack, AHintThatCameToNothingIsDropped) {
  const ProcessId via = follower();
  const ProcessId node = process("out1");
  std::string hint;
  tap = [&](ProcessId from, ProcessId to, std::string_view bytes) {
    pb::Control message;
    if (to == node && message.ParseFromString(std::string(bytes)) && message.has_hint()) hint = bytes;
    return from != via || to == node;
  };
  const SalvoRequest lost{.id = "lost", .routes = {route("mon1", "cam2")}};
  on(via, [&](LocalTime now) { registry(via).submit(now, lost, [](const Answer&) {}); });
  run(20ms);
  sim.kill(via, true);
  begin_to_go_back([&] { deliver(via, node, hint); });
  run(2s);
  EXPECT_EQ(counter(node, "hints_expired"), 1);
}

TEST_F(SetBack, ANodeStartsOnATakeThatCutJustBeforeThePowerWent) {
  take("cam2");
  cut_unheard("cam2");
  for (const char* name : kFast) sim.kill(process(name), true);
  tap = {};
  sim.start(process("border"));
  run(2s);
  for (const char* name : kFast) sim.start(process(name));
  for (int looks = 0; looks < 1000; ++looks) {
    run(10ms);
    ASSERT_NE(playing("mon1"), "cam1 cam1");
  }
  EXPECT_EQ(lookup("cam2")->routes[0].state, TakeState::cut);
  expect_a_take_to_cut();
}

TEST_F(SetBack, ASettingThatWasScheduledFarAheadStaysThoughNoReplicaSeesTheJump) {
  submit({.id = "passed", .frame = frame_in(1h + 12s), .settings = {{"out1", "passed", "new"}}});
  run(13s);
  go_back_unseen();
  const PlantTime time{Nanos{agent(process("out1")).settings().at("passed")->values(0).time()}};
  EXPECT_LT(time, frame_start(frame_in(0s), plant.house_rate)) << "it is still to come";
}

TEST_F(SetBack, ASettingThatIsScheduledAfterwardsKeepsItsTimeUnderTheNextLeader) {
  expect_a_later_setting_to_keep_its_time([&] { sim.kill(leader(), false); });
}

TEST_F(SetBack, ASettingThatOnlyTheRegistrysWrongDatePassedKeepsItsTime) {
  expect_a_later_setting_to_keep_its_time([&] {
    reboot_fast_without_the_node();
    for (const ProcessId replica : plant.replicas) sim.kill(replica, false);
    sim.start(process("border"));
    run(10s);
    for (const char* name : {"reg1", "reg2", "reg3", "out1"}) sim.start(process(name));
    run(3s);
  });
}

TEST_F(SetBack, SoItDoesIfTheLeaderSeesThatDatePutRight) {
  expect_a_later_setting_to_keep_its_time([&] {
    reboot_fast_without_the_node();
    sim.start(process("border"));
    run(10s);
    sim.start(process("out1"));
  });
}

TEST_F(SetBack, ALockLeavesATakeThatCutBeforeThePowerWent) {
  take("cam2");
  lock_after_a_power_cut();
  ASSERT_EQ(playing("mon1"), "cam2 cam2") << "it starts on the earlier source";
  EXPECT_EQ(lookup("cam2")->routes[0].state, TakeState::cut);
  submit({.id = "unlock", .routes = {route("mon1", "cam2")}, .intent = ask::Unlock{}});
  expect_a_take_to_cut();
}

TEST_F(SetBack, ALockLeavesSuchACueToo) {
  submit({.id = "cue", .frame = frame_in(1h + 1s), .routes = {route("mon1", "cam2")}});
  lock_after_a_power_cut();
  EXPECT_EQ(lookup("cue")->routes[0].state, TakeState::cut);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
}

// The parameters say whether the salvo is a cue, and whether it is cancelled, and not locked out.
class WholeSalvoSetBack : public SetBack, public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  void ask_for_it() {
    SalvoRequest request{.id = "both", .routes = {route("mon1", "cam2"), route("mon2", "cam2")}};
    request.require_all = true;
    if (std::get<0>(GetParam())) request.frame = frame_in(1h + 1s);
    ASSERT_EQ(submit(request)->outcome, Outcome::accepted);
  }

  void stop_it() {
    if (std::get<1>(GetParam())) return void(cancel("both"));
    submit({.id = "lock", .routes = {{plant.destination_ids.at("mon1")}}, .intent = ask::Lock{}});
  }

  void expect_a_start_on(const std::string& sources, TakeState state) {
    sim.start(process("out1"));
    for (int looks = 0; looks < 600; ++looks, run(10ms)) {
      for (const char* each : {"mon1", "mon2"}) ASSERT_THAT(playing(each), testing::AnyOf("", sources));
    }
    EXPECT_EQ(playing("mon1") + playing("mon2"), sources + sources);
    const Answer salvo = lookup("both");
    for (const RouteResult& each : salvo->routes) EXPECT_EQ(each.state, state);
  }
};

INSTANTIATE_TEST_SUITE_P(Kinds, WholeSalvoSetBack, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(WholeSalvoSetBack, StaysOnAirIfItHadCut) {
  ask_for_it();
  come_back_without_the_node();
  stop_it();
  expect_a_start_on("cam2 cam2", TakeState::cut);
}

TEST_P(WholeSalvoSetBack, IsStoppedIfItHadNot) {
  ask_for_it();
  sim.kill(process("out1"), true);
  sim.start(process("border"));
  run(8s);
  stop_it();
  expect_a_start_on("cam1 cam1", TakeState::cancelled);
}

TEST_F(SetBack, ACancelLeavesATakeThatCutBeforeThePowerWent) {
  take("cam2");
  come_back_without_the_node();
  EXPECT_EQ(cancel("cam2")->outcome, Outcome::unknown);
  sim.start(process("out1"));
  run(6s);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
}

TEST_F(SetBack, ACancelLeavesItThoughItsSalvoHadAThirdPartysTake) {
  int status = 0;
  for (const auto& [kind, id, parent] : {std::tuple(nmos::Kind::node, "node", ""),
                                         {nmos::Kind::device, "box", "node"},
                                         {nmos::Kind::receiver, "speaker", "box"}}) {
    nmos::stored::Change change;
    nmos::stored::Resource& resource = *change.mutable_put();
    resource.set_kind(static_cast<std::uint32_t>(kind));
    resource.set_id(id);
    resource.set_parent(parent);
    resource.set_essence("audio");
    resource.set_rtp(true);
    resource.add_hrefs("http://127.0.0.1/");
    static_cast<nmos::Registrar&>(annex(leader())).change(change, [&](const nmos::Verdict& verdict) {
      status = verdict.status;
    });
    run(500ms);
    ASSERT_EQ(status, 201);
  }
  const RouteRequest speaker{
      .refusal = "not the plant's own", .name = "speaker", .asked = R"({"source": null})"};
  const Answer both = submit({.id = "both", .routes = {route("mon1", "cam2"), speaker}});
  ASSERT_EQ(both->routes.at(1).state, TakeState::relayed) << both->routes.at(1).reason;
  cut_unheard("cam2");
  ASSERT_EQ(playing("mon1"), "cam2 cam2");
  come_back_without_the_node();
  EXPECT_EQ(cancel("both")->routes.at(1).state, TakeState::cancelled);
  sim.start(process("out1"));
  run(6s);
  EXPECT_EQ(playing("mon1"), "cam2 cam2") << "it starts on the earlier source";
}

TEST_F(SetBack, ALaterCueIsCancelledAtOnceIfItsNodeIsHeard) {
  submit({.id = "cue", .frame = frame_in(2h), .routes = {route("mon1", "cam2")}});
  set_back();
  EXPECT_EQ(cancel("cue")->routes[0].state, TakeState::cancelled);
}

TEST_F(SetBack, OldDisksAreNoticedAfterwards) {
  set_back();
  start_replicas_on_copies();
  expect_a_take_to_cut();
  start_replicas_on_copies();
  EXPECT_EQ(submit({.id = "next", .routes = {route("mon1", "cam4")}})->outcome, Outcome::rejected)
      << "the old disks go unnoticed";
}

TEST_F(SetBack, ALockThatIsTakenBeforeTheyAreNoticedOutlastsTheRecovery) {
  set_back();
  start_replicas_on_copies();
  expect_a_take_to_cut();
  expect_a_lock_on_old_disks_to_stay();
}

TEST_F(SetBack, KnownIssueSuchALockStaysIfOnlyTheLostHistoryHadTheLatestDate) {
  const KnownIssue issue("the lock is gone");
  set_back();
  start_replicas_on_copies();
  sim.kill(process("border"), true);
  for (const char* name : kFast) sim.kill(process(name), true);
  run(1s);
  for (const char* name : kFast) sim.start(process(name));
  run(10s);
  set_back();
  expect_a_take_to_cut();
  expect_a_lock_on_old_disks_to_stay();
}

TEST_F(SetBack, ARecoveryDoesNotCancelACueThatIsOnAir) { expect_a_recovery_to_leave_a_cue(1h, 1s); }

// By less than the cue had waited.
class HalfMinuteSetBack : public SetBack {
 protected:
  HalfMinuteSetBack() : SetBack(30s) {}
};

TEST_F(HalfMinuteSetBack, ARecoveryDoesNotCancelACueThatIsOnAir) {
  expect_a_recovery_to_leave_a_cue(30s, 35s);
}

TEST_F(HalfMinuteSetBack, ALockLeavesACueThatCutUnheard) {
  submit({.id = "cue", .frame = frame_in(30s + 35s), .routes = {route("mon1", "cam2")}});
  run(34s);
  lock_after_a_power_cut();
  ASSERT_NE(lookup("cue")->routes[0].state, TakeState::cancelled);
  EXPECT_EQ(playing("mon1"), "cam2 cam2") << "it starts on the earlier source";
}

class UnseenSetBack : public SetBack {
 protected:
  UnseenSetBack() : SetBack(9s) {}
};

TEST_F(UnseenSetBack, ACueThatWasAskedForLongBeforeBeatsNoLaterTake) {
  submit({.id = "cue", .frame = frame_in(9s + 12s), .routes = {route("mon1", "cam2")}});
  run(11500ms);
  go_back_unseen();
  expect_a_take_to_cut();
}

// By each of these numbers of seconds.
class SetBackBy : public SetBack, public testing::WithParamInterface<int> {
 protected:
  SetBackBy() : SetBack(1s * GetParam()) {}

  void cue(const std::string& id, const std::string& source, Nanos in) {
    ASSERT_EQ(submit({.id = id, .frame = frame_in(1s * GetParam() + in), .routes = {route("mon1", source)}})
                  ->outcome,
              Outcome::accepted);
  }
  void expect_a_start_on_the_cue(TakeState state = TakeState::resumed) {
    for (int waited = 0; waited < 1000 && playing("mon1").empty(); ++waited) run(10ms);
    ASSERT_EQ(playing("mon1"), "cam2 cam2");
    run(1s);
    EXPECT_EQ(lookup("cue")->routes[0].state, state);
    expect_a_take_to_cut();
  }
  // It stays in touch, but hears of no take.
  void withhold_pushes() {
    tap = [](ProcessId, ProcessId, std::string_view bytes) {
      pb::Control message;
      return !message.ParseFromString(std::string(bytes)) || !message.has_push();
    };
  }
  void go_back_and_heal() {
    begin_to_go_back();
    tap = {};
    run(3s);
  }
};

INSTANTIATE_TEST_SUITE_P(Seconds, SetBackBy, testing::Values(8, 12, 3600), testing::PrintToStringParamName());

TEST_P(SetBackBy, ATakeThatALockMeetsIsStoppedAndHoldsNoneUp) {
  withhold_pushes();
  int takes = 0;
  begin_to_go_back([&] {
    if (++takes % 200 == 0) submit({.id = std::to_string(takes), .routes = {route("mon1", "cam2")}});
  });
  run(300ms);
  tap = {};
  submit({.id = "lock", .routes = {route("mon1", "cam1")}, .intent = ask::Lock{}});
  run(2s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  submit({.id = "unlock", .routes = {route("mon1", "cam1")}, .intent = ask::Unlock{}});
  expect_a_take_to_cut();
  run(12s);
  EXPECT_EQ(playing("mon1"), "cam3 cam3");
}

TEST_F(SetBack, ALockStopsATakeThatItsDeadNodeNeverAired) {
  take("cam2");
  sim.kill(process("out1"), true);
  sim.start(process("border"));
  run(8s);
  submit({.id = "lock", .routes = {route("mon1", "cam1")}, .intent = ask::Lock{}});
  sim.start(process("out1"));
  for (int looks = 0; looks < 500; ++looks, run(10ms)) ASSERT_NE(playing("mon1"), "cam2 cam2");
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(lookup("cam2")->routes[0].state, TakeState::cancelled);
}

TEST_P(SetBackBy, TakesThatGoOnThroughTheJumpEndOnTheLast) {
  int takes = 0;
  const auto next = [&] {
    if (++takes % 20 != 0) return;
    const SalvoRequest request{.id = std::to_string(takes), .routes = {route("mon1", "cam2")}};
    on(process("reg1"),
       [=, this](LocalTime now) { registry(process("reg1")).submit(now, request, [](auto) {}); });
  };
  begin_to_go_back(next);
  for (int waited = 0; waited < 2000; ++waited, run(1ms)) next();
  expect_a_take_to_cut();
  run(12s);
  EXPECT_EQ(playing("mon1"), "cam3 cam3");
}

TEST_P(SetBackBy, ACueThatIsMissingFailsAndHoldsNoneUp) {
  cue("missing", "cam4", 500ms);
  RouteRequest sound = route("mon1", "cam2");
  sound.flows[0] = kKeepFlow;
  submit({.id = "sound", .frame = frame_in(1s * GetParam() + 600ms), .routes = {sound}});
  Fault loss{.kind = FaultKind::essence_loss, .start = sim.now(), .targets = {process("in")}};
  loss.flows = route("mon1", "cam4").flows;
  sim.inject(loss);
  tap = [node = process("out1")](ProcessId from, ProcessId, std::string_view) { return from != node; };
  run(1s);
  ASSERT_EQ(playing("mon1"), "cam1 cam2");
  go_back_and_heal();
  run(3s);
  EXPECT_EQ(lookup("missing")->routes[0].state, TakeState::failed);
  EXPECT_THAT(lookup("missing")->routes[0].reason, testing::HasSubstr("absent"));
  EXPECT_EQ(lookup("sound")->routes[0].state, TakeState::cut);
  EXPECT_EQ(counter(process("out1"), "takes_fired"), 1);
  expect_a_take_to_cut();
}

TEST_P(SetBackBy, ACueThatHadJustCutDoesNotBeatATakeThatFollowsTheJump) {
  cue("cue", "cam2", 500ms);
  cut_unheard("cam2");
  begin_to_go_back();
  tap = {};
  for (int tries = 0; tries < 1000; ++tries) {
    if (submit({.id = std::to_string(tries), .routes = {route("mon1", "cam3")}})->outcome ==
        Outcome::accepted)
      break;
  }
  run(2s);
  EXPECT_EQ(playing("mon1"), "cam3 cam3");
}

TEST_P(SetBackBy, ATakeThatItsNodeRestartedPastCanBeCancelled) {
  cue("first", "cam2", 500ms);
  cue("second", "cam4", 600ms);
  sim.kill(process("out1"), true);
  run(1s);
  sim.start(process("out1"));
  tap = [&](ProcessId from, ProcessId, std::string_view) {
    return from != process("out1") || playing("mon1").empty();
  };
  while (playing("mon1").empty()) run(10ms);
  begin_to_go_back();
  run(300ms);
  cancel("first");
  tap = {};
  run(3s);
  EXPECT_EQ(playing("mon1"), "cam4 cam4");
  EXPECT_EQ(lookup("first")->routes[0].state, TakeState::lost);
}

TEST_P(SetBackBy, ACueThatCutWhileTheReplicasWereDownHoldsNoneUp) {
  cue("cue", "cam2", 500ms);
  run(100ms);
  go_back_unseen();
  expect_a_take_to_cut();
  EXPECT_EQ(lookup("cue")->routes[0].state, TakeState::cut);
}

TEST_P(SetBackBy, ANodeStartsOnACueThatItCutJustBeforeThePowerWent) {
  cue("cue", "cam2", 15s);
  run(14s);
  cut_unheard("cam2");
  for (const char* name : kFast) sim.kill(process(name), true);
  tap = {};
  sim.start(process("border"));
  run(2s);
  for (const char* name : kFast) sim.start(process(name));
  expect_a_start_on_the_cue(TakeState::cut);
}

// The jump is longer than the cue had waited.
class LongSetBack : public SetBackBy {
 protected:
  void expect_a_start_on_the_cue_that_came_due(bool restarts_replicas = false) {
    cue("cue", "cam2", 15s);
    cue("later", "cam4", 60s);
    sim.kill(process("out1"), true);
    for (const ProcessId replica : plant.replicas) {
      if (!restarts_replicas) break;
      sim.kill(replica, false);
      sim.start(replica);
    }
    run(15500ms);
    const std::uint64_t steps = counter(process("in"), "clock_time_steps");
    sim.start(process("border"));
    for (int waited = 0; waited < 1000 && counter(process("in"), "clock_time_steps") == steps; ++waited)
      run(10ms);
    run(1s);
    sim.start(process("out1"));
    expect_a_start_on_the_cue();
    EXPECT_EQ(lookup("later")->routes[0].state, TakeState::accepted);
  }
};
class ShortSetBack : public LongSetBack {};

INSTANTIATE_TEST_SUITE_P(Seconds, LongSetBack, testing::Values(40, 3600), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seconds, ShortSetBack, testing::Values(8, 12), testing::PrintToStringParamName());

TEST_P(LongSetBack, ANodeStartsOnACueThatCameDueWhileItWasDownButNotOnALaterOne) {
  expect_a_start_on_the_cue_that_came_due();
}

TEST_P(ShortSetBack, SoItDoesIfTheCueHadWaitedLongerThanTheJump) {
  expect_a_start_on_the_cue_that_came_due();
}

TEST_P(ShortSetBack, AndIfTheReplicasRestartedMeanwhile) { expect_a_start_on_the_cue_that_came_due(true); }

TEST_P(SetBackBy, ATakeThatADeadNodeMissedStaysBehindTheCueBeforeIt) {
  withhold_pushes();
  cue("cue", "cam2", 15s);
  for (const ProcessId replica : plant.replicas) {
    sim.kill(replica, false);
    sim.start(replica);
  }
  run(15'200ms);
  take("cam3");
  sim.kill(process("out1"), true);
  tap = {};
  const std::uint64_t steps = counter(process("in"), "clock_time_steps");
  sim.start(process("border"));
  for (int waited = 0; waited < 1000 && counter(process("in"), "clock_time_steps") == steps; ++waited)
    run(10ms);
  sim.start(process("out1"));
  run(4s);
  EXPECT_EQ(playing("mon1"), "cam3 cam3");
  run(12s);
  EXPECT_EQ(playing("mon1"), "cam3 cam3");
}

TEST_F(SetBack, ACueThatOnlyTheRegistrysWrongDatePassedKeepsItsTime) {
  set_back();
  ASSERT_EQ(submit({.id = "cue", .frame = frame_in(30min), .routes = {route("mon1", "cam2")}})->outcome,
            Outcome::accepted);
  reboot_fast_without_the_node();
  sim.start(process("border"));
  run(10s);
  sim.start(process("out1"));
  run(5s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(lookup("cue")->routes[0].state, TakeState::accepted);
}

// The judge keeps true time, so the seeded search cannot tell this story. The parameter is a seed.
class SetBackAmid : public SetBack, public testing::WithParamInterface<int> {
 protected:
  static std::chrono::seconds jump() { return std::array{6s, 12s, 40s, 3600s}[GetParam() % 4]; }

  SetBackAmid() : SetBack(jump()), random_(GetParam()) {}

  void now_and_then_ask(Nanos ahead) {
    if (below(150) != 0) return;
    const std::string camera = "cam" + std::to_string(1 + below(4));
    SalvoRequest request{.id = std::to_string(++ids_),
                         .routes = {route(below(2) == 0 ? "mon1" : "mon2", camera)}};
    const int kind = below(10);
    if (kind == 0) request.intent = ask::Lock{};
    if (kind == 1 || kind == 2) request.intent = ask::Unlock{};
    if (kind == 3) request.routes = {route("mon1", camera), route("mon2", camera)};
    if (kind == 4) request.routes[0].flows[below(2)] = kKeepFlow;
    if (kind > 2 && below(3) == 0) request.frame = frame_in(ahead + 1ms * below(300));
    if (kind == 5) {
      Fault loss{.kind = FaultKind::essence_loss, .start = sim.now(), .end = sim.now() + 1ms * below(900)};
      loss.targets = {process("in")};
      loss.flows = request.routes[0].flows;
      sim.inject(loss);
    }
    on(process("reg1"), [=, this, last = std::to_string(ids_ - 1)](LocalTime now) {
      Registry& asked = registry(process("reg1"));
      kind == 6 ? asked.cancel(now, last, "", [](auto) {}) : asked.submit(now, request, [](auto) {});
    });
  }

 private:
  int below(int limit) { return static_cast<int>(random_() % limit); }

  std::mt19937 random_;
  int ids_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, SetBackAmid, testing::Range(0, 24));

TEST_P(SetBackAmid, RequestsOfEveryKindLeaveNothingInTheWayOfTheNextTake) {
  begin_to_go_back([&] { now_and_then_ask(jump()); });
  for (int waited = 0; waited < 1000; ++waited, run(1ms)) now_and_then_ask(0s);
  run(1500ms);
  const std::vector both{route("mon1", "cam3"), route("mon2", "cam3")};
  ASSERT_EQ(submit({.id = "unlock", .routes = both, .intent = ask::Unlock{}})->outcome, Outcome::accepted);
  ASSERT_EQ(submit({.id = "last", .require_all = true, .routes = both})->outcome, Outcome::accepted);
  run(500ms);
  EXPECT_EQ(playing("mon1") + " " + playing("mon2"), "cam3 cam3 cam3 cam3");
  run(2s);
  EXPECT_EQ(playing("mon1") + " " + playing("mon2"), "cam3 cam3 cam3 cam3");
}

}  // namespace
}  // namespace fabric::test
