#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "lab/sim/simulation.h"
#include "plant/load.h"

namespace fabric::lab {
namespace {

using testing::UnorderedElementsAre;

const Plant& one_monitor() {
  static const Plant plant = parse_plant(R"(
    name = "one-monitor"
    house_rate = 50
    formats.small = { width = 32, height = 18 }
    formats.mono = { channels = 1, encoding = "L16", packet_time = "1ms" }
    registry = [{ name = "reg" }]
    router = [{ name = "hub" }]
    node = [{ name = ["in", "out"] }]
    link = [{ a = "reg", b = "hub", media = false }, { a = "hub", b = ["in", "out"], plane = "red" }]
    source = [{ name = "cam{1..2}", node = "in", video = "small", audio = "mono" }]
    destination = [{ name = "mon", node = "out", video = "small", audio = "mono", link_offset = "40ms", plane = "red" }])");
  return plant;
}

class AsRunLog : public testing::Test {
 protected:
  AsRunLog() {
    for (ProcessId id = 0; id < one_monitor().processes.size(); ++id) world_.start(id);
    wait(4s);
  }

  void wait(Nanos time) { world_.run_until(world_.now() + time); }

  boost::json::value ask(const char* method, const char* target, const std::string& body = "") {
    std::string reply;
    world_.request(id_of("reg"), {method, target, body, {{"content-type", "application/json"}}},
                   [&](const auto& response) { reply = response ? response->body : "null"; });
    while (reply.empty()) wait(1ms);
    return boost::json::parse(reply);
  }

  void take(const char* id, const char* level, const char* source) {
    ask("POST", "/api/v1/salvos",
        fmt::format(R"({{"id": "{}", "routes": [{{"destination": "mon", "{}": "{}"}}]}})", id, level,
                    source));
  }

  std::vector<std::string> lines(const char* target = "/api/v1/as-run") {
    const boost::json::value log = ask("GET", target);
    std::vector<std::string> found;
    for (const auto& line : log.as_array()) {
      const auto text = [&](const char* key) { return line.at(key).as_string().c_str(); };
      found.push_back(fmt::format("{} {} {}", text("salvo"), text("level"), text("result")));
    }
    return found;
  }

  static ProcessId id_of(const char* name) { return one_monitor().process_ids.at(name); }

  Simulation world_{one_monitor(), 1, TrueTime{} + 1'700'000'000s, start_role};
};

TEST_F(AsRunLog, TakesThatAreStillToComeCrowdOutNoneThatPlayed) {
  take("aired", "video", "cam2");
  const std::int64_t tomorrow = ask("GET", "/api/v1/plant").at("frame").as_int64() + 4'000'000;
  for (int cue = 0; cue < 4; ++cue) {
    ask("POST", "/api/v1/salvos",
        fmt::format(
            R"({{"id": "cue{}", "frame": {}, "routes": [{{"destination": "mon", "video": "cam1"}}]}})", cue,
            tomorrow + cue));
  }
  wait(1s);
  EXPECT_THAT(lines("/api/v1/as-run?limit=3"),
              testing::ElementsAre("cue1 video waiting", "cue0 video waiting", "aired video cut"));
}

// The node starts on routes that lack the cancel, since that is still being stored.
TEST_F(AsRunLog, ALevelIsStillUnconfirmedOnceTheTakeThatItsNodeRestartedOnIsWithdrawn) {
  const std::int64_t now = ask("GET", "/api/v1/plant").at("frame").as_int64();
  constexpr auto kCue = R"({{"id": "{}", "frame": {}, "routes": [{{"destination": "mon", "{}": "{}"}}]}})";
  ask("POST", "/api/v1/salvos", fmt::format(kCue, "both", now + 50, "source", "cam1"));
  ask("POST", "/api/v1/salvos", fmt::format(kCue, "picture", now + 65, "video", "cam2"));
  world_.inject({.kind = FaultKind::disk_slow,
                 .start = world_.now(),
                 .end = world_.now() + 500ms,
                 .targets = {id_of("reg")},
                 .amount = 9s});
  world_.request(id_of("reg"), {"DELETE", "/api/v1/salvos/both"}, [](const auto&) {});
  wait(1500ms);
  world_.kill(id_of("out"), false);
  wait(100ms);
  world_.start(id_of("out"));
  wait(12s);
  EXPECT_THAT(lines(), testing::IsSupersetOf({"both video unconfirmed", "both audio reverted"}));
}

TEST_F(AsRunLog, ALevelThatAiredUnreportedBeforeAKillIsUnconfirmedThoughALaterTakeSetIt) {
  Fault unheard{.kind = FaultKind::partition, .start = world_.now(), .targets = {id_of("out")}};
  unheard.peers = {id_of("reg")};
  unheard.one_way = unheard.control_only = true;
  unheard.end = world_.now() + 500ms;
  world_.inject(unheard);
  take("both", "source", "cam1");
  wait(100ms);
  take("picture", "video", "cam2");
  wait(100ms);
  world_.kill(id_of("out"), false);
  world_.aired(id_of("out")).clear();  // or its journal would tell
  wait(500ms);
  world_.start(id_of("out"));
  wait(4s);
  EXPECT_THAT(lines(),
              UnorderedElementsAre("both video unconfirmed", "both audio resumed", "picture video resumed"));
}

TEST_F(AsRunLog, ALevelThatAiredUnreportedBeforeAKillIsCutThoughALaterTakeSetIt) {
  Fault unheard{.kind = FaultKind::partition, .start = world_.now(), .targets = {id_of("out")}};
  unheard.peers = {id_of("reg")};
  unheard.one_way = unheard.control_only = true;
  unheard.end = world_.now() + 500ms;
  world_.inject(unheard);
  take("both", "source", "cam1");
  wait(100ms);
  take("picture", "video", "cam2");
  wait(100ms);
  world_.kill(id_of("out"), false);
  wait(500ms);
  world_.start(id_of("out"));
  wait(4s);
  EXPECT_THAT(lines(), UnorderedElementsAre("both video cut", "both audio cut", "picture video cut"));
}

}  // namespace
}  // namespace fabric::lab
