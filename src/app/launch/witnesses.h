// Asking a plant's processes which edition they run. Their web servers answer whatever file the asker has.
#pragma once

#include <span>

#include "plant/plant.h"
#include "web/http/client.h"

namespace fabric::launch {

// What one process says of the edition that it runs.
struct Lineage {
  std::vector<std::uint64_t> digests;
  PlantTime made;
  PlantTime recovered;                 // by force, or restored, when that last happened
  std::optional<PlantTime> confirmed;  // by a quorum; only a replica can say
  std::string name;
  std::uint64_t ports = 0;  // its ports_tag
  PlantTime news;           // the later of its host's last_restart and last_change
};

// Asks all at once, until one has a quorum's word or half a second has passed. Under another file, a port may
// be any server's.
std::vector<std::optional<Lineage>> ask_for_lineages(std::span<const std::string> urls,
                                                     const http::Access& access);

// Empty if the process gives none.
std::string ask_for_record(const std::string& url, const http::Access& access,
                           std::chrono::milliseconds timeout);

// Where the processes of a plant that was changed to `file` may be, likeliest first. They have kept the ports
// of an earlier edition, such as `former`, and so may be a few places from where the file's order puts them.
std::vector<std::string> likely_urls(const Plant& file, const Plant* former, std::uint16_t base_port,
                                     bool tls);

}  // namespace fabric::launch
