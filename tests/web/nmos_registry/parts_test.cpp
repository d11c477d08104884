#include <fmt/core.h>
#include <gtest/gtest.h>

#include <boost/json.hpp>
#include <random>

#include "web/api/router.h"
#include "web/nmos_registry/leases.h"
#include "web/nmos_registry/subscriptions.h"

namespace fabric::nmos {
namespace {

Record record(Kind kind, const std::string& id, const std::string& parent, Stamp stamp) {
  auto resource = std::make_shared<stored::Resource>();
  resource->set_kind(static_cast<std::uint32_t>(kind));
  resource->set_minor(kNewestMinor);
  resource->set_id(id);
  resource->set_parent(parent);
  resource->set_json(fmt::format(R"({{"id":"{}","stamp":{}}})", id, stamp));
  resource->set_created(stamp);
  resource->set_updated(stamp);
  return resource;
}

std::vector<Verdict> apply(Ledger& ledger, std::uint64_t number, const std::vector<Record>& records) {
  stored::Batch batch;
  batch.set_number(number);
  for (const Record& each : records) *batch.add_changes()->mutable_put() = *each;
  return ledger.apply(batch, 1'000);
}

void ignore(const Record&, bool) {}

TEST(Ledger, ComesBackFromASnapshotWithItsStampsAndFamilies) {
  Ledger ledger(ignore);
  std::vector<Record> records{record(Kind::node, "n", "", 0), record(Kind::device, "d", "n", 0)};
  for (int i = 0; i < 5'000; ++i) records.push_back(record(Kind::receiver, std::to_string(i), "d", 0));
  apply(ledger, 1, records);
  std::vector<std::string> pieces;
  for (const auto next = ledger.snapshot(); auto piece = next();) pieces.push_back(*piece);
  EXPECT_GT(pieces.size(), 1U);

  Ledger restored(ignore);
  restored.restore(pieces);
  EXPECT_EQ(restored.size(), records.size());
  EXPECT_EQ(restored.find("4999")->updated(), ledger.find("4999")->updated());
  EXPECT_TRUE(apply(restored, 1, records).empty()) << "a repeated batch is applied once";

  stored::Batch removal;
  removal.set_number(2);
  *removal.add_changes()->mutable_remove() = *records[0];
  EXPECT_EQ(restored.apply(removal, 0).at(0).status, 204);
  EXPECT_EQ(restored.size(), 0U);
}

TEST(Ledger, AppliesAnySoundChangeInAnyOrderAndStillFitsASnapshot) {
  std::mt19937 random(1);
  const auto some_id = [&] { return std::string(random() % 8, 'x'); };
  Ledger ledger(ignore);
  int added = 0;
  for (std::uint64_t number = 1; number <= 20'000; ++number) {
    stored::Batch batch;
    batch.set_number(number);
    stored::Change& change = *batch.add_changes();
    const Record resource = record(Kind(random() % (kKinds.size() + 1)), some_id(), some_id(), number);
    const unsigned choice = random() % 8;
    if (choice < 5) *change.mutable_put() = *resource;
    if (choice == 5) *change.mutable_remove() = *resource;
    if (choice == 6) change.mutable_delivery()->set_receiver(some_id());
    if (random() % 4 == 0) change.set_device(some_id());
    if (!is_sound(change)) continue;
    added += ledger.apply(batch, 1'000).at(0).status == 201 ? 1 : 0;
    std::vector<std::string> pieces;
    for (const auto next = ledger.snapshot(); auto piece = next();) pieces.push_back(*piece);
    Ledger restored(ignore);
    restored.restore(pieces);
    ASSERT_EQ(restored.size(), ledger.size());
  }
  EXPECT_GT(added, 100);
}

TEST(Ledger, RefusesMoreThanItsLimitButStillTakesUpdates) {
  Ledger ledger(ignore, {.resources = 1});
  const auto verdicts =
      apply(ledger, 1,
            {record(Kind::node, "a", "", 0), record(Kind::node, "b", "", 0), record(Kind::node, "a", "", 1)});
  EXPECT_EQ(verdicts.at(0).status, 201);
  EXPECT_EQ(verdicts.at(1).status, 507);
  EXPECT_EQ(verdicts.at(2).status, 200);
}

// Neither replica knew of the other's change, so only the log's order can settle it.
TEST(Ledger, GivesANodeToTheFirstOfTwoDevicesThatRaceForIt) {
  Ledger ledger(ignore);
  stored::Batch batch;
  for (const char* device : {"first", "second"}) {
    stored::Change& change = *batch.add_changes();
    *change.mutable_put() = *record(Kind::node, "n", "", batch.changes_size());
    change.mutable_put()->set_owner(device);
    change.set_device(device);
  }
  const auto verdicts = ledger.apply(batch, 0);
  EXPECT_EQ(verdicts.at(0).status, 201);
  EXPECT_EQ(verdicts.at(1).status, 403);
  EXPECT_EQ(ledger.find("n"), verdicts.at(0).record);
}

TEST(Leases, LapseAfterTwelveSecondsOfBeingAbleToHear) {
  Leases leases;
  const SteadyTime start{100s};
  leases.hear("n", start);
  EXPECT_TRUE(leases.lapsed(start + 12s - 1ns).empty());
  EXPECT_EQ(leases.lapsed(start + 12s).size(), 1U);
  leases.note_deafness(start + 11s);
  EXPECT_TRUE(leases.lapsed(start + 22s).empty());
  EXPECT_EQ(leases.lapsed(start + 23s).size(), 1U);
}

TEST(Rql, MatchesValuesHoweverTheTextSpellsThem) {
  constexpr std::string_view kText =
      R"({"label":"a,b","n":10,"version":"5:10","tags":{"v1.0":["Wide"]},"list":[{"x":1},{"x":null}],)"
      R"("quoted":"a\"b","half":0.5,"empty":""})";
  const Leaves resource(boost::json::parse(kText), kText);
  const std::pair<const char*, bool> rows[] = {{"eq(label,a%2Cb)", true},
                                               {"eq(tags.v1.0,wIDE)", true},
                                               {"eq(list.x,null)", true},
                                               {"eq(label,A%2CB)", false},
                                               {"gt(n,9)", true},
                                               {"eq(quoted,a%22b)", true},
                                               {"lt(half,0.6)", true},
                                               {"eq(half,0.5)", true},
                                               {"eq(half,0.50)", true},
                                               {"eq(half,0.51)", false},
                                               {"eq(empty,)", true},
                                               {"lt(n,x)", false},
                                               {"eq(list,1)", false},
                                               {"gt(version,5:9)", true},
                                               {"in(n,(1,10))", true},
                                               {"out(n,(1,10))", false},
                                               {"and(eq(n,10),not(eq(absent,1)))", true},
                                               {"or(eq(n,1),lt(label,a))", false}};
  for (const auto& [text, matches] : rows) {
    const Filter filter = parse_rql(text);
    EXPECT_EQ(filter.matches(resource), matches) << text;
  }
  for (const char* text : {"eq(a", "eq(a,b))", "eq(a,%)", "select(id)", ""})
    EXPECT_THROW(parse_rql(text), api::BadRequest) << text;
}

TEST(Rql, IsReadHoweverMuchOfItIsEncoded) {
  const std::string text = R"({"label":"a"})";
  const Leaves resource(boost::json::parse(text), text);
  for (const std::string rql : {"eq(label,a)", "eq(label%2Ca)", "eq%28label%2Ca%29"})
    EXPECT_TRUE(read_query(Kind::node, 3, "/?query.rql=" + rql).filter.matches(resource)) << rql;
}

TEST(Filters, TellLargeIntegersApart) {
  const std::string text = R"({"n":9007199254740992})";
  const Leaves resource(boost::json::parse(text), text);
  EXPECT_TRUE(parse_rql("eq(n,9007199254740992)").matches(resource));
  EXPECT_FALSE(parse_rql("eq(n,9007199254740993)").matches(resource));
}

TEST(Filters, TakeAPlusInANameForASpace) {
  const std::string text = R"({"tags":{"Studio Name":["HQ 1"]}})";
  EXPECT_TRUE(read_query(Kind::node, 3, "/?tags.Studio+Name=HQ+1")
                  .filter.matches(Leaves(boost::json::parse(text), text)));
}

// A socket whose client reads only when the test says so.
struct StalledStream : web::Stream {
  bool send(std::shared_ptr<const std::string> message) override {
    unread.push_back(std::move(message));
    return true;
  }
  void close() override {}

  std::vector<std::shared_ptr<const std::string>> unread;
};

TEST(Subscriptions, AViewerThatHasTakenThemAllGivesWay) {
  const http::Holder viewer{"10.0.0.1", true};
  const http::Holder controller{"10.0.0.1", false};
  Subscriptions subscriptions(1);
  const Index index([](const ItemPtr&, const ItemPtr&) {});
  int made = 0;
  const auto add = [&](const http::Holder& holder) {
    Terms terms = read_terms(
        fmt::format(R"({{"resource_path":"/nodes","params":{{}},"persist":true,"max_update_rate_ms":{}}})",
                    ++made),
        3, false);
    terms.holder = holder;
    return subscriptions.add(std::move(terms), {}).first;
  };
  const Subscriptions::Entry& watched = *add(viewer);
  const auto stream = std::make_shared<StalledStream>();
  while (subscriptions.has_room_for_socket(viewer))
    subscriptions.connect(watched.id, {stream, stream, viewer}, index);
  while (add(viewer) != nullptr) continue;
  EXPECT_EQ(subscriptions.all().size(), 1024);

  const Subscriptions::Entry* own = add(controller);
  ASSERT_NE(own, nullptr);
  subscriptions.connect(own->id, {stream, stream, controller}, index);
  EXPECT_EQ(own->subscribers.size(), 1);
  EXPECT_EQ(watched.subscribers.size(), 127);
  EXPECT_EQ(subscriptions.all().size(), 1024);
  EXPECT_EQ(add(viewer), nullptr);
}

TEST(Subscriptions, PersistentOnesKeepToTheirSharesAndOutlastASnapshotAndACrowd) {
  const auto terms_of = [](int number, bool persist, const http::Holder& holder) {
    Terms terms = read_terms(
        fmt::format(R"({{"resource_path":"/nodes","params":{{}},"persist":{},"max_update_rate_ms":{}}})",
                    persist, number),
        3, false);
    terms.holder = holder;
    return terms;
  };
  Ledger ledger([](const Record&, bool) {});
  int made = 0;
  const auto fill = [&](const http::Holder& holder) {
    for (int count = 0;; ++count) {
      stored::Batch batch;
      batch.set_number(++made);
      *batch.add_changes()->mutable_subscribe() = to_keep(terms_of(made, true, holder));
      if (ledger.apply(batch, 0).at(0).status != 201) return count;
    }
  };
  EXPECT_EQ(fill({"a", true}), 256);
  EXPECT_EQ(fill({"b", true}), 256);
  EXPECT_EQ(fill({"c", true}), 0);
  EXPECT_EQ(fill({"a", false}), 256);

  std::vector<std::string> pieces;
  for (const log::SnapshotPieces next = ledger.orders_alone().snapshot(); auto piece = next();)
    pieces.push_back(*piece);
  ledger.restore(pieces);
  Subscriptions subscriptions(1);
  subscriptions.keep(ledger.subscriptions());
  for (int number = 0; number < 1024; ++number) subscriptions.add(terms_of(number, false, {"a", true}), {});
  EXPECT_NE(subscriptions.add(terms_of(1024, false, {"d", false}), {}).first, nullptr);
  EXPECT_EQ(std::ranges::count(subscriptions.all(), true, &Subscriptions::Entry::kept), 3 * 256);
}

TEST(Subscriptions, OnlyAQuickClientGetsLargerGrainsAndNoneComesBeforeItsPeriod) {
  Index index([](const ItemPtr&, const ItemPtr&) {});
  for (Stamp stamp = 1; stamp <= 100; ++stamp) {
    auto large =
        std::make_shared<stored::Resource>(*record(Kind::receiver, std::to_string(stamp), "", stamp));
    large->set_json(fmt::format(R"({{"label":"{}"}})", std::string(128 << 10, 'x')));
    index.put(large);
  }
  const Terms terms = read_terms(
      R"({"resource_path":"/receivers","params":{},"persist":false,"max_update_rate_ms":100})", 3, false);
  Subscriptions subscriptions(1);
  const auto stream = std::make_shared<StalledStream>();
  Ticks::time_point now;
  subscriptions.connect(subscriptions.add(terms, now).first->id, {stream, stream}, index);
  subscriptions.flush(now, 0);
  const auto take_mib = [&] { return std::exchange(stream->unread, {}).at(0)->size() >> 20U; };
  EXPECT_EQ(take_mib(), 4);
  subscriptions.flush(now += 99ms, 0);
  EXPECT_TRUE(stream->unread.empty());
  subscriptions.flush(now += 1ms, 0);
  EXPECT_EQ(take_mib(), 8);
  subscriptions.flush(now += 2s, 0);
  EXPECT_EQ(take_mib(), 4);
}

TEST(Subscriptions, ASlowClientUnder6000ChangesASecondCostsOneEntryAResourceAndEndsUpRight) {
  constexpr int kReceivers = 500;
  Subscriptions subscriptions(1);
  Index index(std::bind_front(&Subscriptions::on_change, &subscriptions));
  const auto stream = std::make_shared<StalledStream>();
  Ticks::time_point now;
  const Terms terms = read_terms(
      R"({"resource_path":"/receivers","params":{},"persist":false,"max_update_rate_ms":0})", 3, false);
  const Subscriptions::Entry& entry = *subscriptions.add(terms, now).first;
  subscriptions.connect(entry.id, {stream, stream}, index);

  std::map<std::string, std::int64_t> truth;
  for (Stamp stamp = 1; stamp <= 30'000; stamp += 2) {
    const std::string id = std::to_string(stamp / 2 % kReceivers);
    index.put(record(Kind::receiver, id, "", stamp));
    truth[id] = stamp;
    index.put(record(Kind::receiver, fmt::format("brief{}", stamp), "", stamp + 1));
    index.remove(fmt::format("brief{}", stamp));
    subscriptions.flush(now += 500us, stamp);
    ASSERT_LE(entry.subscribers.front().backlog(), kReceivers);
    ASSERT_EQ(stream->unread.size(), 1U);
  }

  std::map<std::string, std::int64_t> seen;
  for (; !stream->unread.empty(); subscriptions.flush(now, 0)) {
    const auto grain = boost::json::parse(*std::exchange(stream->unread, {}).at(0));
    for (const auto& change : grain.at("grain").at("data").as_array())
      seen[change.at("path").as_string().c_str()] = change.at("post").at("stamp").as_int64();
  }
  EXPECT_EQ(seen, truth);
}

}  // namespace
}  // namespace fabric::nmos
