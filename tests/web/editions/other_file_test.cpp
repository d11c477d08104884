// Restarting the whole plant with another file, in virtual time.
#include <list>

#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

class OtherFile : public Apply {
 protected:
  void restart_with(const Edits& edits) {
    std::string toml = plant.edition.text.toml;
    for (const auto& [from, to] : edits) toml.replace(toml.find(from), from.size(), to);
    files_.push_back(parse_plant(toml));
    stop();
    for (ProcessId id = 0; id < plant.processes.size(); ++id) other_files[id] = &files_.back();
    start(4s);
  }

  void stop() {
    for (ProcessId id = 0; id < plant.processes.size(); ++id) sim.kill(id, false);
    sim.forget_rings();
  }

  void TearDown() override { stop(); }

 private:
  std::list<Plant> files_;
};

TEST_F(OtherFile, AReplicaThatHasItUnderAnotherNameConfirmsThePlants) {
  const Plant renamed = parse_plant(plant.edition.text.toml, "monday.toml");
  const ProcessId odd = follower();
  sim.kill(odd, false);
  other_files[odd] = &renamed;
  sim.start(odd);
  run(4s);
  const json::value lineage = await(send(odd, "GET", "/api/v1/admin/plant/lineage"));
  sim.kill(odd, false);
  ASSERT_NE(renamed.name, plant.name);
  EXPECT_FALSE(lineage.at("confirmed_ns").is_null());
  EXPECT_EQ(lineage.at("name"), json::string(plant.name));
}

TEST_F(OtherFile, AScheduledSalvoKeepsItsTimecodeAtAnotherHouseRate) {
  submit({.id = "news", .frame = frame_in(600s), .routes = {route("mon1", "cam2")}});
  const json::value before = get("/api/v1/salvos/news");
  restart_with({{"house_rate = 50", "house_rate = 100"}});
  const json::value after = get("/api/v1/salvos/news");
  EXPECT_EQ(after.at("timecode").as_string().subview(0, 8), before.at("timecode").as_string().subview(0, 8));
  EXPECT_EQ(after.at("frame"), 2 * before.at("frame").as_int64());
}

TEST_F(OtherFile, TheAsRunLogKeepsTheFramesAndTimesOfWhatHasPlayed) {
  await(take(leader(), "mon1", "cam2"));
  run(2s);
  const json::value before = get("/api/v1/as-run").at(0);
  for (const char* offset : {"200ms", "100ms"}) {
    restart_with({{"40ms", offset}});
    EXPECT_EQ(get("/api/v1/as-run").at(0), before);
  }
}

TEST_F(OtherFile, AnUndoCannotBringBackASourceThatIsGone) {
  await(take(leader(), "mon1", "cam4"));
  run(1s);
  await(take(leader(), "mon1", "cam2"));
  run(2s);
  restart_with({kFewerCameras});
  EXPECT_THAT(serialize(await(send(leader(), "POST", "/api/v1/undo", json::object{{"id", "undo"}}))),
              HasSubstr("has left the plant"));
  run(1s);
  EXPECT_EQ(shown("mon1"), "live \"cam2\"");
}

TEST_F(OtherFile, WhatComesBackHasNeitherItsDrainNorItsSettings) {
  const std::string delay = setting_key::delay("cam4");
  submit({.id = "delay", .settings = {{"in", delay, "480"}, {"in", setting_key::delay("cam1"), "480"}}});
  ASSERT_EQ(
      await(send(leader(), "POST", "/api/v1/nodes/reg3/drain", json::object{{"id", "drain"}})).at("outcome"),
      "accepted");
  run(1s);
  restart_with({kFewerCameras, {"reg{1..3}", "reg{1,2,4}"}, {"reg3", "reg4"}});
  restart_with({});
  EXPECT_FALSE(status(follower())->is_drained(process("reg3")));
  const SettingsByKey& held = agent(process("in")).settings();
  EXPECT_EQ(held.at(delay)->values_size(), 0);
  EXPECT_EQ(held.at(setting_key::delay("cam1"))->values_size(), 1);
}

}  // namespace
}  // namespace fabric::test
