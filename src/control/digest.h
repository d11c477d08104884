#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace fabric {

inline constexpr std::size_t kSha256Bytes = 32;
std::array<unsigned char, kSha256Bytes> sha256(std::string_view bytes);

// The first 64 bits of SHA-256. Digests are stored, so this must never change.
std::uint64_t digest(std::string_view bytes);

}  // namespace fabric
