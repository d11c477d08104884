// Requests that a replica reads by names or saved salvos that have since changed, and resends.
#include "control/digest.h"
#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

constexpr const char* kSalvos = "/api/v1/salvos";

class Lagging : public Apply {
 protected:
  // It hears nothing for a while, though not for so long that it thinks itself cut off.
  ProcessId deafen_follower() {
    tap = [deaf = follower(), until = sim.now() + 500ms, this](ProcessId, ProcessId to, std::string_view) {
      return to != deaf || sim.now() > until;
    };
    return follower();
  }

  json::value post(ProcessId via, const std::string& target, std::string_view body) {
    return await(send(via, "POST", target, json::parse(body)));
  }

  json::value save(const char* source) {
    const json::object route{{"destination", "mon1"}, {"source", source}};
    return await(send(leader(), "PUT", "/api/v1/saved/wall",
                      json::object{{"id", std::to_string(++ids_)}, {"routes", json::array{route}}}));
  }
};

TEST_F(Lagging, AFireGetsTheRoutesThatWereLastSaved) {
  for (const std::string source : {"cam2", "cam3"}) {
    const ProcessId late = deafen_follower();
    save(source.c_str());
    const json::value fired =
        await(send(late, "POST", "/api/v1/saved/wall/fire", json::object{{"id", source}}));
    EXPECT_EQ(verdict(fired), "\"accepted\"");
    EXPECT_FALSE(fired.as_object().contains("resent"));
    run(500ms);
    EXPECT_EQ(playing("mon1"), fmt::format("{0} {0}", source));
  }
}

TEST_F(Lagging, AFireOfANamedRevisionIsRefusedOnlyIfThatIsOld) {
  save("cam2");
  const json::value old = get("/api/v1/saved/wall").at("revision");
  const ProcessId late = deafen_follower();
  save("cam3");
  const json::value latest = await(send(leader(), "GET", "/api/v1/saved/wall")).at("revision");
  const Reply of_old =
      send(late, "POST", "/api/v1/saved/wall/fire", json::object{{"id", "a"}, {"revision", old}});
  const Reply of_latest =
      send(late, "POST", "/api/v1/saved/wall/fire", json::object{{"id", "b"}, {"revision", latest}});
  EXPECT_THAT(verdict(await(of_old)), testing::HasSubstr("since you read it"));
  EXPECT_EQ(verdict(await(of_latest)), "\"accepted\"");
}

TEST_F(Lagging, ANewNameIsNotCalledUnknown) {
  const ProcessId late = deafen_follower();
  ASSERT_EQ(verdict(await(order(leader(), {kMoreMonitors}))), "\"accepted\"");
  const Reply locked = send(late, "POST", "/api/v1/locks",
                            json::parse(R"({"id": "l", "destinations": ["mon0"], "reason": "x"})"));
  const Reply taken = send(late, "POST", kSalvos,
                           json::parse(R"({"id": "t", "routes": [{"destination": "mon0", "source": "cam2"}],
                                           "override": true})"));
  EXPECT_EQ(verdict(await(locked)), "\"accepted\"");
  EXPECT_EQ(verdict(await(taken)), "\"accepted\"");
}

TEST_F(Lagging, NothingThatWasSentLongAgoIsTakenUp) {
  const auto held_up = [&](ProcessId via, const std::string& target, const std::string& body) {
    web::Request request{"POST", target, body};
    request.headers["fabric-sent"] = std::to_string((sim.now() - 10s).time_since_epoch().count());
    std::string answer;
    sim.request(via, request, [&](const auto& response) { answer = response.value().body; });
    run(3s);
    return answer;
  };
  const std::string salvo = R"({"id": "s", "routes": [{"destination": "mon1", "source": "cam2"}]})";
  const std::string backup = serialize(get("/api/v1/admin/backup"));
  EXPECT_THAT(held_up(leader(), "/api/v1/admin/restore?confirm=0", backup), testing::HasSubstr("held up"));
  EXPECT_THAT(held_up(process("out1"), kSalvos, salvo), testing::HasSubstr("held up"));

  const ProcessId restarted = follower();
  sim.kill(restarted, true);
  run(1s);
  sim.start(restarted);
  held_up(restarted, kSalvos, salvo);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
}

TEST_F(Lagging, ASalvoThatIsPastItsDeadlineOrHasWaitedTooLongIsNotTakenUp) {
  const web::Request salvo{"POST", kSalvos,
                           R"({"id": "s", "routes": [{"destination": "mon1", "source": "cam2"}]})"};
  web::Request past = salvo;
  past.headers["fabric-deadline"] = std::to_string((sim.now() - 1s).time_since_epoch().count());
  web::Request old = salvo;
  old.age = [] { return 2500ms; };
  for (const ProcessId via : {follower(), process("out1")}) {
    for (const web::Request& request : {past, old}) {
      int status = 0;
      sim.request(via, request, [&](const auto& response) { status = response.value().status; });
      run(3s);
      EXPECT_THAT(status, testing::AnyOf(503, 504));
    }
  }
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
}

TEST_F(Lagging, ARequestOfAnyKindThatHasWaitedTooLongIsNotTakenUp) {
  for (web::Request old : {web::Request{"DELETE", "/api/v1/salvos/s"},
                           web::Request{"POST", "/api/v1/nodes/reg1/drain", R"({"id": "drain"})"}}) {
    old.age = [this, came = sim.now() - 2500ms] { return sim.now() - came; };
    int status = 0;
    sim.request(follower(), old, [&](const auto& response) { status = response.value().status; });
    run(3s);
    EXPECT_EQ(status, 503) << old.target;
  }
}

TEST_F(Lagging, AResendIsKnownWhateverThePlantHasBecome) {
  const char* salvo =
      R"({"id": "s", "routes": [{"destination": "mon1", "source": "cam2"}, {"destination": "mon0", "source": "cam2"}]})";
  ASSERT_EQ(post(follower(), kSalvos, salvo).at("rejected"), 1);
  ASSERT_EQ(apply({kMoreMonitors}), "\"accepted\"");
  EXPECT_TRUE(post(follower(), kSalvos, salvo).as_object().contains("resent"));
}

TEST_F(Lagging, AResendOfASaveIsKnownWithItsDefaultStatedOrItsDestinationRemoved) {
  json::object body =
      json::parse(R"({"id": "s", "routes": [{"destination": "mon1", "source": "cam2"}]})").as_object();
  const auto put = [&] { return await(send(follower(), "PUT", "/api/v1/saved/wall", body)).as_object(); };
  ASSERT_EQ(verdict(put()), "\"accepted\"");
  body["require"] = "all";
  EXPECT_TRUE(put().contains("resent"));
  await(send(follower(), "POST", kSalvos,
             json::parse(R"({"id": "off", "routes": [{"destination": "mon1", "source": null}]})")));
  run(1s);
  ASSERT_EQ(apply({kFewerMonitors}), "\"accepted\"");
  EXPECT_TRUE(put().contains("resent"));
  body["id"] = "another";
  EXPECT_THAT(verdict(put()), testing::HasSubstr("unknown destination"));
}

TEST_F(Lagging, AResendIsKnownWithAnEmptyDescriptionOrListOfOverrides) {
  const auto is_resent_with = [&](const char* method, const char* target, const char* key,
                                  json::value empty) {
    json::object body{{"id", key}, {"routes", json::parse(R"([{"destination": "mon1", "source": "cam2"}])")}};
    EXPECT_EQ(verdict(await(send(follower(), method, target, body))), "\"accepted\"");
    body[key] = std::move(empty);
    return await(send(follower(), method, target, body)).as_object().contains("resent");
  };
  EXPECT_TRUE(is_resent_with("PUT", "/api/v1/saved/wall", "description", ""));
  EXPECT_TRUE(is_resent_with("POST", kSalvos, "override", json::array()));
}

TEST_F(Lagging, TheHistoryDoesNotMissAnEntryThatIsStillBeingWritten) {
  sim.inject({.kind = FaultKind::disk_slow, .start = sim.now(), .targets = plant.replicas, .amount = 900ms});
  take(follower(), "mon1", "cam2");
  run(20ms);
  EXPECT_THAT(verdict(get("/api/v1/history/1")),
              testing::AnyOf(testing::HasSubstr("under way"), "\"accepted\""));
}

TEST_F(Lagging, AResendIsKnownWhateverTheOrderOfItsKeys) {
  post(follower(), "/api/v1/locks", R"({"id": "l", "destinations": ["mon1"], "reason": "x"})");
  EXPECT_TRUE(post(leader(), "/api/v1/locks",
                   R"({"reason": "x", "override": false, "destinations": ["mon1"], "id": "l"})")
                  .as_object()
                  .contains("resent"));
  post(follower(), kSalvos,
       R"({"id": "t", "timecode": "01:02:03", "routes": [{"destination": "mon2", "source": "cam2"}]})");
  EXPECT_TRUE(
      post(process("out1"), kSalvos,
           R"({"routes": [{"source": "cam2", "destination": "mon2"}], "timecode": "01:02:03", "id": "t"})")
          .as_object()
          .contains("resent"));
}

TEST_F(Lagging, AnotherUnknownSourceIsAnotherSalvo) {
  post(follower(), kSalvos, R"({"id": "s", "routes": [{"destination": "mon1", "source": "x"}]})");
  EXPECT_EQ(post(follower(), kSalvos, R"({"id": "s", "routes": [{"destination": "mon1", "source": "y"}]})")
                .at("refusal"),
            "id_reused");
}

TEST_F(Lagging, AResendMatchesTheDigestThatAnEarlierReleaseStored) {
  submit({.id = "s", .routes = {route("mon1", "cam2")}});  // digested by its names
  EXPECT_TRUE(
      post(follower(), kSalvos, R"({"id": "s", "routes": [{"destination": "mon1", "source": "cam2"}]})")
          .as_object()
          .contains("resent"));
  const std::string lock = R"({"id":"l","destinations":["mon1"],"reason":"x"})";
  submit({.id = "l",
          .routes = {{plant.destination_ids.at("mon1")}},
          .intent = ask::Lock{"x"},
          .fingerprint = digest("3  " + lock)});
  EXPECT_TRUE(post(follower(), "/api/v1/locks", lock).as_object().contains("resent"));
}

}  // namespace
}  // namespace fabric::test
