// Salvos across regions, and one plant to operate. The drills `three-hubs-across*` judge them by the outputs.
#include <boost/algorithm/hex.hpp>

#include "control/users.h"
#include "tests/known_issue.h"
#include "tests/regions/running.h"

namespace fabric::lab {
namespace {

class Across : public Running {
 protected:
  // Each of these regions' first monitor, to its own camera of that number. `more` is other members.
  static web::Request salvo(const std::string& id, int camera, const std::string& more = "",
                            const std::vector<std::string>& regions = {"north", "east", "west"}) {
    std::vector<std::string> routes;
    routes.reserve(regions.size());
    for (const std::string& region : regions)
      routes.push_back(
          fmt::format(R"({{"destination": "{0}-mon1", "source": "{0}-cam{1}"}})", region, camera));
    return {"POST", "/api/v1/salvos",
            fmt::format(R"({{"id": "{}", {} "routes": [{}]}})", id, more, fmt::join(routes, ","))};
  }

  static web::Request lock(const char* destinations) {
    return {"POST",
            "/api/v1/locks",
            fmt::format(R"({{"destinations": [{}], "reason": "on air"}})", destinations),
            {{"from", "bo"}}};
  }

  static web::Request saving(web::Request salvo) {
    return {"PUT", "/api/v1/saved/wall", std::move(salvo.body)};
  }

  // Sam may switch only what fits that pattern.
  void enrol_sam(const char* destinations) {
    const std::string body = fmt::format(R"({{"token_sha256": "{}", "destinations": ["{}"]}})",
                                         boost::algorithm::hex_lower(hash_of_token("sam")), destinations);
    const Answer enrolled = ask("east-reg1", {"PUT", "/api/v1/admin/users/sam", body});
    ASSERT_LT(enrolled.status, 300) << enrolled.body;
    run(1s);
  }

  static web::Request by_sam(web::Request request) {
    const auto sam = std::make_shared<pb::User>();
    sam->set_name("sam");
    sam->set_token_hash(hash_of_token("sam"));
    request.rank = "operator";
    request.user = sam;
    return request;
  }

  std::string cue_in(Nanos time, const char* require = "any") const {
    const PlantTime due{(worlds_[0].now() + time).time_since_epoch()};
    return fmt::format(R"("frame": {}, "require": "{}",)", frame_at(due, plants_[0].house_rate).value,
                       require);
  }

  // The number of the camera that each region's first monitor plays, as in "222" for east, west and north.
  std::string cameras() {
    std::string numbers;
    for (const std::string region : {"east", "west", "north"}) {
      const Answer shown = ask("west-reg1", {"GET", "/api/v1/destinations/" + region + "-mon1"});
      numbers += shown.text("/status") == "live" ? shown.text("/active/video").back() : '?';
    }
    return numbers;
  }

  Answer look_up(const std::string& id, const char* via = "west-reg2") {
    return ask(via, {"GET", "/api/v1/salvos/" + id});
  }

  void expect_one_frame(const std::string& id) {
    const Answer found = ask("north-reg", {"GET", "/api/v1/history/" + id});
    for (const json::value& route : found.body.at("routes").as_array()) {
      EXPECT_EQ(route.at("result"), "cut") << found.body;
      EXPECT_EQ(route.at("frame"), found.body.at_pointer("/routes/0/frame")) << found.body;
      EXPECT_FALSE(route.as_object().contains("renamed")) << found.body;
    }
  }

  void kill_leader_of(const std::string& region) {
    for (const Answer nodes = ask(region + "-reg1", in(".", {"GET", "/api/v1/nodes?name=*reg*"}));
         const json::value& row : nodes.body.as_array()) {
      if (row.at("leader") == true) doomed_ = find(std::string(row.at("name").as_string()));
    }
  }

  std::pair<Simulation*, ProcessId> doomed_;
};

constexpr const char* kAll = R"("require": "all",)";

TEST_F(Across, ItCutsOnOneFrameAndIsOneSalvoThroughAnyReplica) {
  play();
  const Answer taken = ask("west-reg2", salvo("wall", 2));
  ASSERT_EQ(taken.status, 201) << taken.body;
  EXPECT_EQ(taken.text("/home"), "east");
  EXPECT_EQ(taken.text("/routes/0/destination"), "north-mon1");
  EXPECT_EQ(taken.text("/routes/2/destination"), "west-mon1");
  run(1s);
  EXPECT_EQ(cameras(), "222");
  expect_one_frame("wall");
  ASSERT_EQ(take("east-reg1", "east-mon1", "east-cam3").status, 201);
  for (const char* via : {"east-reg3", "north-reg"}) {
    const Answer again = ask(via, salvo("wall", 2));
    EXPECT_EQ(again.body.at("resent"), true);
    EXPECT_EQ(again.body.at("frame"), taken.body.at("frame"));
    EXPECT_EQ(look_up("wall", via).body.at("routes").as_array().size(), 3);
    EXPECT_EQ(ask(via, salvo("wall", 4)).text("/refusal"), "id_reused");
  }
  EXPECT_EQ(ask("west-reg1", salvo("try", 5, R"("dry_run": true,)")).text("/routes/0/state"), "accepted");
  EXPECT_EQ(look_up("try").status, 404);
  EXPECT_EQ(cameras(), "322");
  const Answer history = ask("west-reg1", {"GET", "/api/v1/history"});
  ASSERT_EQ(history.body.as_array().size(), 2) << history.body;
  EXPECT_EQ(history.body.at_pointer("/1/results/cut"), 3);
}

TEST_F(Across, ABadRouteSpoilsOnlyItselfUnlessAllAreRequired) {
  play();
  ASSERT_EQ(ask("east-reg1", lock(R"("north-mon1")")).status, 201);
  const Answer refused = ask("west-reg1", salvo("all", 2, kAll));
  EXPECT_EQ(refused.text("/outcome"), "rejected");
  EXPECT_THAT(refused.text("/routes/0/reason"), HasSubstr("on air"));
  EXPECT_EQ(look_up("all").text("/outcome"), "rejected");
  EXPECT_EQ(cameras(), "111");
  EXPECT_EQ(ask("west-reg1", salvo("any", 3)).body.at("rejected"), 1);
  run(1s);
  EXPECT_EQ(cameras(), "331");
  ASSERT_EQ(ask("east-reg1", lock(R"("east-mon1")")).status, 201);  // the home's only route
  EXPECT_EQ(ask("west-reg1", salvo("rest", 4)).status, 201);
  run(1s);
  EXPECT_EQ(cameras(), "341");
}

TEST_F(Across, NoRegionCutsUnlessEveryNodeWasReady) {
  play();
  const auto [world, id] = find("north-out");
  world->kill(id, false);  // too lately for its registry to know
  const Answer refused = ask("east-reg1", salvo("all", 2, kAll));
  EXPECT_EQ(refused.text("/outcome"), "rejected") << refused.body;
  EXPECT_THAT(refused.text("/routes/0/reason"), HasSubstr("north-out"));
  run(2s);
  EXPECT_EQ(cameras(), "11?");
}

TEST_F(Across, ARegionThatIsCutOffIsLeftOutAndDelaysNoOwnTake) {
  play();
  cut_off(2, 8s);
  const Awaited any = send("east-reg1", salvo("any", 2));
  run(200ms);
  EXPECT_LT(take("east-reg1", "east-mon1", "east-cam5").took, 10ms);  // one that the salvo holds
  const Answer taken = await(any);
  EXPECT_EQ(taken.status, 201);
  EXPECT_THAT(taken.text("/routes/0/reason"), HasSubstr(R"(the region "north" cannot be reached)"));
  EXPECT_EQ(taken.body.at_pointer("/routes/1/replaced"), true) << taken.body;
  EXPECT_EQ(ask("east-reg1", salvo("all", 3, kAll)).text("/outcome"), "rejected");
  EXPECT_EQ(look_up("any").status, 200);  // it need not ask the north
  run(10s);
  EXPECT_EQ(cameras(), "521");
}

// By how long after the request the link to the north is cut: before its part, its vote, the decision, and
// after that.
TEST_F(Across, APartitionAtEachStepEndsWithAllOrNothing) {
  play();
  std::set<std::string> seen;
  int camera = 1;
  for (Nanos after = 0ms; after < 400ms; after += 50ms) {
    const std::string id = std::to_string(after.count());
    const web::Request request = salvo(id, camera % 6 + 1, kAll);
    worlds_[0].at(worlds_[0].now() + after, [&] { cut_off(2, 2500ms); });
    const std::string first = ask("west-reg1", request).text("/outcome");
    run(7s);
    const std::string before = cameras();  // with no resend or look-up to help it on
    const Answer last = ask("north-reg", request);
    if (last.text("/outcome") == "accepted") camera = camera % 6 + 1;
    EXPECT_EQ(before, std::string(3, static_cast<char>('0' + camera))) << last.body;
    EXPECT_TRUE(first == "unknown" || first == last.text("/outcome"));
    seen.insert(first + (last.body.at_pointer("/routes/0").as_object().contains("renamed") ? " late" : ""));
  }
  EXPECT_THAT(seen, testing::IsSupersetOf({"rejected", "unknown late", "accepted"}));
}

TEST_F(Across, APartThatComesLateUndoesNoLaterTake) {
  play();
  worlds_[0].at(worlds_[0].now() + 60ms, [&] { cut_off(2, 3s); });
  ASSERT_EQ(ask("east-reg1", salvo("late", 2)).status, 504);
  const char* breakaway = R"({"routes": [{"destination": "north-mon1", "audio": "north-cam5"}]})";
  ASSERT_EQ(ask("north-reg", {"POST", "/api/v1/salvos", breakaway}).status, 201);
  run(6s);
  EXPECT_EQ(cameras(), "222");
  EXPECT_EQ(ask("north-reg", {"GET", "/api/v1/destinations/north-mon1"}).text("/active/audio"), "north-cam5");
  EXPECT_EQ(look_up("late").body.at_pointer("/routes/0/renamed"), true);
}

TEST_F(Across, TheHomeMayLoseAnyOneReplicaAtAnyStep) {
  play();
  int camera = 1;
  for (Nanos after = 0ms; after < 180ms; after += 12ms) {
    const std::string id = std::to_string(after.count());
    camera = camera % 6 + 1;
    kill_leader_of("east");
    worlds_[0].at(worlds_[0].now() + after, [&] { doomed_.first->kill(doomed_.second, false); });
    Answer taken = ask("west-reg1", salvo(id, camera, kAll));
    if (taken.status >= 500) taken = ask("west-reg2", salvo(id, camera, kAll));
    EXPECT_EQ(taken.text("/outcome"), "accepted") << taken.body;
    doomed_.first->start(doomed_.second);
    run(3s);
    expect_one_frame(id);
  }
}

TEST_F(Across, ItOutlastsAPowerCutOfEveryReplica) {
  play();
  ASSERT_EQ(ask("west-reg1", salvo("cue", 2, cue_in(8s))).status, 201);
  for (Simulation& world : worlds_) {
    for (const ProcessId id : world.plant().replicas) world.kill(id, true);
    for (const ProcessId id : world.plant().replicas) world.start(id);
  }
  run(10s);
  EXPECT_EQ(cameras(), "222");
  expect_one_frame("cue");
}

TEST_F(Across, ACancelStopsEveryRegionOrNone) {
  play();
  std::set<int> seen;
  int camera = 1;
  for (Nanos after = 0ms; after < 900ms; after += 45ms) {
    const std::string id = std::to_string(after.count());
    const Awaited taken = send("west-reg1", salvo(id, camera % 6 + 1, cue_in(800ms)));
    run(after);
    const Answer cancelled =
        ask(after % 2ms == 0ms ? "north-reg" : "east-reg2", {"DELETE", "/api/v1/salvos/" + id});
    const bool is_stopped = cancelled.status == 200 || await(taken).text("/outcome") == "rejected";
    run(2s);
    if (!is_stopped) camera = camera % 6 + 1;
    EXPECT_EQ(cameras(), std::string(3, static_cast<char>('0' + camera))) << id << cancelled.body;
    seen.insert(cancelled.status);
  }
  EXPECT_EQ(seen, (std::set{200, 409}));
}

TEST_F(Across, ACancelReachesARegionOnceItCan) {
  play();
  ASSERT_EQ(ask("west-reg1", salvo("cue", 2, cue_in(12s))).status, 201);
  cut_off(2, 6s);
  const Answer cancelled = ask("west-reg1", {"DELETE", "/api/v1/salvos/cue"});
  EXPECT_EQ(cancelled.status, 504);
  EXPECT_EQ(cancelled.text("/routes/0/state"), "unknown");
  EXPECT_EQ(cancelled.text("/routes/1/state"), "cancelled");
  run(12s);
  EXPECT_EQ(cameras(), "111");
}

TEST_F(Across, ALockStopsAllOfOneThatRequiresAllOrNoneOfIt) {
  play();
  std::set<std::string> seen;
  int camera = 1;
  for (const bool is_cue : {false, true}) {
    for (Nanos after = 0ms; after < (is_cue ? 700ms : 160ms); after += is_cue ? 70ms : 20ms) {
      const std::string id = fmt::format("{}{}", is_cue, after.count());
      const Awaited taken =
          send("west-reg1", salvo(id, camera % 6 + 1, is_cue ? cue_in(700ms, "all") : kAll));
      run(after);
      const char* destination =
          after % 4ms == 0ms && after % 40ms != 0ms ? R"("east-mon1")" : R"("north-mon1")";
      ASSERT_EQ(ask(destination[1] == 'e' ? "east-reg1" : "north-reg", lock(destination)).status, 201);
      run(2s);
      const std::string now = cameras();
      EXPECT_EQ(now, std::string(3, now[0])) << id << await(taken).body;
      seen.insert(fmt::format("{} {}", is_cue, now[0] - '0' == camera));
      camera = now[0] - '0';
      ask("west-reg1",
          {"POST", "/api/v1/unlock", R"({"destinations": ["east-mon1", "north-mon1"]})", {{"from", "bo"}}});
    }
  }
  EXPECT_EQ(seen.size(), 4);
}

TEST_F(Across, SalvosThatMeetEndWithTheSameWinnerEverywhere) {
  play();
  for (Nanos apart = 0ms; apart < 120ms; apart += 10ms) {
    for (const char* second : {"west-reg1", "north-reg"}) {
      const std::string id = fmt::format("{}{}", second, apart.count());
      const Awaited first = send("west-reg1", salvo(id + "a", 2, kAll));
      run(apart + 1ms);
      ASSERT_EQ(ask(second, salvo(id + "b", 3, "", {"west", "north"})).status, 201);
      ASSERT_EQ(await(first).status, 201);
      run(600ms);
      const std::string now = cameras();
      EXPECT_EQ(now[1], now[2]) << id;
      EXPECT_TRUE(second[0] == 'n' || now[1] == '3') << id;  // one replica keeps its order
    }
  }
}

TEST_F(Across, ItIsUndoneAsOne) {
  play();
  for (const char* region : {"*", "north"}) {
    ASSERT_EQ(ask("west-reg1", salvo(region + std::string("1"), 2)).status, 201);
    run(1s);
    EXPECT_THAT(ask("west-reg1", in("west", {"POST", "/api/v1/undo", "{}"})).text("/reason"),
                HasSubstr("spans regions"));
    const Answer undone = ask(
        "west-reg2",
        in(region, {"POST", "/api/v1/undo", fmt::format(R"({{"id": "{0}2", "salvo": "{0}1"}})", region)}));
    EXPECT_EQ(undone.status, 201) << undone.body;
    run(1s);
    EXPECT_EQ(cameras(), "111");
    expect_one_frame(region + std::string("2"));
  }
}

TEST_F(Across, ItIsSavedAndFiredAsOne) {
  play();
  web::Request save = salvo("saving", 4);
  save.method = "PUT";
  save.target = "/api/v1/saved/wall";
  ASSERT_EQ(ask("north-reg", save).status, 201);
  EXPECT_EQ(ask("west-reg1", {"GET", "/api/v1/saved/wall"}).text("/region"), "east");
  const web::Request fire = in("east", {"POST", "/api/v1/saved/wall/fire", R"({"id": "fired"})"});
  const Answer fired = ask("west-reg1", fire);
  EXPECT_EQ(fired.status, 201) << fired.body;
  EXPECT_EQ(fired.text("/subject"), "wall");
  EXPECT_EQ(ask("east-reg3", fire).body.at("resent"), true);
  run(1s);
  EXPECT_EQ(cameras(), "444");
  expect_one_frame("fired");
  save.body = salvo("misspelt", 9, "", {"west", "north"}).body;
  EXPECT_THAT(ask("east-reg1", save).text("/error"), HasSubstr("west-cam9"));
}

TEST_F(Across, LocksDelaysAndLogsAreOnePlants) {
  play();
  ASSERT_EQ(ask("east-reg1", salvo("wall", 2)).status, 201);
  const Answer locked = ask("east-reg1", lock(R"("west-mon2", "north-mon2")"));
  EXPECT_EQ(locked.body.at("routes").as_array().size(), 2) << locked.body;
  EXPECT_EQ(look_up(locked.text("/id")).text("/action"), "lock");
  EXPECT_EQ(ask("east-reg1", {"GET", "/api/v1/locks"}).text("/1/region"), "north");
  for (const std::string source : {"west-cam1", "north-cam1"}) {  // the east imports only the first
    const std::string path = "/api/v1/sources/" + source + "/audio-delay";
    EXPECT_EQ(ask("east-reg1", {"PUT", path, R"({"delay": "20ms"})"}).status, 200);
    run(1s);
    EXPECT_EQ(ask("east-reg1", {"GET", path}).body, ask("north-reg", {"GET", path}).body);
  }
  const auto regions_in = [](const Answer& log, const char* result) {
    std::set<std::string> regions;
    for (const json::value& line : log.body.as_array()) {
      if (line.at("result") == result) regions.emplace(line.at("region").as_string());
    }
    return fmt::to_string(fmt::join(regions, " "));
  };
  EXPECT_EQ(regions_in(ask("east-reg1", {"GET", "/api/v1/as-run"}), "cut"), "east north west");

  cut_off(2, 20s);
  const Answer log = ask("east-reg1", {"GET", "/api/v1/as-run"});
  EXPECT_EQ(regions_in(log, "missing"), "north");
  const Answer locks = ask("east-reg1", {"GET", "/api/v1/locks"});
  EXPECT_EQ(locks.headers.at("fabric-unreached"), "north");
  EXPECT_LT(locks.took, 400ms);  // it is known to be silent
  EXPECT_EQ(ask("east-reg1", lock(R"("west-mon3", "north-mon3")")).status, 504);
  run(20s);
  EXPECT_FALSE(ask("east-reg1", {"GET", "/api/v1/locks"}).headers.contains("fabric-unreached"));
}

TEST_F(Across, AUserWhoMayTakeNoneOfTheHomesRoutesIsToldOfTheOthers) {
  play();
  enrol_sam("west-*");
  const web::Request request = by_sam(salvo("a", 2, "", {"east", "west"}));
  for (const int status : {201, 200}) {
    const Answer taken = ask("west-reg1", request);
    ASSERT_EQ(taken.status, status) << taken.body;
    EXPECT_THAT(taken.text("/routes/0/reason"), HasSubstr("sam may not switch"));
    EXPECT_EQ(taken.body.at("rejected"), 1);
    EXPECT_EQ(taken.text("/routes/1/destination"), "west-mon1");
  }
  EXPECT_EQ(ask("west-reg1", by_sam(salvo("all", 3, kAll))).status, 403);
  ASSERT_EQ(ask("west-reg1", by_sam(salvo("own", 4, cue_in(2s)))).status, 201);
  EXPECT_EQ(ask("west-reg1", by_sam({"DELETE", "/api/v1/salvos/own"})).status, 200);
  run(3s);
  EXPECT_EQ(cameras(), "121");
}

TEST_F(Across, AUserStopsAnothersCueOnlyWithTheRightToAllOfIt) {
  play();
  int camera = 1;
  for (const std::string region : {"east", "west"}) {  // the home, and another
    enrol_sam((region + "-*").c_str());
    ASSERT_EQ(ask("west-reg1", salvo(region, ++camera, cue_in(5s, "all"))).status, 201);
    const web::Request cancel{"DELETE", "/api/v1/salvos/" + region};
    for (const web::Request& request :
         {cancel, in(region.c_str(), cancel), lock(fmt::format(R"("{}-mon1")", region).c_str())}) {
      const Answer refused = ask("west-reg2", by_sam(request));
      EXPECT_EQ(refused.status, 403) << refused.body;
      EXPECT_THAT(refused.text("/reason"), HasSubstr("sam may not switch"));
    }
    run(6s);
    EXPECT_EQ(cameras(), std::string(3, static_cast<char>('0' + camera)));
  }
  enrol_sam("*-mon1");
  ASSERT_EQ(ask("west-reg1", salvo("cue", 5, cue_in(2s, "all"))).status, 201);
  EXPECT_EQ(ask("west-reg2", by_sam({"DELETE", "/api/v1/salvos/cue"})).status, 200);
  run(3s);
  EXPECT_EQ(cameras(), "333");
}

TEST_F(Across, ALockListsWhatARegionHasRefused) {
  play();
  enrol_sam("west-mon1");
  const Answer locked = ask("west-reg1", by_sam(lock(R"("west-mon1", "east-mon2")")));
  ASSERT_EQ(locked.body.at("rejected"), 1) << locked.body;
  EXPECT_EQ(locked.text("/routes/0/destination"), "east-mon2");
  EXPECT_THAT(locked.text("/routes/0/reason"), HasSubstr("sam may not switch"));
  EXPECT_EQ(locked.text("/routes/1/destination"), "west-mon1");
}

TEST_F(Across, AResentFireIsAnsweredForWholeWhateverIsSavedNow) {
  play();
  ASSERT_EQ(ask("east-reg1", saving(salvo("saving", 4))).status, 201);
  const web::Request fire = in("east", {"POST", "/api/v1/saved/wall/fire", R"({"id": "fired"})"});
  worlds_[0].at(worlds_[0].now() + 60ms, [&] { cut_off(2, 6s); });
  ASSERT_EQ(ask("east-reg1", fire).status, 504);
  ASSERT_LT(ask("east-reg1", in("east", {"DELETE", "/api/v1/saved/wall"})).status, 300);
  EXPECT_EQ(ask("east-reg2", fire).text("/outcome"), "unknown");
  run(8s);
  ASSERT_EQ(ask("east-reg1", saving(salvo("again", 5, "", {"east"}))).status, 201);
  const Answer resent = ask("west-reg1", fire);
  EXPECT_EQ(resent.status, 200);
  EXPECT_EQ(resent.body.at("resent"), true);
  EXPECT_EQ(resent.body.at("routes").as_array().size(), 3) << resent.body;
  EXPECT_EQ(cameras(), "444");
}

TEST_F(Across, AnIdWithTwoHomesIsNeitherLookedUpNorUndone) {
  play();
  ASSERT_EQ(ask("west-reg1", salvo("b", 2, "", {"west", "north"})).status, 201);
  ASSERT_EQ(ask("east-reg1", salvo("b", 3, "", {"east", "west"})).status, 201);
  run(1s);
  for (const char* via : {"east-reg1", "west-reg1", "north-reg"}) {
    EXPECT_EQ(look_up("b", via).status, 409);
    EXPECT_EQ(ask(via, {"POST", "/api/v1/undo", R"({"salvo": "b"})"}).status, 409);
  }
}

TEST_F(Across, ASaveLeavesNoOldCopyInAnotherRegion) {
  play();
  ASSERT_EQ(ask("west-reg1", saving(salvo("first", 4))).status, 201);
  const web::Request moved = saving(salvo("second", 5, "", {"west", "north"}));
  const Answer refused = ask("west-reg1", moved);
  EXPECT_EQ(refused.status, 409);
  EXPECT_THAT(refused.text("/error"), HasSubstr(R"(kept by the region "east")"));
  EXPECT_EQ(ask("west-reg1", {"GET", "/api/v1/saved/wall"}).text("/region"), "east");
  ASSERT_LT(ask("west-reg1", in("east", {"DELETE", "/api/v1/saved/wall"})).status, 300);
  EXPECT_EQ(ask("west-reg1", moved).status, 201);
}

TEST_F(Across, ARestartedHomeRepeatsItsDecisionsAFewAtATime) {
  struct Count {
    int sent = 0;
    int under_way = 0;
    int most = 0;
  };
  const auto count = std::make_shared<Count>();
  play();
  constexpr int kSalvos = 60;
  for (int i = 0; i < kSalvos; ++i)
    ASSERT_EQ(ask("east-reg1", salvo(std::to_string(i), i % 2 + 1, "", {"east", "north"})).status, 201);
  tap_ = [count](regions::Transport& transport) {
    transport.send = [count, send = transport.send](auto region, auto replica, const web::Request& request,
                                                    auto silence, regions::Transport::Done done) {
      ++count->sent;
      count->most = std::max(count->most, ++count->under_way);
      send(region, replica, request, silence, [count, done = std::move(done)](http::Result result) {
        --count->under_way;
        done(std::move(result));
      });
    };
  };
  for (const ProcessId id : plants_[0].replicas) worlds_[0].kill(id, false);
  for (const ProcessId id : plants_[0].replicas) worlds_[0].start(id);
  run(6s);
  EXPECT_GE(count->sent, kSalvos);
  EXPECT_LE(count->most, 3 * 16);
  EXPECT_EQ(count->under_way, 0);
}

TEST_F(Across, AUserStopsAnOverrideElsewhereOnlyWithTheRightToOverride) {
  play();
  enrol_sam("*");
  ask("east-reg1", lock(R"("north-mon1")"));
  ask("east-reg1", salvo("cue", 2, cue_in(4s) + R"("override": true,)"));
  const web::Request cancel{"DELETE", "/api/v1/salvos/cue"};
  for (const web::Request& request : {cancel, in("west", cancel)}) {
    const Answer refused = ask("west-reg1", by_sam(request));
    EXPECT_EQ(refused.status, 403) << refused.body;
    EXPECT_THAT(refused.text("/reason"), HasSubstr("overrides a lock"));
  }
  run(5s);
  EXPECT_EQ(cameras(), "222");
}

TEST_F(Across, KnownIssueASilentRegionsReplicasAreAskedInTurn) {
  const test::KnownIssue issue("the answer was slow");
  play();
  cut_off(0, 20s);
  EXPECT_LT(take("west-reg1", "east-mon1", "east-cam2").took, 5s) << "the answer was slow";
}

TEST_F(Across, AMessageThatNoReplicaSentIsRefused) {
  play();
  for (const std::string body : {"", "\xFF\xFF", "\x08\x01\xAA\x01\x01x", "\x08\x09\xAA\x01\x01x"})
    EXPECT_EQ(ask("east-reg1", in("east", {"POST", "/api/v1/regions/span", body})).status, 400);
}

}  // namespace
}  // namespace fabric::lab
