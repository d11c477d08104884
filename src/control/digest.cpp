#include "control/digest.h"

#include <openssl/sha.h>

#include <array>
#include <boost/endian/conversion.hpp>

namespace fabric {

std::uint64_t digest(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> sum{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), sum.data());
  return boost::endian::load_big_u64(sum.data());
}

}  // namespace fabric
