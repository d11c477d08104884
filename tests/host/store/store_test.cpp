#include "host/store/store.h"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <random>

#include "host/store/database.h"
#include "registry/log/memory_storage.h"

namespace fabric::store {
namespace {

namespace fs = std::filesystem;
using log::Batch;
using testing::HasSubstr;
using testing::ThrowsMessage;

log::Entry entry(log::Term term, std::string data) {
  return {term, std::make_shared<const std::string>(std::move(data))};
}

auto contents(const log::Stored& stored) {
  std::vector<std::pair<log::Term, std::string>> entries;
  entries.reserve(stored.entries.size());
  for (const auto& [term, data] : stored.entries) entries.emplace_back(term, *data);
  return std::tuple(stored.ballot.epoch, stored.ballot.term, stored.snapshot.index, stored.snapshot.term,
                    stored.snapshot.pieces, entries);
}

Batch sample() {
  return {.ballot = log::Ballot{3, 7},
          .staged = {{0, std::string(3000, 'p')}, {1, "q"}},
          .seal = Batch::Seal{10, 6, 2},
          .first = 11,
          .entries = {entry(6, ""), entry(7, std::string(3000, 'e')), entry(7, {"a\0b", 3})}};
}

struct Store : testing::Test {
  fs::path folder = fs::temp_directory_path() / ("fabric-store-" + std::to_string(::getpid()));
  fs::path file = folder / "log.sqlite";

  void TearDown() override { fs::remove_all(folder); }
};

TEST_F(Store, AgreesWithTheDiskInMemoryAcrossRestarts) {
  std::mt19937 random(1);
  log::MemoryStorage model;
  auto store = open(folder);
  std::size_t staged = 0;
  for (log::Term term = 1; term <= 400; ++term) {
    const log::Stored before = model.load();
    Batch batch{.ballot = log::Ballot{0, term}};
    log::Index base = before.snapshot.index;
    log::Index last = base + before.entries.size();
    if (random() % 20 == 0) staged = 0;
    if (random() % 2 == 0) batch.staged.push_back({staged++, std::to_string(random())});
    if (random() % 10 == 0) {
      base = random() % (last + 5);
      last = base < before.snapshot.index ? base : std::max(base, last);
      batch.seal = {base, term, std::exchange(staged, 0)};
    }
    batch.first = last + 1 - random() % std::min<log::Index>(3, last - base + 1);
    for (auto count = random() % 30; count > 0; --count)
      batch.entries.push_back(entry(term, std::to_string(random())));
    model.write(batch);
    store->write(batch);
    if (random() % 20 == 0) {
      store.reset();
      store = open(folder);
    }
    ASSERT_EQ(contents(store->load()), contents(model.load())) << "write " << term;
  }
}

TEST_F(Store, StaysSmallAsSnapshotsPass) {
  const auto store = open(folder);
  for (log::Index first = 1; first < 4000; first += 20) {
    Batch batch{.first = first, .entries = std::vector(20, entry(0, std::string(2000, 'e')))};
    if (first % 200 == 1) batch.seal = {first - 1, 0, 0};
    store->write(batch);
  }
  EXPECT_LT(fs::file_size(file), 1'000'000);
}

TEST_F(Store, KeepsNoMoreThanTwoSnapshots) {
  const auto store = open(folder);
  for (log::Index index = 1; index <= 20; ++index) {
    for (std::size_t piece = 0; piece < 10; ++piece)
      store->write({.staged = {{piece, std::string(20'000, 'p')}}});
    store->write({.seal = Batch::Seal{index, 0, 10}});
  }
  EXPECT_EQ(store->load().snapshot.pieces.size(), 10);
  EXPECT_LT(fs::file_size(file), 500'000);
}

TEST_F(Store, RefusesASecondUser) {
  const auto first = open(folder);
  EXPECT_THAT([&] { open(folder); }, ThrowsMessage<log::StorageError>(HasSubstr("another process")));
}

TEST_F(Store, RefusesALaterFormatAndLeavesItAlone) {
  open(folder)->write(sample());
  Database(file).run("PRAGMA user_version = 2");
  EXPECT_THAT([&] { open(folder); }, ThrowsMessage<log::StorageError>(HasSubstr("format 2")));
  Database(file).run("PRAGMA user_version = 1");
  EXPECT_EQ(open(folder)->load().entries.size(), 3);
}

TEST_F(Store, ReportsDamageUntilItIsMended) {
  fs::create_directories(folder);
  std::ofstream(file) << std::string(5000, 'x');
  EXPECT_THAT(open(folder)->load().damage, HasSubstr("not a database"));
  EXPECT_THAT(open(folder)->load().damage, HasSubstr("corrupt.sqlite"));
  open(folder)->write(sample());
  EXPECT_THAT(open(folder)->load().damage, HasSubstr("corrupt.sqlite"));
  open(folder)->write({.mended = true});
  EXPECT_EQ(open(folder)->load().damage, "");
}

TEST_F(Store, KeepsEveryCorruptLog) {
  fs::create_directories(folder);
  for (const std::size_t size : {5000, 6000, 7000}) {
    std::ofstream(file) << std::string(size, 'x');
    open(folder);
  }
  EXPECT_EQ(fs::file_size(folder / "set-aside/1/corrupt.sqlite"), 5000);
  EXPECT_EQ(fs::file_size(folder / "set-aside/2/corrupt.sqlite"), 6000);
  EXPECT_EQ(fs::file_size(folder / "corrupt.sqlite"), 7000);
}

TEST_F(Store, SetsEachReplacedHistoryAsideAsAFolderThatOpens) {
  const auto store = open(folder);
  store->write(sample());
  for (const log::Epoch epoch : {4, 5}) {
    const auto before = contents(store->load());
    store->write({.set_aside = true,
                  .ballot = log::Ballot{epoch, 8},
                  .seal = Batch::Seal{},
                  .first = 1,
                  .entries = {entry(8, std::to_string(epoch))}});
    EXPECT_EQ(store->load().entries.size(), 1);
    EXPECT_EQ(contents(open(folder / "set-aside" / std::to_string(epoch - 3))->load()), before);
  }
}

TEST_F(Store, ReplacesNoHistoryThatItCannotSetAside) {
  const auto store = open(folder);
  store->write(sample());
  const auto before = contents(store->load());
  std::ofstream(folder / "set-aside") << "in the way";
  EXPECT_THROW(store->write({.set_aside = true, .seal = Batch::Seal{}, .first = 1}), log::StorageError);
  EXPECT_EQ(contents(store->load()), before);
}

TEST_F(Store, SetsAsideAFileWhoseHeaderHasAFlippedBit) {
  for (const int offset : {18, 60, 61, 62, 63}) {
    for (int bit = offset == 18 ? 2 : 0; bit < 8; ++bit) {
      fs::remove_all(folder);
      open(folder)->write(sample());
      {
        std::fstream bytes(file, std::ios::in | std::ios::out | std::ios::binary);
        const int was = bytes.seekg(offset).get();
        bytes.seekp(offset).put(static_cast<char>(was ^ (1 << bit)));
      }
      const auto store = open(folder);
      EXPECT_THAT(store->load().damage, HasSubstr("corrupt.sqlite")) << offset << " " << bit;
      store->write(sample());
    }
  }
}

// It may miss the end of the log, which is an old disk, but it never returns what was not written.
TEST_F(Store, NeverReturnsAChangedByte) {
  open(folder)->write(sample());
  const auto written = contents(open(folder)->load());
  std::ifstream input(file, std::ios::binary);
  const std::string sound(std::istreambuf_iterator<char>(input), {});
  int noticed = 0;
  for (std::size_t offset = 3; offset < sound.size(); offset += 131) {
    fs::remove_all(folder);
    fs::create_directories(folder);
    std::string bytes = sound;
    bytes[offset] ^= 0x10;
    std::ofstream(file, std::ios::binary) << bytes;
    const log::Stored stored = open(folder)->load();
    noticed += stored.damage.empty() ? 0 : 1;
    EXPECT_EQ(contents(stored), stored.damage.empty() ? written : contents({})) << "offset " << offset;
  }
  EXPECT_GT(noticed, 40);
}

TEST_F(Store, AWriteThatDoesNotFitChangesNothingAndCanBeRetried) {
  const auto store = open(folder);
  store->write(sample());
  const auto before = contents(store->load());
  const Batch large{
      .ballot = log::Ballot{3, 8}, .first = 12, .entries = {entry(8, std::string(300'000, 'e'))}};

  rlimit usual{};
  ::getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{100'000, usual.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &tight);
  EXPECT_THROW(store->write(large), log::StorageError);
  ::setrlimit(RLIMIT_FSIZE, &usual);

  EXPECT_EQ(contents(store->load()), before);
  store->write(large);
  EXPECT_EQ(store->load().entries.size(), 2);
}

}  // namespace
}  // namespace fabric::store
