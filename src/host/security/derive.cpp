#include "host/security/derive.h"

#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <boost/endian/conversion.hpp>

#include "host/security/openssl.h"

namespace fabric::security {

std::string derive(std::string_view secret, std::string_view purpose) {
  std::string derived(kSecretBytes, '\0');
  must(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), as_bytes(purpose).data(),
            purpose.size(), reinterpret_cast<unsigned char*>(derived.data()), nullptr));
  return derived;
}

std::string random_secret() {
  std::string secret(kSecretBytes, '\0');
  must(RAND_bytes(reinterpret_cast<unsigned char*>(secret.data()), kSecretBytes) == 1);
  return secret;
}

std::uint64_t random_number() { return boost::endian::load_big_u64(as_bytes(random_secret()).data()); }

}  // namespace fabric::security
