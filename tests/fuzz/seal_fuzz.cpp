// Nothing that was not sealed with the key gets in.
#include <cassert>

#include "host/security/seal.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using fabric::security::Seal;
  static Seal seal("key", 0, 0, 1);
  assert(seal.open(size % Seal::kChannels, {data, size}) == Seal::Verdict::forged);
  return 0;
}
