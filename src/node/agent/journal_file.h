// A journal's entries as a file, and what they come to. Nothing here is for the thread that plays out.
#pragma once

#include <map>
#include <optional>

#include "node/agent/journal.pb.h"
#include "node/agent/journal_disk.h"

namespace fabric {

class JournalFile {
 public:
  // The sum of the entries in a file, as far as they are sound and in order.
  static pb::JournalEntry read(std::string_view bytes);

  // It carries on from `kept`, and so replaces the file at its first write.
  JournalFile(JournalDisk disk, const pb::JournalEntry& kept);

  // Returns how long the disk took, unless it failed. The next write then makes up for this one.
  std::optional<Nanos> add(pb::JournalEntry entry, bool sync);

 private:
  void fold(const pb::JournalEntry& entry);
  void forget_unused_salvos();
  pb::JournalEntry sum() const;

  JournalDisk disk_;
  std::size_t end_ = 0;
  std::size_t room_ = 0;  // after that

  pb::JournalEntry head_;  // the fields that are no lists
  std::map<std::uint32_t, pb::Timeline> timelines_;
  std::map<std::string, pb::Setting> settings_;
  std::map<std::uint64_t, pb::Heading> salvos_;
  std::map<std::uint32_t, pb::JournalEntry::Cuts> cuts_;
  std::map<std::uint64_t, std::string> outages_;
  std::map<std::uint32_t, pb::Blemish> open_;
};

}  // namespace fabric
