// A node's runs of lost frames that can change no more, numbered in the order of telling. Each replica reads
// on from its own place, a page a report, so a report costs what is new to it and not all that is kept.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "control/control.pb.h"
#include "plant/plant.h"

namespace fabric {

class OutageJournal {
 public:
  // A run is `late` if it was held back. A replica that misses it cannot tell, so it is kept for all of them.
  void add(const pb::Blemish& run, bool late);
  void note_removed(DestinationId destination, const pb::Blemish::Removed& removed);

  // Adds a page for a replica that holds report `since`. If that is the last page, returns the latest report
  // with a last page that the replica holds, or 0.
  std::optional<std::uint64_t> report(ProcessId replica, std::uint64_t since, std::size_t page_runs,
                                      pb::Report& report);

  // Drops what most replicas have had time to store. Returns since when they have held the last of that.
  std::optional<PlantTime> forget(PlantTime now, const std::vector<ProcessId>& replicas, bool are_answering);

  bool is_full() const;  // so that it drops what is added
  std::size_t size() const { return entries_.size(); }
  pb::Blemish at(std::size_t place) const;

 private:
  using Number = std::uint64_t;

  struct Entry {
    std::string run;  // encoded, which takes a third of the memory
    bool late = false;
  };
  struct Page {
    std::uint64_t report = 0;
    Number end = 0;
    bool last = false;
  };
  struct Reader {
    Number next = 0;                // it has all that are before
    std::uint64_t caught_up = 0;    // the latest report with a last page that it holds
    std::deque<Page> unanswered{};  // in order
  };

  Number end() const { return first_ + entries_.size(); }
  Number held_by(const std::vector<ProcessId>& replicas, std::size_t count) const;

  std::deque<Entry> entries_;
  Number first_ = 0;
  Number stored_ = 0;                                 // by most replicas: all that are before
  std::deque<std::pair<PlantTime, Number>> storing_;  // likewise, what they have held since when
  std::map<DestinationId, pb::Blemish::Removed> removed_;
  std::map<ProcessId, Reader> readers_;
};

}  // namespace fabric
