// A destination with other planes or formats is removed and added. It is still the same output to its
// users.
#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

constexpr std::pair<std::string_view, std::string_view> kOnOnePlane{"route =", "plane = 'red', route ="};

class ReplacedDestination : public Apply {
 protected:
  ReplacedDestination()
      : Apply(R"(
          source = [{ name = "cam{1..4}" }]
          destination = [{ name = "pgm", node = "out1", route = "cam1", link_offset = "60ms" }])") {}

  std::vector<std::string> logged() {
    const json::value log = get("/api/v1/as-run?all=true&destination=pgm");
    std::vector<std::string> lines;
    for (const json::value& line : log.as_array()) {
      if (line.at("level") == "video" && line.at("action") != "outage")
        lines.insert(lines.begin(),
                     fmt::format("{} {}", line.at("result").as_string().c_str(), serialize(line.at("to"))));
    }
    return lines;
  }
};

TEST_F(ReplacedDestination, OneThatWasTakenOffAirStaysOffAndKeepsItsRecord) {
  await(take(leader(), "pgm", "cam2"));
  run(1s);
  const json::object off{{"destination", "pgm"}, {"source", nullptr}};
  await(send(leader(), "POST", "/api/v1/salvos", json::object{{"id", "off"}, {"routes", json::array{off}}}));
  run(2s);
  const json::value before = get("/api/v1/as-run?destination=pgm");
  ASSERT_EQ(apply({kOnOnePlane}), "\"accepted\"");
  run(3s);
  EXPECT_EQ(shown("pgm"), "idle null");
  EXPECT_EQ(get("/api/v1/as-run?destination=pgm"), before);
}

TEST_F(ReplacedDestination, OneThatIsOnAirComesBackOnWhatItPlayed) {
  await(take(leader(), "pgm", "cam2"));
  run(1s);
  ASSERT_EQ(apply({kOnOnePlane}, {{"force", true}}), "\"accepted\"");
  run(3s);
  EXPECT_EQ(shown("pgm"), "live \"cam2\"");
  EXPECT_THAT(logged(),
              testing::ElementsAre("started \"cam1\"", "cut \"cam2\"", "removed null", "started \"cam2\""));
}

TEST_F(ReplacedDestination, AReplicaThatWasCutOffMeanwhileLogsTheSameRemoval) {
  const ProcessId away = follower();
  tap = [away](ProcessId from, ProcessId to, std::string_view) { return from != away && to != away; };
  await(take(leader(), "pgm", "cam2"));
  run(1s);
  ASSERT_EQ(verdict(await(order(leader(), {kOnOnePlane}, {{"force", true}}))), "\"accepted\"");
  run(6s);
  tap = nullptr;
  run(15s);
  const auto log_of = [&](ProcessId replica) {
    return await(send(replica, "GET", "/api/v1/as-run?all=true&destination=pgm"));
  };
  ASSERT_THAT(logged(), testing::Contains("removed null"));
  EXPECT_EQ(log_of(away), log_of(leader()));
}

TEST_F(ReplacedDestination, KeepsACueThatHasCutAndIsNotYetSettled) {
  const Answer cue = submit({.id = "cue", .frame = frame_in(1s), .routes = {route("pgm", "cam2")}});
  run(800ms);
  tap = [node = process("out1")](ProcessId from, ProcessId, std::string_view) { return from != node; };
  sim.run_until(TrueTime{cue->time.time_since_epoch()} + 60ms);
  ASSERT_EQ(apply({kOnOnePlane}, {{"force", true}}), "\"accepted\"");
  tap = nullptr;
  run(3s);
  EXPECT_EQ(shown("pgm"), "live \"cam2\"");
}

TEST_F(ReplacedDestination, WaitsForACueThatIsTooNearToCancel) {
  submit({.id = "cue", .frame = frame_in(500ms), .routes = {route("pgm", "cam2")}});
  EXPECT_THAT(apply({kOnOnePlane}, {{"force", true}}), testing::HasSubstr("about to cut"));
  run(600ms);
  ASSERT_EQ(apply({kOnOnePlane}, {{"force", true}}), "\"accepted\"");
  run(3s);
  EXPECT_EQ(shown("pgm"), "live \"cam2\"");
}

constexpr std::pair<std::string_view, std::string_view> kMon1OnOnePlane{
    R"({ name = "mon{1..4}")", R"({ name = "mon1", node = "out1", plane = "red" }, { name = "mon{2..4}")"};

TEST_F(Apply, AnUndoNamesADestinationThatHasBeenReplacedSince) {
  await(send(leader(), "POST", "/api/v1/salvos", json::parse(R"({"id": "both", "routes": [
    {"destination": "mon1", "source": "cam2"}, {"destination": "mon2", "source": "cam2"}]})")));
  run(1s);
  ASSERT_EQ(apply({kMon1OnOnePlane}, {{"force", true}}), "\"accepted\"");
  run(2s);
  const auto undo = [&](const char* require) {
    return await(send(leader(), "POST", "/api/v1/undo", json::object{{"id", require}, {"require", require}}));
  };
  ASSERT_EQ(undo("all").at("outcome"), "rejected");
  const json::value partly = undo("any");
  EXPECT_EQ(partly.at("routes").at(0).at("destination"), "mon1");
  EXPECT_THAT(verdict(partly.at("routes").at(0)), testing::HasSubstr("removed or replaced"));
  run(1s);
  EXPECT_EQ(shown("mon1") + shown("mon2"), R"(live "cam2"live "cam1")");
}

TEST_F(Apply, ForceSplitsNoAllOrNothingCue) {
  const auto cue = [&](const char* id, bool all, std::vector<RouteRequest> routes) {
    submit({.id = id, .frame = frame_in(60s), .require_all = all, .routes = std::move(routes)});
    run(100ms);
  };
  cue("whole", true, {route("mon1", "cam2"), route("mon2", "cam2")});
  cue("loose", false, {route("mon1", "cam3"), route("mon2", "cam3")});
  cue("alone", true, {route("mon1", "cam4")});
  for (const bool dry_run : {true, false})
    ASSERT_THAT(apply({kMon1OnOnePlane}, {{"force", true}, {"dry_run", dry_run}}),
                testing::HasSubstr("whole"));
  cancel("whole");
  EXPECT_EQ(apply({kMon1OnOnePlane}, {{"force", true}}), "\"accepted\"");
}

TEST_F(Apply, ForceSplitsNoAllOrNothingCueThatIsStillBeingStored) {
  sim.inject({.kind = FaultKind::disk_slow,
              .start = sim.now(),
              .end = sim.now() + 1s,
              .targets = plant.replicas,
              .amount = 50ms});
  const SalvoRequest cue{.id = "whole",
                         .frame = frame_in(60s),
                         .require_all = true,
                         .routes = {route("mon1", "cam2"), route("mon2", "cam2")}};
  on(leader(), [this, cue](LocalTime now) { registry(leader()).submit(now, cue, [](const auto&) {}); });
  run(5ms);
  EXPECT_THAT(verdict(await(order(leader(), {kMon1OnOnePlane}, {{"force", true}}))),
              testing::HasSubstr("whole"));
}

// A replica holds a marked run for a while, in case it goes on, and its node repeats it for longer.
TEST_F(ReplacedDestination, AnOutageKeepsTheNameOfASourceThatIsRemovedJustAfter) {
  await(take(leader(), "pgm", "cam4"));
  run(1s);
  sim.inject({.kind = FaultKind::essence_loss,
              .start = sim.now(),
              .end = sim.now() + 10s,
              .targets = {process("in")},
              .flows = {plant.sources[3].flows[0]}});
  run(1s);
  await(take(leader(), "pgm", "cam2"));
  for (int tries = 0; apply({{"cam{1..4}", "cam{1..3}"}}) != "\"accepted\""; run(5ms))
    ASSERT_LT(++tries, 400);
  run(4s);
  const json::value log = get("/api/v1/as-run?all=true&destination=pgm");
  std::vector<std::string> named;
  for (const json::value& line : log.as_array()) {
    if (line.at("action") == "outage") named.push_back(serialize(line.at("from")));
  }
  named.resize(2);  // the latest come first, and the rest are of the plant's start
  EXPECT_THAT(named, testing::ElementsAre("\"cam4\"", "\"cam4\""));
}

}  // namespace
}  // namespace fabric::test
