// The names in a folder of credentials. Private to this folder.
#pragma once

#include <fmt/format.h>
#include <openssl/sha.h>

#include <array>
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
// A token that begins so has a predecessor that is still good. The list has the line "current TOKEN" for each
// token that it goes with, so a folder that has only the new token is seen to be half copied.
inline constexpr const char* kOverlapMark = "next-";
inline constexpr const char* kCurrent = "current";

// How the successor of a token begins. That picks it out of an older list.
inline std::string overlap_mark(std::string_view predecessor) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(predecessor.data()), predecessor.size(), digest.data());
  return fmt::format("{}{:02x}-", kOverlapMark, fmt::join(digest.begin(), digest.begin() + 4, ""));
}

inline std::filesystem::path token_file(const std::filesystem::path& folder, std::string_view rank) {
  return (folder / rank).concat(".token");
}

}  // namespace fabric::security
