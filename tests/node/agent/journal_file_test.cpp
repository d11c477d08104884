#include "node/agent/journal_file.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

namespace fabric {
namespace {

using Revisions = std::map<std::uint32_t, std::uint64_t>;  // by destination

Revisions revisions_in(std::string_view file) {
  const pb::JournalEntry sum = JournalFile::read(file);
  Revisions found;
  for (const pb::Timeline& each : sum.timelines()) found[each.destination()] = each.revision();
  return found;
}

// Writes fail at random, and one that does may leave any part of itself.
TEST(JournalFile, HoldsTheLastWriteThatSucceededOrALaterOne) {
  for (std::uint32_t seed = 1; seed <= 10; ++seed) {
    std::mt19937 dice(seed);
    std::string disk;
    const JournalDisk faulty{.replace =
                                 [&](std::string_view bytes, std::size_t room) {
                                   if (dice() % 3 == 0) return false;
                                   disk = std::string(bytes).append(room, '\0');
                                   return true;
                                 },
                             .write =
                                 [&](std::size_t offset, std::string_view bytes, bool /*sync*/) {
                                   const bool fails = dice() % 40 == 0;
                                   const std::string_view part =
                                       bytes.substr(0, fails ? dice() % bytes.size() : bytes.size());
                                   EXPECT_LE(offset + bytes.size(), disk.size());
                                   disk.replace(offset, part.size(), part);
                                   return !fails;
                                 }};
    std::optional<JournalFile> file(std::in_place, faulty, pb::JournalEntry());
    Revisions meant;
    std::set<Revisions> possible{meant};
    for (std::uint64_t revision = 1; revision <= 200; ++revision) {
      pb::JournalEntry entry;
      entry.set_afresh(dice() % 50 == 0);
      if (entry.afresh()) meant.clear();
      pb::Timeline& timeline = *entry.add_timelines();
      timeline.set_destination(dice() % 20);
      timeline.set_revision(meant[timeline.destination()] = revision);
      timeline.mutable_lock()->set_reason(std::string(dice() % 20'000, 'x'));
      if (file->add(entry, true)) possible.clear();
      possible.insert(meant);
      ASSERT_THAT(possible, testing::Contains(revisions_in(disk))) << seed << " " << revision;
      if (dice() % 60 != 0) continue;
      file.emplace(faulty, JournalFile::read(disk));
      meant = revisions_in(disk);
    }
  }
}

TEST(JournalFile, DamageLeavesOnlyWhatCameBefore) {
  std::string disk;
  JournalFile file({.replace = [&](std::string_view bytes, std::size_t) { return disk = bytes, true; },
                    .write = [&](std::size_t, std::string_view bytes, bool) { return disk += bytes, true; }},
                   {});
  std::vector<std::size_t> ends;
  for (std::uint32_t destination = 0; destination < 5; ++destination) {
    pb::JournalEntry entry;
    entry.add_timelines()->set_destination(destination);
    file.add(entry, true);
    ends.push_back(disk.size());
  }
  for (std::size_t at = 0; at < disk.size(); ++at) {
    std::string damaged = disk;
    damaged[at] ^= 0x01;
    EXPECT_LE(std::ssize(revisions_in(damaged)), std::ranges::upper_bound(ends, at) - ends.begin()) << at;
  }
  EXPECT_EQ(revisions_in(disk).size(), 5);
}

TEST(JournalFile, TheMarksOfAnEarlierReleaseAreRead) {
  const pb::JournalEntry sum = JournalFile::read(std::string("\1\0\0\0\0\0\0\0\0\1\0\0\0\0\0\0\7", 17));
  ASSERT_EQ(sum.cuts_size(), 1);
  EXPECT_THAT(sum.cuts(0).marks(), testing::ElementsAre(1, 256));
}

}  // namespace
}  // namespace fabric
