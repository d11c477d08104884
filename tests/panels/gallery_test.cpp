// Panels and tally on a plant in virtual time.
#include <gmock/gmock.h>

#include "panels/swp08.h"
#include "panels/tally_screen.h"
#include "panels/tsl.h"
#include "panels/videohub.h"
#include "tests/known_issue.h"
#include "tests/panels/hex.h"
#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

using panels::Connect;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kGallery = R"(
  source = [{ name = "cam{1..4}" }, { name = "mic", label = "Café\nPING:", video = false }]
  destination = [{ name = "mon{1..4}", node = "out1", route = "cam1" }, { name = "spare", node = "out1" }]
  panels.allow = "127.0.0.1"
  tally.allow = "127.0.0.1"
  tally.output = [{ to = "127.0.0.1:9", destinations = "mon2", first_display = 7, programme = "left" }]
)";

class Gallery : public testing::Test, public Rig {
 protected:
  Gallery() : Rig(kGallery) {
    start();
    matrix = std::make_unique<panels::Matrix>(status(leader()));
  }

  // As a replica's panels do.
  void listen(ProcessId replica) {
    on(replica, [=, this](LocalTime now) {
      registry(replica).await_news(now, matrix->status().contents().news, [=, this](LocalTime later, bool) {
        for (const Connect& cut : matrix->advance(registry(replica).unconfirmed_status(later)).cuts) {
          cuts.push_back(cut);
          heard_at = PlantTime{sim.now().time_since_epoch()};
        }
        listen(replica);
      });
    });
  }

  // The messages of an SW-P-08 session's answer, in hex.
  static std::vector<std::string> answers(panels::Session& session, const std::string& request = "") {
    const std::string message = unhex(request);
    if (!message.empty())
      session.read(
          {},
          panels::swp08::Writer(panels::swp08::Command(message[0]), false).text(message.substr(1)).framed());
    panels::swp08::Deframer deframer;
    std::vector<std::string> messages;
    for (const char byte : std::exchange(session.outbox.bytes, {})) {
      if (deframer.add(byte) == panels::swp08::Deframer::Found::message)
        messages.push_back(boost::algorithm::hex(std::string(deframer.message())));
    }
    return messages;
  }

  void light(ProcessId replica, SourceId source, Lamps lamps) {
    on(replica, [=, this](LocalTime now) { registry(replica).set_lamps(now, {{source, lamps}}); });
    run(10ms);
  }

  void restart_replicas(bool power_cut) {
    for (const ProcessId replica : plant.replicas) sim.kill(replica, power_cut);
    for (const ProcessId replica : plant.replicas) sim.start(replica);
  }

  void expect_lamps(const SourceLamps& lamps) {
    for (const ProcessId replica : plant.replicas) EXPECT_EQ(*status(replica)->contents().lamps, lamps);
  }

  log::Index entries() {
    log::Index applied = 0;
    on(leader(), [&](LocalTime now) { applied = registry(leader()).wake(now).log->applied(); });
    run(1ms);
    return applied;
  }

  std::unique_ptr<panels::Matrix> matrix;
  panels::Counts counts;
  std::vector<Connect> cuts;
  PlantTime heard_at;
};

TEST_F(Gallery, HearsOfEachCutWithinAFrame) {
  listen(follower());
  for (panels::Number take = 1; take <= 20; ++take) {
    const Answer answer =
        submit({.id = std::to_string(take), .routes = {route("mon2", fmt::format("cam{}", take % 4 + 1))}});
    run(273ms);
    EXPECT_THAT(std::exchange(cuts, {}), ElementsAre(Connect{1, 0, take % 4}, Connect{1, 1, take % 4}));
    EXPECT_LT(abs(heard_at - answer->time), 20ms);
  }
}

TEST(Commentary, APressOfAllLevelsLeavesItAndItsOwnLevelReplacesIt) {
  Rig rig(R"(
    source = [{ name = "cam{1..2}" }]
    destination = [{ name = "programme", node = "out1", audio2.into = "audio@1", route = "cam1" }]
    panels.allow = "127.0.0.1")");
  rig.start();
  const panels::Matrix matrix(rig.status(rig.leader()));
  const FlowId sound = flow_on_level(rig.plant, 1, "audio");
  const Route all = matrix.routes_for(std::vector<Connect>{{0, 3, 1}, {0, 0, 1}, {0, 1, 1}}).at(0).flows;
  EXPECT_EQ(all[1], sound);
  EXPECT_EQ(all[2], kKeepFlow);
  EXPECT_EQ(matrix.routes_for(std::vector<Connect>{{0, 1, 0}, {0, 3, 1}}).at(0).flows[2], sound);
}

TEST_F(Gallery, NeverHearsOfATakeThatFailed) {
  listen(follower());
  sim.kill(process("in"), false);
  run(100ms);  // too soon for the registry to know
  ASSERT_EQ(submit({.id = "absent", .routes = {route("mon2", "cam2")}})->outcome, Outcome::accepted);
  run(6s);
  EXPECT_EQ(lookup("absent")->routes[0].state, TakeState::failed);
  EXPECT_THAT(cuts, testing::IsEmpty());
}

TEST_F(Gallery, Swp08AnswersEachQuery) {
  const std::pair<std::string, std::string> cases[] = {
      {"01 01 00 02", "0301000200"},
      {"01 00 00 04", "030007047F"},
      {"81 00 01 0002", "83000100020000"},
      {"15 00", "1700050000000000000000000003FF"},
      {"95 00 01", "970001050000000000000000000003FF"},
      {"64 00 00", "6A000000000563616D3163616D3263616D3363616D3443616665"},
      {"E7 00 01 0004", "EB00010004017370617265202020"},
      {"0A 00 00 02", "0B0000000200"},
      {"13 00 0004", "14000100040000"},
      {"08", "090200"}};
  panels::Swp08Session session(*matrix, counts, "here", 0ns);
  for (const auto& [request, reply] : cases) EXPECT_THAT(answers(session, request), ElementsAre(reply));
  for (const char* bad : {"01 00", "64 00 09", "55", "02 10 00 00 01"})
    EXPECT_THAT(answers(session, bad), testing::IsEmpty());
  EXPECT_EQ(counts.malformed, 4);
}

TEST_F(Gallery, AnSwp08SalvoIsStagedReadBackAndFiredAsOneTake) {
  panels::Swp08Session session(*matrix, counts, "here", 0ns);
  EXPECT_THAT(answers(session, "78 00 00 01 02 05"), ElementsAre("7A0000010205"));
  EXPECT_THAT(answers(session, "F8 00 01 0002 0004 05"), ElementsAre("FA00010002000405"));
  EXPECT_THAT(answers(session, "7C 05 01"), ElementsAre("7D01000204050101"));
  EXPECT_THAT(answers(session, "79 00 06"), ElementsAre("7B0206"));
  EXPECT_THAT(answers(session, "79 00 05"), testing::IsEmpty());
  ASSERT_EQ(session.outbox.orders.size(), 1);
  EXPECT_THAT(session.outbox.orders[0].connects, ElementsAre(Connect{1, 0, 2}, Connect{2, 1, 4}));
  session.outbox.orders[0].on_answer({1});
  EXPECT_THAT(answers(session), ElementsAre("7B0005", "83000100020000"));
}

TEST_F(Gallery, ALevelThatEitherEndLacksIsLeftAsItIs) {
  const std::vector<Connect> connects{{0, 0, 4}, {0, 1, 4}, {0, 2, 4}, {0, 99, 4}, {1, 0, 99}, {99, 0, 0}};
  const std::vector<RouteRequest> routes = matrix->routes_for(connects);
  ASSERT_EQ(routes.size(), 1);
  EXPECT_THAT(routes[0].flows, ElementsAre(kKeepFlow, plant.sources[4].flows[0]));
}

TEST_F(Gallery, AVideohubBlockIsTakenWholeOrNotAtAll) {
  panels::VideohubSession session(*matrix, counts, "here");
  EXPECT_THAT(
      std::exchange(session.outbox.bytes, {}),
      testing::AllOf(HasSubstr("\n4 Café PING:\n"), testing::EndsWith("3 0\n4 -1\n\nEND PRELUDE:\n\n")));
  for (const char byte : std::string_view("VIDEO OUTPUT ROUTING:\n0 1\n1 5\n\nINPUT LABELS:\n0 "
                                          "x\n\n\nPING:\n\nVIDEO OUTPUT ROUTING:\r\n0 1\r\n1 2\r\n\r\n"))
    session.read({}, {&byte, 1});
  EXPECT_EQ(session.outbox.bytes, "NAK\n\nNAK\n\nACK\n\nACK\n\n");
  ASSERT_EQ(session.outbox.orders.size(), 1);
  EXPECT_EQ(session.outbox.orders[0].connects.size(), 2);
}

TEST_F(Gallery, AVideohubTableCanBeSentBack) {
  panels::VideohubSession session(*matrix, counts, "here");
  session.outbox.bytes.clear();
  session.read({}, "VIDEO OUTPUT ROUTING:\n3 0\n4 -1\n\n");
  EXPECT_THAT(session.outbox.bytes, testing::StartsWith("ACK"));
}

// A panel cannot be told `unknown`. It is sent the route as it stands, as for a refusal.
TEST_F(Gallery, APressThatLostItsQuorumDoesNotAirLater) {
  const ProcessId leading = leader();
  for (const ProcessId replica : plant.replicas) {
    if (replica != leading) sim.process(replica)->stall_until(sim.now() + 20s);
  }
  const Answer answer =
      submit(leading, {.id = "panel-1", .routes = {route("mon2", "cam2")}, .caller = {.panel = 1}});
  ASSERT_EQ(answer->outcome, Outcome::unknown);
  run(17s);
  ASSERT_EQ(playing("mon2"), "cam1 cam1");
  run(5s);
  EXPECT_EQ(playing("mon2"), "cam1 cam1") << "it aired 20 s late";
  EXPECT_THAT(lookup("panel-1")->routes.at(0).reason, HasSubstr("could not cut within 5 s"));
}

TEST_F(Gallery, ADisplayFollowsItsSourceAndGoesDarkWithItsNode) {
  listen(leader());
  panels::TallyScreen screen(*matrix, plant.panels->outputs[0], {});
  EXPECT_THAT(screen.advance({}), ElementsAre(panels::tsl::write({0, 7}, "cam1")));
  light(follower(), 1, {0x01});
  EXPECT_THAT(screen.advance({}), testing::IsEmpty());
  submit({.id = "cut", .routes = {route("mon2", "cam2")}});
  run(100ms);
  EXPECT_THAT(screen.advance({}), ElementsAre(panels::tsl::write({0, 7, {0x10}}, "cam2")));
  sim.kill(process("out1"), false);
  run(3s);
  EXPECT_THAT(screen.advance({}), ElementsAre(panels::tsl::write({0, 7}, "")));
}

TEST_F(Gallery, ARestartedReplicaLearnsTheLampsAndLeavesTheDisplaysToTheLeader) {
  const ProcessId replica = follower();
  light(replica, 1, {0x01});
  light(leader(), 1, {0x02});
  sim.kill(replica, false);
  sim.start(replica);
  run(4s);
  const panels::Matrix its(status(replica));
  EXPECT_EQ(*its.status().contents().lamps, (SourceLamps{{1, {0x02}}}));
  EXPECT_THAT(panels::TallyScreen(its, plant.panels->outputs[0], {}).advance({}), testing::IsEmpty());
}

TEST_F(Gallery, ARestartedReplicaShowsNothingUntilItHasHeardEachNodeOrGivenItUp) {
  const ProcessId replica = follower();
  for (const panels::Number shown : {panels::Number{0}, panels::kNone}) {
    if (shown == panels::kNone) sim.kill(process("out1"), false);
    sim.kill(replica, false);
    sim.start(replica);
    std::optional<SteadyTime> since;
    std::optional<panels::Number> first;
    for (int turn = 0; turn < 2500 && !first; ++turn) {
      on(replica, [&](LocalTime now) {
        const panels::Matrix its(registry(replica).unconfirmed_status(now));
        if (!its.status().contents().numbers->is_complete()) return;
        if (!since) since = its.status().contents().taken;
        if (panels::is_ready_to_show(its.status(), *since)) first = its.main_source(0);
      });
      run(2ms);
    }
    EXPECT_EQ(first, shown);
  }
}

TEST_F(Gallery, LampsOutlastARestartOfEveryReplicaAndAreDimUntilTheMixerRepeatsThem) {
  light(leader(), 1, {0x01});
  restart_replicas(false);
  run(5s);
  expect_lamps({{1, {.bits = 0x01, .remembered = true}}});

  submit({.id = "cut", .routes = {route("mon2", "cam2")}});
  run(1s);
  matrix = std::make_unique<panels::Matrix>(status(leader()));  // the last went with its replica
  listen(leader());
  run(200ms);
  panels::TallyScreen screen(*matrix, plant.panels->outputs[0], {});
  EXPECT_THAT(screen.advance({}), ElementsAre(unhex("0E00 0000 0000 0700 9000 0400") + "cam2"));
  light(follower(), 1, {0x01});
  EXPECT_THAT(screen.advance({}), ElementsAre(unhex("0E00 0000 0000 0700 D000 0400") + "cam2"));
  expect_lamps({{1, {0x01}}});
}

TEST_F(Gallery, LampsOutlastAPowerCutAndAnEmptyDisk) {
  light(follower(), 1, {0x01});
  light(follower(), 2, {0x02});
  light(follower(), 1, {});
  run(200ms);
  for (const ProcessId emptied : plant.replicas) {
    for (const ProcessId replica : plant.replicas) sim.kill(replica, true);
    sim.disk(emptied).erase();
    for (const ProcessId replica : plant.replicas) sim.start(replica);
    run(8s);
    expect_lamps({{2, {.bits = 0x02, .remembered = true}}});
  }
}

TEST_F(Gallery, LampsOutlastAForcedRecoveryByTheOneReplicaThatCameBack) {
  light(leader(), 1, {0x01});
  run(200ms);
  for (const ProcessId replica : plant.replicas) sim.kill(replica, true);
  const ProcessId last = plant.replicas[0];
  sim.start(last);
  run(8s);
  on(last, [&](LocalTime now) { registry(last).start_epoch(now, nullptr, [](bool) {}); });
  run(3s);
  EXPECT_EQ(*status(last)->contents().lamps, (SourceLamps{{1, {.bits = 0x01, .remembered = true}}}));
}

TEST_F(Gallery, WhatTheMixerSaysToAReplicaThatIsStartingOutranksTheLog) {
  light(leader(), 1, {0x01});
  run(200ms);
  restart_replicas(true);
  light(plant.replicas[0], 1, {});
  run(5s);
  expect_lamps({});
  restart_replicas(true);
  run(5s);
  expect_lamps({});
}

TEST_F(Gallery, ARestartedReplicaShowsNoDarkLampWhileItReadsTheLog) {
  light(leader(), 1, {0x01});
  run(200ms);
  restart_replicas(true);
  std::map<ProcessId, SteadyTime> since;
  int shown = 0;
  for (int turn = 0; turn < 2500; ++turn) {
    for (const ProcessId replica : plant.replicas) {
      on(replica, [&, replica](LocalTime now) {
        const auto its = registry(replica).unconfirmed_status(now);
        if (!its->contents().numbers->is_complete()) return;
        since.try_emplace(replica, its->contents().taken);
        if (!panels::is_ready_to_show(*its, since[replica])) return;
        ++shown;
        ASSERT_EQ(lamps_of(*its->contents().lamps, 1).bits, 0x01);
      });
    }
    run(2ms);
  }
  EXPECT_GT(shown, 0);
}

TEST_F(Gallery, AChattyMixerAddsTenEntriesASecondAndNoRevision) {
  run(1s);
  const log::Index before = entries();
  const Revision revision = status(leader())->revision();
  for (std::uint8_t turn = 0; turn < 200; ++turn)
    light(follower(), turn % 2, {static_cast<std::uint8_t>(turn % 61)});
  run(1s);
  EXPECT_THAT(entries() - before, testing::AllOf(testing::Ge(10), testing::Le(21)));
  EXPECT_EQ(status(leader())->revision(), revision);

  const log::Index settled = entries();
  for (int turn = 0; turn < 100; ++turn) light(follower(), 1, {199 % 61});
  EXPECT_EQ(entries(), settled);
  restart_replicas(true);
  run(5s);
  expect_lamps({{0, {198 % 61, true}}, {1, {199 % 61, true}}});
}

TEST(StoredLamps, ComeBackFromASnapshot) {
  pb::LampsEntry entry;
  for (int source = 0; source < 600; ++source)
    registry::StoredLamps::add(fmt::format("cam{}", source), {PlantTime{source * 1s}, 0x01}, entry);
  registry::StoredLamps lamps;
  lamps.apply(entry);
  std::vector<std::string> pieces = registry::pieces_of(registry::State().snapshot());
  std::ranges::copy(lamps.pieces(), std::back_inserter(pieces));
  pieces.push_back(registry::Sittings().piece());
  registry::StoredLamps restored;
  restored.restore(pieces);
  EXPECT_EQ(restored.all().size(), 600);
  EXPECT_EQ(restored.all(), lamps.all());
}

TEST_F(Gallery, AVideohubPanelIsToldThatASourceWithNoPictureLeavesThePicture) {
  panels::VideohubSession session(*matrix, counts, "here");
  session.read({}, "VIDEO OUTPUT ROUTING:\n1 4\n\n");
  session.outbox.orders.at(0).on_answer({1});
  EXPECT_THAT(session.outbox.bytes, testing::EndsWith("ACK\n\nVIDEO OUTPUT ROUTING:\n1 0\n\n"));
}

TEST_F(Gallery, ASnapshotHoldsTheNumbers) {
  std::vector<std::string> pieces;
  on(leader(), [&](LocalTime now) {
    for (auto next = registry(leader()).wake(now).state.snapshot(); const auto piece = next();)
      pieces.push_back(*piece);
  });
  run(1ms);
  registry::State state;
  state.restore(pieces);
  EXPECT_THAT(state.numbered()->sources, ElementsAre("cam1", "cam2", "cam3", "cam4", "mic"));
  EXPECT_THAT(state.numbered()->destinations, ElementsAre("mon1", "mon2", "mon3", "mon4", "spare"));
}

TEST(PanelKeys, AreRefusedWithTheCause) {
  const std::pair<std::string, std::string> cases[] = {
      {"panels.swp08 = 2008", "name who may connect"},
      {"tally.port = 8900", "name who may connect"},
      {R"(panels.allow = "anyone")", "not a network"},
      {R"(tally = { allow = "10.0.0.1", sources = "cam9" })", "cam9"},
      {R"(tally.output = [{ to = "10.0.0.1" }])", "ADDRESS:PORT"}};
  for (const auto& each : cases)
    EXPECT_THAT([&] { parse_plant(fmt::format("{}{}{}", kHall, kCameras, each.first)); },
                testing::ThrowsMessage<PlantError>(HasSubstr(each.second)));
}

}  // namespace
}  // namespace fabric::test
