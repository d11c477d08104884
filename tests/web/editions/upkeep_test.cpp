// Drains and changes that meet: what is drained may still play, and will come back.
#include "plant/change.h"
#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

class Upkeep : public Apply {
 protected:
  Upkeep()
      : Apply(R"(
    house_rate = 50
    allow_faults = true
    formats.small = { width = 32, height = 18 }
    formats.mono = { channels = 1, encoding = "L16", packet_time = "1ms" }
    defaults.source = { video = "small", audio = "mono" }
    defaults.destination = { video = "small", audio = "mono" }
    registry = [{ name = "reg{1..3}" }]
    router = [{ name = "{hub,core,x,y,fibre,wan}" }]
    node = [{ name = "{in,out,booth}" }]
    link = [{ a = "hub", b = "{reg1,reg2,reg3,in,core,x,fibre}" }, { a = "y", b = "{x,out}" },
            { a = "core", b = "out", delay = "2ms" }, { a = "hub", b = "wan", max_asymmetry = "200us" },
            { a = "{fibre,wan}", b = "booth" }]
    source = [{ name = "cam1", node = "in" }, { name = "guest", node = "booth" }]
    destination = [{ name = "mon1", node = "out", route = "cam1", link_offset = "100ms" }])",
              "") {}

  std::string drain(const std::string& name) {
    const Reply reply = send(follower(), "POST", "/api/v1/nodes/" + name + "/drain",
                             json::object{{"id", std::to_string(++ids_)}});
    run(3s);
    return verdict(await(reply));
  }
};

TEST_F(Upkeep, AChangeMustSuitTheRouterThatIsDrained) {
  ASSERT_EQ(drain("core"), "\"accepted\"");
  EXPECT_THAT(apply({{"2ms", "250ms"}}), HasSubstr("once what is drained has come back"));
  EXPECT_EQ(apply({{"2ms", "3ms"}}), "\"accepted\"");
}

TEST_F(Upkeep, ARouteThatWasForcedFromADrainedNodeCounts) {
  ASSERT_EQ(drain("booth"), "\"accepted\"");
  submit({.id = "forced", .force = true, .routes = {route("mon1", "guest")}});
  run(2s);
  EXPECT_THAT(drain("out"), HasSubstr("would lose its output"));
}

TEST_F(Upkeep, TheOnlyPathThatProvesTwoClocksStays) {
  RouteRequest mixed = route("mon1", "cam1");
  mixed.flows.back() = route("mon1", "guest").flows.back();
  ASSERT_EQ(submit({.id = "mixed", .routes = {mixed}})->outcome, Outcome::accepted);
  run(2s);
  EXPECT_THAT(drain("fibre"), HasSubstr("max_asymmetry"));
  EXPECT_THAT(apply({{"\"{fibre,wan}\"", "\"wan\""}}), HasSubstr("max_asymmetry"));
  EXPECT_EQ(drain("wan"), "\"accepted\"");
}

TEST_F(Upkeep, SoItDoesWhileTheRoutesNodeIsDown) {
  RouteRequest mixed = route("mon1", "cam1");
  mixed.flows.back() = route("mon1", "guest").flows.back();
  ASSERT_EQ(submit({.id = "mixed", .routes = {mixed}})->outcome, Outcome::accepted);
  run(2s);
  sim.kill(process("out"), false);
  run(4s);
  EXPECT_THAT(drain("fibre"), HasSubstr("max_asymmetry"));
  EXPECT_THAT(apply({{"\"{fibre,wan}\"", "\"wan\""}}), HasSubstr("max_asymmetry"));
  EXPECT_EQ(drain("wan"), "\"accepted\"");
}

TEST_F(Upkeep, AForcedRecoveryKeepsOnlyTheDrainsThatStillStand) {
  const ProcessId survivor = process("reg3");
  ASSERT_EQ(drain("wan"), "\"accepted\"");
  ASSERT_EQ(drain("core"), "\"accepted\"");
  sim.kill(survivor, true);
  run(2s);
  const auto ask = [&](const char* via, const char* method, const std::string& path) {
    const Reply reply = send(process(via), method, "/api/v1/" + path, json::object{{"id", path + method}});
    run(3s);
    return verdict(await(reply));
  };
  ASSERT_EQ(ask("reg1", "POST", "nodes/core/undrain"), "\"accepted\"");
  ASSERT_EQ(ask("reg1", "POST", "nodes/x/drain"), "\"accepted\"");
  for (const char* lost : {"x", "reg1", "reg2"}) sim.kill(process(lost), true);
  sim.start(survivor);
  run(4s);
  const std::string epoch = std::to_string(registry(survivor).log().epoch());
  ASSERT_EQ(verdict(await(send(survivor, "POST", "/api/v1/admin/recover?confirm=" + epoch))), "\"accepted\"");
  run(6s);
  const auto read = [&](const std::string& path) { return await(send(survivor, "GET", "/api/v1/" + path)); };
  EXPECT_EQ(read("destinations/mon1").at("status"), "live");
  EXPECT_TRUE(status(survivor)->is_drained(process("wan")));
}

class UpkeepOnOldDisks : public Upkeep {
 protected:
  void undrain(const std::string& name) {
    const json::object body{{"id", std::to_string(++ids_)}};
    ASSERT_EQ(verdict(await(send(follower(), "POST", "/api/v1/nodes/" + name + "/undrain", body))),
              "\"accepted\"");
    run(3s);
  }

  void lose(const std::function<void()>& changes) {
    std::map<ProcessId, log::MemoryStorage> copies;
    for (const ProcessId id : plant.replicas) copies.emplace(id, sim.disk(id));
    changes();
    for (const ProcessId id : plant.replicas) {
      sim.kill(id, true);
      sim.disk(id) = copies.at(id);
    }
    start(6s);
  }
};

TEST_F(UpkeepOnOldDisks, ARouterWhoseDrainIsLostCarriesMediaAgain) {
  lose([&] { ASSERT_EQ(drain("core"), "\"accepted\""); });
  ASSERT_FALSE(status(follower())->is_drained(process("core")));
  sim.kill(process("x"), true);
  run(5s);
  EXPECT_EQ(get("/api/v1/destinations/mon1").at("status"), "live");
}

TEST_F(UpkeepOnOldDisks, ARouterDoesNotGoBackToADrainThatHasEnded) {
  ASSERT_EQ(drain("core"), "\"accepted\"");
  lose([&] { undrain("core"); });
  sim.kill(process("x"), true);
  for (int i = 0; i < 3; ++i) undrain("wan");
  EXPECT_EQ(get("/api/v1/destinations/mon1").at("status"), "live");
}

TEST(UpkeepOfRings, ANodeThatStartsWithoutItsOnlyDestinationTakesTheNameOutOfTheRing) {
  std::shared_ptr<const Plant> next;
  Rig rig(R"(
    source = [{ name = "cam1" }]
    destination = [{ name = "pgm", node = "out1", link_offset = "60ms" }])");
  Bytes ring;
  rig.sim.on_ring = [&](ProcessId, Bytes mapped) { ring = mapped; };
  rig.start();
  const auto is_named = [&] {
    return std::string(ring.begin(), ring.begin() + 512).find("pgm") != std::string::npos;
  };
  ASSERT_TRUE(is_named());
  const ProcessId node = rig.process("out1");
  rig.sim.kill(node, false);
  PlantText text = rig.plant.edition.text;
  text.toml.replace(text.toml.find("link_offset"), 0, "plane = 'red', ");
  next = next_edition(rig.plant, 1, text, {});
  rig.other_files[node] = next.get();
  rig.sim.start(node);
  rig.run(100ms);
  EXPECT_FALSE(is_named());
}

class SilentCamera : public Apply {
 protected:
  SilentCamera()
      : Apply(R"(
          source = [{ name = "silent", audio = false }]
          destination = [{ name = "mon1", node = "out1" }])") {}
};

// It stored a digest of the flows, and cleared a level that the source lacks.
TEST_F(SilentCamera, AResendMatchesWhatRelease05Stored) {
  RouteRequest as_then = route("mon1", "silent");
  as_then.flows.push_back(kNoFlow);
  ASSERT_EQ(submit({.id = "old", .routes = {as_then}})->outcome, Outcome::accepted);
  const auto resend = [&](const char* key) {
    const json::object route{{"destination", "mon1"}, {key, "silent"}};
    return verdict(await(send(leader(), "POST", "/api/v1/salvos",
                              json::object{{"id", "old"}, {"routes", json::array{route}}})));
  };
  EXPECT_EQ(resend("source"), "\"accepted\"");
  EXPECT_THAT(resend("video"), testing::HasSubstr("already used"));
}

}  // namespace
}  // namespace fabric::test
