// A restore is checked, cut and undone as any salvo is. In virtual time.
#include "tests/registry/core/narrow.h"
#include "tests/web/editions/forced_recovery.h"

namespace fabric::test {
namespace {

class Restore : public Apply {
 protected:
  Restore() : Apply(kNarrowEnds, narrow_hall(kRoomForTwo, kRoomForTwo)) {}

  // `pgm` keeps its source, which is one of the two that fit.
  std::string restore(const char* mon1, const char* mon2, bool confirm) {
    json::value backup = get("/api/v1/admin/backup");
    backup.at("routes") = json::array{json::object{{"destination", "mon1"}, {"video", mon1}},
                                      json::object{{"destination", "mon2"}, {"video", mon2}}};
    const std::string query = confirm ? "?confirm=" + serialize(get("/api/v1/admin/log").at("epoch")) : "";
    const json::value reply = await(send(follower(), "POST", "/api/v1/admin/restore" + query, backup));
    run(3s);
    return verdict(reply);
  }
};

TEST_F(Restore, IsRefusedIfItWouldOverbookALink) {
  for (const bool confirm : {false, true})
    EXPECT_THAT(restore("cam1", "cam2", confirm), testing::HasSubstr("lacks capacity"));
  EXPECT_EQ(playing("mon1"), "-");
}

TEST_F(Restore, MayFillALinkButReplacesWhatFillsItOnlyAsASalvoCould) {
  EXPECT_EQ(restore("cam1", "cam1", false), "\"preview\"");
  EXPECT_EQ(restore("cam1", "cam1", true), "\"accepted\"");
  EXPECT_EQ(playing("mon2"), "cam1");
  ASSERT_EQ(submit({.id = "same", .routes = {route("mon1", "cam2"), route("mon2", "cam2")}})->outcome,
            Outcome::rejected);
  for (const bool confirm : {false, true})
    EXPECT_THAT(restore("cam2", "cam2", confirm), testing::HasSubstr("lacks capacity"));
  EXPECT_EQ(playing("mon2"), "cam1");

  ASSERT_EQ(submit({.id = "make-room", .routes = {route("mon1", "first"), route("mon2", "first")}})->outcome,
            Outcome::accepted);
  run(1s);
  EXPECT_EQ(restore("cam2", "cam2", false), "\"preview\"");
  EXPECT_EQ(restore("cam2", "cam2", true), "\"accepted\"");
  EXPECT_EQ(playing("mon2"), "cam2");
}

// In either order the lock must stand: one that came first is named and left, and the other is just later.
TEST_F(Apply, ARestoreKeepsALockThatIsStillBeingStored) {
  const json::value backup = get("/api/v1/admin/backup");
  const auto edit = [&](const std::string& verb, json::object body) {
    body["id"] = std::to_string(++ids_);
    body["destinations"] = json::array{"mon1"};
    return send(leader(), "POST", "/api/v1/" + verb, body);
  };
  int left = 0;
  for (Nanos delay = 0ms; delay < 100ms; delay += 10ms) {
    ASSERT_EQ(verdict(await(take(leader(), "mon1", "cam2"))), "\"accepted\"");
    run(1s);
    const std::string epoch = serialize(get("/api/v1/admin/log").at("epoch"));
    sim.inject({.kind = FaultKind::disk_slow,
                .start = sim.now(),
                .end = sim.now() + 1s,
                .targets = plant.replicas,
                .amount = 30ms});
    const Reply lock = edit("locks", {{"reason", "on air"}});
    run(delay);
    const Reply restore = send(leader(), "POST", "/api/v1/admin/restore?confirm=" + epoch, backup);
    const bool locked = verdict(await(lock)) == "\"accepted\"";
    ASSERT_EQ(verdict(await(restore)), "\"accepted\"");
    run(3s);
    EXPECT_TRUE(!locked || !get("/api/v1/locks").as_array().empty()) << delay / 1ms;
    if (!restore->at("skipped").as_array().empty()) {
      ++left;
      EXPECT_EQ(playing("mon1"), "cam2 cam2");
    }
    await(edit("unlock", {}));
  }
  EXPECT_GT(left, 0);
}

// The backup has mon1 on cam1.
class FreshPreview : public Apply {
 protected:
  bool lists_mon1(ProcessId via) {
    const json::value preview = await(send(via, "POST", "/api/v1/admin/restore", backup_));
    return std::ranges::any_of(preview.at("differences").as_array(), [](const json::value& row) {
      return row.at("destination") == "mon1" && row.at("now").at("audio") == "cam2";
    });
  }

  void take_mon1(ProcessId via, const char* source) {
    ASSERT_EQ(verdict(await(take(via, "mon1", source))), "\"accepted\"");
  }

 private:
  const json::value backup_ = get("/api/v1/admin/backup");
};

TEST_F(FreshPreview, ListsATakeAtEveryMomentFromItsAnswerOn) {
  for (const ProcessId via : plant.replicas) {
    take_mon1(leader(), "cam2");
    for (const TrueTime end = sim.now() + 600ms; sim.now() < end;) ASSERT_TRUE(lists_mon1(via));
    take_mon1(via, "cam1");
    run(600ms);
    EXPECT_FALSE(lists_mon1(via));
  }
}

TEST_F(FreshPreview, ListsATakeThatHadMissedFromWhenItCuts) {
  sim.inject({.kind = FaultKind::essence_loss,
              .start = sim.now(),
              .end = sim.now() + 300ms,
              .targets = {process("in")},
              .flows = route("mon1", "cam2").flows});
  run(30ms);
  take_mon1(leader(), "cam2");
  run(250ms);
  ASSERT_EQ(playing("mon1"), "cam1 cam1");
  for (int ms = 0; ms < 2000 && playing("mon1") != "cam2 cam2"; ++ms) run(1ms);
  ASSERT_EQ(playing("mon1"), "cam2 cam2");
  const Destination& mon1 = plant.destinations[plant.destination_ids.at("mon1")];
  const PlantTime now{sim.now().time_since_epoch()};
  run(due_at(mon1, first_due(mon1, now - 1ms)) + 1ms - now);  // a frame is written just before it is due
  for (const TrueTime end = sim.now() + 600ms; sim.now() < end;) ASSERT_TRUE(lists_mon1(follower()));
}

TEST_F(Apply, APreviewListsTheCueOfASilentNodeAtEveryMoment) {
  const json::value backup = get("/api/v1/admin/backup");
  submit({.id = "cue", .frame = frame_in(500ms), .routes = {route("mon1", "cam2")}});
  run(200ms);
  tap = [node = process("out1")](ProcessId from, ProcessId to, auto) { return from != node && to != node; };
  run(500ms);
  ASSERT_EQ(playing("mon1"), "cam2 cam2");
  for (const TrueTime end = sim.now() + 5s; sim.now() < end; run(100ms)) {
    const json::value preview = await(send(leader(), "POST", "/api/v1/admin/restore", backup));
    ASSERT_THAT(serialize(preview.at("differences")), testing::HasSubstr("mon1"));
  }
}

constexpr std::string_view kHomeAndVenue = R"(
  house_rate = 25
  allow_faults = true
  formats.small = { width = 32, height = 18 }
  defaults.source = { video = "small" }
  defaults.destination = { video = "small", link_offset = "50ms" }
  registry = [{ name = "reg{1..3}" }]
  router = [{ name = "{home,venue}" }]
  node = [{ name = "{in,gallery,remote}" }]
  link = [{ a = "home", b = "{reg1,reg2,reg3,in,gallery}", plane = "red" }, { a = "venue", b = "remote", plane = "red" },
          { a = "home", b = "venue", plane = "red", delay = "100ms" }]
)";

constexpr std::string_view kEndsOfTwoSites = R"(
  source = [{ name = "cam1", node = "in" }, { name = "cam2", node = "gallery" }, { name = "cam{3,4}", node = "remote" }]
  destination = [{ name = "mon{1,2}", node = "gallery", route = "cam1" }, { name = "far1", node = "remote", route = "cam3" }]
)";

class RestoreOfTwoSites : public Apply {
 protected:
  RestoreOfTwoSites() : Apply(kEndsOfTwoSites, kHomeAndVenue) {
    run(5s);
    backup = get("/api/v1/admin/backup");
  }

  void cut(const char* destination, const char* source) {
    ASSERT_EQ(verdict(await(take(follower(), destination, source))), "\"accepted\"");
    run(1s);
  }

  Reply begin_restore() {
    return send(leader(), "POST",
                "/api/v1/admin/restore?confirm=" + serialize(get("/api/v1/admin/log").at("epoch")), backup);
  }

  void expect_one_frame(const Reply& reply) {
    const json::value plan = await(reply);
    ASSERT_EQ(verdict(plan), "\"accepted\"");
    run(6s);
    EXPECT_EQ(playing("mon1") + playing("far1"), "cam1cam3");
    const Answer salvo = lookup(plan.at("salvo").as_string().c_str());
    ASSERT_EQ(salvo->routes.size(), 2);
    for (const RouteResult& each : salvo->routes) {
      EXPECT_EQ(each.state, TakeState::cut);
      EXPECT_EQ(each.frame - salvo->frame, salvo->routes[0].frame - salvo->frame);
      EXPECT_FALSE(each.rescheduled);
    }
  }

  json::value backup;
};

TEST_F(RestoreOfTwoSites, CutsOnOneFrameHoweverLongItsEpochTakesToBegin) {
  for (Nanos stall = 0ms; stall < 1s; stall += 130ms) {
    cut("mon1", "cam2");
    cut("far1", "cam4");
    sim.inject({.kind = FaultKind::disk_slow,
                .start = sim.now(),
                .end = sim.now() + 100ms,
                .targets = {leader()},
                .amount = stall});
    expect_one_frame(begin_restore());
  }
}

TEST_F(RestoreOfTwoSites, ARouteToADeadSourceCutsWithTheRest) {
  cut("mon1", "cam2");
  cut("far1", "cam4");
  sim.kill(process("in"), true);
  run(5s);
  expect_one_frame(begin_restore());
}

TEST_F(RestoreOfTwoSites, ARouteThatCouldNeverPlayIsNamedAndLeft) {
  backup.at("routes") = json::parse(
      R"([{"destination": "mon1", "source": "cam3"}, {"destination": "mon2", "source": "cam2"}])");
  EXPECT_THAT(serialize(await(begin_restore()).at("skipped")), testing::HasSubstr("mon1: "));
  run(4s);
  EXPECT_EQ(shown("mon1"), "live \"cam1\"");
  EXPECT_EQ(shown("mon2"), "live \"cam2\"");
}

TEST_F(RestoreOfTwoSites, IsItsSendersLastSalvo) {
  cut("mon2", "cam2");
  backup = get("/api/v1/admin/backup");
  ASSERT_EQ(submit({.id = "other", .who = "colleague", .routes = {route("mon1", "cam2")}})->outcome,
            Outcome::accepted);
  run(1s);
  const json::value plan = await(begin_restore());
  run(4s);
  EXPECT_EQ(await(send(follower(), "POST", "/api/v1/undo", json::object{{"id", "undo"}})).at("subject"),
            plan.at("salvo"));
  run(1s);
  EXPECT_EQ(playing("mon1") + playing("mon2"), "cam2cam2");
}

TEST_F(RestoreOfTwoSites, AnUndoDoesNotPassOverOneThatChangedNoRoute) {
  cut("mon2", "cam2");
  backup = get("/api/v1/admin/backup");
  ASSERT_EQ(verdict(await(begin_restore())), "\"accepted\"");
  run(4s);
  EXPECT_EQ(await(send(follower(), "POST", "/api/v1/undo", json::object{{"id", "undo"}})).at("outcome"),
            "rejected");
}

TEST_F(RestoreOfTwoSites, ReadsABackupOfMoreRoutesThanASalvoMayHave) {
  json::array& routes = backup.at("routes").as_array();
  routes.resize(kMaxSalvoRoutes + 1, json::value(routes.front()));
  EXPECT_EQ(verdict(await(send(leader(), "POST", "/api/v1/admin/restore", backup))), "\"preview\"");
}

class RestoreAfterAChange : public Apply {
 protected:
  RestoreAfterAChange()
      : Apply(R"(
    source = [{ name = "loses" }, { name = "gains", audio = false }, { name = "cam" }]
    destination = [{ name = "mon1", node = "out1", route = "loses" }, { name = "mon2", node = "out1", route = "gains" }]
  )") {}
};

TEST_F(RestoreAfterAChange, ARouteMeansTheLevelsThatItsSourceHadThen) {
  const json::value backup = get("/api/v1/admin/backup");
  ASSERT_EQ(submit({.id = "away", .routes = {route("mon1", "cam"), route("mon2", "cam")}})->outcome,
            Outcome::accepted);
  run(1s);
  ASSERT_EQ(apply({{", audio = false", ""}, {R"("loses" })", R"("loses", video = false })"}}),
            "\"accepted\"");
  run(2s);
  const json::value plan = await(send(leader(), "POST", "/api/v1/admin/restore?confirm=0", backup));
  EXPECT_THAT(serialize(plan.at("skipped")), testing::HasSubstr("mon1: "));
  run(3s);
  EXPECT_EQ(shown("mon1"), "live \"cam\"");
  EXPECT_EQ(get("/api/v1/destinations/mon2").at("active"),
            json::parse(R"({"video": "gains", "audio": null})"));
}

TEST_F(RestoreAfterAChange, ARouteDoesNotMeanASourceThatIsNamedLikeItsLevel) {
  const json::value backup = get("/api/v1/admin/backup");
  await(take(leader(), "mon1", "cam"));
  ASSERT_EQ(apply({{R"({ name = "cam" })", R"({ name = "cam" }, { name = "loses:audio" })"}}),
            "\"accepted\"");
  run(2s);
  await(send(leader(), "POST", "/api/v1/admin/restore?confirm=0", backup));
  run(3s);
  EXPECT_EQ(get("/api/v1/destinations/mon1").at("active"),
            json::parse(R"({"video": "loses", "audio": "loses"})"));
}

class LevelNamedLikeASource : public Apply {
 protected:
  LevelNamedLikeASource()
      : Apply(R"(
    source = [{ name = "cam" }, { name = "desk", audio2 = "mono" }]
    destination = [{ name = "mon1", node = "out1", route = "cam" }]
  )") {}

  void take_sound(const std::string& name) {
    const json::object route{{"destination", "mon1"}, {"audio", name}};
    const json::object body{{"id", std::to_string(++ids_)}, {"routes", json::array{route}}};
    ASSERT_EQ(verdict(await(send(leader(), "POST", "/api/v1/salvos", body))), "\"accepted\"");
    run(2s);
  }

  void edit(const std::string& from, const std::string& to) {
    ASSERT_EQ(apply({{from, to}}), "\"accepted\"");
    run(3s);
  }

  json::value sound_restored_from(const json::value& backup) {
    take_sound("cam");
    await(send(leader(), "POST", "/api/v1/admin/restore?confirm=0", backup));
    run(3s);
    return get("/api/v1/destinations/mon1").at("active").at("audio");
  }

  const std::string without_ = R"({ name = "cam" })";
  const std::string with_ = R"({ name = "cam" }, { name = "desk:audio2" })";
};

TEST_F(LevelNamedLikeASource, IsRestoredFromABackupThatHasBoth) {
  take_sound("desk:audio2");
  edit(without_, with_);
  EXPECT_EQ(sound_restored_from(get("/api/v1/admin/backup")), "desk::audio2");
}

TEST_F(LevelNamedLikeASource, IsRestoredThoughThatWasAddedSince) {
  take_sound("desk:audio2");
  const json::value backup = get("/api/v1/admin/backup");
  edit(without_, with_);
  EXPECT_EQ(sound_restored_from(backup), "desk::audio2");
}

TEST_F(LevelNamedLikeASource, DoesNotStandInForOneThatHasBeenRemoved) {
  edit(without_, with_);
  take_sound("desk:audio2");
  const json::value backup = get("/api/v1/admin/backup");
  take_sound("cam");
  edit(without_, without_);
  EXPECT_EQ(sound_restored_from(backup), "cam");
}

TEST_F(ForcedRecovery, AnUndoDoesNotPassOverASalvoThatTheLogHadLost) {
  cut(first, "mon2", "cam3");
  lose_survivor();
  cut(first, "mon1", "cam2");
  lose_the_others();
  recover();
  EXPECT_THAT(verdict(await(send(survivor, "POST", "/api/v1/undo", json::object{{"id", "last"}}))),
              testing::HasSubstr("to undo an earlier one, name it"));
  run(1s);
  EXPECT_EQ(playing("mon2"), "cam3 cam3");
  EXPECT_EQ(
      verdict(await(send(survivor, "POST", "/api/v1/undo", json::object{{"id", "named"}, {"salvo", "1"}}))),
      "\"accepted\"");
  run(1s);
  EXPECT_EQ(playing("mon2"), "cam1 cam1");
}

}  // namespace
}  // namespace fabric::test
