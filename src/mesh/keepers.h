// Which of the live media that passes through a router it keeps for joins and repairs.
#pragma once

#include "plant/paths.h"

namespace fabric {

// Whether a router leaves a stream that comes by this path, from itself to the source, to one upstream.
bool has_near_keeper(const Plant& plant, std::span<const Port> path);

// To keep media is to write it to memory that has left the cache, and then it costs twice as much to forward.
// So a router leaves that to a process just upstream, wherever to fetch from there takes next to no time.
class Keepers {
 public:
  Keepers(ProcessId self, const Paths& paths) : self_(self), paths_(paths) {}

  void take_edition(const Plant& plant);

  // For each stream that is joined. The first by a port speaks for the rest, until paths change.
  void note(FlowId flow, Plane plane);

  // Whether to keep this much live media, which has come by that port.
  bool keeps(PortId port, std::size_t bytes) {
    Inlet& inlet = inlets_[port];
    inlet.bytes += bytes;
    return inlet.keeps();
  }
  std::size_t ports_kept() const;  // of those by which streams have been joined

  // One that it could have made itself, had it kept what passed.
  void note_repair(LocalTime now, FlowId flow, Plane plane);

  void review(LocalTime now);

 private:
  struct Inlet {
    bool near_keeper = false;
    bool busy = false;          // backfill would find little room on the link
    std::uint64_t bytes = 0;    // since the last review
    std::uint32_t repairs = 0;  // likewise
    Nanos flowing_for{0};
    std::optional<LocalTime> troubled_at;
    std::optional<std::uint64_t> paths_version;  // as of its first join

    bool keeps() const { return !near_keeper || busy || troubled_at; }
  };

  const Plant* plant_ = nullptr;
  ProcessId self_;
  const Paths& paths_;
  std::vector<Inlet> inlets_;
  LocalTime reviewed_at_;
};

}  // namespace fabric
