// What a process of one region knows of the others. journal/regions.md has the design.
//
// Beside its own things, a region's Plant has the sources that it imports from each region that it has tie
// lines to, with their nodes and that region's routers as `remote` processes.
// So ids mean nothing outside a region, and a tie line's ends translate them.
#pragma once

#include <algorithm>

#include "plant/plant.h"
#include "plant/seeded.h"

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
  std::uint32_t first_port = 0;  // counted from the base
  std::uint32_t ports = 0;
  std::vector<Replica> replicas;          // which are its first processes
  std::vector<std::string> destinations;  // as patterns, since their names would grow with the plant
};

// Something that both ends of a tie line know.
struct Crossing {
  std::uint32_t id = 0;   // here
  std::uint64_t key = 0;  // the same there, if their files agree on it
};

// A region at the other end of some tie lines, and the flows that may cross them.
struct TiedRegion {
  std::uint16_t number = 0;
  std::vector<Crossing> imports;
  std::vector<Crossing> exports;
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
};

inline bool is_tie_line(const Plant& plant, const Link& link) {
  return plant.processes[link.a].remote != plant.processes[link.b].remote;
}

inline bool is_far(const Plant& plant, const Link& link) {  // within another region
  return plant.processes[link.a].remote && plant.processes[link.b].remote;
}

inline bool is_border(const Plant& plant, ProcessId process) {  // of either region
  return plant.region && std::ranges::any_of(plant.processes[process].ports, [&](const Port& port) {
           return !plant.links[port.link].removed && is_tie_line(plant, plant.links[port.link]);
         });
}

inline std::uint64_t digest_of_text(std::uint64_t digest, std::string_view text) {
  for (const unsigned char byte : text) digest = mix(digest, byte);
  return digest;
}

inline const std::string& region_of(const Plant& plant, ProcessId process) {
  return plant.region->all[plant.processes[process].region].name;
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
