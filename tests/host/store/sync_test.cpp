// What is synced, and when. This program's own fsync and fdatasync take the C library's place, for SQLite
// too.
#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>

#include "host/store/store.h"

namespace {

namespace fs = std::filesystem;

std::vector<fs::path> synced;
bool syncs_fail = false;

int note_sync(long call, int descriptor) {
  synced.push_back(fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor)));
  return static_cast<int>(syscall(call, syncs_fail ? -1 : descriptor));
}

}  // namespace

extern "C" int fsync(int descriptor) { return note_sync(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return note_sync(SYS_fdatasync, descriptor); }

namespace fabric::store {
namespace {

using testing::Contains;

struct Syncs : testing::Test {
  fs::path top = fs::canonical(fs::temp_directory_path()) / ("fabric-syncs-" + std::to_string(::getpid()));
  fs::path folder = top / "data" / "reg1";

  void SetUp() override { synced.clear(); }
  void TearDown() override { fs::remove_all(top); }
};

TEST_F(Syncs, ANewFolderCanBeFoundAfterAPowerCut) {
  const auto store = open(folder);
  EXPECT_THAT(synced, testing::IsSupersetOf({folder, top / "data", top, top.parent_path()}));
}

TEST_F(Syncs, AWriteTakesExactlyOne) {
  const auto store = open(folder);
  synced.clear();
  store->write({.ballot = log::Ballot{0, 1}});
  EXPECT_THAT(synced, testing::ElementsAre(folder / "log.sqlite-wal"));
}

// With the note, damage to the last write is noticed: see Damage.SoIsOneInTheLastCommit.
TEST_F(Syncs, TheOnlyCopysNoteOutlastsAPowerCut) {
  const auto store = open(folder);
  EXPECT_TRUE(fs::exists(folder / "log.reach"));
  synced.clear();
  store->write({.ballot = log::Ballot{0, 1}, .only_copy = true});
  EXPECT_THAT(synced, testing::ElementsAre(folder / "log.sqlite-wal", folder / "log.reach"));
}

TEST_F(Syncs, NoSmallWriteLengthensTheFileThatItSyncs) {
  const auto store = open(folder);
  const auto size = fs::file_size(folder / "log.sqlite-wal");
  const log::Entry entry{0, std::make_shared<const std::string>(100, 'e')};
  for (log::Index index = 1; index <= 1200; ++index) store->write({.first = index, .entries = {entry}});
  EXPECT_EQ(fs::file_size(folder / "log.sqlite-wal"), size);
}

// A copy of an open log is what a process leaves if it is killed between writing a commit and syncing it.
TEST_F(Syncs, WhatAKilledProcessLeftIsSyncedBeforeItIsBelieved) {
  const auto killed = open(folder);
  killed->write({.ballot = log::Ballot{0, 9}});
  fs::copy(folder, top / "left");
  const auto store = open(top / "left");
  EXPECT_EQ(store->load().ballot.term, 9U);
  EXPECT_THAT(synced, Contains(top / "left" / "log.sqlite-wal"));
}

TEST_F(Syncs, AWriteWhoseSyncFailedIsNotFoundAtTheNextStart) {
  const auto killed = open(folder);
  killed->write({.ballot = log::Ballot{0, 1}});
  const log::Entry entry{1, std::make_shared<const std::string>(20'000, 'e')};
  syncs_fail = true;
  for (int tries = 0; tries < 2; ++tries)
    EXPECT_THROW(killed->write({.ballot = log::Ballot{7, 2}, .first = 1, .entries = {entry}}),
                 log::StorageError);
  syncs_fail = false;
  fs::copy(folder, top / "left");
  const log::Stored found = open(top / "left")->load();
  EXPECT_EQ(found.ballot.term, 1U);
  EXPECT_TRUE(found.entries.empty());
  EXPECT_EQ(found.damage, "");
}

TEST_F(Syncs, ACorruptLogIsOutOfTheWayBeforeANewOneIsWritten) {
  fs::create_directories(folder);
  std::ofstream(folder / "log.sqlite") << std::string(4096, 'x');
  const auto store = open(folder);
  const auto aside = std::ranges::find(synced, folder / "corrupt.sqlite");
  ASSERT_NE(aside, synced.end());
  EXPECT_EQ(*std::next(aside), folder);
}

}  // namespace
}  // namespace fabric::store
