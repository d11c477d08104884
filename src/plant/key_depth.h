// The TOML library bounds nested values but not dotted keys, and follows both by recursion.
#pragma once

#include <string_view>

namespace fabric::plant_file {

// Throws PlantError if a key has far more parts than any of a plant file.
void check_key_depth(std::string_view toml, std::string_view file_name);

}  // namespace fabric::plant_file
