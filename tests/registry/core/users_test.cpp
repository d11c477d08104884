// Named users' limits, through a replica, a node and a panel's address.
#include <random>

#include "registry/planning/context.h"
#include "registry/state/enrolment.h"
#include "tests/registry/core/operations.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

pb::User limited_to(const std::string& sources, const std::string& destinations) {
  pb::User user;
  user.add_sources(sources);
  user.add_destinations(destinations);
  return user;
}

class Users : public Operations {
 protected:
  void SetUp() override {
    start();
    pb::User director;
    director.set_may_override(true);
    add_person("ada", director);
    add_person("sam", limited_to("cam[12]", "mon[2-4]"));
  }

  SalvoRequest enrolment(const std::string& name, const pb::User& changes) {
    return by("admin", {}, ask::Enrol{name, changes.SerializeAsString()});
  }
  void change(const std::string& name, const pb::User& changes) {
    const Answer answer = submit(enrolment(name, changes));
    ASSERT_EQ(answer->outcome, Outcome::accepted) << answer->reason;
  }
  void add_person(const std::string& name, pb::User user) {
    user.set_token_hash(hash_of_token(name));
    change(name, user);
  }
  Answer revoke(const std::string& name) { return submit(by("admin", {}, ask::Revoke{name})); }

  // With the token of the user that it names.
  static SalvoRequest own(SalvoRequest request) {
    request.caller.token_hash = hash_of_token(user_of(request.who));
    request.who += kOwnToken;
    return request;
  }
  SalvoRequest take_by(const std::string& user, const std::string& destination, const std::string& source) {
    return own(by(user, {route(destination, source)}));
  }
  Answer cancel_by(const std::string& user, const std::string& id) {
    const SalvoRequest request = own({.id = id, .who = user + " at 127.0.0.1"});
    return ask<SalvoResult>(
        follower(), [=, this](LocalTime now, auto done) { registry(follower()).cancel(now, request, done); });
  }
  bool accepts(const SalvoRequest& request) { return submit(request)->outcome == Outcome::accepted; }
  bool forbids(const SalvoRequest& request) { return is_forbidden(*submit(request)); }
  std::string after_a_while(const std::string& destination) {
    run(3s);
    return playing(destination);
  }
};

TEST_F(Users, OnlyRoutesWithinBothLimitsAreTakenWhicheverProcessIsAsked) {
  std::mt19937 random(1);
  const std::vector<ProcessId> ways{leader(), follower(), process("out1")};
  std::map<std::string, std::string> expected;
  for (int round = 0; round < 60; ++round) {
    const unsigned monitor = 1 + random() % 4;
    const unsigned camera = 1 + random() % 4;
    const std::string destination = "mon" + std::to_string(monitor);
    const std::string source = "cam" + std::to_string(camera);
    SalvoRequest request = take_by("sam", destination, source);
    request.dry_run = random() % 4 == 0;
    const Answer answer = submit(ways[random() % ways.size()], request);
    const bool allowed = monitor >= 2 && camera <= 2;
    ASSERT_EQ(answer->outcome == Outcome::accepted, allowed) << destination << ' ' << source;
    ASSERT_EQ(is_forbidden(*answer), !allowed);
    expected.emplace(destination, "cam1");
    if (allowed && !request.dry_run) expected[destination] = source;
    run(200ms);
  }
  for (const auto& [destination, source] : expected)
    EXPECT_EQ(playing(destination), fmt::format("{0} {0}", source));
}

TEST_F(Users, ABreakawayCannotHideASource) {
  SalvoRequest request = take_by("sam", "mon2", "cam2");
  request.routes[0].flows[1] = route("mon2", "cam3").flows[1];
  EXPECT_THAT(submit(request)->routes.at(0).reason, HasSubstr("sam may not take \"cam3\""));
}

TEST_F(Users, ARefusedRouteIsNotHinted) {
  int hinted = 0;
  tap = [&](ProcessId, ProcessId, std::string_view bytes) {
    pb::Control message;
    hinted += message.ParseFromString(std::string(bytes)) ? message.hint().destinations_size() : 0;
    return true;
  };
  EXPECT_TRUE(forbids(take_by("sam", "mon1", "cam2")));
  EXPECT_EQ(hinted, 0);
  EXPECT_TRUE(accepts(take_by("sam", "mon2", "cam2")));
  EXPECT_GT(hinted, 0);
  tap = nullptr;
}

TEST_F(Users, OverridingIsARightOfItsOwn) {
  ASSERT_TRUE(accepts(own(lock("ada", "mon2"))));
  EXPECT_TRUE(forbids(overriding(take_by("sam", "mon2", "cam2"))));
  EXPECT_TRUE(forbids(overriding(own(lock("sam", "mon2", Verb::unlock)))));
  EXPECT_TRUE(forbids(own(lock("sam", "mon1"))));
  EXPECT_EQ(after_a_while("mon2"), "cam1 cam1");
  ASSERT_TRUE(accepts(own(lock("sam", "mon3"))));
  EXPECT_TRUE(accepts(overriding(take_by("ada", "mon3", "cam4"))));
  EXPECT_EQ(counter(leader(), "requests_forbidden"), 3);
}

TEST_F(Users, UndoPutsBackNoSourceBeyondTheLimits) {
  ASSERT_TRUE(accepts(take_by("ada", "mon2", "cam4")));
  run(500ms);
  ASSERT_TRUE(accepts(take_by("sam", "mon2", "cam2")));
  run(500ms);
  EXPECT_TRUE(forbids(own(by("sam", {}, ask::Undo{}))));
  ASSERT_TRUE(accepts(take_by("sam", "mon3", "cam2")));
  run(500ms);
  EXPECT_TRUE(accepts(own(by("sam", {}, ask::Undo{}))));
  EXPECT_EQ(after_a_while("mon3"), "cam1 cam1");
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
}

TEST_F(Users, ACueBeyondTheLimitsIsStoppedByNeitherACancelNorALock) {
  SalvoRequest cue = later(own(by("ada", {route("mon1", "cam3"), route("mon2", "cam3")})));
  cue.require_all = true;
  // The lock comes while the cue's entry is still on its way.
  on(leader(), [&](LocalTime now) { registry(leader()).submit(now, cue, [](const auto&) {}); });
  EXPECT_TRUE(is_forbidden(*submit(leader(), own(lock("sam", "mon2")))));
  EXPECT_TRUE(is_forbidden(*cancel_by("sam", cue.id)));
  const SalvoRequest small = later(take_by("ada", "mon3", "cam3"));
  ASSERT_TRUE(accepts(small));
  EXPECT_EQ(cancel_by("sam", small.id)->outcome, Outcome::accepted);
  EXPECT_EQ(cancel_by("sam", "never sent")->outcome, Outcome::not_found);
  EXPECT_EQ(after_a_while("mon1"), "cam3 cam3");
  EXPECT_EQ(playing("mon3"), "cam1 cam1");
}

TEST_F(Users, NoSaveSlipsARouteIntoAnothersHands) {
  const auto save = [&](const std::string& user, const std::string& name, const std::string& destination) {
    return own(by(user, {route(destination, "cam2")}, ask::Save{.name = name, .routes = "[]", .count = 1}));
  };
  EXPECT_TRUE(accepts(save("ada", "show", "mon1")));
  EXPECT_TRUE(forbids(save("sam", "show", "mon2")));
  EXPECT_TRUE(forbids(own(by("sam", {}, ask::Erase{"show"}))));
  EXPECT_TRUE(accepts(save("sam", "mine", "mon2")));
  EXPECT_TRUE(forbids(save("sam", "mine", "mon1")));
  const std::uint64_t revision = registry(follower()).library()->find("show")->revision();
  EXPECT_TRUE(forbids(own(by("sam", {route("mon1", "cam2")}, ask::Fire{"show", revision}))));
  EXPECT_TRUE(accepts(own(by("sam", {}, ask::Erase{"mine"}))));
}

TEST_F(Users, OnlyAnAdminAtAReplicaChangesUsers) {
  EXPECT_TRUE(forbids(own(by("ada", {}, ask::Revoke{"sam"}))));
  EXPECT_NE(submit(process("out1"), by("thief", {}, ask::Revoke{"sam"}))->outcome, Outcome::accepted);
  EXPECT_TRUE(accepts(take_by("sam", "mon2", "cam2")));
}

TEST_F(Users, ARevocationStopsTheNextTakeAndEveryCueThoughTheLeaderThenDies) {
  SalvoRequest cue = take_by("sam", "mon2", "cam2");
  cue.frame = frame_in(4s);
  ASSERT_TRUE(accepts(cue));
  ASSERT_TRUE(accepts(later(take_by("ada", "mon1", "cam2"))));
  ASSERT_EQ(revoke("sam")->outcome, Outcome::accepted);
  const ProcessId survivor = fail_over();
  for (const ProcessId via : {survivor, process("out1")})
    EXPECT_THAT(submit(via, take_by("sam", "mon3", "cam2"))->reason, HasSubstr("has been revoked"));
  EXPECT_EQ(after_a_while("mon2"), "cam1 cam1");
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  EXPECT_TRUE(find_user(*agent(process("in")).contacts().users()->get(), "sam")->revoked());
}

TEST_F(Users, ATakeRightBehindARevocationIsRefused) {
  const SalvoRequest revocation = by("admin", {}, ask::Revoke{"sam"});
  on(leader(), [&](LocalTime now) { registry(leader()).submit(now, revocation, [](const auto&) {}); });
  EXPECT_TRUE(is_forbidden(*submit(leader(), take_by("sam", "mon2", "cam2"))));
}

TEST_F(Users, NarrowerLimitsCancelOnlyTheCuesBeyondThem) {
  ASSERT_TRUE(accepts(later(take_by("sam", "mon2", "cam2"))));
  ASSERT_TRUE(accepts(later(take_by("sam", "mon3", "cam2"))));
  change("sam", limited_to("cam*", "mon3"));
  EXPECT_EQ(after_a_while("mon2"), "cam1 cam1");
  EXPECT_EQ(playing("mon3"), "cam2 cam2");
}

TEST_F(Users, NothingIsTakenAfterAnExpiry) {
  pb::User soon;
  soon.set_expires(epoch_ns(frame_start(frame_in(1s), plant.house_rate)));
  change("sam", soon);
  EXPECT_TRUE(forbids(later(take_by("sam", "mon2", "cam2"))));
  EXPECT_TRUE(accepts(take_by("sam", "mon2", "cam2")));
  run(1s);
  EXPECT_THAT(submit(take_by("sam", "mon3", "cam2"))->reason, HasSubstr("has expired"));
}

TEST_F(Users, ANewTokenKeepsTheLimitsAndEndsTheOld) {
  pb::User renewal;
  renewal.set_token_hash(hash_of_token("new"));
  change("SAM", renewal);
  EXPECT_TRUE(forbids(take_by("sam", "mon2", "cam2")));
  for (const bool within : {true, false}) {
    SalvoRequest request = take_by("sam", within ? "mon2" : "mon1", "cam2");
    request.caller.token_hash = renewal.token_hash();
    EXPECT_EQ(accepts(request), within);
  }
  revoke("sam");
  EXPECT_THAT(submit(enrolment("sam", renewal))->reason, HasSubstr("only with a new token"));
}

TEST_F(Users, APanelHasTheLimitsOfItsNarrowestNetworkAndStaysRevoked) {
  const auto add_panel = [&](const std::string& name, std::uint32_t prefix, const std::string& destinations) {
    pb::User user = limited_to("*", destinations);
    user.mutable_panel()->set_address(0x0a000000);
    user.mutable_panel()->set_prefix(prefix);
    change(name, user);
  };
  const auto press = [&](std::uint32_t address, const std::string& destination) {
    SalvoRequest request = by("", {route(destination, "cam2")});
    request.who = "Videohub panel";
    request.caller.panel = address;
    return submit(request);
  };
  add_panel("desk", 32, "mon1");
  add_panel("floor", 24, "mon2");
  EXPECT_EQ(press(0x0a000000, "mon1")->who, "Videohub panel at desk");
  EXPECT_TRUE(is_forbidden(*press(0x0a000000, "mon2")));
  EXPECT_EQ(press(0x0a000009, "mon2")->outcome, Outcome::accepted);
  EXPECT_EQ(press(0x0a000109, "mon3")->outcome, Outcome::accepted);
  revoke("desk");
  for (const char* destination : {"mon1", "mon2"}) EXPECT_TRUE(is_forbidden(*press(0x0a000000, destination)));
}

TEST_F(Users, TheyOutlastAPowerCutAndASnapshot) {
  revoke("ada");
  for (const ProcessId id : plant.replicas) sim.kill(id, true);
  for (const ProcessId id : plant.replicas) sim.start(id);
  run(5s);
  EXPECT_TRUE(forbids(take_by("ada", "mon2", "cam2")));
  EXPECT_TRUE(accepts(take_by("sam", "mon2", "cam2")));

  std::vector<std::string> pieces;
  on(leader(), [&](LocalTime now) {
    for (auto next = registry(leader()).wake(now).state.snapshot(); const auto piece = next();)
      pieces.push_back(*piece);
  });
  run(1ms);
  registry::State copy;
  copy.restore(pieces);
  EXPECT_EQ(copy.users()->users_size(), 2);
  EXPECT_EQ(copy.users()->SerializeAsString(), status(leader())->contents().users->SerializeAsString());
}

TEST_F(Users, ARefusedTakeIsOnRecordAndLeavesItsIdToOthers) {
  SalvoRequest refused = take_by("sam", "mon1", "cam2");
  SalvoRequest allowed = take_by("ada", "mon1", "cam2");
  refused.id = allowed.id = "kick-off";
  EXPECT_EQ(submit(refused)->id, "kick-off");
  EXPECT_TRUE(forbids(refused));
  const auto now = status(leader());
  const auto& records = now->contents().records;
  EXPECT_TRUE(is_forbidden(records[records.end() - 1]->result));
  EXPECT_TRUE(accepts(allowed));
  EXPECT_EQ(after_a_while("mon1"), "cam2 cam2");
}

// One replica misses a revocation, and is then the only one left.
class LostRevocation : public Users {
 protected:
  void recover_without_it() {
    const ProcessId survivor = plant.replicas.back();
    sim.kill(survivor, true);
    run(2s);
    ASSERT_EQ(submit(plant.replicas[0], by("admin", {}, ask::Revoke{"sam"}))->outcome, Outcome::accepted);
    run(1s);
    for (const ProcessId id : {plant.replicas[0], plant.replicas[1]}) sim.kill(id, true);
    tap = [this](ProcessId from, ProcessId to, std::string_view) {
      return are_heard ||
             (plant.processes[from].role == Role::registry && plant.processes[to].role == Role::registry);
    };
    sim.start(survivor);
    run(3s);
    on(survivor, [=, this](LocalTime now) { registry(survivor).fetch_holdings(now); });
    run(1s);
    on(survivor, [=, this](LocalTime now) {
      registry(survivor).start_epoch(
          now, nullptr, [](bool) {}, log::Beginning::forced);
    });
    run(50ms);
  }
  bool is_revoked() { return find_user(*status(plant.replicas.back())->contents().users, "sam")->revoked(); }

  bool are_heard = true;
};

TEST_F(LostRevocation, ARecoveryKeepsWhatTheNodesKnow) {
  recover_without_it();
  EXPECT_TRUE(is_revoked());
}

TEST_F(LostRevocation, ItIsMadeAgainOnceAProcessThatKnowsIsHeard) {
  are_heard = false;
  recover_without_it();
  run(1s);
  EXPECT_FALSE(is_revoked());
  are_heard = true;
  run(2s);
  EXPECT_TRUE(is_revoked());
  EXPECT_FALSE(find_user(*status(plant.replicas.back())->contents().users, "ada")->revoked());
}

std::string enrol_person(UsersPtr& users, const std::string& name) {
  pb::User user;
  user.set_token_hash(hash_of_token(name));
  return registry::enrol(users, {name, user.SerializeAsString()}, {.asked = PlantTime{100s}});
}

TEST(Enrolment, AnOldBackupUndoesNoRevocationThoughTheTimeWentBack) {
  UsersPtr users = std::make_shared<pb::Users>();
  ASSERT_EQ(enrol_person(users, "sam"), "");
  const UsersPtr backup = users;
  ASSERT_EQ(registry::revoke(users, {"sam"}, {.asked = PlantTime{50s}}), "");
  const UsersPtr revoked = users;
  registry::merge_users(users, *backup, PlantTime{60s});
  EXPECT_TRUE(find_user(*users, "sam")->revoked());
  users = backup;
  registry::merge_users(users, *revoked, PlantTime{60s});
  EXPECT_TRUE(find_user(*users, "sam")->revoked());

  KnownUsers known;
  known.offer(*revoked);
  known.offer(*backup);
  EXPECT_TRUE(find_user(*known.get(), "sam")->revoked());
}

TEST(Enrolment, AFullListMakesRoomOnlyByForgettingTheRevoked) {
  UsersPtr users = std::make_shared<pb::Users>();
  for (int i = 0; i < registry::kMaxUsers; ++i) ASSERT_EQ(enrol_person(users, std::to_string(i)), "");
  EXPECT_THAT(enrol_person(users, "late"), HasSubstr("revoke some"));
  ASSERT_EQ(registry::revoke(users, {"7"}, {}), "");
  EXPECT_EQ(enrol_person(users, "late"), "");
  EXPECT_EQ(find_user(*users, "7"), nullptr);
  EXPECT_EQ(users->users_size(), registry::kMaxUsers);
}

}  // namespace
}  // namespace fabric::test
