// Who runs from a plant's folder. Rings and doors go by name there, so a second comer would take the first's.
#pragma once

#include <filesystem>

#include "host/runtime/system.h"

namespace fabric::launch {

// For `up` to hold while it runs. Throws if another `up`, or any process, runs from the folder.
[[nodiscard]] runtime::Descriptor occupy_folder(const std::filesystem::path& dir);
bool is_occupied_by_up(const std::filesystem::path& dir);

// For a process to hold while it runs. Throws if one of that name runs already, unless this is its successor.
[[nodiscard]] runtime::Descriptor occupy_name(const std::filesystem::path& dir, const std::string& name,
                                              bool successor);
bool is_name_occupied(const std::filesystem::path& dir, const std::string& name);

}  // namespace fabric::launch
