#include "host/security/cipher.h"

#include <boost/endian/conversion.hpp>
#include <optional>

#include "host/security/gcm.h"

namespace fabric::security {
namespace {

static_assert(kCipherBytes == kCipherHead + Gcm::kTagBytes);

// Each thread has one for each direction. The key changes once a batch at most.
class KeyedGcm {
 public:
  explicit KeyedGcm(bool encrypts) {
    if (!gcm_) gcm_ = openssl_gcm(encrypts);
  }

  Gcm& with(const CipherKey& key) {
    if (key_ != key.bytes) gcm_->set_key(key_.emplace(key.bytes));
    return *gcm_;
  }

 private:
  std::unique_ptr<Gcm> gcm_ = wide_gcm();
  std::optional<Gcm::Key> key_;
};

Gcm::Nonce nonce_in(const std::uint8_t* head) {
  Gcm::Nonce nonce{};
  std::memcpy(nonce.data(), head + 1, kCipherHead - 1);
  return nonce;
}

}  // namespace

std::uint32_t word_in(Bytes datagram) { return boost::endian::load_big_u32(&datagram[1]); }
std::uint64_t counter_in(Bytes datagram) { return boost::endian::load_big_u40(&datagram[5]); }

void CipherKey::encrypt(std::uint32_t word, std::uint64_t counter, Bytes plain, std::uint8_t* out) const {
  thread_local KeyedGcm gcm(true);
  out[0] = kEncryptedKind;
  boost::endian::store_big_u32(out + 1, word);
  boost::endian::store_big_u40(out + 5, counter);
  gcm.with(*this).encrypt(nonce_in(out), plain, out + kCipherHead);
}

bool CipherKey::decrypt(MutableBytes datagram) const {
  thread_local KeyedGcm gcm(false);
  return gcm.with(*this).decrypt(nonce_in(datagram.data()),
                                 datagram.subspan(kCipherHead, datagram.size() - kCipherBytes),
                                 datagram.last(Gcm::kTagBytes).data());
}

bool ReplayWindow::admit(std::uint64_t counter) {
  if (counter >= next_) {
    if (counter - next_ >= kLength) {
      seen_.reset();
    } else {
      for (std::uint64_t skipped = next_; skipped < counter; ++skipped) seen_[skipped % kLength] = false;
    }
    next_ = counter + 1;
  } else if (next_ - counter > kLength || seen_[counter % kLength]) {
    return false;
  }
  seen_[counter % kLength] = true;
  return true;
}

}  // namespace fabric::security
