// The as-run log while the plant lives 20 s for the second time, since its date was fast and has been put
// right.
#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

using testing::Contains;
using testing::ElementsAre;

constexpr std::string_view kFastBy20s = R"(
  house_rate = 50
  allow_faults = true
  formats.small = { width = 32, height = 18 }
  registry = [{ name = "reg{1..3}", clock.offset = "20s" }]
  router = [{ name = "{core,border}" }, { name = "hub", clock.offset = "20s" }]
  node = [{ name = "{in,out}", clock.offset = "20s" }]
  link = [{ a = "hub", b = "{reg1,reg2,reg3,in,out,border}" }, { a = "core", b = "border" }]
  source = [{ name = "cam", node = "in", video = "small" }]
  destination = [{ name = "mon", node = "out", video = "small", link_offset = "40ms", route = "cam" }]
)";

class RelivedLog : public testing::Test, public Rig {
 protected:
  RelivedLog() : Rig("", kFastBy20s) {
    keeps_as_run = true;
    sim.start(process("core"));
    run(4s);
    for (const char* name : {"reg1", "reg2", "reg3", "hub", "in", "out"}) sim.start(process(name));
    run(25s);
    sim.start(process("border"));
    run(8s);
    since_ = sim.now().time_since_epoch() / 1s;
    run(2s);
  }

  void stop_for(const std::vector<ProcessId>& processes, Nanos time) {
    for (const ProcessId id : processes) sim.kill(id, true);
    run(time);
    for (const ProcessId id : processes) sim.start(id);
    run(25s);
  }

  // The earliest first.
  std::vector<std::string> results() {
    std::string reply;
    sim.request(process("reg3"), {"GET", fmt::format("/api/v1/as-run?all=true&since={}", since_)},
                [&](const auto& response) { reply = response.value().body; });
    while (reply.empty()) run(1ms);
    const boost::json::value log = boost::json::parse(reply);
    std::vector<std::string> found;
    for (const auto& line : log.as_array())
      found.emplace(found.begin(), line.at("result").as_string().c_str());
    return found;
  }

  std::int64_t since_ = 0;
};

TEST_F(RelivedLog, HasANodesDeathAndNoOtherSilence) {
  stop_for({process("out")}, 4s);
  const std::vector<std::string> said = results();
  ASSERT_THAT(said, Contains("unheard").Times(1));
  EXPECT_EQ(said.front(), "unheard");
}

TEST_F(RelivedLog, AReplicaCopiesTheOutageThatItMissed) {
  sim.inject({.kind = FaultKind::essence_loss,
              .start = sim.now() + 500ms,
              .end = sim.now() + 1s,
              .targets = {process("in")},
              .flows = {0}});
  stop_for({process("reg3")}, 9s);
  EXPECT_THAT(results(), ElementsAre("marked", "clear"));
}

TEST_F(RelivedLog, APowerCutOfTheRegistryIsAGap) {
  stop_for(plant.replicas, 4s);
  EXPECT_THAT(results(), ElementsAre("missing"));
}

}  // namespace
}  // namespace fabric::test
