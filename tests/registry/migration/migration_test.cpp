#include "registry/migration/migration.h"

#include <gtest/gtest.h>

#include "control/digest.h"
#include "control/input_stream.h"
#include "registry/migration/frozen/codec.h"

namespace fabric::registry {
namespace {

namespace old = frozen::pb;

// Four sources and three destinations, each of one level, as an earlier release logged them.
class OldLog : public testing::Test {
 protected:
  OldLog() {
    old::Catalog catalog;
    catalog.add_processes("node");
    old::Catalog::Shape& shape = *catalog.add_shapes();
    shape.add_levels()->set_name("video");
    shape.set_rate_num(50);
    shape.set_rate_den(1);
    for (FlowId flow = 0; flow < 4; ++flow) {
      catalog.add_sources()->set_name(fmt::format("cam{}", flow));
      catalog.mutable_sources()->rbegin()->add_flows(frozen::encode_flow(flow));
    }
    for (int id = 0; id < 3; ++id) {
      catalog.add_destinations()->set_name(fmt::format("mon{}", id));
      catalog.mutable_destinations()->rbegin()->add_flows(frozen::encode_flow(0));
    }
    apply(2, 0, [&](old::Entry& entry) {
      entry.mutable_catalog()->set_catalog(catalog.SerializeAsString());
      entry.mutable_catalog()->set_lineage(7);
    });
  }

  void apply(std::uint32_t format, std::uint32_t rules, const std::function<void(old::Entry&)>& fill) {
    old::Entry entry;
    entry.set_format(format);
    entry.set_rules(rules);
    fill(entry);
    migration.apply(entry.SerializeAsString(), state);
    migration.update(state);
  }

  void salvo(const std::string& id, DestinationId destination, FlowId flow, std::uint32_t rules = 0,
             PlantTime time = {}) {
    apply(2, rules, [&](old::Entry& entry) {
      frozen::encode({.id = id,
                      .outcome = frozen::Outcome::accepted,
                      .time = time,
                      .routes = {{.destination = destination, .frame = {100}}}},
                     *entry.mutable_salvo()->mutable_result());
      entry.mutable_salvo()->add_flows(frozen::encode_flow(flow));
    });
  }

  void apply_new(std::uint32_t format = kStoredFormat) {
    pb::Entry entry;
    entry.set_format(format);
    entry.mutable_settle();
    migration.apply(entry.SerializeAsString(), state);
  }

  TakeState fate(const char* id) const {
    return state.history().record(digest(id))->result.routes.at(0).state;
  }
  std::vector<std::string> snapshot() { return pieces_of(migration.snapshot(state)); }

  static std::uint32_t format_of(const std::vector<std::string>& pieces) {
    pb::Piece head;
    return head.ParseFromString(pieces.front()) ? head.format() : 0;
  }

  Migration migration;
  State state;
};

// From rules 1, the takes of one frame are in the order of the instants named for them.
TEST_F(OldLog, EachEntryAppliesByTheRulesThatItNames) {
  for (const std::uint32_t rules : {0, 1}) {
    salvo(fmt::format("later{}", rules), rules, 1, rules, PlantTime{2s});
    salvo(fmt::format("sooner{}", rules), rules, 2, rules, PlantTime{1s});
  }
  EXPECT_EQ(state.timeline(0).takes.front().key, digest("later0"));
  EXPECT_EQ(state.timeline(1).takes.front().key, digest("sooner1"));
}

TEST_F(OldLog, ALockStaysAndTheTakesThatHadPassedItYield) {
  const auto ask = [&](const std::string& id, frozen::Verb verb, std::int64_t frame, FlowId flow) {
    apply(2, 4, [&](old::Entry& entry) {
      frozen::encode({.id = id,
                      .outcome = frozen::Outcome::accepted,
                      .time = PlantTime{frame * 20ms},
                      .who = "ada",
                      .routes = {{.destination = 1, .frame = {frame}, .locked = verb == frozen::Verb::take}},
                      .verb = verb},
                     *entry.mutable_salvo()->mutable_result());
      entry.mutable_salvo()->mutable_intent()->set_verb(static_cast<std::uint32_t>(verb));
      if (flow != kNoFlow) entry.mutable_salvo()->add_flows(frozen::encode_flow(flow));
    });
  };
  ask("lock", frozen::Verb::lock, 0, kNoFlow);
  ask("before", frozen::Verb::fire, 100, 0);
  ask("after", frozen::Verb::fire, 300, 0);
  ask("override", frozen::Verb::take, 200, 2);
  apply_new();
  const Timeline& timeline = state.timeline(1);
  ASSERT_TRUE(timeline.lock);
  EXPECT_EQ(timeline.lock->owner(), "ada");
  EXPECT_FALSE(state.timeline(0).lock);
  ASSERT_EQ(timeline.takes.size(), 3);
  for (const Take& take : timeline.takes) EXPECT_EQ(take.yields, take.key != digest("override"));
}

TEST_F(OldLog, RoutesAndSavedSalvosMeanTheStreamsOfTheInputsThatTheyFollowed) {
  const auto give = [&](const std::string& source, const std::string& stream, PlantTime time) {
    apply(2, 4, [&](old::Entry& entry) {
      frozen::encode({.id = stream, .outcome = frozen::Outcome::accepted, .time = time, .asked = time},
                     *entry.mutable_salvo()->mutable_result());
      old::SettingChange& change = *entry.mutable_salvo()->add_settings();
      change.set_node("node");
      change.set_key(setting_key::input(source, "video"));
      change.set_value(stream);
    });
  };
  const auto leave = [&](DestinationId destination, FlowId flow) {
    salvo(fmt::format("leave {}", destination), destination, flow, 4, PlantTime{2s});
    apply(2, 4, [&](old::Entry& entry) {
      entry.mutable_settle()->add_destinations(destination);
      entry.mutable_settle()->add_entries(state.revision());
    });
  };
  give("cam0", "one", PlantTime{1s});
  give("cam1", "two", PlantTime{1s});
  leave(0, 1);
  apply(2, 4, [&](old::Entry& entry) {
    frozen::encode({.id = "save",
                    .outcome = frozen::Outcome::accepted,
                    .asked = PlantTime{3s},
                    .verb = frozen::Verb::save},
                   *entry.mutable_salvo()->mutable_result());
    entry.mutable_salvo()->mutable_intent()->set_verb(static_cast<std::uint32_t>(frozen::Verb::save));
    entry.mutable_salvo()->mutable_intent()->set_subject("show");
  });
  give("cam0", "three", PlantTime{4s});
  salvo("waits", 2, 1, 4, PlantTime{5s});
  apply_new();

  const auto tag = [](const char* stream) { return tag_of(std::string(stream)); };
  EXPECT_EQ(state.timeline(0).tags[0], tag("two"));
  EXPECT_EQ(state.timeline(0).tags_before_last[0], kLostStream);
  EXPECT_EQ(state.timeline(2).tags[0], tag("three"));
  EXPECT_EQ(state.timeline(2).takes.at(0).tags[0], tag("two"));
  const auto& streams = state.library()->find("show")->streams();
  EXPECT_EQ(std::set(streams.begin(), streams.end()),
            (std::set{pairing_of(setting_key::input("cam0", "video"), kLostStream),
                      pairing_of(setting_key::input("cam1", "video"), tag("two"))}));
}

TEST_F(OldLog, RulesOrAFormatThatNoReleaseHadAreRefused) {
  EXPECT_THROW(salvo("unknown", 0, 1, 5), FormatError);
  for (const std::uint32_t format : {0U, kStoredFormat + 1})
    EXPECT_THROW(apply(format, 0, [](old::Entry& entry) { entry.mutable_settle(); }), FormatError);
  EXPECT_EQ(state.revision(), 1);
}

TEST_F(OldLog, SnapshotsStayOldUntilANewEntryHasApplied) {
  salvo("first", 0, 1, 4);
  const auto midway = snapshot();
  EXPECT_EQ(format_of(midway), 2);
  const auto finish = [&] {
    salvo("second", 1, 2, 4);
    apply_new();
    return snapshot();
  };
  const auto straight = finish();
  EXPECT_EQ(format_of(straight), kStoredFormat);
  EXPECT_THROW(salvo("late", 2, 1, 4), FormatError);

  migration.restore(midway, state);
  EXPECT_EQ(finish(), straight);
}

TEST_F(OldLog, Format3NeedsNoConversionAndItsSnapshotsOpen) {
  salvo("first", 0, 1, 4);
  apply_new(3);
  std::vector<std::string> pieces = snapshot();
  apply_new();
  const auto straight = snapshot();

  pb::Piece head;
  ASSERT_TRUE(head.ParseFromString(pieces.front()));
  head.set_format(3);
  pieces.front() = head.SerializeAsString();
  migration.restore(pieces, state);
  apply_new();
  EXPECT_EQ(snapshot(), straight);
  EXPECT_EQ(fate("first"), TakeState::accepted);
}

// Logs of 0.3.0 hold entries that nothing checked.
TEST_F(OldLog, AnEntryThatCannotApplyIsVoid) {
  salvo("nowhere", 9, 1);
  EXPECT_EQ(state.history().record(digest("nowhere"))->result.outcome, Outcome::rejected);

  old::Entry entry;
  entry.set_format(1);
  frozen::encode({.id = "big", .outcome = frozen::Outcome::rejected, .reason = "too large"},
                 *entry.mutable_salvo()->mutable_result());
  entry.mutable_salvo()->add_third_parties()->set_route(44'999);
  entry.mutable_salvo()->add_orders("\xff");
  EXPECT_EQ(migration.replay(entry.SerializeAsString(), state).entry.salvo().orders_size(), 0);
  migration.update(state);
  EXPECT_EQ(state.history().record(digest("big"))->result.reason, "too large");
}

// A take that was replaced by a later one, one that waits, and one that is in doubt.
TEST_F(OldLog, Format1OpensWithEveryTakeInTheStateThatItHad) {
  salvo("missed", 0, 1);
  salvo("played", 0, 2);
  apply(1, 0, [&](old::Entry& entry) {
    for (const Revision take : {state.revision() - 1, state.revision()}) {
      entry.mutable_settle()->add_destinations(0);
      entry.mutable_settle()->add_entries(take);
    }
    entry.mutable_settle()->add_reported(0);
  });
  EXPECT_EQ(fate("missed"), TakeState::replaced);
  EXPECT_EQ(state.timeline(0).before_last, Flows{0});
  salvo("waiting", 1, 1);
  salvo("doubted", 2, 1);
  apply(1, 0, [](old::Entry& entry) { entry.mutable_cancel()->set_key(digest("doubted")); });

  std::vector<std::string> pieces = snapshot();
  for (std::string& bytes : pieces) {
    old::Piece piece;
    ASSERT_TRUE(piece.ParseFromString(bytes));
    if (piece.format() != 0) piece.set_format(1);
    for (old::Record& record : *piece.mutable_records()) {
      old::Result& result = *record.mutable_result();
      result.clear_notes();
      if (result.id() == "missed") result.add_notes()->set_format1_replaced(true);
      if (result.id() != "doubted") continue;
      result.add_notes()->set_state(2);
      result.mutable_notes(0)->set_format1_doubt(1);
    }
    bytes = piece.SerializeAsString();
  }
  migration.restore(pieces, state);
  EXPECT_EQ(fate("missed"), TakeState::replaced);
  EXPECT_EQ(fate("played"), TakeState::cut);
  EXPECT_EQ(fate("waiting"), TakeState::accepted);
  EXPECT_EQ(fate("doubted"), TakeState::withdrawn);
  apply(1, 0, [](old::Entry& entry) {
    entry.mutable_amend()->set_key(digest("doubted"));
    entry.mutable_amend()->add_format1_confirmed(2);
    entry.mutable_amend()->add_format1_doubts(3);
  });
  EXPECT_EQ(fate("doubted"), TakeState::reverted);
  EXPECT_TRUE(state.in_doubt().empty());
}

}  // namespace
}  // namespace fabric::registry
