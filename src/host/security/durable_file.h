// Replaces a file in one step, so that a reader, or a power cut, finds the old text or the new.
#pragma once

#include <filesystem>
#include <string_view>

namespace fabric::security {

// Throws std::system_error, and then leaves the old file.
void write_durably(const std::filesystem::path& file, std::string_view text,
                   std::filesystem::perms permissions);

}  // namespace fabric::security
