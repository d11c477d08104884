// What the as-run log says of an output with fallbacks, and of one whose node starts on a dead source.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "lab/sim/simulation.h"
#include "plant/load.h"
#include "tests/known_issue.h"

namespace fabric::lab {
namespace {

using testing::ElementsAre;

const Plant& covered_plant() {
  static const Plant plant = parse_plant(R"(
    name = "covered"
    house_rate = 50
    formats.small = { width = 32, height = 18 }
    registry = [{ name = "reg" }]
    router = [{ name = "hub" }]
    node = [{ name = ["in", "truck", "out"] }]
    link = [{ a = "reg", b = "hub", media = false }, { a = "hub", b = ["in", "truck", "out"], plane = "red" }]
    source = [{ name = ["cam", "backup"], node = "in", video = "small" },
              { name = "away", node = "truck", video = "small" }]
    defaults.destination = { node = "out", video = "small", link_offset = "40ms", plane = "red" }
    destination = [{ name = "tx", route = "away", fallback = ["backup", "black"] },
                   { name = "bare", route = "cam" }])");
  return plant;
}

class CoveredOutput : public testing::Test {
 protected:
  CoveredOutput() {
    for (ProcessId id = 0; id < covered_plant().processes.size(); ++id) world_.start(id);
    wait(5s);
  }

  void wait(Nanos time) { world_.run_until(world_.now() + time); }
  static ProcessId id_of(const char* name) { return covered_plant().process_ids.at(name); }

  boost::json::value ask(const char* method, const std::string& target, const std::string& body = "") {
    std::string reply;
    world_.request(id_of("reg"), {method, target, body, {{"content-type", "application/json"}}},
                   [&](const auto& response) { reply = response ? response->body : "null"; });
    while (reply.empty()) wait(1ms);
    return boost::json::parse(reply);
  }

  void take(const char* destination, const char* source, std::int64_t frames_ahead) {
    ask("POST", "/api/v1/salvos",
        fmt::format(R"({{"frame": {}, "routes": [{{"destination": "{}", "source": "{}"}}]}})",
                    ask("GET", "/api/v1/plant").at("frame").as_int64() + frames_ahead, destination, source));
  }

  void lose(const char* name) {
    const Source& source = covered_plant().sources[covered_plant().source_ids.at(name)];
    world_.inject({.kind = FaultKind::essence_loss,
                   .start = world_.now(),
                   .end = world_.now() + 1min,
                   .targets = {covered_plant().flows[source.flows[0]].node},
                   .flows = {source.flows[0]}});
  }

  void restart_after(Nanos time) {
    world_.kill(id_of("out"), true);
    wait(time);
    world_.start(id_of("out"));
    wait(5s);
  }

  // The last few, as "RESULT FROM>TO". Their frames go to `frames_`.
  std::vector<std::string> lines(const std::string& destination, int count) {
    const boost::json::value log =
        ask("GET", fmt::format("/api/v1/as-run?all=true&destination={}", destination));
    std::vector<std::string> found;
    frames_.clear();
    for (const auto& line : log.as_array()) {
      const auto text = [&](const char* key) {
        return line.at(key).is_string() ? line.at(key).as_string().c_str() : "";
      };
      if (std::ssize(found) == count) break;
      found.insert(found.begin(), fmt::format("{} {}>{}", text("result"), text("from"), text("to")));
      frames_.insert(frames_.begin(), line.at("frame").is_int64() ? line.at("frame").as_int64() : 0);
    }
    return found;
  }

  std::vector<std::int64_t> frames_;
  Simulation world_{covered_plant(), 1, TrueTime{} + 1'700'000'000s, start_role};
};

TEST_F(CoveredOutput, ATakeThatEndsAFallbackIsFromThatFallback) {
  lose("away");
  take("tx", "cam", 50);
  wait(4s);
  EXPECT_THAT(lines("tx", 3), ElementsAre("fallback away>backup", "clear backup>cam", "cut backup>cam"));
}

TEST_F(CoveredOutput, ATakeThatEndsAnOutageClearsItOnTheNewSource) {
  lose("cam");
  take("bare", "backup", 50);
  wait(4s);
  EXPECT_THAT(lines("bare", 3), ElementsAre("marked cam>cam", "clear cam>backup", "cut cam>backup"));
}

TEST_F(CoveredOutput, AStallOnBlackIsLogged) {
  lose("away");
  lose("backup");
  wait(1s);
  world_.set_paused(id_of("out"), true);
  wait(500ms);
  world_.set_paused(id_of("out"), false);
  wait(2s);
  EXPECT_THAT(lines("tx", 3), ElementsAre("fallback away>black", "skipped >", "fallback away>black"));
}

// The parameter says whether the source's node is dead, or only its signal.
class CoveredDeadSource : public CoveredOutput, public testing::WithParamInterface<bool> {
 protected:
  void lose_it() { GetParam() ? world_.kill(id_of("truck"), true) : lose("away"); }
};

INSTANTIATE_TEST_SUITE_P(WithItsNode, CoveredDeadSource, testing::Bool());

TEST_P(CoveredDeadSource, IsNotWaitedForAsTheOutputsNodeStarts) {
  lose_it();
  restart_after(3s);
  ASSERT_THAT(lines("tx", 3), ElementsAre("started >away", "marked away>away", "fallback away>backup"));
  EXPECT_LE(frames_[2] - frames_[0], 5);
}

TEST_P(CoveredDeadSource, FailsACueThatCameDueWhileTheOutputsNodeWasDown) {
  take("bare", "away", 200);
  wait(1s);  // for its journal to have the cue
  lose_it();
  restart_after(6s);
  EXPECT_THAT(lines("bare", 9), testing::Contains("failed cam>away"));
}

TEST_P(CoveredDeadSource, KnownIssueAndOneThatItsJournalLacks) {
  const test::KnownIssue issue("resumed cam>away");
  take("bare", "away", 200);
  lose_it();
  restart_after(6s);
  EXPECT_THAT(lines("bare", 9), testing::Contains("failed cam>away"));
}

TEST_P(CoveredDeadSource, ButNotOneThatMayHaveAiredBeforeItDied) {
  take("bare", "away", 100);
  wait(1s);
  const std::string old_copy = world_.aired(id_of("out"));
  world_.inject({.kind = FaultKind::partition,
                 .start = world_.now(),
                 .end = world_.now() + 4s,
                 .targets = {id_of("out"), id_of("truck")},
                 .peers = {id_of("reg")},
                 .control_only = true});
  wait(3s);
  world_.kill(id_of("out"), true);
  world_.aired(id_of("out")) = old_copy;
  lose_it();
  restart_after(3s);
  EXPECT_THAT(lines("bare", 9), testing::Contains("resumed cam>away"));
}

}  // namespace
}  // namespace fabric::lab
