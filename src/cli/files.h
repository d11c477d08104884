#pragma once

#include <filesystem>
#include <string>

namespace fabric::cli {

// "-" is standard input. Throws, with the file's name and the cause.
std::string read_file(const std::filesystem::path& file);

}  // namespace fabric::cli
