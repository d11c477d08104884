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

// A plant whose file gives no name is called `name`, or else after the file.
Plant load_plant(const std::filesystem::path& file, std::uint64_t seed = 0, const std::string& name = {});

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
