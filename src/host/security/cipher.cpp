#include "host/security/cipher.h"

#include <openssl/evp.h>

#include <boost/endian/conversion.hpp>
#include <optional>

#include "host/security/openssl.h"

namespace fabric::security {
namespace {

constexpr std::size_t kGcmTagBytes = kCipherBytes - kCipherHead;

// Each thread has one for each direction. A new key costs about as much as a datagram, and comes once a batch
// at most.
class GcmContext {
 public:
  explicit GcmContext(bool encrypts) {
    must(EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, nullptr, nullptr, encrypts ? 1 : 0));
  }

  EVP_CIPHER_CTX* begin(const CipherKey& key, const std::uint8_t* head) {
    std::array<std::uint8_t, 12> nonce{};
    std::memcpy(nonce.data(), head + 1, kCipherHead - 1);
    const bool is_set = key_ && key_->bytes == key.bytes;
    must(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, is_set ? nullptr : key.bytes.data(),
                           nonce.data(), -1));
    key_ = key;
    return context_.get();
  }

 private:
  Owned<EVP_CIPHER_CTX> context_ = own(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  std::optional<CipherKey> key_;
};

}  // namespace

std::uint32_t word_in(Bytes datagram) { return boost::endian::load_big_u32(&datagram[1]); }
std::uint64_t counter_in(Bytes datagram) { return boost::endian::load_big_u40(&datagram[5]); }

void CipherKey::encrypt(std::uint32_t word, std::uint64_t counter, Bytes plain, std::uint8_t* out) const {
  thread_local GcmContext gcm(true);
  out[0] = kEncryptedKind;
  boost::endian::store_big_u32(out + 1, word);
  boost::endian::store_big_u40(out + 5, counter);
  EVP_CIPHER_CTX* context = gcm.begin(*this, out);
  std::uint8_t* const tag = out + kCipherHead + plain.size();
  int size = 0;
  must(EVP_EncryptUpdate(context, out + kCipherHead, &size, plain.data(), static_cast<int>(plain.size())) &&
       EVP_EncryptFinal_ex(context, tag, &size) &&
       EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kGcmTagBytes, tag) == 1);
}

bool CipherKey::decrypt(MutableBytes datagram) const {
  thread_local GcmContext gcm(false);
  EVP_CIPHER_CTX* context = gcm.begin(*this, datagram.data());
  std::uint8_t* const text = &datagram[kCipherHead];
  std::uint8_t* const tag = datagram.last(kGcmTagBytes).data();
  int size = 0;
  return EVP_DecryptUpdate(context, text, &size, text, static_cast<int>(tag - text)) == 1 &&
         EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kGcmTagBytes, tag) == 1 &&
         EVP_DecryptFinal_ex(context, tag, &size) == 1;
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
