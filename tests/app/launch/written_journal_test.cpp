#include <gtest/gtest.h>

#include "app/launch/journal_disk.h"
#include "node/agent/journal_file.h"
#include "tests/base/io/silent_io.h"

namespace fabric::launch {
namespace {

TEST(JournalFileOnDisk, OneThatTheNodeCannotReplaceKeepsItsCutsButNoPosition) {
  const std::filesystem::path dir = testing::TempDir() + "/journal-" + std::to_string(getpid());
  test::SilentIo io;
  const auto on_disk = [&] { return JournalFile::read(journal_disk(dir, "node", io).bytes); };
  pb::JournalEntry entry;
  entry.mutable_position()->set_revision(7);
  entry.add_cuts()->add_marks(1);
  EXPECT_TRUE(JournalFile(journal_disk(dir, "node", io), {}).add(entry, true));
  EXPECT_TRUE(on_disk().has_position());

  std::filesystem::create_directory(dir / "aired/node.new");  // so that no new file can be written
  JournalFile restarted(journal_disk(dir, "node", io), on_disk());
  EXPECT_FALSE(restarted.add({}, true));
  EXPECT_FALSE(on_disk().has_position());
  EXPECT_EQ(on_disk().cuts_size(), 1);

  std::filesystem::remove(dir / "aired/node.new");
  EXPECT_TRUE(restarted.add({}, true));
  EXPECT_TRUE(on_disk().has_position());
  std::filesystem::remove_all(dir);
}

}  // namespace
}  // namespace fabric::launch
