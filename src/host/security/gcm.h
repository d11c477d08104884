// AES-128-GCM, by either of two libraries. They give the same bytes, so a link's ends need not have the same.
#pragma once

#include <array>
#include <memory>

#include "base/io/bytes.h"

namespace fabric::security {

// For one thread, and one direction. A change of key costs about as much as a datagram.
class Gcm {
 public:
  using Key = std::array<std::uint8_t, 16>;
  using Nonce = std::array<std::uint8_t, 12>;
  static constexpr std::size_t kTagBytes = 16;

  virtual ~Gcm() = default;

  virtual void set_key(const Key& key) = 0;
  virtual void encrypt(const Nonce& nonce, Bytes plain, std::uint8_t* out) = 0;  // and the tag after it
  virtual bool decrypt(const Nonce& nonce, MutableBytes text, const std::uint8_t* tag) = 0;
};

std::unique_ptr<Gcm> openssl_gcm(bool encrypts);

// Intel's multi-buffer library, which has the wide AES instructions that OpenSSL 3.0 lacks: see
// journal/venues.md. Null on a processor that it does not serve.
std::unique_ptr<Gcm> wide_gcm();

}  // namespace fabric::security
