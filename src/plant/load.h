// Reads a plant file.
#pragma once

#include <filesystem>
#include <functional>
#include <stdexcept>
#include <string_view>

#include "plant/plant.h"

namespace fabric {

// The message names the file, the line and the cause.
struct PlantError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// `seed` draws the values that the file gives as limits, such as each clock's drift.
Plant parse_plant(std::string_view toml, std::string_view file_name = "plant", std::uint64_t seed = 0);

// A plant whose file gives no name is called `name`, or else after the file. A file that names regions is
// read for one of them: see region.h.
Plant load_plant(const std::filesystem::path& file, std::uint64_t seed = 0, const std::string& name = {},
                 const std::string& region = {});

// False too for a file that cannot be read, which is for load_plant to complain of.
bool names_regions(const std::filesystem::path& file);
bool names_regions(const PlantText& text);  // throws PlantError

// Gives each region's plant in turn, or else the whole plant. It also finds the mistakes that no one region
// can see.
void for_each_region(const std::filesystem::path& file, std::uint64_t seed,
                     const std::function<void(Plant)>& use);

// A source or destination.
struct Hosted {
  std::string name;
  ProcessId node = 0;
};

// What can be said of a region that does not answer.
struct Outline {
  std::vector<Process> processes;
  std::vector<Hosted> sources;
  std::vector<Hosted> destinations;
};
Outline outline_of_region(const PlantText& text, const std::string& region);

// By position in the file: the ids that values are drawn by. If empty, they are the positions themselves.
struct TopologyIds {
  std::span<const ProcessId> processes;
  std::span<const LinkId> links;
};
using TopologyReader = std::function<Plant(const TopologyIds&)>;  // its plant has only processes and links

// What a later edition takes over from the running plant.
struct Inheritance {
  std::string name;  // it stands unless the file says otherwise

  // Returns what the reader gives for the right ids, which it may have to read the topology to find.
  std::function<Plant(const TopologyReader&)> read_topology = {};
};

// Reads nothing from disk.
Plant parse_plant(const PlantText& text, std::uint64_t seed, const Inheritance& inherited = {});

// A whole plant file, or a file that it names. Throws PlantError.
std::string read_text_file(const std::filesystem::path& file);

}  // namespace fabric
