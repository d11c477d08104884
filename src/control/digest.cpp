#include "control/digest.h"

// The newer calls load all of OpenSSL's providers, which takes 2 MiB in every process that has no other use
// for them.
#define OPENSSL_API_COMPAT 10101
#include <openssl/sha.h>

#include <array>
#include <boost/endian/conversion.hpp>

namespace fabric {

std::array<unsigned char, kSha256Bytes> sha256(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> sum{};
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, bytes.data(), bytes.size());
  SHA256_Final(sum.data(), &context);
  return sum;
}

std::uint64_t digest(std::string_view bytes) { return boost::endian::load_big_u64(sha256(bytes).data()); }

}  // namespace fabric
