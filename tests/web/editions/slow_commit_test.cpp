// What is planned while an entry waits in the log for seconds.
#include "control/catalog.h"
#include "control/codec.h"
#include "registry/planning/context.h"
#include "registry/state/state.h"
#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

class SlowCommit : public Apply {
 protected:
  // They go on answering heartbeats, so the leader keeps its place.
  void stall_followers_disks() {
    std::vector<ProcessId> followers = plant.replicas;
    std::erase(followers, leader());
    sim.inject({.kind = FaultKind::disk_slow,
                .start = sim.now(),
                .end = sim.now() + 200ms,
                .targets = followers,
                .amount = 6500ms});
  }

  json::value take_later(const char* destination, const char* source) {
    const json::object route{{"destination", destination}, {"source", source}};
    const json::object salvo{{"id", std::string("to ") + destination},
                             {"frame", frame_in(6s).value},
                             {"routes", json::array{route}}};
    await(send(leader(), "POST", "/api/v1/salvos", salvo));
    run(2s);
    return await(send(leader(), "POST", "/api/v1/salvos", salvo));
  }
};

TEST_F(SlowCommit, ALockStillStopsTheTakesBehindIt) {
  stall_followers_disks();
  send(leader(), "POST", "/api/v1/locks",
       json::object{{"id", "lock"}, {"destinations", json::array{"mon1"}}, {"reason", "on air"}});
  run(3s);
  EXPECT_THAT(serialize(take_later("mon1", "cam2")), HasSubstr("locked by"));
  run(6s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
}

TEST_F(SlowCommit, NoTakeNamesASourceThatItRemoves) {
  stall_followers_disks();
  order(leader(), {kFewerCameras});
  run(3s);
  EXPECT_EQ(take_later("mon1", "cam4").at("outcome"), "rejected");
  EXPECT_EQ(verdict(await(take(follower(), "mon1", "cam2"))), "\"accepted\"");
  run(1s);
  EXPECT_EQ(shown("mon1"), "live \"cam2\"");
}

TEST_F(SlowCommit, NoTakeNamesADestinationThatItRemoves) {
  stall_followers_disks();
  order(leader(), {kFewerMonitors}, {{"force", true}});
  run(3s);
  const json::value answer = take_later("mon1", "cam4");
  EXPECT_EQ(answer.at("outcome"), "rejected");
  EXPECT_THAT(serialize(answer),
              HasSubstr("unknown destination"));  // and not void, as it is if it was planned
  EXPECT_EQ(get("/api/v1/plant").at("edition"), 1);
}

// The link to "out2" has room for the programme and one more camera.
TEST_F(SlowCommit, ItsRoutesKeepTheirCapacity) {
  stall_followers_disks();
  submit(leader(), {.id = "first", .frame = frame_in(12s), .routes = {route("far1", "cam2")}});
  run(2s);
  EXPECT_THAT(serialize(take_later("far3", "cam4")), HasSubstr("lacks capacity"));
}

// As 0.5.0 could store it.
TEST_F(SlowCommit, AStoredTakeOfARemovedSourceFailsAndItsNodePlays) {
  const RouteRequest wanted = route("mon1", "cam4");
  ASSERT_EQ(apply({kFewerCameras}), "\"accepted\"");
  pb::Entry entry;
  entry.set_format(registry::kStoredFormat);
  encode({.id = "impossible",
          .outcome = Outcome::accepted,
          .frame = frame_in(1s),
          .routes = {{.destination = wanted.destination, .frame = frame_in(1s)}}},
         *entry.mutable_salvo()->mutable_result());
  append_flows(*entry.mutable_salvo()->mutable_flows(), wanted.flows);
  on(leader(), [&](LocalTime now) { registry(leader()).log().propose(now, entry.SerializeAsString()); });
  run(100ms);
  for (ProcessId id = 0; id < plant.processes.size(); ++id) sim.kill(id, false);
  start(6s);
  EXPECT_EQ(lookup("impossible")->routes.at(0).state, TakeState::failed);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(shown("mon2"), "live \"cam1\"");
}

TEST_F(SlowCommit, AChangeThatOthersOvertakeWhileItIsJudgedAgainIsRefused) {
  const ProcessId via = leader();
  ASSERT_EQ(apply({kMoreMonitors}), "\"accepted\"");
  run(1s);
  ask::NewEdition overtaken;
  on(via, [&](LocalTime now) {
    overtaken.catalog = make_catalog(registry(via).wake(now).plant).SerializeAsString();
  });
  ASSERT_EQ(apply({{"mon{1..4}", "mon{0..9}"}}), "\"accepted\"");
  run(1s);
  std::optional<registry::Verdict> judged;
  on(via, [&](LocalTime now) {
    registry(via).wake(now).rejudge({.intent = overtaken},
                                    [&](auto verdict) { judged = std::move(verdict); });
  });
  run(1s);
  ASSERT_TRUE(judged);
  EXPECT_THAT(judged->objection, testing::HasSubstr("changed meanwhile"));
}

}  // namespace
}  // namespace fabric::test
