// Keeps on a node's disk which takes have aired there. If the registry is down at the cut, or goes down just
// after, nothing else tells the node's next start such a take from one that missed.
#pragma once

#include <map>
#include <set>

#include "control/steady.h"
#include "control/timeline.h"
#include "node/agent/aired_disk.h"

namespace fabric {

class Crosspoint;

class AiredNote {
 public:
  void open(AiredDisk disk);

  // Marks the takes that an earlier run aired.
  void recall(const Destination& destination, Timeline& timeline) const;

  void note(const Destination& destination, const Crosspoint& crosspoint);
  void poll(SteadyTime now);

 private:
  using Marks = boost::container::small_vector<std::uint64_t, 2>;

  AiredDisk disk_;
  std::set<std::uint64_t> found_;
  std::map<DestinationId, Marks> aired_;  // of the takes that are still on their timelines
  bool is_written_ = true;
  bool is_synced_ = true;
  bool is_writing_ = false;
  SteadyTime next_sync_;
};

}  // namespace fabric
