#include <gmock/gmock.h>

#include "lab/drill/run.h"
#include "lab/search/scenario.h"
#include "plant/load.h"

namespace fabric::lab {
namespace {

boost::json::object run(const std::string& drill, const std::string& warm_up_s = "0") {
  static const Plant plant = load_plant(FABRIC_SOURCE_DIR "/drills/plants/small.toml");
  return run_drill(
      plant,
      parse_drill("plant = 'small'\nsettle_s = 0\nwarm_up_s = " + warm_up_s + "\n" + drill, "my.toml"));
}

std::vector<std::string> kinds(const boost::json::object& report) {
  std::vector<std::string> kinds;
  for (const auto& violation : report.at("violations").as_array())
    kinds.emplace_back(violation.at("kind").as_string());
  return kinds;
}

TEST(Drill, ASeedReplaysExactly) {
  const auto replay = [] {
    const Scenario scenario = make_scenario(5);
    auto report = run_drill(parse_plant(scenario.plant), parse_drill(scenario.drill, scenario.name));
    report.erase("cores");
    report.erase("rss_mib");
    report.erase("pss_mib");
    return report;
  };
  EXPECT_EQ(replay(), replay());
}

TEST(Drill, FailsIfNoReplicaGivesTheAsRunLog) {
  const auto report = run(R"(
    seconds = 0.5
    event = [{ kind = "pause", target = "role:registry" }])");
  EXPECT_THAT(kinds(report), testing::ElementsAre("log_unread"));
}

TEST(Drill, FailsIfItMustHealAndDoesNot) {
  const auto report = run(R"(
    seconds = 0.5
    heals = true
    event = [{ kind = "kill", target = "role:node" }])");
  EXPECT_THAT(kinds(report), testing::ElementsAre("not_healed"));
}

TEST(Drill, FailsIfAPlaneStaysOutThoughARerouteLeavesItTime) {
  const auto report = run(R"(
    seconds = 0.5
    heals = true
    event = [{ kind = "link_impair", target = "core-blue", peer = "room-blue", delay_ms = 1 },
             { kind = "kill", target = "venue-blue" }])",
                          "1");
  EXPECT_THAT(kinds(report), testing::Contains("not_healed"));
}

TEST(Drill, FailsOnAMissedLimitOrExpectation) {
  const auto report = run(R"(
    seconds = 0.5
    at_most.frames.total = 1
    event = [{ kind = "expect", status = "live" }, { kind = "expect", status = "stale" }])");
  EXPECT_THAT(kinds(report), testing::ElementsAre("unexpected", "limit"));
}

TEST(Drill, MistakesAreNamedBeforeAnythingStarts) {
  const std::pair<const char*, const char*> rows[] = {
      {"seconds = ", "my.toml:4:"},
      {"secs = 1", "my.toml: unexpected field \"secs\""},
      {"[[event]]\nkind = 'kill'\ntarget = 'rge1'",
       "my.toml:4: unknown process \"rge1\" (did you mean \"reg1\"?)"},
      {"event = [{ kind = 'kill', target = 'in1', disk = 'old' }]", "only a registry replica has a disk"},
      {"event = [{ kind = 'kill', target = 'in1', at = 3 }]", "unexpected field \"at\""},
      {"event = [{ kind = 'kill', target = 'in1', after_ack = 'x' }]", "no salvo event has the id \"x\""},
      {"event = [{ kind = 'salvo', id = 'x' }]", "\"routes\" is missing"},
  };
  for (const auto& row : rows) {
    EXPECT_THAT([&] { run(row.first); },
                testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(row.second)));
  }
}

}  // namespace
}  // namespace fabric::lab
