// Secrets that follow from others, so that they need not be stored or sent.
#pragma once

#include <string>
#include <string_view>

#include "base/io/bytes.h"

namespace fabric::security {

inline constexpr std::size_t kSecretBytes = 32;

// HMAC-SHA256. No two uses of one secret may share a `purpose`.
std::string derive(std::string_view secret, std::string_view purpose);

std::string random_secret();
std::uint64_t random_number();

inline Bytes as_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}
inline std::string_view as_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace fabric::security
