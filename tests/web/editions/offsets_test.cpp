// Link offsets that change on air, by an edit, on request, or by themselves.
#include "tests/known_issue.h"
#include "tests/web/editions/apply.h"
#include "web/api/words.h"
#include "web/editions/auto_offsets.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

class Offsets : public Apply {
 protected:
  Offsets()
      : Apply(R"(
    source = [{ name = "cam{1..2}", node = "in" }, { name = "remote", node = "venue" }]
    destination = [{ name = "pgm", route = "cam1", link_offset = "20ms" }, { name = "mon", route = "cam1" },
                   { name = "wall", route = "remote", link_offset = "auto" }])",
              R"(
    allow_faults = true
    formats.small = { width = 32, height = 18 }
    defaults.source = { video = "small", audio = true }
    defaults.destination = { video = "small", audio = true, node = "out", link_offset = "0.02s" }
    registry = [{ name = "reg{1..3}" }]
    router = [{ name = "hub" }]
    node = [{ name = "{in,out,venue}" }]
    link = [{ a = "{reg1,reg2,reg3,in,out}", b = "hub", plane = "red", delay = "1ms" },
            { a = "venue", b = "hub", plane = "red", hidden_delay = "60ms", max_asymmetry = "1us" }])") {}

  json::value ask(const char* destination, const json::value& offset) {
    const json::object body{{"id", std::to_string(++ids_)},
                            {"link_offsets", json::object{{destination, offset}}}};
    return await(send(follower(), "POST", api::kLinkOffsetsPath, body));
  }
  json::value row(const std::string& name) { return get("/api/v1/destinations/" + name); }
  double offset_of(const std::string& name) { return row(name).at("link_offset_ms").to_number<double>(); }
  std::uint64_t spoiled() {
    return counter(process("out"), "frames_marked") + counter(process("out"), "frames_skipped_after_stall");
  }
  void keep_editions_from_out() {
    tap = [this](ProcessId, ProcessId to, std::string_view bytes) {
      pb::Control message;
      return to != process("out") || !message.ParseFromString(std::string(bytes)) || !message.has_edition();
    };
  }
  void expect_cue_logged_at(PlantTime time) {
    const json::array log = get("/api/v1/as-run?destination=pgm").as_array();
    const auto line =
        std::ranges::find_if(log, [](const json::value& each) { return each.at("salvo") == "cue"; });
    ASSERT_NE(line, log.end());
    EXPECT_EQ(line->at("result"), "cut");
    EXPECT_EQ(serialize(line->at("time")), '"' + api::time_text(time) + '"');
  }
  json::value cue_route() { return get("/api/v1/salvos/cue").at("routes").at(0); }
};

TEST_F(Offsets, AnEditKeepsTheRouteTheLockAndTheRecord) {
  await(take(leader(), "pgm", "cam2"));
  run(1s);
  await(send(leader(), "POST", "/api/v1/locks",
             json::object{{"id", "lock"}, {"reason", "on air"}, {"destinations", json::array{"pgm"}}}));
  run(2s);
  const json::value log = get("/api/v1/as-run?destination=pgm");
  const json::value lock = row("pgm").at("lock");
  const std::uint64_t before = spoiled();
  ASSERT_EQ(apply({{"20ms", "150ms"}}, {{"id", "edit"}}), "\"accepted\"");
  run(1s);
  EXPECT_EQ(offset_of("pgm"), 20);
  EXPECT_EQ(row("pgm").at("link_offset_change").at("to_ms"), 150);
  run(4s);
  EXPECT_EQ(offset_of("pgm"), 150);
  EXPECT_EQ(offset_of("mon"), 20);
  EXPECT_EQ(shown("pgm"), "live \"cam2\"");
  EXPECT_EQ(row("pgm").at("lock"), lock);
  EXPECT_EQ(spoiled(), before);
  EXPECT_EQ(get("/api/v1/as-run?destination=pgm"), log);
  EXPECT_THAT(
      serialize(get("/api/v1/salvos/edit").at("subject")),
      HasSubstr("pgm to 150 ms from frame " + serialize(row("pgm").at("link_offset_change").at("frame"))));
}

TEST_F(Offsets, OneThatWasAskedForOutlastsItsDestinationsReplacement) {
  ASSERT_EQ(verdict(ask("pgm", "120ms")), "\"accepted\"");
  run(5s);
  for (const char* edit : {"20ms\", plane = 'red'", "20ms\", plane = 'red', label = 'Programme'"}) {
    ASSERT_EQ(apply({{"20ms\"", edit}}, {{"force", true}}), "\"accepted\"");
    run(5s);
    EXPECT_EQ(offset_of("pgm"), 120);
    EXPECT_EQ(shown("pgm"), "live \"cam1\"");
  }
  ASSERT_EQ(apply({{"20ms", "50ms"}}, {{"force", true}}), "\"accepted\"");
  run(5s);
  EXPECT_EQ(offset_of("pgm"), 50);
}

TEST_F(Offsets, ACueKeepsItsInstant) {
  submit({.id = "cue", .frame = frame_in(8s), .routes = {route("pgm", "cam2")}});
  const std::int64_t frame = cue_route().at("frame").as_int64();
  ASSERT_EQ(verdict(ask("pgm", "120ms")), "\"accepted\"");
  run(9s);
  EXPECT_EQ(cue_route().at("frame"), frame - 5);
  EXPECT_EQ(cue_route().at("levels").at(0).at("frame"), frame - 5);
  expect_cue_logged_at(frame_due(FrameNumber{frame - 5}, plant.house_rate, 120ms));
  EXPECT_EQ(shown("pgm"), "live \"cam2\"");
}

TEST_F(Offsets, ANodeThatHearsLateCutsOnTheOldFrameAndThenFollows) {
  submit({.id = "cue", .frame = frame_in(6s), .routes = {route("pgm", "cam2")}});
  const std::int64_t frame = cue_route().at("frame").as_int64();
  run(500ms);
  const std::uint64_t before = spoiled();
  tap = [&](ProcessId, ProcessId to, std::string_view) { return to != process("out"); };
  ASSERT_EQ(verdict(ask("pgm", "120ms")), "\"accepted\"");
  run(7s);
  tap = {};
  run(4s);
  EXPECT_EQ(cue_route().at("levels").at(0).at("frame"), frame) << cue_route();
  EXPECT_EQ(shown("pgm"), "live \"cam2\"");
  EXPECT_EQ(spoiled(), before);
  expect_cue_logged_at(frame_due(FrameNumber{frame}, plant.house_rate, 20ms));
}

TEST_F(Offsets, KnownIssueSoDoesOneThatCannotTakeTheChangeUp) {
  const KnownIssue issue("it has the new frame and the old offset");
  submit({.id = "cue", .frame = frame_in(6s), .routes = {route("pgm", "cam2")}});
  const std::int64_t frame = cue_route().at("frame").as_int64();
  keep_editions_from_out();
  ASSERT_EQ(verdict(ask("pgm", "120ms")), "\"accepted\"");
  run(8s);
  EXPECT_EQ(cue_route().at("levels").at(0).at("frame"), frame) << "it has the new frame and the old offset";
}

TEST_F(Offsets, ALongerOneReachesFurtherAndIsNotShortenedUnderItsRoute) {
  EXPECT_EQ(await(take(leader(), "pgm", "remote")).at("rejected"), 1);
  ASSERT_EQ(verdict(ask("pgm", "100ms")), "\"accepted\"");
  run(100ms);
  const std::uint64_t before = spoiled();
  const json::value taken = await(take(leader(), "pgm", "remote"));
  run(5s);
  EXPECT_EQ(get("/api/v1/salvos/" + std::to_string(ids_)).at("routes").at(0).at("levels").at(0).at("frame"),
            taken.at("routes").at(0).at("frame"));
  EXPECT_EQ(shown("pgm"), "live \"remote\"");
  EXPECT_EQ(spoiled(), before);
  EXPECT_THAT(verdict(ask("pgm", "30ms")), HasSubstr("would lose its output"));
}

TEST_F(Offsets, MistakesChangeNothing) {
  EXPECT_THAT(verdict(ask("pgn", "50ms")), HasSubstr("pgm"));
  EXPECT_THAT(verdict(ask("pgm", "3s")), HasSubstr("from 1 ms to 2 s"));
  EXPECT_THAT(verdict(ask("pgm", "soon")), HasSubstr("soon"));
  EXPECT_THAT(verdict(ask("pgm", 50)), HasSubstr("must be"));
  EXPECT_THAT(verdict(ask("wall", "90ms")), HasSubstr("auto"));
  EXPECT_EQ(verdict(ask("pgm", "20ms")), "\"accepted\"");
  EXPECT_EQ(get("/api/v1/plant").at("edition"), 0);
}

TEST_F(Offsets, AutoSettlesOnAnUnstatedDelayAndStays) {
  const std::uint64_t before = spoiled();
  run(25s);
  // 63 ms of transit, a frame for a breakaway of its one-packet picture, and a tenth more.
  EXPECT_EQ(offset_of("wall"), 95) << row("wall");
  EXPECT_THAT(serialize(row("wall").at("link_offset_reason")), HasSubstr("remote"));
  run(30s);
  EXPECT_EQ(get("/api/v1/plant").at("edition"), 1);
  EXPECT_EQ(spoiled(), before);
}

// A second edition would cut that node off from the registry.
TEST_F(Offsets, AutoWaitsForANodeThatIsBehind) {
  keep_editions_from_out();
  ASSERT_EQ(apply({{"cam{1..2}", "cam{1..3}"}}), "\"accepted\"");
  run(25s);
  EXPECT_EQ(await(take(leader(), "mon", "cam2")).at("rejected"), 0);
  run(1s);
  EXPECT_EQ(shown("mon"), "live \"cam2\"");
  tap = {};
  run(25s);
  EXPECT_EQ(offset_of("wall"), 95);
}

TEST(OffsetGovernor, RisesSoonFallsLateAndIgnoresABlip) {
  editions::OffsetGovernor governor;
  const auto at = [&](Nanos time, Nanos need) {
    return governor.observe(SteadyTime{time}, 100ms, need, true);
  };
  EXPECT_FALSE(at(0s, 300ms));
  EXPECT_FALSE(at(1s, 90ms));
  EXPECT_FALSE(at(2s, 200ms));
  EXPECT_EQ(at(4s, 150ms), 165ms);
  EXPECT_FALSE(at(5s, 20ms));
  EXPECT_FALSE(at(9min, 30ms));
  EXPECT_EQ(at(11min, 20ms), 40ms);
  EXPECT_FALSE(at(12min, 80ms));
  EXPECT_FALSE(at(60min, 80ms));
}

}  // namespace
}  // namespace fabric::test
