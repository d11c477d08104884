#include "registry/core/state.h"

#include <gtest/gtest.h>

#include "control/catalog.h"
#include "control/codec.h"
#include "control/digest.h"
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
  edit("bob", ask::Drain{"hub"});

  State copy;
  copy.restore(pieces(state.snapshot()));
  EXPECT_EQ(copy.timeline(2).lock->owner(), "bob");
  EXPECT_EQ(copy.freeze_overrides()[0]->lock().owner(), "ada");
  EXPECT_EQ(copy.library()->find("wall")->routes(), "[]");
  EXPECT_TRUE(copy.drains()->names.contains("hub"));
  EXPECT_EQ(copy.timeline(0).last_salvo, digest("a"));
  EXPECT_TRUE(std::ranges::equal(copy.timeline(0).before_last, plant.destinations[0].first_route));
}

TEST_F(Stored, HistoryIsBoundedButKeepsWhatIsPendingAndStopsOldResends) {
  salvo("pending", 1, 1);
  for (int i = 0; i < 5000; ++i) fired_salvo(std::to_string(i), 2);
  EXPECT_EQ(state.history().ids(), kSmall.records + kSmall.stubs);
  EXPECT_TRUE(state.history().record(digest("pending")));
  EXPECT_FALSE(state.history().knows(digest("0")));

  ASSERT_FALSE(state.history().record(digest("2500")));
  salvo("2500", 0, 3);
  EXPECT_TRUE(state.timeline(0).takes.empty());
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
  EXPECT_EQ(copy.busy(), std::set<DestinationId>{1});
  EXPECT_TRUE(copy.history().knows(digest("2500")));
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

TEST(Digest, NeverChanges) { EXPECT_EQ(digest("abc"), 0xBA7816BF8F01CFEA); }

}  // namespace
}  // namespace fabric::registry
