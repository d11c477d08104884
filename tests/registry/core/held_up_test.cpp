// A replica that is held up, by its own work or by its host, costs other takes and the media nothing.
#include <gtest/gtest.h>

#include "control/digest.h"
#include "tests/known_issue.h"
#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

constexpr std::string_view kMonitorWall = R"(
  house_rate = 50
  formats.small = { width = 8, height = 2 }
  defaults.source = { video = "small" }
  defaults.destination = { video = "small", link_offset = "40ms" }
  registry = [{ name = "reg{1..3}" }]
  router = [{ name = "hub" }]
  node = [{ name = "{in,out}" }]
  link = [{ a = "{reg1,reg2,reg3,in,out}", b = "hub", delay = "1ms" }]
  source = [{ name = "cam{1..3}", node = "in" }]
  destination = [{ name = "mon{0..900}", node = "out", route = "cam1" }]
)";

class HeldUpReplica : public testing::Test, protected Rig {
 protected:
  HeldUpReplica() : Rig("", kMonitorWall) { start(4s); }

  SalvoRequest wall(const std::string& source) const {
    SalvoRequest request{.id = "wall"};
    for (int i = 1; i <= 900; ++i) request.routes.push_back(route("mon" + std::to_string(i), source));
    return request;
  }
  void post(ProcessId via, const SalvoRequest& request) {
    on(via, [=, this](LocalTime now) {
      registry(via).submit(now, request, [this](const Answer& got) { answers.push_back(got); });
    });
  }
  void watch(const std::function<bool(ProcessId from, ProcessId to, const pb::Control&)>& lets_by) {
    tap = [=](ProcessId from, ProcessId to, std::string_view bytes) {
      Pooled<pb::Control> message;
      return !message.parse(bytes) || lets_by(from, to, *message);
    };
  }

  // How far behind its forecast the first push of that salvo leaves.
  Nanos behind(const std::string& id) {
    Nanos least = Nanos::max();
    watch([&](ProcessId, ProcessId, const pb::Control& message) {
      if (message.push().salvo() == digest(id)) least = std::min(least, Nanos{message.push().behind()});
      return true;
    });
    run(500ms);
    tap = nullptr;
    return least;
  }

  std::vector<Answer> answers;
};

TEST_F(HeldUpReplica, ABigSalvoIsPlannedOnlyOnceTheEntryBeforeItIsSynced) {
  const ProcessId lead = leader();
  const log::Index before = registry(lead).log().synced();
  post(lead, {.id = "one", .routes = {route("mon0", "cam2")}});
  post(lead, wall("cam2"));
  while (registry(lead).log().synced() == before) run(10us);
  EXPECT_EQ(registry(lead).log().synced(), before + 1);
  run(200ms);
  EXPECT_EQ(playing("mon0") + playing("mon900"), "cam2cam2");
}

TEST_F(HeldUpReplica, AnEntryIsForecastFromTheEndOfTheLeadersWork) {
  sim.charge_for_work();
  const ProcessId lead = leader();
  on(lead, [=, this](LocalTime) { sim.process(lead)->charge(30ms); });
  post(lead, {.id = "one", .routes = {route("mon0", "cam2")}});
  EXPECT_LT(behind("one"), 2ms);
  EXPECT_EQ(counter(process("out"), "takes_missed"), 0);
}

// Hints that followed its checks would be for the frame that it names.
TEST_F(HeldUpReplica, TheLeaderSecondsABigSalvosHintsBeforeItsChecks) {
  std::map<ProcessId, std::vector<std::int64_t>> expected_cuts;
  watch([&](ProcessId from, ProcessId, const pb::Control& message) {
    if (message.has_hint()) expected_cuts[from].push_back(message.hint().not_before());
    return true;
  });
  submit(follower(), wall("cam2"));
  run(100ms);
  EXPECT_EQ(expected_cuts[follower()].size(), 1);
  EXPECT_EQ(expected_cuts[leader()], expected_cuts[follower()]);
}

TEST_F(HeldUpReplica, OnWakingItHintsNothingThatOthersHaveCarriedOut) {
  for (const Nanos freeze : {300ms, 600ms}) {
    const ProcessId frozen = leader();
    const ProcessId other = follower();
    const SalvoRequest request{.id = std::to_string(freeze / 1ms), .routes = {route("mon0", "cam2")}};
    sim.set_paused(frozen, true);
    const TrueTime wakes = sim.now() + freeze;
    post(frozen, request);
    const Answer answer = submit(other, request);
    sim.run_until(wakes);
    int hints = 0;
    watch([&](ProcessId, ProcessId, const pb::Control& message) {
      hints += message.has_hint() ? 1 : 0;
      return true;
    });
    sim.set_paused(frozen, false);
    run(2s);
    tap = nullptr;
    EXPECT_EQ(hints, 0);
    ASSERT_EQ(answers.size(), 1);
    EXPECT_EQ(std::exchange(answers, {})[0]->frame, answer->frame);
  }
}

TEST_F(HeldUpReplica, HintsThatLeaveItLongAfterTheirFrameFetchNothing) {
  const ProcessId via = follower();
  std::vector<std::pair<ProcessId, std::string>> unsent;
  watch([&](ProcessId, ProcessId to, const pb::Control& message) {
    const bool fetches = message.has_hint() || message.has_head_start();
    if (fetches) unsent.emplace_back(to, message.SerializeAsString());
    return !fetches && !message.has_request();
  });
  post(via, wall("cam3"));
  run(50ms);
  const auto first = unsent;
  ASSERT_EQ(std::ranges::count(first, process("hub"), &decltype(unsent)::value_type::first), 1);
  run(475ms);
  const auto work = [&] {
    return std::pair(counter(process("hub"), "joins_ahead"), counter(process("out"), "hints_expired"));
  };
  const auto before = work();
  for (const auto& [to, bytes] : first) deliver(via, to, bytes);
  run(1s);
  EXPECT_EQ(work(), before);
}

// The simulator charges for a message by its size. The routes are to nothing, so that no media adds to that.
TEST(WholePlantSalvo, KnownIssueItHoldsUpNoOtherTake) {
  Rig rig("", R"(
    house_rate = 25
    formats.small = { width = 8, height = 2 }
    defaults.source = { video = "small", node = "in" }
    defaults.destination = { video = "small", link_offset = "40ms" }
    registry = [{ name = "reg{1..3}" }]
    router = [{ name = "hub" }]
    node = [{ name = ["in", "out{1..30}"] }]
    link = [{ a = ["reg{1..3}", "in", "out{1..30}"], b = "hub" }]
    source = [{ name = "cam{1..2}" }]
    destination = [{ name = "mon{1..90000}", node = "out{1..30}" }, { name = "pgm", node = "in" }]
  )");
  rig.start(2s);
  rig.sim.charge_for_work();
  const ProcessId lead = rig.leader();
  const ProcessId via = rig.follower();
  int takes = 0;
  const auto reply_time = [&] {
    const TrueTime asked = rig.sim.now();
    ++takes;
    rig.submit(lead,
               {.id = std::to_string(takes), .routes = {rig.route("pgm", takes % 2 == 0 ? "cam1" : "cam2")}});
    return rig.sim.now() - asked;
  };
  ASSERT_LT(reply_time(), 20ms);

  SalvoRequest all{.id = "all"};
  for (int i = 1; i <= 90'000; ++i)
    all.routes.push_back({rig.plant.destination_ids.at("mon" + std::to_string(i)), {kNoFlow}});
  Answer answer;
  rig.on(via, [&](LocalTime now) {
    rig.registry(via).submit(now, all, [&](const Answer& got) { answer = got; });
  });
  Nanos slowest{0};
  for (; !answer && takes < 100; rig.run(40ms)) slowest = std::max(slowest, reply_time());
  ASSERT_TRUE(answer);
  ASSERT_EQ(answer->outcome, Outcome::accepted);
  const KnownIssue issue("another take waits for it");
  EXPECT_LT(slowest / 1ms, 40) << "another take waits for it";
}

}  // namespace
}  // namespace fabric::test
