#include "host/security/gcm.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace fabric::security {
namespace {

TEST(Gcm, BothLibrariesGiveTheSameBytesAndRefuseTheSameChanges) {
  const std::unique_ptr<Gcm> wide = wide_gcm();
  if (!wide) GTEST_SKIP() << "this processor has only OpenSSL's";
  const std::unique_ptr<Gcm> encrypter = openssl_gcm(true);
  const std::unique_ptr<Gcm> decrypter = openssl_gcm(false);
  std::mt19937 random(1);
  Gcm::Key key;
  Gcm::Nonce nonce;
  for (std::size_t size = 1; size < 9000; size += size < 1500 ? 1 : 97) {
    std::vector<std::uint8_t> plain(size);
    for (const MutableBytes each : {MutableBytes(plain), MutableBytes(key), MutableBytes(nonce)})
      std::ranges::generate(each, std::ref(random));
    for (Gcm* each : {wide.get(), encrypter.get(), decrypter.get()}) each->set_key(key);
    std::vector<std::uint8_t> one(size + Gcm::kTagBytes), other(one.size());
    wide->encrypt(nonce, plain, one.data());
    encrypter->encrypt(nonce, plain, other.data());
    ASSERT_EQ(one, other) << size;
    for (Gcm* each : {wide.get(), decrypter.get()}) {
      other = one;
      other[random() % other.size()] ^= 1;
      ASSERT_FALSE(each->decrypt(nonce, {other.data(), size}, &other[size]));
      other = one;
      ASSERT_TRUE(each->decrypt(nonce, {other.data(), size}, &other[size]));
      ASSERT_TRUE(std::equal(plain.begin(), plain.end(), other.begin()));
    }
  }
}

}  // namespace
}  // namespace fabric::security
