#pragma once

#include <filesystem>
#include <string>

namespace fabric::cli {

// "-" is standard input. Throws, with the file's name and the cause.
std::string read_file(const std::filesystem::path& file, std::size_t most_bytes = 16 << 20);

// Durably, and for this user alone. An earlier file of that name survives any failure to write. A
// symbolic link is followed, and stays.
void replace_file(const std::string& name, std::string_view text);

}  // namespace fabric::cli
