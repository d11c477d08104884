// The parts of the plant file, in the order that they are read. docs/plant-file.md lists their keys.
#pragma once

#include <filesystem>
#include <span>

#include "plant/fields.h"
#include "plant/level_names.h"
#include "plant/load.h"
#include "plant/seeded.h"

namespace fabric::plant_file {

// The files that a plant file names: from its folder, or else from among those that came with it.
struct Attachments {
  const std::string& read(const std::string& name) const;  // throws PlantError
  std::string path(const std::string& name) const { return folder ? (*folder / name).string() : name; }

  std::optional<std::filesystem::path> folder;
  std::map<std::string, std::string>& files;
  std::map<std::string, std::string>& as_saved;  // the same, before they were decoded
};

// Each thing's values are drawn by its id, so that they stay when the file around it is edited.
struct Draws {
  std::uint64_t seed = 0;
  std::span<const std::uint32_t> ids;  // by position in the file; by default the position itself

  SeededDraws of(std::size_t position) const {
    return SeededDraws(mix(seed, position < ids.size() ? ids[position] : position));
  }
};

void read_processes(const Fields& root, const Draws& draws, Plant& plant);
void read_links(const Fields& root, const Draws& draws, Plant& plant);
void read_endpoints(const Fields& root, const Attachments& attached, Plant& plant);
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
  std::optional<EdgeAddress> second_edge;
  Colorimetry colour = {};
  bool sent_twice = false;       // to `edge`, as its SDP says
  bool filters_by_name = false;  // its SDP's source filter has a host that is not an IPv4 address
};

// A source's or destination's levels. `extra` are the keys that a level may have beside its format's.
std::vector<LevelSpec> read_levels(const Fields& entry, const Keys& extra, std::string_view edge_key,
                                   const Attachments& attached, const Plant& plant);

}  // namespace fabric::plant_file
