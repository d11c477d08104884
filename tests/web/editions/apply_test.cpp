// Changes to a plant that runs in virtual time.
#include "tests/web/editions/apply.h"

#include "plant/change.h"
#include "tests/known_issue.h"
#include "web/editions/proposal.h"
#include "web/editions/routes.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

TEST_F(Apply, RefusesWhatWouldLoseAnOutput) {
  submit({.id = "later", .frame = frame_in(60s), .routes = {route("mon2", "cam4")}});
  const std::pair<Edits, const char*> cases[] = {
      {{kFewerMonitors}, "mon1\\\" is in use"},
      {{kFewerCameras}, "scheduled take"},
      {{{"cam{1..4}\" }", R"(cam{1..4}", lag = "1ms" })"}}, "cam1\\\" is in use"},
      {{{"in,out1}", "in}"}}, "out1\\\" would be cut off"},
      {{{"in,out1,out2", "in,out1,out2,lone"}}, "no link would lead from \\\"lone"},
      {{{"link = [", R"(link = [{ a = "in", b = "out1", delay = "50ms" },)"}}, "would lose its output"},
      {{{"link = [", R"(link = [{ a = "in", b = "out1", capacity = "100kbit/s" },)"}},
       "would lose its output"},
      {{{"destination = [",
         R"(destination = [{ name = "x", node = "out2", link_offset = "1ms", route = "cam2" },)"}},
       "first route"},
      {{{"{in,out1,out2}\" }", R"({in,out1,out2}" }, { name = "x", clock.drift_ppm = 90 })"}}, "drifts"},
      {{{"node = \"out2\"", "node = \"out3\""}}, "plant.toml:"}};
  for (const auto& [edits, cause] : cases) EXPECT_THAT(apply(edits), HasSubstr(cause));
  EXPECT_EQ(get("/api/v1/plant").at("edition"), 0);
}

TEST_F(Apply, WarnsOfASiteThatIsOutOfReach) {
  const json::value reply = await(
      order(follower(), {{"{in,out1,out2}\" }", R"({in,out1,out2}" }, { name = "truck", site = "tokyo" })"},
                         {"link = [", R"(link = [{ a = "hub", b = "truck", delay = "150ms" },)"},
                         {"source = [", R"(source = [{ name = "far{1,2}", node = "truck" },)"}}));
  EXPECT_EQ(verdict(reply), "\"accepted\"");
  EXPECT_THAT(serialize(reply.at("warnings")), HasSubstr(R"(tokyo\" has 2 sources out of reach)"));
}

TEST_F(Apply, AnAddedLinkIsReliedOnOnlyOnceItIsUp) {
  const std::pair<std::string_view, std::string_view> added{"link = [",
                                                            R"(link = [{ a = "hub", b = "out1" },)"};
  const Edits swapped{added, {"in,out1}", "in}"}};
  EXPECT_THAT(apply(swapped), HasSubstr("would be cut off"));
  EXPECT_EQ(apply({added}), "\"accepted\"");
  EXPECT_THAT(apply(swapped), HasSubstr("would be cut off"));
  run(2s);
  const std::uint64_t marked = counter(process("out1"), "frames_marked");
  EXPECT_EQ(apply(swapped), "\"accepted\"");
  run(3s);
  EXPECT_EQ(shown("mon1"), "live \"cam1\"");
  EXPECT_EQ(counter(process("out1"), "frames_marked"), marked);
}

TEST_F(Apply, ADryRunChangesNothingAndAResendChangesOnce) {
  EXPECT_EQ(apply({kMoreMonitors}, {{"dry_run", true}}), "\"accepted\"");
  EXPECT_EQ(shown("mon0"), "unknown");
  EXPECT_EQ(apply({kMoreMonitors}, {{"id", "once"}}), "\"accepted\"");
  EXPECT_EQ(apply({kMoreMonitors, kMoreCameras}), "\"accepted\"");
  run(100ms);
  EXPECT_EQ(await(order(leader(), {kMoreMonitors}, {{"id", "once"}})).at("resent"), true);
  run(1s);
  EXPECT_EQ(get("/api/v1/plant").at("edition"), 2);
  EXPECT_EQ(get("/api/v1/salvos/once").at("subject"), "add destination mon0");
  EXPECT_EQ(shown("mon0"), "live \"cam1\"");
}

TEST_F(Apply, OfTwoChangesAtOnceOnlyOneIsMade) {
  const Reply one = order(leader(), {kMoreMonitors});
  const Reply other = order(follower(), {kMoreCameras});
  EXPECT_NE(await(one).at("outcome"), await(other).at("outcome"));
  EXPECT_EQ(get("/api/v1/plant").at("edition"), 1);
}

TEST(ApplyRace, ATakeAndTheRemovalOfItsSourceNeverBothSucceed) {
  struct Race : Apply {
    void TestBody() override {}
    bool take_wins(Nanos lead) {
      Reply removal;
      Reply taken;
      sim.at(sim.now() + 10ms, [&] { removal = order(leader(), {kFewerCameras}); });
      sim.at(sim.now() + 10ms - lead, [&] { taken = take(follower(), "mon1", "cam4"); });
      run(1s);
      const bool won = taken->at("rejected") == 0;
      EXPECT_NE(removal->at("outcome") == "accepted", won) << *removal << *taken;
      EXPECT_EQ(shown("mon1"), won ? "live \"cam4\"" : "live \"cam1\"");
      return won;
    }
  };
  std::set<bool> outcomes;
  for (Nanos lead = -3ms; lead <= 5ms; lead += 1ms) outcomes.insert(Race().take_wins(lead));
  EXPECT_EQ(outcomes.size(), 2);
}

// The new link is the shorter way to "near", and too slow for it. Only the take makes that matter.
TEST(ApplyRace, ATakeAndAChangeThatWouldSpoilItsPathNeverBothSucceed) {
  struct Race : Apply {
    void TestBody() override {}
    bool take_wins(Nanos lead, bool at_leader) {
      const Edits near{{"destination = [", R"(destination = [{ name = "near", node = "out2" },)"},
                       {"source = [", R"(source = [{ name = "local", node = "out1" },)"}};
      EXPECT_EQ(apply(near), "\"accepted\"");
      run(1s);
      Edits slow = near;
      slow.emplace_back("link = [", R"(link = [{ a = "out1", b = "out2", delay = "50ms" },)");
      Reply change;
      Reply taken;
      sim.at(sim.now() + 10ms, [&] { change = order(at_leader ? leader() : follower(), slow); });
      sim.at(sim.now() + 10ms - lead, [&] { taken = take(follower(), "near", "local"); });
      run(4s);
      const bool won = change->at("outcome") != "accepted";
      if (won) {
        EXPECT_THAT(verdict(*change), HasSubstr("near\\\" would lose its output"));
        EXPECT_EQ(shown("near"), "live \"local\"");
      } else {
        EXPECT_EQ(taken->at("rejected"), 1) << lead.count() << *taken << shown("near");
      }
      return won;
    }
  };
  std::set<bool> outcomes;
  for (Nanos lead = -8ms; lead <= 6ms; lead += 2ms) {
    for (const bool at_leader : {false, true}) outcomes.insert(Race().take_wins(lead, at_leader));
  }
  EXPECT_EQ(outcomes.size(), 2);
}

struct LargePlant : Apply {
  LargePlant()
      : Apply(R"(source = [{ name = "cam{1..4}" }]
                 destination = [{ name = "mon{1..4}", node = "out1", route = "cam1" },
                                { name = "idle{1..1200}", node = "out1", video = false }])") {}
};

TEST_F(LargePlant, EveryReplicaBuildsTheEditionBeforeItsEntryWhichHoldsOnlyTheChange) {
  std::set<ProcessId> built;
  std::size_t largest_entry = 0;
  tap = [&](ProcessId from, ProcessId, std::string_view bytes) {
    Pooled<pb::Control> message;
    if (message.parse(bytes) && message->has_edition_built()) built.insert(from);
    if (message->log().find("mon0") == std::string::npos) return true;
    EXPECT_EQ(built.size(), 2);
    largest_entry = std::max(largest_entry, bytes.size());
    return true;
  };
  EXPECT_EQ(apply({kMoreMonitors}), "\"accepted\"");
  EXPECT_GT(largest_entry, plant.edition.text.toml.size());
  EXPECT_LT(largest_entry, plant.edition.text.toml.size() + 1000);
  run(2s);
  EXPECT_EQ(shown("mon0"), "live \"cam1\"");
}

TEST_F(LargePlant, ANoticeThatIsLostCostsOnlyTime) {
  tap = [](ProcessId, ProcessId, std::string_view bytes) {
    Pooled<pb::Control> message;
    return !message.parse(bytes) || !message->has_coming_edition();
  };
  EXPECT_EQ(apply({kMoreMonitors}), "\"accepted\"");
  run(2s);
  EXPECT_EQ(shown("mon0"), "live \"cam1\"");
}

// As format 2 stored it.
TEST_F(Apply, AFileThatWasStoredByItsBytesIsNoChange) {
  PlantText text = plant.edition.text;
  text.toml.replace(text.toml.find("source = ["), 10,
                    R"(source = [{ name = "desk", video = false, audio = { sdp = "a.sdp" } },)");
  text.files["a.sdp"] =
      "v=0\r\ns=desk\r\nm=audio 6000 RTP/AVP 96\r\nc=IN IP4 127.0.0.1\r\na=rtpmap:96 "
      "L16/48000/1\r\na=ptime:1\r\n";
  Plant running = parse_plant(text, 0);
  ASSERT_NE(std::exchange(running.edition.digests.back(), running.edition.verbatim_digest),
            running.edition.verbatim_digest);
  const editions::Situation now{std::make_shared<StatusSnapshot>(running, status(leader())->contents())};
  EXPECT_EQ(editions::propose(now, *next_edition(running, 1, text, {}), false, {}).edition, 0);
}

TEST_F(Apply, ForceRemovesADeadNodeButNotALockedDestination) {
  sim.kill(process("out2"), true);
  run(5s);
  const Edits without{{"in,out1,out2", "in,out1"},
                      {R"({ a = "out2", b = "hub", plane = "red", capacity = "4Mbit/s" })", ""},
                      {R"({ name = "far{1..4}", node = "out2", route = "cam1" })", ""}};
  const json::object lock{{"id", "lock"}, {"destinations", {"far2"}}, {"reason", "on air"}};
  await(send(leader(), "POST", "/api/v1/locks", lock));
  EXPECT_THAT(apply(without, {{"force", true}}), HasSubstr("on air"));
  await(send(leader(), "POST", "/api/v1/unlock", json::object{{"id", "unlock"}, {"destinations", {"far2"}}}));
  run(100ms);
  EXPECT_THAT(apply(without), HasSubstr("in use"));
  EXPECT_EQ(apply(without, {{"force", true}}), "\"accepted\"");
  EXPECT_EQ(get("/api/v1/destinations").as_array().size(), 4);
  EXPECT_EQ(get("/api/v1/nodes").as_array().size(), 6);
  EXPECT_EQ(get("/api/v1/salvos/lock").at("routes").at(0).at("destination"), "far2");
}

TEST_F(Apply, EachDirectionOfEachLinkIsListedWithWhatItMeasures) {
  const Link& link = plant.links.front();
  sim.inject({.kind = FaultKind::link_impair,
              .start = sim.now(),
              .targets = {link.a},
              .peers = {link.b},
              .one_way = true,
              .impairment = {.jitter = 6ms, .loss = 0.1}});
  run(8s);
  const json::array rows = get("/api/v1/links").as_array();
  EXPECT_EQ(rows.size(), 2 * plant.links.size());
  for (const json::value& row : rows) {
    const bool impaired = row.at("link") == 0 && row.at("to").as_string() == plant.processes[link.b].name;
    EXPECT_EQ(row.at("loss").to_number<double>() > 0.03, impaired) << row;
    EXPECT_EQ(row.at("jitter_ms").to_number<double>() > 2, impaired) << row;
  }
}

TEST_F(Apply, ARemovalCancelsOnlyTheTakesThatCannotHaveCut) {
  submit({.id = "later", .frame = frame_in(60s), .routes = {route("mon1", "cam3")}});
  submit({.id = "cut", .frame = frame_in(100ms), .routes = {route("mon1", "cam2")}});
  run(105ms);
  EXPECT_EQ(apply({kFewerMonitors}, {{"force", true}}), "\"accepted\"");
  const json::value cut = get("/api/v1/salvos/cut").at("routes").at(0);
  EXPECT_EQ(cut.at("state"), "accepted");
  EXPECT_THAT(serialize(cut), HasSubstr("before its cut was confirmed"));
  EXPECT_EQ(get("/api/v1/salvos/later").at("routes").at(0).at("state"), "cancelled");
}

TEST_F(Apply, ReachesThoseThatWereAwayAndOutlastsAPowerCut) {
  const ProcessId away = plant.replicas[follower() == plant.replicas[2] ? 1 : 2];
  sim.kill(process("in"), true);
  sim.set_paused(process("out1"), true);
  EXPECT_EQ(apply({kMoreCameras}), "\"accepted\"");
  EXPECT_EQ(apply({kMoreCameras, kMoreMonitors}), "\"accepted\"");
  run(1s);
  EXPECT_EQ(get("/api/v1/plant/edition").at("behind").as_array().size(), 2);
  for (const ProcessId replica : plant.replicas) sim.kill(replica, true);
  sim.disk(away).erase();
  sim.set_paused(process("out1"), false);
  start(5s);  // each from the first file

  EXPECT_EQ(await(take(away, "mon0", "cam0")).at("rejected"), 0);
  run(1s);
  EXPECT_EQ(shown("mon0"), "live \"cam0\"");
  EXPECT_EQ(get("/api/v1/plant/edition").at("behind"), json::array());
}

class RemovedCue : public Apply {
 protected:
  TakeState after_a_silence_of(Nanos silence) {
    submit({.id = "cue", .frame = frame_in(6s), .routes = {route("mon1", "cam2")}});
    run(500ms);
    tap = [node = process("out1")](ProcessId from, ProcessId to, std::string_view) {
      return from != node && to != node;
    };
    run(silence);
    const json::value reply = await(order(follower(), {kFewerMonitors}, {{"force", true}}));
    EXPECT_EQ(verdict(reply), "\"accepted\"");
    warnings_ = reply.at("warnings");
    return lookup("cue")->routes.at(0).state;
  }

  json::value warnings_;
};

TEST_F(RemovedCue, IsUnconfirmedIfItsNodeIsCutOff) {
  EXPECT_EQ(after_a_silence_of(2s), TakeState::lost);
  EXPECT_EQ(get("/api/v1/salvos/cue").at("routes").at(0).at("unconfirmed"), true);
}

TEST_F(RemovedCue, IsWarnedOfIfItsNodeIsCutOff) {
  submit({.id = "stays", .frame = frame_in(60s), .routes = {route("mon2", "cam2")}});
  after_a_silence_of(2s);
  EXPECT_EQ(warnings_,
            json::array({R"("out1" is not heard, so it may still air the scheduled takes of "mon1")"}));
}

TEST_F(RemovedCue, IsNotWarnedOfIfItsNodeIsHeard) {
  submit({.id = "cue", .frame = frame_in(6s), .routes = {route("mon1", "cam2")}});
  run(2s);
  EXPECT_EQ(await(order(follower(), {kFewerMonitors}, {{"force", true}})).at("warnings"), json::array());
}

// Its node may air either, so neither may be listed as one that never cuts.
TEST_F(RemovedCue, IsInTheAsRunLogLikeOneThatIsCancelledUnheard) {
  submit({.id = "other", .frame = frame_in(60s), .routes = {route("mon2", "cam2")}});
  after_a_silence_of(2s);
  cancel("other");
  run(500ms);
  const auto latest = [&](const std::string& name) {
    return get("/api/v1/as-run?destination=" + name).at(0);
  };
  EXPECT_EQ(latest("mon2").at("result"), "unconfirmed");
  EXPECT_EQ(latest("mon1").at("result"), "unconfirmed");
  EXPECT_THAT(serialize(latest("mon1")), HasSubstr("removed from the plant before its frame"));
}

TEST_F(RemovedCue, IsWarnedOfThoughACancelHasYetToReachItsNode) {
  submit({.id = "cue", .frame = frame_in(60s), .routes = {route("mon1", "cam2")}});
  run(500ms);
  sim.set_paused(process("out1"), true);
  run(2s);
  await(send(leader(), "DELETE", "/api/v1/salvos/cue"));
  EXPECT_THAT(serialize(await(order(leader(), {kFewerMonitors}, {{"force", true}})).at("warnings")),
              HasSubstr("may still air"));
}

TEST_F(RemovedCue, CanBeCancelledUntilItsFrame) {
  after_a_silence_of(2s);
  const json::value reply = await(send(follower(), "DELETE", "/api/v1/salvos/cue"));
  EXPECT_NE(reply.at("outcome"), "rejected") << reply;
  EXPECT_EQ(reply.at("routes").at(0).at("state"), "cancelled");
  run(6s);
  EXPECT_EQ(await(send(follower(), "DELETE", "/api/v1/salvos/cue")).at("outcome"), "rejected");
}

TEST_F(RemovedCue, KnownIssueIsUnconfirmedIfItsNodeHasOnlyJustBeenCutOff) {
  const KnownIssue issue("its node will air it");
  EXPECT_NE(after_a_silence_of(100ms), TakeState::cancelled) << "its node will air it";
}

TEST_F(Apply, AnUndoCannotBringBackARemovedSource) {
  await(take(leader(), "mon1", "cam4"));
  run(1s);
  await(take(leader(), "mon1", "cam2"));
  EXPECT_EQ(await(order(leader(), {kFewerCameras}, {{"dry_run", true}})).at("settling"), true);
  run(1s);
  EXPECT_EQ(apply({kFewerCameras}), "\"accepted\"");
  run(100ms);
  EXPECT_THAT(serialize(await(send(leader(), "POST", "/api/v1/undo", json::object{{"id", "undo"}}))),
              HasSubstr("removed from the plant"));
  EXPECT_EQ(shown("mon1"), "live \"cam2\"");
}

}  // namespace
}  // namespace fabric::test
