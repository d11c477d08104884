#include "tests/regions/running.h"

namespace fabric::lab {
namespace {

using Tally = std::map<std::string, int>;

const Edits::value_type kWanderingClocks{
    "lists.plane", R"(defaults.process.clock = { max_offset = "5ms", max_drift_ppm = 20 }
lists.plane)"};

TEST_F(Running, AllRegionsKeepOneTimeAndFindItAgainAfterACut) {
  play({kWanderingClocks});
  const auto expect_one_time = [&] {
    for (const char* node : {"west-in", "north-in"})
      EXPECT_LT(abs(lead_of(node) - lead_of("east-in")), 10us) << node;
  };
  expect_one_time();
  cut_off_east(30s);
  run(40s);
  expect_one_time();
}

TEST_F(Running, ARegionThatStartsLaterTakesThePlantsTime) {
  build({kWanderingClocks});
  start(1);
  start(2);
  run(8s);
  const Nanos before = lead_of("west-in");
  start(0);
  run(8s);
  EXPECT_LT(abs(lead_of("west-in") - before), 200us);  // as its own leader drifts
  EXPECT_LT(abs(lead_of("east-in") - lead_of("west-in")), 10us);
}

TEST_F(Running, ATieLineCarriesAFlowOnceAndIsNeverOverbooked) {
  play();
  for (const char* destination : {"east-mon1", "east-mon2", "east-mon3"})
    ASSERT_EQ(take("east-reg1", destination, "west-cam1").status, 201);
  ASSERT_EQ(take("east-reg1", "east-mon4", "west-cam2").status, 201);
  ASSERT_EQ(take("east-reg2", "east-mon5", "west-cam3").status, 201);
  EXPECT_THAT(take("east-reg3", "east-mon6", "west-cam4").text("/routes/0/reason"),
              HasSubstr(R"(the link from "west-red" to "east-red" lacks capacity)"));
  EXPECT_EQ(take("west-reg1", "west-mon1", "east-cam1").status, 201);  // the other way is the west's
  run(2s);
  expect_playing("east-reg1", "east-mon3", "west-cam1");

  const Plant& west = plants_[1];
  const std::vector<Port>& ports = west.processes[west.process_ids.at("west-red")].ports;
  const PortId tie = std::ranges::find(ports, west.process_ids.at("east-red"), &Port::peer) - ports.begin();
  const std::uint64_t before = stations_.at("west-red").first->bytes_sent(tie);
  run(1s);
  const std::uint64_t bits = 8 * (stations_.at("west-red").first->bytes_sent(tie) - before);
  const std::int64_t camera = trunk_bit_rate(west.flows[0].format) + trunk_bit_rate(west.flows[1].format);
  EXPECT_GT(bits, 2 * camera);
  EXPECT_LE(bits, 3 * camera);
}

TEST_F(Running, ARegionThatIsCutOffSwitchesItsOwnAndCatchesUp) {
  play();
  ASSERT_EQ(take("east-reg1", "east-mon1", "west-cam1").status, 201);
  run(1s);
  cut_off_east(20s);
  run(3s);
  const Answer own = take("east-reg1", "east-mon2", "east-cam5");
  EXPECT_EQ(own.status, 201);
  EXPECT_LT(own.took, 40ms);
  EXPECT_THAT(take("east-reg1", "east-mon3", "west-cam2").text("/routes/0/reason"),
              HasSubstr(R"(the region "west" is out of reach)"));
  run(1s);
  EXPECT_EQ(tally("east-reg2", "destinations"),
            (Tally{{"east live", 5}, {"east marked", 1}, {"north stale", 6}, {"west stale", 6}}));
  run(20s);
  expect_playing("west-reg1", "east-mon1", "west-cam1");
  expect_playing("west-reg1", "east-mon2", "east-cam5");
}

TEST_F(Running, AnyReplicaTakesLooksUpAndCancels) {
  play();
  const Answer taken = take("east-reg2", "WEST-mon1", "north-cam2", "far");
  EXPECT_EQ(taken.status, 201) << taken.body;
  EXPECT_EQ(take("west-reg3", "WEST-mon1", "north-cam2", "far").status, 200);  // a resend
  EXPECT_EQ(ask("north-reg", {"GET", "/api/v1/salvos/far"}).body.at("frame"), taken.body.at("frame"));
  EXPECT_EQ(ask("west-reg1", {"GET", "/api/v1/salvos/never"}).status, 404);
  EXPECT_EQ(ask("west-reg1", {"GET", "/api/v1/salvos/never", "", {{"from", "\xFF"}}}).status, 400);

  const std::string cue = fmt::format(
      R"({{"id": "cue", "frame": {}, "routes": [{{"destination": "west-mon1", "source": "west-cam4"}}]}})",
      taken.body.at("frame").as_int64() + 100);
  EXPECT_EQ(ask("east-reg1", {"POST", "/api/v1/salvos", cue}).status, 201);
  EXPECT_EQ(ask("north-reg", {"DELETE", "/api/v1/salvos/cue"}).text("/routes/0/state"), "cancelled");
  run(6s);
  expect_playing("east-reg3", "west-mon1", "north-cam2");
}

TEST_F(Running, ARequestGoesOnToTheNextReplicaOfItsRegion) {
  play();
  const auto [world, id] = find("west-reg1");
  world->kill(id, false);
  run(1s);
  EXPECT_EQ(take("east-reg1", "west-mon1", "west-cam2").status, 201);
}

TEST_F(Running, ListsHaveEveryRegionOnceAndOneOutOfReachIsStale) {
  play();
  EXPECT_EQ(tally("west-reg1", "destinations"),
            (Tally{{"east live", 6}, {"north live", 6}, {"west live", 6}}));
  EXPECT_EQ(tally("west-reg1", "sources"),
            (Tally{{"east present", 6}, {"north present", 6}, {"west present", 6}}));
  cut_off_east(60s);
  EXPECT_EQ(tally("west-reg1", "nodes"), (Tally{{"east stale", 7}, {"north alive", 5}, {"west alive", 7}}));
  EXPECT_EQ(tally("west-reg1", "sources?name=*cam1"),
            (Tally{{"east unknown", 1}, {"north present", 1}, {"west present", 1}}));
  EXPECT_EQ(tally("west-reg1", "destinations?status=live"), (Tally{{"north live", 6}, {"west live", 6}}));
  EXPECT_EQ(tally("west-reg1", "destinations?status=stale&node=east-*"), (Tally{{"east stale", 6}}));
}

TEST_F(Running, WhatARegionOutOfReachMayHoldIsNeverDenied) {
  play();
  ASSERT_EQ(take("west-reg1", "east-mon1", "east-cam2", "before").status, 201);
  cut_off_east(60s);
  EXPECT_EQ(ask("west-reg1", {"GET", "/api/v1/salvos/before"}).text("/outcome"), "unknown");
  const Answer refused = take("west-reg1", "east-mon1", "east-cam3");
  EXPECT_EQ(refused.status, 503);
  EXPECT_THAT(refused.text("/reason"), HasSubstr(R"(the region "east" cannot be reached)"));
}

TEST_F(Running, ATakeWhoseAnswerIsLostIsUnknown) {
  play();
  worlds_[0].at(worlds_[0].now() + 10ms, [&] { cut_off_east(60s); });
  EXPECT_EQ(take("west-reg1", "east-mon1", "east-cam3").status, 504);
  expect_playing("east-reg1", "east-mon1", "east-cam3");
}

TEST_F(Running, WhatIsNotBuiltIsRefused) {
  play();
  EXPECT_THAT(take("east-reg1", "east-mon1", "north-cam1").text("/routes/0/reason"),
              HasSubstr("does not import"));
  EXPECT_EQ(ask("east-reg1", {"GET", "/api/v1/inputs", "", {{"fabric-region", "*"}}}).status, 400);
  EXPECT_EQ(ask("east-reg1", {"GET", "/api/v1/locks", "", {{"fabric-region", "south"}}}).status, 404);
  EXPECT_EQ(ask("east-reg1", {"GET", "/api/v1/locks", "", {{"fabric-region", "west"}}}).status, 200);
  run(1s);
  expect_playing("east-reg1", "east-mon1", "east-cam1");
}

TEST_F(Running, AUserIsTheSameThroughAnyRegion) {
  play();
  for (const web::Headers& headers : {web::Headers{{"from", "ada"}}, web::Headers{}}) {
    const auto post = [&](const char* via, const char* path, const char* body, bool for_west = false) {
      web::Request request{"POST", path, body, headers};
      request.peer = "10.0.0.9";
      if (for_west) request.headers["fabric-region"] = "west";
      const Answer answer = ask(via, request);
      EXPECT_EQ(answer.status, 201) << answer.body;
      run(1s);
    };
    post("east-reg1", "/api/v1/salvos",
         R"({"routes": [{"destination": "west-mon1", "source": "west-cam2"}]})");
    post("west-reg1", "/api/v1/undo", "{}", true);
    expect_playing("west-reg1", "west-mon1", "west-cam1");
    post("west-reg1", "/api/v1/locks", R"({"destinations": ["west-mon1"], "reason": "on air"})");
    post("east-reg1", "/api/v1/unlock", R"({"destinations": ["west-mon1"]})", true);
  }
}

TEST_F(Running, WhatIsAnotherRegionsIsNotCalledUnknown) {
  play();
  for (const web::Request& request : std::vector<web::Request>{
           {"POST", "/api/v1/locks", R"({"destinations": ["east-mon1", "west-mon1"], "reason": "on air"})"},
           {"POST", "/api/v1/unlock", R"({"destinations": ["west-mon1"]})"},
           {"POST", "/api/v1/acknowledge", R"({"destinations": ["west-mon1"]})"},
           {"PUT", "/api/v1/saved/a", R"({"routes": [{"destination": "west-mon1", "source": "west-cam2"}]})"},
           {"POST", "/api/v1/salvos", R"({"routes": [{"destination": "west-mon1", "source": "west-cam2"}]})"},
           {"GET", "/api/v1/destinations/west-mon1"},
           {"GET", "/api/v1/as-run?destination=west-mon1"},
           {"GET", "/api/v1/sources/west-cam1/audio-delay"},
           {"PUT", "/api/v1/sources/west-cam1/audio-delay", R"({"delay": "20ms"})"}}) {
    EXPECT_THAT(ask("east-reg1", in("east", request)).text("/error"), HasSubstr(R"(is in the region "west")"))
        << request.target;
  }
  EXPECT_TRUE(ask("east-reg1", {"GET", "/api/v1/locks"}).body.as_array().empty());
  EXPECT_EQ(ask("east-reg1", {"GET", "/api/v1/destinations/west-mon1/sdp"}).body,
            ask("west-reg1", {"GET", "/api/v1/destinations/west-mon1/sdp"}).body);
}

TEST_F(Running, WhyBlamesTheTieLinesAndNotAnotherRegionsNode) {
  play();
  ASSERT_EQ(take("east-reg1", "east-mon1", "west-cam1").status, 201);
  run(1s);
  cut_off_east(20s);
  run(3s);
  const std::string why = serialize(ask("east-reg1", {"GET", "/api/v1/destinations/east-mon1/why"}).body);
  EXPECT_THAT(why, HasSubstr("the red plane has no path"));
  EXPECT_THAT(why, testing::Not(HasSubstr("does not report")));
}

TEST_F(Running, WhyNamesAnotherRegionsDeadNode) {
  play();
  ASSERT_EQ(take("east-reg1", "east-mon1", "west-cam1").status, 201);
  run(1s);
  const auto [world, id] = find("west-in");
  world->kill(id, false);
  run(3s);
  EXPECT_THAT(ask("east-reg1", {"GET", "/api/v1/destinations/east-mon1/why"}).text("/findings/0/cause"),
              HasSubstr(R"("west-in" has stopped)"));
}

TEST_F(Running, ATakeOfAnotherRegionsDeadSourceIsRefusedUntilItIsBack) {
  play();
  const auto [world, id] = find("west-in");
  world->kill(id, false);
  run(500ms);
  EXPECT_THAT(serialize(take("east-reg1", "east-mon1", "west-cam1").body),
              HasSubstr(R"(is down or cut off, in the region \"west)"));
  world->start(id);
  run(4s);
  const FlowId picture = picture_of(plants_[1], "west-cam2");
  world->inject({.kind = FaultKind::essence_loss,
                 .start = world->now(),
                 .end = world->now() + 3s,
                 .targets = {id},
                 .flows = {picture}});
  run(1s);
  EXPECT_THAT(serialize(take("east-reg1", "east-mon2", "west-cam2").body), HasSubstr("is absent"));
  EXPECT_EQ(take("east-reg1", "east-mon1", "west-cam1").status, 201);
  run(2500ms);
  EXPECT_EQ(take("east-reg1", "east-mon2", "west-cam2").status, 201);
  run(2s);
  expect_playing("east-reg1", "east-mon2", "west-cam2");
}

// The first line stays up, but its far end has lost the source.
TEST_F(Running, AFlowMovesToASecondTieLine) {
  play({{"[[source]]", R"([[router]]
name = "west-{inner,spare}"
region = "west"
[[link]]
a = "west-inner"
b = "west-{in,spare}"
plane = "red"
[[link]]
a = "west-spare"
b = "east-red"
plane = "red"
delay = "20ms"
[[source]])"}});
  ASSERT_EQ(take("east-reg1", "east-mon1", "west-cam1").status, 201);
  run(1s);
  worlds_[1].inject({.kind = FaultKind::link_cut,
                     .start = worlds_[1].now(),
                     .end = TrueTime::max(),
                     .targets = {find("west-in").second},
                     .peers = {find("west-red").second}});
  run(5s);
  expect_playing("east-reg1", "east-mon1", "west-cam1");
}

// It also puts a camera first in every region, so that no id is any longer a place in the file.
TEST_F(Running, AddingARegionChangesNothingOnAir) {
  play();
  ASSERT_EQ(take("east-reg1", "east-mon1", "west-cam2").status, 201);
  ASSERT_EQ(take("west-reg1", "west-mon1", "east-cam3").status, 201);
  run(2s);
  const auto frames_lost = [&] {
    std::uint64_t lost = 0;
    for (const char* node : {"east-out", "west-out", "north-out"}) {
      stations_.at(node).first->count([&](std::string_view name, std::uint64_t count) {
        lost += name == "frames_marked" || name == "frames_lost" ? count : 0;
      });
    }
    return lost;
  };
  const std::uint64_t before = frames_lost();
  ASSERT_GT(before, 0U);  // the black that they started with
  const Edits edits{{"{east,west,north}", "{east,west,north,south}"},
                    {"[[router]]", "[[registry]]\nname = \"south-reg\"\nregion = \"south\"\n[[router]]"},
                    {"[[source]]", R"([[link]]
a = "south-{red,blue}"
b = "south-reg"
[[link]]
each = "plane"
a = "south-{plane}"
b = "{east,west}-{plane}"
plane = "{plane}"
delay = "10ms"
[[source]]
each = "region"
name = "{region}-cam0"
node = "{region}-in"
[[source]])"}};
  const std::string body = serialize(json::object{{"id", "south"}, {"toml", compass_text(edits)}});
  for (const char* region : {"west", "north", "east"}) {
    const Answer applied = ask("east-reg1", in(region, {"POST", "/api/v1/admin/plant", body}));
    ASSERT_EQ(applied.status, 201) << applied.body;
    run(2s);
  }
  Simulation& south =
      worlds_.emplace_back(plants_.emplace_back(compass("south", edits)), 1, worlds_[0].now(), start_role);
  federation_.add(south);
  start(3);
  run(8s);
  for (const auto& [destination, source] : Edits{{"south-mon1", "west-cam0"},
                                                 {"south-mon2", "east-cam6"},
                                                 {"east-mon2", "south-cam4"},
                                                 {"west-mon2", "east-cam0"}}) {
    const Answer taken = take("east-reg1", destination, source);
    ASSERT_EQ(taken.status, 201) << taken.body;
    run(1s);
    expect_playing("north-reg", destination, source);
  }
  expect_playing("east-reg1", "east-mon1", "west-cam2");
  EXPECT_EQ(frames_lost(), before);
}

TEST_F(Running, OneIdInTwoRegionsIsCancelledInBoth) {
  play();
  cue_twice();
  const web::Request look_up{"GET", "/api/v1/salvos/cue"};
  for (const char* via : {"east-reg1", "north-reg"})
    EXPECT_THAT(ask(via, look_up).text("/error"), HasSubstr(R"("east" and "west" each have a salvo)"));
  const Answer cancelled = ask("east-reg1", {"DELETE", "/api/v1/salvos/cue"});
  ASSERT_EQ(cancelled.status, 200);
  EXPECT_EQ(cancelled.text("/routes/0/destination"), "east-mon1");
  EXPECT_EQ(cancelled.text("/routes/1/destination"), "west-mon1");
  EXPECT_EQ(ask("west-reg1", in("west", look_up)).text("/routes/0/state"), "cancelled");
  run(6s);
  expect_playing("east-reg1", "east-mon1", "east-cam1");
  expect_playing("east-reg1", "west-mon1", "west-cam1");
}

TEST_F(Running, ARegionThatIsCutOffCancelsItsOwnAndVouchesForNoOther) {
  play();
  cue_twice();
  cut_off_east(60s);
  const web::Request cancel{"DELETE", "/api/v1/salvos/cue"};
  const Answer cancelled = ask("east-reg1", cancel);
  EXPECT_EQ(cancelled.status, 504);
  EXPECT_THAT(cancelled.text("/reason"), HasSubstr(R"(To ask only "east")"));
  EXPECT_EQ(cancelled.text("/routes/0/state"), "cancelled");
  for (const web::Request& request : {cancel, web::Request{"GET", cancel.target}}) {
    const Answer own = ask("east-reg1", in(".", request));
    EXPECT_EQ(own.status, 200);
    EXPECT_LT(own.took, 40ms);
  }
  run(6s);
  expect_playing("east-reg1", "east-mon1", "east-cam1");
  expect_playing("west-reg1", "west-mon1", "west-cam2");
}

TEST_F(Running, AFireNamesItsRegionSoThatAResendMeetsTheSameLog) {
  play();
  const char* routes = R"({"routes": [{"destination": "east-mon1", "source": "east-cam2"}]})";
  ASSERT_EQ(ask("east-reg1", {"PUT", "/api/v1/saved/wall", routes}).status, 201);
  const web::Request fire{"POST", "/api/v1/saved/wall/fire", R"({"id": "once"})"};
  ASSERT_EQ(ask("east-reg1", in("east", fire)).status, 201);
  EXPECT_EQ(ask("west-reg1", in("east", fire)).body.at("resent"), true);
  for (const web::Request& request : {fire, web::Request{"DELETE", "/api/v1/saved/wall"}})
    EXPECT_THAT(ask("west-reg1", request).text("/error"), HasSubstr("only be asked of one region"));
  EXPECT_EQ(ask("west-reg1", {"GET", "/api/v1/salvos/once"}).text("/outcome"), "accepted");
}

TEST_F(Running, AnUndoNamesItsRegion) {
  play();
  ASSERT_EQ(take("east-reg1", "east-mon1", "east-cam2").status, 201);
  ASSERT_EQ(take("east-reg1", "west-mon1", "west-cam2").status, 201);
  run(1s);
  const web::Request undo{"POST", "/api/v1/undo", "{}"};
  EXPECT_THAT(ask("east-reg1", undo).text("/error"), HasSubstr("only be asked of one region"));
  EXPECT_EQ(ask("east-reg1", in("west", undo)).status, 201);
  run(1s);
  expect_playing("east-reg1", "east-mon1", "east-cam2");
  expect_playing("east-reg1", "west-mon1", "west-cam1");
}

TEST_F(Running, ADrainIsNotCalledSafeForOtherRegions) {
  play();
  EXPECT_THAT(ask("east-reg1", {"GET", "/api/v1/nodes/east-red/drain"}).text("/reason"),
              HasSubstr("other regions"));
  EXPECT_EQ(ask("east-reg1", {"GET", "/api/v1/nodes/east-reg2/drain"}).body.at("possible"), true);
  EXPECT_EQ(ask("east-reg1", {"GET", "/api/v1/nodes/west-red/drain"}).status, 404);
}

TEST_F(Running, AnotherSitesPageCannotReachAnotherRegion) {
  play();
  const web::Headers headers{{"origin", "http://elsewhere.example"}, {"host", "127.0.0.1:7000"}};
  EXPECT_EQ(
      ask("east-reg1", {"POST", "/api/v1/salvos",
                        R"({"routes": [{"destination": "west-mon1", "source": "west-cam2"}]})", headers})
          .status,
      403);
}

}  // namespace
}  // namespace fabric::lab
