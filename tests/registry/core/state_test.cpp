#include "registry/state/state.h"

#include <gtest/gtest.h>

#include <ctime>

#include "control/catalog.h"
#include "control/codec.h"
#include "control/digest.h"
#include "registry/state/heading.h"
#include "tests/registry/core/rig.h"

namespace fabric::registry {
namespace {

constexpr HistoryLimits kSmall{.records = 4, .routes = 100, .stubs = 3000};

class Stored : public testing::Test {
 protected:
  Stored() {
    pb::Entry entry;
    entry.mutable_catalog()->set_catalog(make_catalog(plant).SerializeAsString());
    entry.mutable_catalog()->set_lineage(7);
    apply(entry);
  }

  void apply(pb::Entry& entry) {
    entry.set_format(kStoredFormat);
    state.apply(entry);
  }

  void salvo(const std::string& id, DestinationId destination, SourceId source) {
    pb::Entry entry;
    encode({.id = id, .outcome = Outcome::accepted, .routes = {{.destination = destination, .frame = {100}}}},
           *entry.mutable_salvo()->mutable_result());
    append_flows(*entry.mutable_salvo()->mutable_flows(), plant.sources[source].flows);
    apply(entry);
  }

  void fired_salvo(const std::string& id, SourceId source) {
    salvo(id, 0, source);
    pb::Entry entry;
    entry.mutable_settle()->add_destinations(0);
    entry.mutable_settle()->add_entries(state.revision());
    apply(entry);
  }

  static std::vector<std::string> pieces(const log::SnapshotPieces& next) {
    std::vector<std::string> all;
    while (auto piece = next()) all.push_back(*piece);
    return all;
  }

  const Plant plant = parse_plant(std::string(test::kHall) + std::string(test::kCameras));
  State state{kSmall};
};

TEST_F(Stored, ASnapshotKeepsLocksOverridesSavedSalvosDrainsAndWhatUndoNeeds) {
  const auto edit = [&](const std::string& who, const Intent& intent) {
    const Verb verb = verb_of(intent);
    const std::string subject(subject_of(intent));
    SalvoResult result{
        .id = who + subject, .outcome = Outcome::accepted, .who = who, .verb = verb, .subject = subject};
    if (verb == Verb::lock) result.routes = {{.destination = 2}};
    pb::Entry entry;
    encode(result, *entry.mutable_salvo()->mutable_result());
    encode(intent, *entry.mutable_salvo()->mutable_intent());
    entry.mutable_salvo()->mutable_intent()->set_override_locks(true);
    apply(entry);
  };
  fired_salvo("a", 2);
  edit("ada", ask::Lock{});
  edit("bob", ask::Lock{});
  edit("bob", ask::Save{.name = "wall", .routes = "[]"});
  ask::Drain drain{"hub"};
  drain.judged.revision = state.revision();
  edit("bob", drain);

  State copy;
  copy.restore(pieces(state.snapshot()));
  EXPECT_EQ(copy.timeline(2).lock->owner(), "bob");
  EXPECT_EQ(copy.freeze_overrides()[0]->lock().owner(), "ada");
  EXPECT_EQ(copy.library()->find("wall")->routes(), "[]");
  EXPECT_TRUE(copy.drains()->names.contains("hub"));
  EXPECT_EQ(copy.timeline(0).last_salvo, digest("a"));
  EXPECT_TRUE(std::ranges::equal(copy.timeline(0).before_last, plant.destinations[0].first_route));
}

TEST_F(Stored, ACutAfterAnUnconfirmedTakeIsFromWhatItsNodeStates) {
  for (const std::string id : {"stated", "silent", "stored by 0.8.0"}) {
    fired_salvo("before " + id, 0);
    pb::Entry entry;
    pb::SettleEntry& settle = *entry.mutable_settle();
    for (const SourceId source : {1, 2}) {
      salvo(source == 1 ? "overtaken by " + id : id, 0, source);
      settle.add_destinations(0);
      settle.add_entries(state.revision());
    }
    settle.set_trusts_from(id != "stored by 0.8.0");
    settle.add_reported(0);
    settle.add_reports()->set_state(static_cast<std::uint32_t>(TakeState::unknown));
    if (id != "silent") {
      settle.add_reported(1);
      pb::TakeReport& cut = *settle.add_reports();
      cut.set_state(static_cast<std::uint32_t>(TakeState::cut));
      cut.set_frame(100);
      append_flows(*cut.mutable_from(), plant.sources[0].flows);
      append_flows(*cut.mutable_to(), plant.sources[2].flows);
    }
    apply(entry);
    EXPECT_EQ(state.history().record(digest(id))->result.routes.at(0).levels.at(0).from,
              id == "stated" ? plant.sources[0].flows[0] : kKeepFlow);
  }
}

// The node holds the resend's take for one output, and has finished with that for the other.
TEST_F(Stored, ASalvoThatWasNeverCommittedGetsTheFrameOfItsResend) {
  const auto version_for = [&](FrameNumber frame) {
    return SalvoResult{.id = "twice",
                       .outcome = Outcome::accepted,
                       .frame = frame,
                       .time = due_at(plant.destinations[0], frame),
                       .routes = {{.destination = 0, .frame = frame}, {.destination = 1, .frame = frame}}};
  };
  const FrameNumber logged{100};
  const FrameNumber resent{150};
  const Flows flows(plant.sources[1].flows.begin(), plant.sources[1].flows.end());
  pb::Entry first;
  encode(version_for(logged), *first.mutable_salvo()->mutable_result());
  for (int route = 0; route < 2; ++route) append_flows(*first.mutable_salvo()->mutable_flows(), flows);
  apply(first);
  state.await_adoption("out1", {});

  const Record resend{digest("twice"), 0, state.revision(), version_for(resent)};
  Timeline waiting = state.timeline(0);
  waiting.takes.at(0).place = waiting.takes.at(0).frame = resent;
  Timeline finished = state.timeline(1);
  fold(finished, waiting.takes.at(0), resend.result.time);
  finished.takes.clear();
  pb::Entry entry;
  entry.set_format(kStoredFormat);
  entry.set_made(epoch_ns(resend.result.time + 1s));
  pb::AdoptEntry& adoption = *entry.mutable_adopt();
  adoption.set_node("out1");
  adoption.set_recovered(state.revision());
  encode_heading(resend, *adoption.add_salvos());
  encode(0, waiting, *adoption.add_timelines());
  encode(1, finished, *adoption.add_timelines());

  for (const bool redates : {true, false}) {  // as an entry of an earlier release does not
    State copy;
    copy.restore(pieces(state.snapshot()));
    adoption.set_redates_salvos(redates);
    copy.apply(entry);
    const SalvoResult& salvo = copy.history().record(resend.key)->result;
    EXPECT_EQ(salvo.frame, redates ? resent : logged);
    EXPECT_EQ(salvo.routes.at(0).frame, resent);
    EXPECT_EQ(salvo.routes.at(1).frame, resent);
    EXPECT_EQ(salvo.routes.at(1).rescheduled, !redates);
  }
}

TEST_F(Stored, HistoryIsBoundedButKeepsWhatIsPendingAndStopsOldResends) {
  salvo("pending", 1, 1);
  for (int i = 0; i < 5000; ++i) fired_salvo(std::to_string(i), 2);
  // Salvos that wait do not count, and the last still waited when the history was last trimmed.
  EXPECT_EQ(state.history().ids(), kSmall.records + kSmall.stubs + 2);
  EXPECT_TRUE(state.history().record(digest("pending")));
  EXPECT_FALSE(state.history().knows(digest("0")));

  ASSERT_FALSE(state.history().record(digest("2500")));
  salvo("2500", 0, 3);
  EXPECT_TRUE(state.timeline(0).takes.empty());
}

class Scheduled : public Stored {
 protected:
  void add(const std::string& id, DestinationId destination, const std::string& who = "ada",
           PlantTime time = {}) {
    pb::Entry entry;
    encode({.id = id,
            .outcome = Outcome::accepted,
            .time = time,
            .who = who,
            .routes = {{.destination = destination, .frame = {100}}}},
           *entry.mutable_salvo()->mutable_result());
    append_flows(*entry.mutable_salvo()->mutable_flows(), plant.sources[1].flows);
    entry.mutable_salvo()->set_immediate(destination == 0);
    apply(entry);
  }
  void settle(const std::string& id, DestinationId destination) {
    pb::Entry entry;
    entry.mutable_settle()->add_destinations(destination);
    entry.mutable_settle()->add_entries(state.history().record(digest(id))->entry);
    apply(entry);
  }
  void play(const std::string& id, const std::string& who = "ada") {
    add(id, 0, who);
    settle(id, 0);
  }
  void play_enough_to_forget() {
    for (std::size_t i = 0; i < 2 * kSmall.records; ++i) play(std::to_string(++played_));
  }
  bool has(const std::string& id) const { return state.history().record(digest(id)) != nullptr; }

 private:
  int played_ = 0;
};

TEST_F(Scheduled, SalvosThatWaitPushOutNothingThatHasPlayed) {
  for (int i = 0; i < 6; ++i) add(fmt::format("cue{}", i), 1);
  for (const char* id : {"a", "b", "c", "d", "e"}) play(id);
  EXPECT_FALSE(has("a"));
  for (const char* id : {"b", "c", "d", "e", "cue0", "cue5"}) EXPECT_TRUE(has(id)) << id;

  settle("cue0", 1);
  for (const char* id : {"f", "g", "h"}) play(id);
  EXPECT_TRUE(has("cue0"));
  State copy(kSmall);
  copy.restore(pieces(state.snapshot()));
  play("i");
  EXPECT_FALSE(has("cue0"));
  state.restore(pieces(copy.snapshot()));
  play("i");
  EXPECT_FALSE(has("cue0"));
  EXPECT_TRUE(has("f"));
}

// By processor time, and the best of three.
TEST_F(Scheduled, ALockDoesNotReadEverySettingForEachSalvoThatItStops) {
  constexpr int kMany = 2000;
  const auto time_to_lock = [&](const std::string& id) {
    pb::Entry entry;
    SalvoResult lock{.id = id, .outcome = Outcome::accepted, .who = "bob", .verb = Verb::lock};
    for (DestinationId each = 1; each < 8; ++each) lock.routes.push_back({.destination = each});
    encode(lock, *entry.mutable_salvo()->mutable_result());
    encode(ask::Lock{}, *entry.mutable_salvo()->mutable_intent());
    for (int i = 0; i < kMany; ++i) add(fmt::format("{}-{}", id, i), 1 + i % 7);
    const std::clock_t start = std::clock();
    apply(entry);
    const std::clock_t took = std::clock() - start;
    EXPECT_EQ(state.history().record(digest(id))->result.stopped.size(), kMany);
    return took;
  };
  const std::clock_t with_none = std::min({time_to_lock("a"), time_to_lock("b"), time_to_lock("c")});
  Settings settings;
  for (int i = 0; i < 2 * kMany; ++i) {
    pb::SettingChange change;
    change.set_node("out1");
    change.set_key(fmt::format("sender{}", i));
    settings.change(change, i, {}, 1);
  }
  state.set_settings(std::move(settings), {});
  ASSERT_EQ(state.settings().all().size(), 2 * kMany);
  EXPECT_LT(std::min({time_to_lock("d"), time_to_lock("e"), time_to_lock("f")}), 10 * with_none);
}

TEST_F(Scheduled, NorDoTheyOnceTheyAreCancelled) {
  for (int i = 0; i < 6; ++i) add(fmt::format("cue{}", i), 1);
  play("real");
  for (int i = 0; i < 6; ++i) {
    pb::Entry cancel;
    cancel.mutable_cancel()->set_key(digest(fmt::format("cue{}", i)));
    apply(cancel);
    pb::Entry confirm;
    pb::TakeReport& word = *confirm.mutable_amend()->add_confirmed();
    word.set_destination(1);
    word.set_key(cancel.cancel().key());
    word.set_state(static_cast<std::uint32_t>(TakeState::cancelled));
    apply(confirm);
  }
  play("next");
  for (const char* id : {"real", "next", "cue5"}) EXPECT_TRUE(has(id)) << id;
  EXPECT_FALSE(has("cue0"));
  State copy(kSmall);
  copy.restore(pieces(state.snapshot()));
  state.restore(pieces(copy.snapshot()));
  play("last");
  for (const char* id : {"real", "cue2"}) EXPECT_TRUE(has(id)) << id;
}

// As a new leader may name them.
TEST_F(Scheduled, TakesThatWereAskedForAtOnceKeepTheirOrderWhateverTheirInstants) {
  add("first", 0, "ada", PlantTime{20ms});
  add("second", 0, "ada", PlantTime{10ms});
  EXPECT_EQ(state.timeline(0).takes.back().key, digest("second"));
}

TEST_F(Scheduled, ASnapshotKeepsWhichSalvoWasAUsersLast) {
  add("cue", 1, "zed");
  play("take", "zed");
  play_enough_to_forget();
  State copy(kSmall);
  copy.restore(pieces(state.snapshot()));
  EXPECT_FALSE(state.history().last_of("zed"));
  EXPECT_FALSE(copy.history().last_of("zed"));
}

TEST_F(Scheduled, ACancelledSalvoIsKeptUntilItsNodeHasSpokenAndThenKnownAsCancelled) {
  add("cue", 1);
  pb::Entry entry;
  entry.mutable_cancel()->set_key(digest("cue"));
  apply(entry);
  play_enough_to_forget();
  ASSERT_TRUE(has("cue"));

  pb::TakeReport& word = *entry.mutable_amend()->add_confirmed();
  word.set_destination(1);
  word.set_key(digest("cue"));
  word.set_state(static_cast<std::uint32_t>(TakeState::cancelled));
  apply(entry);
  play_enough_to_forget();
  ASSERT_FALSE(has("cue"));
  State copy(kSmall);
  copy.restore(pieces(state.snapshot()));
  EXPECT_TRUE(copy.history().stub(digest("cue"))->cancelled);
  EXPECT_FALSE(copy.history().stub(digest("1"))->cancelled);
}

TEST_F(Stored, ASnapshotIsUnchangedByLaterEntriesAndRestoresEverything) {
  salvo("pending", 1, 1);
  for (int i = 0; i < 5000; ++i) fired_salvo(std::to_string(i), i % 4);
  const auto expected = pieces(state.snapshot());
  const auto frozen = state.snapshot();
  for (int i = 0; i < 2000; ++i) fired_salvo("later" + std::to_string(i), 1);
  EXPECT_EQ(pieces(frozen), expected);

  State copy(kSmall);
  copy.restore(expected);
  EXPECT_EQ(pieces(copy.snapshot()), expected);
  EXPECT_EQ(copy.catalog_digest(), state.catalog_digest());
  EXPECT_EQ(copy.busy().all(), std::vector<DestinationId>{1});
  EXPECT_TRUE(copy.history().knows(digest("2500")));
}

TEST_F(Stored, WhatARestoreLeftToAdoptFollowsItsDestinationsToNewIds) {
  std::set<DestinationId> left;
  for (const char* name : {"mon1", "mon2", "mon4"}) left.insert(plant.destination_ids.at(name));
  state.await_adoption("out1", {});
  state.restore_routes({}, {}, left);
  const Plant next = parse_plant(std::string(test::kHall) + R"(
    source = [{ name = "cam1" }]
    destination = [{ name = "{tx,mon4,mon3,mon1}", node = "out1" }])");
  pb::Entry entry;
  entry.mutable_catalog()->set_catalog(make_catalog(next).SerializeAsString());
  apply(entry);
  std::vector<std::string> names;
  for (const DestinationId id : state.unadopted().at("out1").restore().left())
    names.push_back(next.destinations.at(id).name);
  EXPECT_EQ(names, (std::vector<std::string>{"mon4", "mon1"}));
}

// Only an entry without `splits_no_cue` leaves such a cue.
TEST_F(Stored, ALockStopsACueWholeThoughAnotherFileHasRemovedPartOfIt) {
  SalvoResult cue{.id = "cue", .outcome = Outcome::accepted, .time = PlantTime{2s}};
  cue.require_all = true;
  pb::Entry scheduled;
  for (const DestinationId id : {0, 1, 2}) {
    cue.routes.push_back({.destination = id, .frame = {100}});
    append_flows(*scheduled.mutable_salvo()->mutable_flows(), plant.sources[1].flows);
  }
  encode(cue, *scheduled.mutable_salvo()->mutable_result());
  apply(scheduled);

  pb::Catalog next = make_catalog(plant);
  next.mutable_destinations(2)->set_name("spare");
  pb::Entry restart;
  restart.set_made(1);
  restart.mutable_catalog()->set_catalog(next.SerializeAsString());
  restart.mutable_catalog()->set_thorough(true);
  restart.mutable_catalog()->set_stops_cues(true);
  apply(restart);
  EXPECT_EQ(state.history().record(digest("cue"))->result.routes.back().state, TakeState::cancelled);
  EXPECT_EQ(state.timeline(1).takes.size(), 1U);

  pb::Entry lock;
  encode({.id = "lock", .outcome = Outcome::accepted, .routes = {{.destination = 0}}, .verb = Verb::lock},
         *lock.mutable_salvo()->mutable_result());
  encode(Intent{ask::Lock{}}, *lock.mutable_salvo()->mutable_intent());
  apply(lock);
  ASSERT_EQ(state.history().record(digest("lock"))->result.outcome, Outcome::accepted);
  EXPECT_EQ(state.timeline(1).takes.size(), 0U);
}

TEST_F(Stored, ARestartStopsACueWhoseSourceIsGoneAndAllThatWasRequiredWithIt) {
  for (const DestinationId first : {0, 2}) {
    SalvoResult cue{.id = first == 0 ? "all" : "any", .outcome = Outcome::accepted};
    cue.require_all = first == 0;
    cue.routes = {{.destination = first, .frame = {100}}, {.destination = first + 1, .frame = {100}}};
    pb::Entry entry;
    encode(cue, *entry.mutable_salvo()->mutable_result());
    for (const SourceId source : {1, 2})
      append_flows(*entry.mutable_salvo()->mutable_flows(), plant.sources[source].flows);
    apply(entry);
  }
  pb::Catalog next = make_catalog(plant);
  next.mutable_sources(1)->set_name("jib");
  pb::Entry entry;
  entry.set_format(kFirstLiveFormat);
  entry.mutable_catalog()->set_catalog(next.SerializeAsString());
  State as_before;
  as_before.restore(pieces(state.snapshot()));
  as_before.apply(entry);
  EXPECT_EQ(as_before.timeline(0).takes.at(0).flows[0], kNoFlow);

  entry.mutable_catalog()->set_stops_cues(true);
  State once_due;
  once_due.restore(pieces(state.snapshot()));
  pb::Entry later = entry;
  later.set_made(Nanos{1h}.count());
  once_due.apply(later);
  EXPECT_EQ(once_due.timeline(1).takes.size(), 1) << "a cue that has come due may have aired";

  apply(entry);
  for (const DestinationId id : {0, 1, 2}) {
    EXPECT_TRUE(state.timeline(id).takes.empty()) << id;
    EXPECT_TRUE(std::ranges::equal(state.timeline(id).base, plant.destinations[id].first_route));
  }
  EXPECT_EQ(state.timeline(3).takes.size(), 1);
  for (const RouteResult& route : state.history().record(digest("all"))->result.routes) {
    EXPECT_EQ(route.state, TakeState::withdrawn);
    EXPECT_NE(route.reason.find("its source is gone"), std::string::npos);
  }
  const SalvoResult any = state.history().record(digest("any"))->result;
  EXPECT_EQ(former_name(any, any.routes.at(0).levels.at(0).to), "cam2");
}

TEST_F(Stored, ALaterFormatIsRefusedAndChangesNothing) {
  pb::Entry entry;
  entry.set_format(kStoredFormat + 1);
  entry.mutable_settle();
  EXPECT_THROW(state.apply(entry), FormatError);

  pb::Piece head;
  head.set_format(kStoredFormat + 1);
  auto later = pieces(state.snapshot());
  later[0] = head.SerializeAsString();
  EXPECT_THROW(state.restore(later), FormatError);
  EXPECT_EQ(state.revision(), 1);
}

TEST_F(Stored, TheRecordKeepsTheNamesOfWhatIsRemovedAndNeverSaysThatItsWaitingTakeCut) {
  fired_salvo("played", 1);
  salvo("waiting", 0, 2);
  pb::Catalog next = make_catalog(plant);
  next.mutable_sources(1)->clear_name();
  next.mutable_destinations(0)->clear_name();
  for (const bool running : {true, false}) {
    State copy;
    copy.restore(pieces(state.snapshot()));
    pb::Entry entry;
    entry.set_format(kStoredFormat);
    if (running) {
      encode({.id = "apply", .outcome = Outcome::accepted, .verb = Verb::new_edition},
             *entry.mutable_salvo()->mutable_result());
      ask::NewEdition edition{.catalog = next.SerializeAsString(), .running = copy.catalog_digest()};
      edition.judged.revision = copy.revision();
      encode(Intent(edition), *entry.mutable_salvo()->mutable_intent());
      entry.mutable_salvo()->set_force(true);
      entry.mutable_salvo()->set_binds_from(epoch_ns(PlantTime{1h}));
    } else {
      entry.mutable_catalog()->set_catalog(next.SerializeAsString());
    }
    copy.apply(entry);
    EXPECT_EQ(copy.history().record(digest("waiting"))->result.routes.at(0).state, TakeState::unknown);
    const SalvoResult played = copy.history().record(digest("played"))->result;
    const LevelChange video = played.routes.at(0).levels.at(0);
    EXPECT_EQ(played.routes[0].name, "mon1");
    EXPECT_EQ(played.routes[0].state, TakeState::cut);
    EXPECT_EQ(former_name(played, video.level), "video");
    EXPECT_EQ(video.from, plant.sources[0].flows[0]);
    EXPECT_EQ(former_name(played, video.to), "cam2");
  }
}

TEST(Digest, NeverChanges) { EXPECT_EQ(digest("abc"), 0xBA7816BF8F01CFEA); }

}  // namespace
}  // namespace fabric::registry
