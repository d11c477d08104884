// Replaces a file in one step, so that a reader, or a power cut, finds the old text or the new.
#pragma once

#include <filesystem>
#include <string_view>

namespace fabric::security {

// It gets the owner and group of `model`, if that exists. Throws std::system_error, and then leaves the old
// file.
void write_durably(const std::filesystem::path& file, std::string_view text,
                   std::filesystem::perms permissions, const std::filesystem::path& model);

}  // namespace fabric::security
