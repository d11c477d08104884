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
// A token that begins so has a predecessor that is still good. The list that goes with it has the line
// "current TOKEN", so a folder that has only one of the two is seen to be half copied.
inline constexpr const char* kOverlapMark = "next-";
inline constexpr const char* kCurrent = "current";

inline std::filesystem::path token_file(const std::filesystem::path& folder, std::string_view rank) {
  return (folder / rank).concat(".token");
}

}  // namespace fabric::security
