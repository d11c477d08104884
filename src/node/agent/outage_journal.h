// A node's starts, stops and ended runs of lost frames, numbered in the order of telling. Each replica says
// up to which number it holds them, and has stored them. It reads on from there, a page a report, so a report
// costs what is new to it and not all that is kept.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "node/agent/journal.pb.h"
#include "plant/plant.h"

namespace fabric {

class OutageJournal {
 public:
  // A replica that misses one that is not fresh cannot tell, so that is kept for all of them.
  enum class Age : std::uint8_t { fresh, held_back, recalled };

  explicit OutageJournal(std::uint64_t id) : id_(id) {}

  void add(const pb::Blemish& run, Age age);
  void note_removed(DestinationId destination, const pb::Blemish::Removed& removed);
  void clear();
  void forget_recalled();

  void on_grant(ProcessId replica, const pb::JournalPlace& place);

  // Adds a page for a replica that holds report `since`. If that is the last page, returns the latest report
  // with a last page that the replica holds, or 0.
  std::optional<std::uint64_t> report(ProcessId replica, std::uint64_t since, std::size_t page_runs,
                                      pb::Report& report);

  // Drops what most replicas have stored, once the rest have had time to hear it. Returns when the last of
  // that was first told.
  std::optional<PlantTime> forget(PlantTime now, const std::vector<ProcessId>& replicas);

  bool write_news(pb::JournalEntry& entry);  // for the disk; returns whether there are any

  bool is_full() const;  // so that it drops what is added
  std::size_t size() const { return entries_.size(); }
  pb::Blemish at(std::size_t place) const;
  Age age_at(std::size_t place) const { return entries_[place].age; }

 private:
  using Number = std::uint64_t;

  struct Entry {
    std::string run;  // encoded, which takes a third of the memory
    DestinationId destination = 0;
    Age age = Age::fresh;
    PlantTime told;
    PlantTime stored;  // by most replicas
  };
  struct Reader {
    Number held = 0;  // all that are before
    Number stored = 0;
    std::uint64_t last_short = 0;  // the latest report that had no room for all
    std::uint64_t caught_up = 0;   // the latest after that which it holds
    std::size_t unanswered = 0;
  };

  Number end() const { return first_ + entries_.size(); }
  Number reached_by(const std::vector<ProcessId>& replicas, std::size_t count, Number Reader::*place) const;

  std::uint64_t id_;
  std::deque<Entry> entries_;
  Number first_ = 0;
  Number told_ = 0;  // these two: all that are before have that time
  Number stored_ = 0;
  std::pair<Number, Number> written_;  // the first and the end, as the disk has them
  std::map<ProcessId, Reader> readers_;
};

}  // namespace fabric
