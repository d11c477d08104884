// What the as-run log says of outputs that `apply` adds and removes.
#include "tests/registry/as_run/kept_log.h"
#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;

class LoggedEdition : public Apply {
 protected:
  LoggedEdition() {
    run(5s);
    since_ = get("/api/v1/plant").at("time").as_string().c_str();
    run(1s);
  }

  void change(const Edits& edits) {
    ASSERT_EQ(verdict(await(order(lead_, edits, {{"force", true}}))), "\"accepted\"");
  }

  // Of the picture, the earliest first. Every replica must say the same.
  std::vector<std::string> logged(const std::string& destination) {
    const auto target = "/api/v1/as-run?all=true&since=" + since_ + "&destination=" + destination;
    const json::value log = await(send(lead_, "GET", target));
    for (const ProcessId replica : plant.replicas) EXPECT_EQ(await(send(replica, "GET", target)), log);
    std::vector<std::string> lines;
    for (const json::value& line : log.as_array()) {
      if (line.at("level") == "audio") continue;
      std::string text = line.at("result").as_string().c_str();
      if (text == "removed") text += fmt::format(" {}", line.at("from").as_string().c_str());
      lines.insert(lines.begin(), text);
    }
    return lines;
  }

  void cut_off(const char* name) {
    tap = [node = process(name)](ProcessId from, ProcessId to, std::string_view) {
      return from != node && to != node;
    };
  }

  void lose_picture(const char* source, Nanos time) {
    sim.inject({.kind = FaultKind::essence_loss,
                .start = sim.now(),
                .end = sim.now() + time,
                .targets = {process("in")},
                .flows = {route("mon1", source).flows[0]}});
  }

  void cut_while_a_change_waits(const char* destination, const Edits& edits) {
    ASSERT_EQ(
        submit({.id = "cue", .frame = frame_in(800ms), .routes = {route(destination, "cam2")}})->outcome,
        Outcome::accepted);
    std::vector<ProcessId> followers = plant.replicas;
    std::erase(followers, lead_);
    sim.inject({.kind = FaultKind::disk_slow,
                .start = sim.now(),
                .end = sim.now() + 200ms,
                .targets = followers,
                .amount = 1800ms});
    order(lead_, edits, {{"force", true}});
    run(15s);
    ASSERT_EQ(shown(destination), "unknown");
  }

  const Edits without_out2_{{R"(, { name = "far{1..4}", node = "out2", route = "cam1" })", ""},
                            {R"({ a = "out2", b = "hub", plane = "red", capacity = "4Mbit/s" })", ""},
                            {"{in,out1,out2}", "{in,out1}"}};
  const ProcessId lead_ = leader();
  std::string since_;
};

TEST_F(LoggedEdition, AnAddedNodeIsUnheardOnlyFromThen) {
  const std::string before = get("/api/v1/plant").at("time").as_string().c_str();
  change({{"{in,out1,out2}", "{in,out1,out2,out3}"},
          {"reg3,in,out1}", "reg3,in,out1,out3}"},
          {"destination = [", R"(destination = [{ name = "new", node = "out3", route = "cam1" }, )"}});
  run(15s);
  EXPECT_EQ(get("/api/v1/as-run?all=true&destination=new&until=" + before), json::array());
  EXPECT_THAT(logged("new"), ElementsAre("unheard"));
}

TEST_F(LoggedEdition, ARemovalNamesNoSourceThatNeverPlayed) {
  lose_picture("cam2", 10s);
  ASSERT_EQ(submit({.id = "cue", .frame = frame_in(1s), .routes = {route("mon1", "cam2")}})->outcome,
            Outcome::accepted);
  run(1300ms);
  ASSERT_EQ(playing("mon1"), "cam1 cam1");
  change({kFewerMonitors});
  run(5s);
  EXPECT_THAT(logged("mon1"), ElementsAre(Not("cut"), "removed cam1"));
}

TEST_F(LoggedEdition, ARemovalFromADeadNodeNamesOnlyWhatIsKnown) {
  ASSERT_EQ(submit({.id = "cue", .frame = frame_in(1s), .routes = {route("mon1", "cam2")}})->outcome,
            Outcome::accepted);
  sim.kill(process("out1"), true);
  run(1300ms);
  change({{"mon{1..4}", "mon{3..4}"}});
  run(3s);
  sim.start(process("out1"));
  run(10s);
  EXPECT_THAT(logged("mon1"), Contains("removed (unknown)"));
  EXPECT_THAT(logged("mon2"), ElementsAre("unheard", "removed cam1"));
}

TEST_F(LoggedEdition, ARemovalFollowsWhatPlayedWhileItsEntryWaited) {
  cut_while_a_change_waits("mon1", {kFewerMonitors});
  EXPECT_THAT(logged("mon1"), ElementsAre(testing::AnyOf("cut", "unconfirmed"), "removed cam2"));
}

TEST_F(LoggedEdition, HasTheRemovalOfAnOutputWithItsNode) {
  change(without_out2_);
  run(10s);
  EXPECT_THAT(logged("far1"), ElementsAre("removed cam1"));
}

TEST_F(LoggedEdition, SoDoesARemovalWithItsNode) {
  cut_while_a_change_waits("far1", without_out2_);
  EXPECT_THAT(logged("far1"), ElementsAre(testing::AnyOf("cut", "unconfirmed"), "removed cam2"));
}

TEST_F(LoggedEdition, AReplacedOutputIsRemovedBeforeItStarts) {
  std::vector<std::string> expected;
  for (int turn = 0; turn < 20; ++turn) {
    change({{R"("out1", route)",
             turn % 2 == 0 ? R"("out1", plane = "red", link_offset = "67ms", route)" : R"("out1", route)"}});
    run(1001ms);
    expected.insert(expected.end(), {"removed cam1", "started"});
  }
  std::vector<std::string> lines = logged("mon1");
  std::erase_if(lines, [](const std::string& line) { return line == "marked" || line == "clear"; });
  EXPECT_EQ(lines, expected);
}

TEST_F(LoggedEdition, ARemovedOutputKeepsTheOutagesOfACutOff) {
  cut_off("out1");
  run(1s);
  lose_picture("cam1", 1s);
  run(2s);
  change({kFewerMonitors});
  run(1s);
  EXPECT_THAT(logged("mon1"), ElementsAre("unheard", "removed cam1"));
  lose_picture("cam1", 1s);
  run(8s);
  tap = nullptr;
  run(5s);
  EXPECT_THAT(logged("mon1"), ElementsAre("unheard", "marked", "clear", "marked", "clear", "removed cam1"));
}

TEST_F(LoggedEdition, ALateRemovalEndsNoOutageOnTheNewNode) {
  cut_off("out2");
  run(3s);
  change({{R"(node = "out2")", R"(node = "out1")"}});
  run(3s);
  lose_picture("cam1", 30s);
  run(3s);
  tap = nullptr;
  run(8s);
  ASSERT_EQ(logged("far1").back(), "removed cam1");
  since_ = get("/api/v1/plant").at("time").as_string().c_str();
  EXPECT_THAT(logged("far1"), ElementsAre("marked"));
}

TEST_F(LoggedEdition, ADeadNodesOutputIsUnheardUntilItIsRemoved) {
  sim.kill(process("out1"), true);
  run(5s);
  since_ = get("/api/v1/plant").at("time").as_string().c_str();
  run(3s);
  change({kFewerMonitors});
  run(5s);
  EXPECT_THAT(logged("mon1"), ElementsAre("unheard", "removed cam1"));
}

TEST_F(LoggedEdition, ARemovedOutputKeepsAStall) {
  sim.set_paused(process("out1"), true);
  run(1300ms);
  change({kFewerMonitors});
  run(50ms);
  sim.set_paused(process("out1"), false);
  run(5s);
  EXPECT_EQ(logged("mon1").front(), "skipped");
  EXPECT_EQ(logged("mon1").back(), "removed cam1");
}

TEST_F(LoggedEdition, ACutOffNodeKeepsThousandsOfRuns) {
  change({{"mon{1..4}", "mon{1..100}"}});
  run(2s);
  cut_off("out1");
  for (int loss = 0; loss < 34; ++loss) {
    lose_picture("cam1", 100ms);
    run(600ms);
  }
  run(5s);
  tap = nullptr;
  run(2s);
  for (const char* output : {"mon1", "mon100"}) {
    EXPECT_EQ(std::ranges::count(logged(output), "marked"), 34);
    EXPECT_EQ(std::ranges::count(logged(output), "clear"), 34);
  }
}

// reg3 is away during the change, and returns with its own as-run file.
class MissedEdition : public lab::KeptLog {
 protected:
  void change(std::string_view from, std::string_view to) {
    std::string toml = lab::three_replicas().edition.text.toml;
    toml.replace(toml.find(from), from.size(), to);
    post(api::kPlantFilePath, serialize(json::object{{"id", "change"}, {"toml", toml}, {"force", true}}));
  }

  void post(const std::string& target, const std::string& body) {
    const web::Response reply = request("reg1", "POST", target, body);
    ASSERT_EQ(json::parse(reply.body).at("outcome"), "accepted") << reply.body;
    wait(100ms);
  }

  // After a restore, it can catch up only by a snapshot.
  void remove_and_restore() {
    const std::string backup = request("reg1", "GET", "/api/v1/admin/backup").body;
    kill("reg3");
    change(R"({ name = "pgm")", "#");
    post("/api/v1/admin/restore?confirm=0", backup);
    start("reg3");
    wait(25s);
  }

  Lines logged(const std::string& destination, const char* replica) {
    return lines("all=true&since=" + began_ + "&destination=" + destination, replica);
  }
};

TEST_F(MissedEdition, AddsNoOutputToAnOldSilence) {
  take("first", "talk", "both");
  wait(1s);
  kill("aux");
  wait(1500ms);
  kill("reg3");
  wait(1s);
  start("aux");
  wait(4s);
  take("later", "cam2", "mon");
  change("destination = [", R"(destination = [
    { name = "new", node = "aux", video = "small", link_offset = "40ms", plane = "red", route = "cam1" },)");
  wait(3s);
  start("reg3");
  wait(25s);
  for (const char* replica : kReplicas) {
    EXPECT_THAT(logged("new", replica), Not(Contains("unheard")));
    EXPECT_THAT(logged("mon", replica), Not(Contains("unheard")));
    EXPECT_THAT(logged("both", replica), Contains("unheard"));
  }
}

TEST_F(MissedEdition, ASnapshotHidesNoRemoval) {
  remove_and_restore();
  for (const char* replica : kReplicas) EXPECT_THAT(logged("pgm", replica), ElementsAre("removed"));
}

TEST_F(MissedEdition, ASnapshotHidesNoRemovalFromADeadNode) {
  kill("out");
  wait(8s);
  remove_and_restore();
  for (const char* replica : kReplicas)
    EXPECT_THAT(logged("pgm", replica), ElementsAre("unheard", "removed"));
}

}  // namespace
}  // namespace fabric::test
