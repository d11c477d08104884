// The names in a folder of credentials. Private to this folder.
#pragma once

#include <filesystem>
#include <string_view>

namespace fabric::security {

inline constexpr const char* kAuthority = "authority.pem";  // the newest first
inline constexpr const char* kAuthorityKey = "authority.key";
inline constexpr const char* kCertificate = "plant.pem";
inline constexpr const char* kKey = "plant.key";
inline constexpr const char* kLinkKey = "link.key";
inline constexpr const char* kDevices = "devices.txt";
inline constexpr const char* kReplacedTokens = "replaced-tokens.txt";  // a rank and a token on each line

inline std::filesystem::path token_file(const std::filesystem::path& folder, std::string_view rank) {
  return (folder / rank).concat(".token");
}

}  // namespace fabric::security
