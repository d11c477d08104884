// The older runs of a node that has long been cut off. They are too many for one report, so each replica gets
// them a page at a time.
#pragma once

#include <deque>
#include <map>

#include "control/control.pb.h"
#include "plant/plant.h"

namespace fabric {

class UntoldRuns {
 public:
  void add(const pb::Blemish& run);  // which can change no more
  void note_removed(DestinationId destination, const pb::Blemish::Removed& removed);

  // Adds the next page for a replica that holds report `since`. Returns whether that is the last.
  bool report(ProcessId replica, std::uint64_t since, pb::Report& report);
  bool are_held_by_most(const std::vector<ProcessId>& replicas) const;

  bool is_full() const;  // so that it drops what is added
  std::size_t size() const { return runs_.size(); }
  pb::Blemish at(std::size_t place) const;

 private:
  struct Page {
    std::size_t first = 0;  // its replica has all that are before
    std::size_t end = 0;
    std::uint64_t report = 0;  // the first to have all of it
  };

  std::deque<std::string> runs_;  // encoded, which takes a third of the memory
  std::map<DestinationId, pb::Blemish::Removed> removed_;
  std::map<ProcessId, Page> pages_;
};

}  // namespace fabric
