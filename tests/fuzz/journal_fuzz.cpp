// A node's journal, as a file and as an entry. What is written of either is read back the same.
#include <cassert>

#include "node/agent/journal_file.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  JournalFile::read(bytes);
  pb::JournalEntry entry;
  if (!entry.ParseFromArray(data, static_cast<int>(size))) return 0;
  std::string disk;
  const JournalDisk replaced{.replace = [&](std::string_view whole, std::size_t /*room*/) {
    disk = whole;
    return true;
  }};
  JournalFile(replaced, {}).add(entry, true);
  const pb::JournalEntry sum = JournalFile::read(disk);
  assert(sum.number() == 1 && sum.outages_size() <= entry.outages_size());
  JournalFile::read(disk.append(bytes));
  return 0;
}
