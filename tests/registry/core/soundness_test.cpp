#include "registry/state/soundness.h"

#include <gmock/gmock.h>

#include <random>

#include "control/catalog.h"
#include "control/codec.h"
#include "control/digest.h"
#include "tests/registry/core/rig.h"

namespace fabric::registry {
namespace {

// Entries of every kind, whose ids, counts and lengths are as often wrong as right.
class EntryMaker {
 public:
  EntryMaker(const Plant& plant, std::uint64_t seed) : catalog_(make_catalog(plant)), random_(seed) {}

  pb::Entry next(const State& state) {
    pb::Entry entry;
    entry.set_format(kStoredFormat);
    switch (below(8)) {
      case 0:
        entry.mutable_cancel()->set_key(digest(some_id()));
        entry.mutable_cancel()->set_near(below(2) == 0);
        break;
      case 1:
        amend(*entry.mutable_amend());
        break;
      case 2:
        fill(*entry.mutable_settle()->mutable_destinations(), 10);
        fill(*entry.mutable_settle()->mutable_entries(), state.revision() + 1);
        if (below(2) == 0) entry.mutable_settle()->add_reported(below(2));
        if (below(2) == 0) report(*entry.mutable_settle()->add_reports());
        break;
      case 3:
        entry.mutable_catalog()->set_catalog(some_catalog());
        break;
      default:
        salvo(*entry.mutable_salvo(), state);
    }
    return entry;
  }

 private:
  std::uint32_t below(std::uint64_t limit) { return random_() % limit; }
  std::string some_id() { return std::to_string(ids_ - below(3)); }

  void fill(auto& list, std::uint64_t limit) {
    for (std::uint32_t left = below(3); left > 0; --left) list.Add(below(limit));
  }

  std::string some_catalog() {
    pb::Catalog catalog = catalog_;
    if (below(3) == 0) catalog.mutable_destinations()->RemoveLast();
    if (below(3) == 0) catalog.mutable_sources(0)->set_shape(99);
    return below(4) == 0 ? "\xff" : catalog.SerializeAsString();
  }

  void amend(pb::AmendEntry& entry) {
    entry.set_key(digest(some_id()));
    fill(*entry.mutable_rescheduled(), 10);
    fill(*entry.mutable_frames(), 1000);
    fill(*entry.mutable_failed(), 10);
    fill(*entry.mutable_withdrawn(), 10);
    if (below(2) == 0) report(*entry.add_confirmed());
  }

  void report(pb::TakeReport& report) {
    report.set_destination(below(10));
    report.set_state(below(18));
    fill(*report.mutable_from(), 15);
    fill(*report.mutable_to(), 15);
  }

  void salvo(pb::SalvoEntry& entry, const State& state) {
    SalvoResult result{.id = std::to_string(++ids_),
                       .outcome = below(8) == 0 ? Outcome::rejected : Outcome::accepted,
                       .time = PlantTime{10s},
                       .who = some_id(),
                       .verb = below(2) == 0 ? Verb::take : Verb(below(10))};
    for (std::uint32_t left = below(3); left > 0; --left) {
      result.routes.push_back({.destination = below(11) - 1, .frame = {below(1000)}});
      for (std::uint32_t levels = below(8) == 0 ? 1 : 2; levels > 0; --levels) entry.add_flows(below(13));
    }
    encode(result, *entry.mutable_result());
    if (below(4) == 0) entry.add_third_parties()->set_route(below(3));
    if (!is_edit(result.verb)) return;
    pb::Intent& intent = *entry.mutable_intent();
    intent.set_verb(below(4) == 0 ? below(12) : entry.result().verb());
    intent.set_revision(state.catalog_digest());
    intent.set_judged_at(state.revision());
    intent.set_routes(some_catalog());
  }

  pb::Catalog catalog_;
  std::mt19937_64 random_;
  std::uint64_t ids_ = 10;
};

TEST(Soundness, WhateverTheLogHoldsAppliesAndLeavesAStateThatASnapshotCanCarry) {
  const Plant plant = parse_plant(std::string(test::kHall) + std::string(test::kCameras));
  int flawed = 0;
  int switched = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    State state;
    EntryMaker maker(plant, seed);
    for (int i = 0; i < 200; ++i) {
      pb::Entry entry = maker.next(state);
      if (const std::string_view flaw = flaw_in(entry, state); !flaw.empty()) {
        ++flawed;
        make_void(entry, flaw);
        ASSERT_EQ(flaw_in(entry, state), "") << seed;
        ASSERT_TRUE(state.apply(entry).empty()) << seed;
      } else {
        switched += !state.apply(entry).empty() && entry.has_salvo() ? 1 : 0;
      }
    }
    std::vector<std::string> pieces;
    for (const auto next = state.snapshot(); auto piece = next();) pieces.push_back(*piece);
    EXPECT_NO_THROW(State().restore(pieces)) << seed;
  }
  EXPECT_GT(flawed, 1000);
  EXPECT_GT(switched, 100);
}

class Unsound : public testing::Test, public test::Rig {
 protected:
  void SetUp() override { start(); }
};

// As 0.3.0 wrote it for a salvo that was too large, and overrode a third party's lock.
TEST_F(Unsound, AFolderThatHoldsSuchAnEntryOpensAndItsIdStaysRefused) {
  pb::Entry entry;
  entry.set_format(kStoredFormat);
  encode(*bare_result("big", Outcome::rejected, Refusal::invalid, "too large"),
         *entry.mutable_salvo()->mutable_result());
  entry.mutable_salvo()->add_third_parties()->set_route(44'999);
  entry.mutable_salvo()->add_orders("\xff");
  on(leader(), [&](LocalTime now) { registry(leader()).log().propose(now, entry.SerializeAsString()); });
  run(100ms);
  for (const ProcessId id : plant.replicas) sim.kill(id, true);
  for (const ProcessId id : plant.replicas) sim.start(id);
  run(3s);
  EXPECT_EQ(lookup("big")->reason, "too large");
  EXPECT_EQ(submit({.id = "next", .routes = {route("mon1", "cam2")}})->outcome, Outcome::accepted);
}

TEST_F(Unsound, ASaveThatWasTooLargeInItsDayStaysRefused) {
  pb::Entry entry;
  entry.set_format(kStoredFormat);
  encode(SalvoResult{.id = "old", .outcome = Outcome::accepted, .verb = Verb::save},
         *entry.mutable_salvo()->mutable_result());
  encode(Intent(ask::Save{.name = "wall", .routes = std::string(2 << 20, ' ')}),
         *entry.mutable_salvo()->mutable_intent());
  on(leader(), [&](LocalTime now) { registry(leader()).log().propose(now, entry.SerializeAsString()); });
  run(1s);
  EXPECT_THAT(lookup("old")->reason, testing::HasSubstr("must fit in 1048576"));
}

TEST_F(Unsound, RequestsThatCannotBeRecordedAreRefusedWithTheCause) {
  const std::string large(log::kMaxEntryBytes, 'x');
  const std::uint64_t running = catalog_digest(plant);
  for (const SalvoRequest& request :
       {SalvoRequest{.id = "take", .routes = {route("mon1", "cam2"), {.refusal = large}}},
        SalvoRequest{.id = "lock", .routes = {{0}}, .intent = ask::Lock{large}},
        SalvoRequest{.id = "save", .intent = ask::Save{.name = "wall", .routes = large}},
        SalvoRequest{.id = "apply", .intent = ask::NewEdition{"", "\xff", running, {1'000'000}}}}) {
    const test::Answer answer = submit(leader(), request);
    EXPECT_EQ(answer->outcome, Outcome::rejected) << request.id;
    EXPECT_THAT(answer->reason, testing::ContainsRegex("too large|not consistent"));
    EXPECT_EQ(answer->verb, verb_of(request.intent));
  }
  run(200ms);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(submit({.id = "next", .routes = {route("mon1", "cam2")}})->outcome, Outcome::accepted);
}

}  // namespace
}  // namespace fabric::registry
