// Drains and changes while a process plays on without the registry, by the edition that it had.
#include <fmt/ranges.h>

#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

constexpr std::string_view kTwoSites = R"(
  house_rate = 50
  allow_faults = true
  lists.plane = "{red,blue}"
  formats.small = { width = 32, height = 18 }
  defaults.source = { video = "small", node = "in" }
  defaults.destination = { video = "small", link_offset = "60ms" }
  registry = [{ name = "reg{1..3}" }]
  node = [{ name = "{in,out}" }]
  source = [{ name = "cam" }]
  destination = [{ name = "mon", node = "out", route = "cam" }]
  router = [{ name = "{studio,gallery,old,new,newer}-{red,blue}" }]
  link = [{ each = "plane", a = "studio-{plane}", b = "in", plane = "{plane}" },
          { each = "plane", a = "gallery-{plane}", b = ["out", "reg{1..3}"], plane = "{plane}" },
          { a = "gallery-red", b = "gallery-blue", media = false },
          { each = "plane", a = "{old,new,newer}-{plane}", b = "gallery-{plane}", plane = "{plane}" },
          { each = "plane", a = ["old-{plane}"], b = "studio-{plane}", plane = "{plane}" }]
)";

class CutOff : public Apply {
 protected:
  CutOff() : Apply("", kTwoSites) {}

  void cut_off(const char* name, Nanos time = 1h) {
    sim.inject({.kind = FaultKind::partition,
                .start = sim.now(),
                .end = sim.now() + time,
                .targets = {process(name)},
                .control_only = true});
    run(14s);
  }

  // The routers that link the studio to the gallery.
  std::string set_cores(const std::vector<std::string>& cores) {
    const std::string ends = fmt::format(R"(["{}-{{plane}}"])", fmt::join(cores, R"(-{plane}", ")"));
    std::string outcome = apply({{R"(["old-{plane}"])", ends}});
    run(4s);
    return outcome;
  }

  std::string drain(const std::string& name) {
    const std::string id = std::to_string(++ids_);
    std::string outcome =
        verdict(await(send(leader(), "POST", "/api/v1/nodes/" + name + "/drain", json::object{{"id", id}})));
    run(2s);
    return outcome;
  }

  bool media_reaches_out() {
    const std::uint64_t before = counter(process("out"), "packets_stored");
    run(200ms);
    return counter(process("out"), "packets_stored") > before;
  }

  static constexpr const char* kAccepted = "\"accepted\"";
};

TEST_F(CutOff, ANodeKeepsTheOnlyRoutersThatItKnowsUntilItIsBack) {
  cut_off("out", 30s);
  ASSERT_EQ(set_cores({"old", "new"}), kAccepted);
  EXPECT_THAT(set_cores({"new"}), HasSubstr(R"(\"out\" is out of touch)"));
  EXPECT_TRUE(media_reaches_out());
  run(12s);
  EXPECT_EQ(set_cores({"new"}), kAccepted);
  EXPECT_EQ(shown("mon"), "live \"cam\"");
}

TEST_F(CutOff, NorAreBothOfThoseDrained) {
  cut_off("out");
  ASSERT_EQ(set_cores({"old", "new"}), kAccepted);
  EXPECT_EQ(drain("old-red"), kAccepted);
  EXPECT_THAT(drain("old-blue"), HasSubstr(R"(\"out\" is out of touch)"));
  EXPECT_TRUE(media_reaches_out());
}

TEST_F(CutOff, RoutersOnTheWayKeepTheirsToo) {
  cut_off("gallery-red");
  sim.kill(process("studio-blue"), false);
  run(14s);
  ASSERT_EQ(set_cores({"old", "new"}), kAccepted);
  EXPECT_THAT(drain("old-red"), HasSubstr(R"(\"gallery-red\" is out of touch)"));
  EXPECT_TRUE(media_reaches_out());
}

TEST_F(CutOff, ASourceKeepsItsLastPlane) {
  cut_off("in");
  sim.kill(process("old-red"), false);
  run(14s);
  EXPECT_THAT(drain("old-blue"), HasSubstr(R"(\"in\" is out of touch)"));
  EXPECT_TRUE(media_reaches_out());
}

TEST_F(CutOff, ANodeThatHadTakenUpTheNewRoutersHoldsUpNothing) {
  ASSERT_EQ(set_cores({"old", "new"}), kAccepted);
  cut_off("out");
  EXPECT_EQ(set_cores({"new"}), kAccepted);
  EXPECT_TRUE(media_reaches_out());
}

TEST_F(CutOff, NorDoesADeadOne) {
  sim.kill(process("out"), false);
  run(14s);
  ASSERT_EQ(set_cores({"old", "new"}), kAccepted);
  EXPECT_EQ(set_cores({"new"}), kAccepted);
}

TEST_F(CutOff, ReplicasThatNeverHeardTheNodeAllowForAnyEdition) {
  ASSERT_EQ(set_cores({"old", "new"}), kAccepted);
  ASSERT_EQ(set_cores({"new"}), kAccepted);
  cut_off("out");
  for (const ProcessId replica : plant.replicas) {
    sim.kill(replica, false);
    sim.start(replica);
    run(4s);
  }
  run(14s);
  ASSERT_EQ(set_cores({"new", "newer"}), kAccepted);
  EXPECT_THAT(set_cores({"newer"}), HasSubstr(R"(\"out\" is out of touch)"));
  EXPECT_TRUE(media_reaches_out());
}

class StandbyRouter : public Apply {
 protected:
  StandbyRouter() : Apply("", kTwoSites) {}
};

TEST_F(StandbyRouter, AnOnlyUplinkIsMeteredOnAir) {
  ASSERT_EQ(apply({{R"(b = "studio-{plane}", plane)", R"(b = "studio-{plane}", metered = true, plane)"}}),
            "\"accepted\"");
  run(1s);
  EXPECT_EQ(shown("mon"), "live \"cam\"");
}

TEST_F(StandbyRouter, DrainsAndKeepsItsSourceAgainOnceUndrained) {
  ASSERT_EQ(
      apply({{R"({ name = "cam" })", R"({ name = "cam" }, { name = "far", standby = "gallery-red" })"}}),
      "\"accepted\"");
  const auto packets_a_second = [&] {
    run(4s);
    const std::uint64_t before = counter(process("gallery-red"), "packets_received");
    run(1s);
    return static_cast<double>(counter(process("gallery-red"), "packets_received") - before);
  };
  const double with_standby = packets_a_second();
  await(send(leader(), "POST", "/api/v1/nodes/gallery-red/drain", json::object{{"id", "drain"}}));
  EXPECT_EQ(packets_a_second(), 0);
  EXPECT_EQ(get("/api/v1/nodes/gallery-red/drain").at("drain"), "drained");
  await(send(leader(), "POST", "/api/v1/nodes/gallery-red/undrain", json::object{{"id", "undrain"}}));
  EXPECT_NEAR(packets_a_second(), with_standby, with_standby / 10);
}

}  // namespace
}  // namespace fabric::test
