// The stored log, on a real file.
#include "registry/as_run/archive.h"

#include <gmock/gmock.h>

#include <fstream>

#include "host/store/as_run_store.h"
#include "host/store/database.h"
#include "registry/evidence/status.h"
#include "registry/log/storage.h"

namespace fabric::as_run {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::int64_t kDay = 86'400;
constexpr Second kStart = 1'800'000'000;

Span seconds(Second from, Second until) {
  return {(kStart + from) * kNanosPerSecond, (kStart + until) * kNanosPerSecond};
}

class StoredLog : public testing::Test {
 protected:
  StoredLog() {
    fs::create_directories(folder_);
    reopen();
  }
  ~StoredLog() override { fs::remove_all(folder_); }

  void reopen() { options_.storage = store::open_as_run(folder_); }

  pb::AsRunLedger write(const std::vector<std::pair<Second, std::string>>& events, Span watched) const {
    Batch batch;
    for (const auto& [second, destination] : events) {
      Item& item = batch.events.emplace_back();
      item.set_kind(Item::UNHEARD);
      item.set_node("out");
      item.set_time((kStart + second) * kNanosPerSecond);
      item.set_destination(destination);
      item.add_lines();
    }
    return Archive(options_).write({std::make_shared<const Batch>(batch)}, {.watched = Spans(watched)}, {});
  }

  // A second for each item that is stored, in the order found.
  static std::vector<Second> stored(Storage& storage, Search search = {0, 2 * kStart}) {
    std::vector<Second> all;
    while (const auto found = storage.find(search)) {
      Items items;
      for (const std::string& block : found->blocks) EXPECT_TRUE(unpack(block, items));
      all.insert(all.end(), items.size(), found->second - kStart);
      search.latest_first ? search.last = found->second - 1 : search.first = found->second + 1;
    }
    return all;
  }

  fs::path folder_ = fs::temp_directory_path() / ("as-run-test-" + std::to_string(getpid()));
  Options options_;
};

TEST_F(StoredLog, KeepsEachItemOnceAndFindsADestinationsAmongDays) {
  write({{5, "quiet"}, {6, "busy"}, {kDay, "busy"}}, seconds(0, kDay));
  reopen();
  const auto ledger =
      write({{6, "busy"}, {2 * kDay, "Quiet"}, {2 * kDay + 1, "busy"}}, seconds(kDay, 3 * kDay));
  EXPECT_EQ(decode_spans(ledger.covered()), Spans(seconds(0, 3 * kDay)));
  EXPECT_THAT(stored(*options_.storage), ElementsAre(2 * kDay + 1, 2 * kDay, kDay, 6, 5));
  EXPECT_THAT(stored(*options_.storage, {0, 2 * kStart, true, {destination_term("quiet")}}),
              ElementsAre(2 * kDay, 5));
  EXPECT_THAT(stored(*options_.storage, {kStart + 6, 2 * kStart, false, {destination_term("busy")}}),
              ElementsAre(6, kDay, 2 * kDay + 1));
  EXPECT_THAT(stored(*options_.storage, {0, 2 * kStart, true, {destination_term("other")}}), IsEmpty());
}

TEST(Items, ATakeThatARecoveryHasNumberedAfreshIsStillOneTake) {
  Items items(3);
  for (Item& item : items) item.add_lines();
  items[0].set_salvo("b");
  items[0].set_entry(7);
  items[1].set_salvo("a");
  items[1].set_entry(8);
  items[2].set_salvo("b");
  items[2].set_entry(9);
  put_in_output_order(items);
  EXPECT_THAT(items, ElementsAre(testing::Property(&Item::salvo, "b"), testing::Property(&Item::salvo, "a")));
}

TEST_F(StoredLog, OnlyTheTimeThatItWatchedCountsTowardsRetention) {
  write({{5, "a"}, {20 * kDay, "a"}}, seconds(0, 21 * kDay));
  write({}, seconds(4000 * kDay, 4000 * kDay + 60));  // as by a wrong date
  write({}, seconds(21 * kDay, 22 * kDay));
  EXPECT_THAT(stored(*options_.storage), ElementsAre(20 * kDay, 5));
  write({}, seconds(22 * kDay, 32 * kDay));
  const auto ledger = write({{5, "a"}}, {});
  EXPECT_EQ(ledger.expired_before(), (kStart + kDay + 60) * kNanosPerSecond);
  EXPECT_THAT(stored(*options_.storage), ElementsAre(20 * kDay));
}

TEST_F(StoredLog, ADamagedFileIsSetAsideAndThenVouchesForNothing) {
  for (const char* aside : {"as-run-damaged-1.sqlite", "as-run-damaged-2.sqlite"}) {
    write({{5, "a"}}, seconds(0, 10));
    reopen();
    std::ofstream(folder_ / "as-run.sqlite", std::ios::in) << std::string(200, 'x');
    EXPECT_THROW(write({}, seconds(10, 11)), log::StorageError);
    EXPECT_EQ(decode_spans(write({}, seconds(10, 11)).covered()), Spans(seconds(10, 11)));
    EXPECT_TRUE(fs::exists(folder_ / aside));
  }
}

TEST_F(StoredLog, AnotherIsGivenAllThatItLacksButADamagedSecond) {
  std::vector<std::pair<Second, std::string>> events;
  events.reserve(60'000);
  for (int i = 0; i < 60'000; ++i) events.emplace_back(i / 600, std::to_string(i * 2'654'435'761U));
  const auto ledger = write(events, seconds(0, 100));
  options_.storage->write({{Block{kStart + 50, {}, "not a block"}}}, ledger.SerializeAsString(), 0);

  const Options other;
  Spans held(seconds(90, 200));
  int pages = 0;
  for (int ask = 0; ask < 20; ++ask) {
    const auto page = Archive(options_).page_for(held);
    if (!page.has_span()) continue;
    held += decode_spans(Archive(other).take_page(page).covered());
    ++pages;
  }
  EXPECT_GT(pages, 2);
  EXPECT_EQ(held, Spans(seconds(0, 200)) - seconds(50, 51));
  EXPECT_EQ(stored(*other.storage).size(), 89U * 600);
}

TEST(Items, ATakeThatAiredSupersedesItsLostCancel) {
  Items items(2);
  items[0].add_lines()->set_progress(static_cast<std::uint32_t>(Progress::cancelled));
  items[1].add_lines()->set_progress(static_cast<std::uint32_t>(Progress::cut));
  put_in_order(items);
  ASSERT_EQ(items.size(), 1U);
  EXPECT_EQ(items[0].lines(0).progress(), static_cast<std::uint32_t>(Progress::cut));
}

TEST_F(StoredLog, LinesInAGapAreCopiedAndItStaysAGap) {
  write({{-1, "a"}, {5, "a"}, {15, "a"}}, seconds(0, 10));
  const Options other;
  const auto ledger = Archive(other).take_page(Archive(options_).page_for({}, Spans(Span(0, kForever))));
  EXPECT_THAT(stored(*other.storage), ElementsAre(15, 5, -1));
  EXPECT_EQ(decode_spans(ledger.covered()), Spans(seconds(0, 10)));
}

// Release 0.7.0 stored these with no node, and each replica under a time of its own.
TEST_F(StoredLog, AnOldRemovalIsCopiedOnlyWithATimeThatIsWhole) {
  Batch batch;
  for (const int second : {5, 15}) {
    Item& item = batch.events.emplace_back();
    item.set_kind(Item::REMOVED);
    item.set_time(seconds(second, 20).lower());
    item.add_lines();
  }
  Archive(options_).write({std::make_shared<const Batch>(batch)}, {.watched = Spans(seconds(0, 10))}, {});
  const Options other;
  Archive(other).take_page(Archive(options_).page_for({}, Spans(Span(0, kForever))));
  EXPECT_THAT(stored(*other.storage), ElementsAre(5));
}

TEST_F(StoredLog, DamagedTermsAndSightingsHideNoLines) {
  write({{5, "a"}}, seconds(0, 10));
  for (const char* damage : {"UPDATE blocks SET terms = CAST(zeroblob(4) || substr(terms, 5) AS BLOB)",
                             "UPDATE sightings SET term = term + 1"}) {
    reopen();
    store::Database(folder_ / "as-run.sqlite").run(damage);
    EXPECT_THAT(stored(*options_.storage, {0, 2 * kStart, true, {destination_term("a")}}), ElementsAre(5));
  }
}

// As release 0.7.0 wrote them.
TEST_F(StoredLog, DamagedTermsWithoutASealHideNoLines) {
  write({{5, "a"}}, seconds(0, 10));
  reopen();
  store::Database(folder_ / "as-run.sqlite").run("UPDATE blocks SET terms = zeroblob(4)");
  EXPECT_THAT(stored(*options_.storage, {0, 2 * kStart, true, {destination_term("a")}}), ElementsAre(5));
}

TEST_F(StoredLog, AnOldFileIsSealedFromItsItems) {
  write({{5, "a"}, {6, "b"}, {kDay, "a"}}, seconds(0, 10));
  reopen();
  for (const char* damage :
       {"UPDATE blocks SET terms = zeroblob(4)", "DROP TABLE sightings_again", "DELETE FROM sightings"})
    store::Database(folder_ / "as-run.sqlite").run(damage);
  const Search search{0, 2 * kStart, true, {destination_term("a")}};
  EXPECT_THAT(stored(*options_.storage, search), ElementsAre(kDay, 6, 5));
  write({}, seconds(10, 11));
  EXPECT_THAT(stored(*options_.storage, search), ElementsAre(kDay, 5));
}

TEST_F(StoredLog, NoFlippedBitOfASecondHidesLinesUnnoticed) {
  const std::vector<Second> all{9, 8, 7, 6, 5, 4, 3, 2, 1};
  for (const Second second : all) write({{second, "a"}}, {});
  reopen();
  const fs::path file = folder_ / "as-run.sqlite";
  std::ifstream in(file);
  const std::string sound{std::istreambuf_iterator(in), {}};
  const std::string start("\x6b\x49\xd2");  // of each second, as SQLite keeps it
  int flips = 0;
  for (std::size_t at = sound.find(start); at != std::string::npos; at = sound.find(start, at + 1)) {
    for (const std::size_t byte : {at + 1, at + 3}) {
      for (const int bit : {1, 16}) {
        std::string damaged = sound;
        damaged[byte] = static_cast<char>(damaged[byte] ^ bit);
        reopen();
        std::ofstream(file) << damaged;
        ++flips;
        for (const Second second : all) try {
            EXPECT_THAT(stored(*options_.storage, {kStart + second, kStart + second}), ElementsAre(second));
          } catch (const store::Corrupt&) {
            continue;
          }
      }
    }
  }
  EXPECT_GE(flips, 72);
}

TEST_F(StoredLog, AClaimIsVoidIfTheFileHasLostTheWritesBeforeIt) {
  const auto ledger = write({{5, "a"}}, {});
  const Vouching claim{.watched = Spans(seconds(0, 10)), .after_writes = ledger.writes()};
  EXPECT_THAT(Archive(Options()).write({}, claim, {}).covered(), IsEmpty());
  EXPECT_EQ(decode_spans(Archive(options_).write({}, claim, {}).covered()), claim.watched);
}

}  // namespace
}  // namespace fabric::as_run
