// Logs that lose their end, and reads that fail.
#include <gmock/gmock.h>
#include <sqlite3.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "host/store/as_run_store.h"
#include "host/store/store.h"

namespace fabric::store {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kFrame = 24 + 4096;
constexpr log::Index kWritten = 12;

int sound_reads = 0;  // before the failures
int failing_reads = 0;

ssize_t unsteady_read(int descriptor, void* to, std::size_t size, off_t at) {
  if (sound_reads-- > 0 || failing_reads == 0) return ::pread(descriptor, to, size, at);
  --failing_reads;
  errno = EIO;
  return -1;
}

struct Damage : testing::Test {
  void SetUp() override {
    failing_reads = 0;
    for (const char* call : {"pread", "pread64"})
      system->xSetSystemCall(system, call, reinterpret_cast<sqlite3_syscall_ptr>(unsteady_read));
    running->write({.ballot = log::Ballot{0, 1}});
    for (log::Index index = 1; index <= kWritten; ++index) append(index, 10);
  }

  void TearDown() override {
    running.reset();
    system->xSetSystemCall(system, nullptr, nullptr);
    fs::remove_all(top);
  }

  void append(log::Index index, std::size_t bytes) const {
    running->write({.first = index, .entries = {{1, std::make_shared<const std::string>(bytes, 'e')}}});
  }

  // A power cut may lose the note, unless the log is the only copy. Earlier releases wrote none.
  void crash(bool keeps_note) const {
    fs::remove_all(left);
    fs::copy(top / "running", left);
    if (!keeps_note) fs::remove(left / "log.reach");
  }

  std::size_t frames() const {
    std::ostringstream read;
    read << std::ifstream(wal).rdbuf();
    const std::string bytes = read.str();
    std::size_t count = 0;
    while (bytes.substr(40 + count * kFrame, 8) == bytes.substr(16, 8)) ++count;
    return count;
  }

  void flip(std::size_t offset) const {
    std::fstream bytes(wal);
    const int was = bytes.seekg(static_cast<std::streamoff>(offset)).get();
    bytes.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(was ^ 1));
  }

  std::string damage() const { return open(left)->load().damage; }

  sqlite3_vfs* system = sqlite3_vfs_find(nullptr);
  fs::path top = fs::temp_directory_path() / ("fabric-damage-" + std::to_string(::getpid()));
  fs::path left = top / "left";
  fs::path wal = left / "log.sqlite-wal";
  std::unique_ptr<log::Storage> running = open(top / "running");
};

TEST_F(Damage, AFlippedBitInTheWriteAheadFileIsNoticed) {
  for (const bool keeps_note : {false, true}) {
    for (const std::size_t offset : {0UL, 10UL, 17UL, 30UL, 35UL, 39UL, 41UL, 50UL, 2000UL, 12 * kFrame}) {
      crash(keeps_note);
      flip(offset);
      EXPECT_NE(damage(), "") << offset << ' ' << keeps_note;
    }
  }
}

TEST_F(Damage, SoIsOneInTheLastCommitAndAFileThatIsCutShortOrLost) {
  const std::function<void()> harms[] = {[&] { flip(frames() * kFrame); },
                                         [&] { fs::resize_file(wal, 12 * kFrame); }, [&] { fs::remove(wal); },
                                         [&] { fs::resize_file(left / "log.sqlite", 0); }};
  for (const auto& harm : harms) {
    crash(true);
    harm();
    EXPECT_NE(damage(), "") << &harm - harms;
  }
}

TEST_F(Damage, WhatIsLeftIsKeptAndCountsAsDamagedUntilItIsMended) {
  crash(true);
  flip((frames() - 4) * kFrame);
  const auto size = fs::file_size(wal);
  EXPECT_EQ(open(left)->load().entries.size(), kWritten - 5);
  EXPECT_EQ(fs::file_size(left / "corrupt.sqlite-wal"), size);
  EXPECT_NE(damage(), "");
  open(left)->write({.mended = true});
  EXPECT_EQ(damage(), "");
}

TEST_F(Damage, IsNotFoundAgainAfterAnotherCrash) {
  crash(true);
  flip(9 * kFrame);
  const auto mended = open(left);
  mended->write({.ballot = log::Ballot{0, 1}, .mended = true});
  fs::copy(left, top / "again");
  EXPECT_EQ(open(top / "again")->load().damage, "");
}

TEST_F(Damage, ATornWriteIsNone) {
  crash(false);
  const std::size_t synced = frames();
  append(kWritten + 1, 20'000);
  for (std::size_t torn = synced; crash(false), torn < frames(); ++torn) {
    flip(torn * kFrame + 2000);
    const log::Stored stored = open(left)->load();
    EXPECT_EQ(stored.damage, "") << torn;
    EXPECT_EQ(stored.entries.size(), kWritten);
  }
}

TEST_F(Damage, NorIsALogThatALeaderHasShortened) {
  std::mt19937 random(1);
  for (log::Index round = 0, last = kWritten; round < 30; ++round) {
    last = 1 + random() % (last + 1);
    append(last, random() % 60'000);
    crash(true);
    const log::Stored stored = open(left)->load();
    ASSERT_EQ(stored.damage, "");
    ASSERT_EQ(stored.entries.size(), last);
  }
}

TEST_F(Damage, ReadsThatFailDiscardNothing) {
  append(kWritten + 1, 20'000);
  for (const auto& [failures, stopped] : {std::pair{1, false}, {1000, false}, {1, true}, {1000, true}}) {
    if (stopped) running.reset();
    for (int before = 0; before < (stopped ? 20 : 60); before += stopped ? 1 : 3) {
      crash(true);
      sound_reads = before;
      failing_reads = failures;
      try {
        open(left);
      } catch (const log::StorageError& error) {
        EXPECT_GT(failures, 1) << before << ": " << error.what();
      }
      failing_reads = 0;
      const log::Stored stored = open(left)->load();
      EXPECT_EQ(stored.damage, "") << before;
      EXPECT_EQ(stored.entries.size(), kWritten + 1);
    }
  }
}

TEST_F(Damage, NorDoTheySetTheAsRunLogAside) {
  open_as_run(top)->write({}, "kept", 0);
  int failed = 0;
  for (int before = 0; before < 8; ++before) {
    sound_reads = before;
    failing_reads = 1;
    const auto store = open_as_run(top);
    try {
      store->ledger();
    } catch (const log::StorageError&) {
      ++failed;
    }
    failing_reads = 0;
    ASSERT_EQ(store->ledger(), "kept") << before;
  }
  EXPECT_GT(failed, 1);
}

}  // namespace
}  // namespace fabric::store
