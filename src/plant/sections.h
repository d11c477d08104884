// The parts of the plant file, in the order that they are read. docs/plant-file.md lists their keys.
#pragma once

#include <filesystem>
#include <set>
#include <span>

#include "plant/fields.h"
#include "plant/gateways.h"
#include "plant/level_names.h"
#include "plant/load.h"
#include "plant/seeded.h"

namespace fabric::plant_file {

// The files that a plant file names: from its folder, or else from among those that came with it.
struct Attachments {
  const std::string& read(const std::string& name) const;                // throws PlantError
  std::vector<std::uint8_t> read_binary(const std::string& name) const;  // or std::invalid_argument
  std::string path(const std::string& name) const { return folder ? (*folder / name).string() : name; }

  std::optional<std::filesystem::path> folder;
  std::map<std::string, std::string>& files;
  std::map<std::string, std::string>& as_saved;  // the same, before they were decoded
  std::set<std::string>* binary = nullptr;       // gets the names of those that are not text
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
// The first returns the `counts` for the second: how many destinations each entry has.
std::vector<std::size_t> read_endpoints(const Fields& root, const Attachments& attached, Plant& plant);
void read_sources(const Fields& root, const Attachments& attached, Plant& plant);  // alone
void read_first_routes(const Fields& root, std::span<const std::size_t> counts, std::uint64_t seed,
                       Plant& plant);
void read_panels(const Fields& root, Plant& plant);
std::vector<GatewaySpec> read_gateways(const Fields& root, const Plant& plant);

// Shared by the sections.
void add_name(const Fields& entry, std::string name, NameIds& ids);
void check_folder_name(const Fields& entry, const std::string& name);
Link read_tie_line(const Fields& entry, const Plant& plant, SeededDraws draws);  // but for its ends
void add_link(const Fields& entry, Link link, Plant& plant);
std::vector<Hosted> read_hosted(const Fields& entry, const Plant& plant);
Nanos read_link_offset(const Fields& destination);  // or kAutoOffset
std::vector<ProcessId> read_process_ids(const Fields& entry, std::string_view key, const Plant& plant,
                                        std::optional<Role> role = {});
std::vector<Network> read_networks(const Fields& table, std::string_view key);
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
  SharedList<std::uint8_t> black_frame = {};
};

// A source's or destination's levels. `extra` are the keys that a level may have beside its format's.
std::vector<LevelSpec> read_levels(const Fields& entry, const Keys& extra, std::string_view edge_key,
                                   const Attachments& attached, const Plant& plant);

void read_channel_maps(std::span<const LevelSpec> specs, std::span<Level> levels);

}  // namespace fabric::plant_file
