// Every kind of line in the as-run log names the channels that a level played.
#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

using testing::Contains;
using testing::ElementsAre;

class MappedSound : public Apply {
 protected:
  MappedSound()
      : Apply(R"(
          source = [{ name = "desk", video = false, audio = { channels = 4, encoding = "L16", packet_time = "1ms" } }]
          destination = [{ name = "radio", node = "out1", video = false, route.audio = "desk@3" },
                         { name = "aux", node = "out1", video = false }])") {
    run(5s);
    since_ = get("/api/v1/plant").at("time").as_string().c_str();
    run(1s);
  }

  // The earliest first, as "RESULT FROM>TO".
  std::vector<std::string> logged() {
    const json::value log = get("/api/v1/as-run?all=true&destination=radio&since=" + since_);
    const auto text = [](const json::value& each) {
      return each.is_string() ? each.get_string().c_str() : "";
    };
    std::vector<std::string> lines;
    for (const json::value& line : log.as_array()) {
      lines.insert(lines.begin(), fmt::format("{} {}>{}", text(line.at("result")), text(line.at("from")),
                                              text(line.at("to"))));
    }
    return lines;
  }

  std::string since_;
};

TEST_F(MappedSound, IsNamedInATake) {
  const json::object route{{"destination", "radio"}, {"audio", "desk@2"}};
  ASSERT_EQ(verdict(await(send(follower(), "POST", "/api/v1/salvos",
                               json::object{{"id", "take"}, {"routes", json::array{route}}}))),
            "\"accepted\"");
  run(2s);
  EXPECT_THAT(logged(), ElementsAre("cut desk@3>desk@2"));
}

TEST_F(MappedSound, IsNamedInAnOutage) {
  sim.inject({.kind = FaultKind::essence_loss,
              .start = sim.now(),
              .end = sim.now() + 1s,
              .targets = {process("in")},
              .flows = plant.sources[plant.source_ids.at("desk")].flows});
  run(5s);
  EXPECT_THAT(logged(), ElementsAre("marked desk@3>desk@3", "clear desk@3>desk@3"));
}

TEST_F(MappedSound, IsNamedWhenItsNodeRestarts) {
  sim.kill(process("out1"), true);
  run(5s);
  sim.start(process("out1"));
  run(10s);
  EXPECT_THAT(logged(), Contains("started >desk@3"));
}

TEST_F(MappedSound, IsNamedWhenItsNodeIsHeardAgain) {
  tap = [node = process("out1")](ProcessId from, ProcessId to, auto) { return from != node && to != node; };
  run(5s);
  tap = nullptr;
  run(5s);
  EXPECT_THAT(logged(), ElementsAre("unheard >", "heard (unknown)>desk@3"));
}

// Its node is dead, so that the line comes from the log alone.
TEST_F(MappedSound, IsNamedWhenItsOutputIsRemoved) {
  sim.kill(process("out1"), true);
  run(5s);
  ASSERT_EQ(apply({{R"({ name = "radio", node = "out1", video = false, route.audio = "desk@3" },)", ""}},
                  {{"force", true}}),
            "\"accepted\"");
  run(5s);
  EXPECT_THAT(logged(), Contains("removed desk@3>"));
}

}  // namespace
}  // namespace fabric::test
