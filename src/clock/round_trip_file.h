// Keeps the first round trips of a process's links on its disk. A link that has grown one way looks, to ends
// that have both started again, like one that was always so.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "clock/neighbour.h"

namespace fabric::clock {

// What the runtime gives of the file.
struct RoundTripDisk {
  using Done = std::function<void(const std::string& failure)>;

  std::string text;                              // as the process found it
  std::function<void(std::string, Done)> write;  // durably and in order, without blocking; unset with no disk
};

class RoundTripFile {
 public:
  RoundTripFile(ProcessId self, std::vector<Neighbour>& neighbours) : self_(self), neighbours_(neighbours) {}

  // Call before any link is measured. Returns false if the text is damaged: the links' other ends then tell.
  bool open(const Plant& plant, RoundTripDisk disk);

  // After the neighbours. A link that it removes is forgotten, so one that replaces it is measured afresh.
  void take_edition(const Plant& plant);

  void poll(LocalTime now);

  // Calls back once the figures as they are now are on disk, or have failed to get there.
  void write(const RoundTripDisk::Done& done);

 private:
  std::string text();

  ProcessId self_;
  std::vector<Neighbour>& neighbours_;
  RoundTripDisk disk_;
  std::vector<std::string> keys_;  // by port: its link's declaration, or nothing if that is removed
  // By key. Some may be of links in another edition or file, on which the process may yet start.
  std::map<std::string, FirstTrip> kept_;
  LocalTime looked_;
  int writing_ = 0;
};

}  // namespace fabric::clock
