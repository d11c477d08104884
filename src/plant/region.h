// What a process of one region knows of the others. journal/regions.md has the design.
//
// A region's Plant has its own processes, links, sources and destinations first. Then, for each region that
// it has tie lines to, come the sources that it imports, and the `remote` processes on their way here.
// So ids mean nothing outside a region, and a tie line's ends translate them.
#pragma once

#include <algorithm>

#include "plant/plant.h"

namespace fabric {

inline constexpr std::size_t kMaxRegions = 256;
inline constexpr std::size_t kMaxRegionSources = 1
                                                 << 16;  // with the region's number, a test signal's 24 bits

// Of any region of the plant: enough to pass a request on to it.
struct RegionAddress {
  struct Replica {
    std::string address;
    std::uint16_t stated_port = 0;
  };

  std::string name;
  std::uint32_t first_port = 0;           // counted from the base
  std::vector<Replica> replicas;          // which are its first processes
  std::vector<std::string> destinations;  // as patterns, since their names would grow with the plant
};

// A region at the other end of some tie lines.
struct TiedRegion {
  std::uint16_t number = 0;
  FlowId first_import = 0;      // here, where the others follow it
  std::vector<FlowId> imports;  // by their ids there, rising
  std::vector<FlowId> exports;  // by their ids here, rising
  std::uint64_t digest = 0;     // of both lists: the same at both ends, if their files agree on them
};

struct Region {
  std::uint16_t number = 0;  // its place in `all`, which is the file's order
  std::vector<RegionAddress> all;
  std::uint32_t port_count = 0;  // of them all
  std::vector<TiedRegion> tied;

  // By way of each link of its own: the bits a second that are set aside for other regions' takes.
  std::vector<std::int64_t> lent;
  Nanos backlog{0};  // that their destinations may ask for

  std::vector<std::uint32_t> source_numbers;  // by source: see source_number

  const std::string& name() const { return all[number].name; }
  std::uint32_t end_port() const {
    return number + 1U < all.size() ? all[number + 1].first_port : port_count;
  }
};

inline bool is_tie_line(const Plant& plant, const Link& link) {
  return plant.processes[link.a].remote != plant.processes[link.b].remote;
}

inline const std::string& region_of(const Plant& plant, ProcessId process) {
  return plant.region->all[plant.processes[process].region].name;
}

// The same in every region. In a plant with regions, it is above all ids.
inline std::uint32_t process_number(const Plant& plant, ProcessId id) {
  const Process& process = plant.processes[id];
  return plant.region ? (process.region + 1) * kMaxProcesses + process.id_at_home : id;
}

// The same in every region, for the test signal.
inline std::uint32_t source_number(const Plant& plant, SourceId id) {
  return plant.region ? plant.region->source_numbers[id] : id;
}

// Past the end of the table, if this region does not know it.
inline SourceId source_numbered(const Plant& plant, std::uint32_t number) {
  if (!plant.region) return number;
  const std::vector<std::uint32_t>& numbers = plant.region->source_numbers;
  return std::ranges::find(numbers, number) - numbers.begin();
}

}  // namespace fabric
