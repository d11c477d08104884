// What an entry costs must follow what it changes, and not how many takes wait.
#include "control/abridge.h"
#include "control/codec.h"
#include "tests/known_issue.h"
#include "tests/registry/core/operations.h"

namespace fabric::test {
namespace {

constexpr int kCued = 40;

class LongSchedule : public testing::Test, public Rig {
 protected:
  LongSchedule()
      : Rig(R"(source = [{ name = "cam{1..4}" }]
               destination = [{ name = "mon{1..40}", node = "out1", route = "cam1" }])") {
    start();
  }

  SalvoRequest to_all(const std::string& id, const std::string& source) const {
    SalvoRequest request{.id = id, .require_all = true, .who = "ada"};
    for (int i = 1; i <= kCued; ++i) request.routes.push_back(route(fmt::format("mon{}", i), source));
    return request;
  }
  void schedule(int cues) {
    for (int cue = 0; cue < cues; ++cue) {
      SalvoRequest request = to_all(fmt::format("cue{}", cue), "cam4");
      request.frame = frame_in(1h + 1s * cue);
      ASSERT_EQ(submit(request)->outcome, Outcome::accepted);
    }
    run(500ms);
  }
  // Shows `see` each push to the node, which is lost unless that returns true.
  void tap_pushes(const std::function<bool(std::string_view)>& see) {
    tap = [this, see](ProcessId, ProcessId to, std::string_view bytes) {
      Pooled<pb::Control> message;
      return to != process("out1") || !message.parse(bytes) || !message->has_push() || see(bytes);
    };
  }
  const Timeline& held(DestinationId id) { return agent(process("out1")).crosspoint(id).timeline(); }
};

TEST_F(LongSchedule, APushLeavesOutWhatTheNodeHolds) {
  schedule(200);
  std::size_t longest = 0;
  tap_pushes([&](std::string_view bytes) {
    longest = std::max(longest, bytes.size());
    return true;
  });
  EXPECT_FALSE(submit(to_all("now", "cam2"))->routes.at(0).rescheduled);
  EXPECT_EQ(cancel("cue7")->outcome, Outcome::accepted);
  run(1s);
  EXPECT_EQ(playing("mon40"), "cam2 cam2");
  EXPECT_LT(longest, kCued * 200 * 3);
  EXPECT_EQ(std::ranges::count(held(0).takes, false, &Take::immediate), 199);
}

TEST_F(LongSchedule, ACueIsStoppedWholeIfAnotherFileRemovesPartOfIt) {
  static const Plant edited = parse_plant(std::string(kHall) + R"(
      source = [{ name = "cam{1..4}" }]
      destination = [{ name = ["mon{1..39}", "spare"], node = "out1", route = "cam1" }])");
  schedule(1);
  for (ProcessId id = 0; id < plant.processes.size(); ++id) {
    sim.kill(id, false);
    other_files[id] = &edited;
  }
  start(6s);
  EXPECT_EQ(lookup("cue0")->routes.back().state, TakeState::cancelled);
  EXPECT_EQ(held(1).takes.size(), 0U);
}

TEST_F(LongSchedule, ALockOfItIsConfirmedInAFewEntries) {
  schedule(200);
  const Revision before = status(leader())->revision();
  const Answer lock = submit({.id = "lock", .who = "bob", .routes = {{0}}, .intent = ask::Lock{}});
  EXPECT_EQ(std::ranges::count(lock->stopped, TakeState::cancelled, &Stoppage::state), 200);
  run(1s);
  EXPECT_LT(status(leader())->revision() - before, 10);
  EXPECT_TRUE(held(kCued - 1).takes.empty());
  EXPECT_TRUE(held(kCued - 1).withdrawn.empty());
}

// Every replica applies an entry in one go, and no take moves meanwhile.
TEST_F(LongSchedule, KnownIssueALockWithdrawsNoMoreInOneEntryThanOneConfirms) {
  const test::KnownIssue issue("withdrawn");
  schedule(200);
  tap_pushes([](std::string_view) { return false; });
  SalvoRequest lock = to_all("lock", "cam1");
  for (RouteRequest& each : lock.routes) each.flows.clear();
  lock.intent = ask::Lock{};
  ASSERT_EQ(submit(lock)->outcome, Outcome::accepted);
  const auto now = status(leader());
  std::map<Revision, int> by_entry;
  for (DestinationId id = 0; id < kCued; ++id) {
    for (const Withdrawal& each : now->contents().timelines[id]->withdrawn) ++by_entry[each.entry];
  }
  for (const auto& [entry, withdrawn] : by_entry) EXPECT_LE(withdrawn, 4096);
}

TEST_F(LongSchedule, ANodeThatLosesPushesCatchesUp) {
  schedule(20);
  tap_pushes([](std::string_view) { return false; });
  SalvoRequest soon = to_all("soon", "cam3");
  soon.frame = frame_in(2s);
  submit(soon);
  tap = nullptr;
  EXPECT_EQ(cancel("cue3")->outcome, Outcome::accepted);
  run(2500ms);
  EXPECT_EQ(playing("mon40"), "cam3 cam3");
  EXPECT_FALSE(lookup("soon")->routes.at(0).rescheduled);
}

TEST_F(LongSchedule, ARestartedNodeTakesItInALittleBetweenFrames) {
  schedule(200);
  sim.kill(process("out1"), true);
  bool part_way = false;
  tap_pushes([&](std::string_view bytes) {
    if (held(0).revision != 0) return true;
    on(process("out1"), [&, push = std::string(bytes)](LocalTime now) {
      agent(process("out1")).on_control(now, leader(), push);
      part_way = part_way || (held(0).revision != 0 && held(kCued - 1).revision == 0);
    });
    return false;
  });
  sim.start(process("out1"));
  run(3s);
  EXPECT_TRUE(part_way);
  EXPECT_EQ(held(kCued - 1).takes.size(), 200);
  EXPECT_EQ(playing("mon40"), "cam1 cam1");
}

TEST(Abridged, ATimelineIsFilledOutOnlyFromTheSameTakes) {
  Timeline held{.revision = 20, .base = {0}};
  for (Revision entry = 1; entry <= 20; ++entry)
    held.takes.push_back({.key = entry, .entry = entry, .named_by = entry, .flows = {1}});
  Timeline next = held;
  next.revision = next.takes[5].named_by = 21;
  next.withdrawn.push_back({.key = next.takes[9].key, .entry = 21});
  next.takes.erase(next.takes.begin() + 9);
  const auto timely = [](const Take&) { return false; };
  pb::Timeline message;
  abridge(0, next, 20, timely, message);
  EXPECT_EQ(message.takes_size(), 1);

  const auto bytes = [](const Timeline& timeline) {
    pb::Timeline whole;
    encode(0, timeline, whole);
    return whole.SerializeAsString();
  };
  EXPECT_EQ(bytes(fill_out(message, held).value_or(Timeline{})), bytes(next));
  held.takes[2].named_by = 2;  // it has missed a push
  EXPECT_FALSE(fill_out(message, held));
  held.takes[2].named_by = 3;
  held.takes[2].flows = {2};
  EXPECT_FALSE(fill_out(message, held));
  held.takes.pop_back();
  EXPECT_FALSE(fill_out(message, held));
}

}  // namespace
}  // namespace fabric::test
