#pragma once

#include <cstdint>
#include <string_view>

namespace fabric {

// The first 64 bits of SHA-256. Digests are stored, so this must never change.
std::uint64_t digest(std::string_view bytes);

}  // namespace fabric
