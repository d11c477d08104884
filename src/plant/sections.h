// The parts of the plant file, in the order that they are read. docs/plant-file.md lists their keys.
#pragma once

#include <filesystem>

#include "plant/fields.h"
#include "plant/plant.h"

namespace fabric::plant_file {

void read_processes(const Fields& root, std::uint64_t seed, Plant& plant);
void read_links(const Fields& root, std::uint64_t seed, Plant& plant);
void read_endpoints(const Fields& root, const std::filesystem::path& folder, Plant& plant);
void read_first_routes(const Fields& root, std::uint64_t seed, Plant& plant);

// Shared by the sections.
void add_name(const Fields& entry, const std::string& name,
              std::unordered_map<std::string, std::uint32_t>& ids);
std::vector<ProcessId> read_process_ids(const Fields& entry, std::string_view key, const Plant& plant,
                                        std::optional<Role> role = {});
PlaneSet read_planes(const Fields& entry);
std::string checked_address(const std::string& address);  // throws std::invalid_argument

struct LevelSpec {
  Fields fields;
  std::string name;
  Format format;
  std::optional<EdgeAddress> edge;
};

// A source's or destination's levels. `extra` are the keys that a level may have beside its format's.
std::vector<LevelSpec> read_levels(const Fields& entry, const Keys& extra, std::string_view edge_key,
                                   const std::filesystem::path& folder, const Plant& plant);
const Keys& level_names();

}  // namespace fabric::plant_file
