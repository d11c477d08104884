#include "host/security/gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#ifdef __x86_64__
#define NO_COMPAT_IMB_API_053  // its old names have no prefix
#include <intel-ipsec-mb.h>
#endif

#include "host/security/openssl.h"

namespace fabric::security {
namespace {

class OpenSslGcm final : public Gcm {
 public:
  explicit OpenSslGcm(bool encrypts) {
    must(EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, nullptr, nullptr, encrypts ? 1 : 0));
  }

  void set_key(const Key& key) override { must(set(key.data(), nullptr)); }

  void encrypt(const Nonce& nonce, Bytes plain, std::uint8_t* out) override {
    must(run(nonce, plain, out) && finish() &&
         EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, out + plain.size()) == 1);
  }

  bool decrypt(const Nonce& nonce, MutableBytes text, const std::uint8_t* tag) override {
    return run(nonce, text, text.data()) &&
           EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes,
                               const_cast<std::uint8_t*>(tag)) == 1 &&
           finish();
  }

 private:
  bool set(const std::uint8_t* key, const std::uint8_t* nonce) {
    return EVP_CipherInit_ex(context_.get(), nullptr, nullptr, key, nonce, -1) == 1;
  }

  bool run(const Nonce& nonce, Bytes in, std::uint8_t* out) {
    int size = 0;
    return set(nullptr, nonce.data()) &&
           EVP_CipherUpdate(context_.get(), out, &size, in.data(), static_cast<int>(in.size())) == 1;
  }

  bool finish() {
    std::uint8_t nothing = 0;
    int size = 0;
    return EVP_CipherFinal_ex(context_.get(), &nothing, &size) == 1;
  }

  Owned<EVP_CIPHER_CTX> context_ = own(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
};

#ifdef __x86_64__
// Only its table of functions is used, so all threads share one.
IMB_MGR* wide_functions() {
  static IMB_MGR* const functions = []() -> IMB_MGR* {
    IMB_MGR* made = alloc_mb_mgr(0);
    IMB_ARCH found = IMB_ARCH_NONE;
    if (made != nullptr) init_mb_mgr_auto(made, &found);
    if (found >= IMB_ARCH_AVX2) return made;
    free_mb_mgr(made);
    return nullptr;
  }();
  return functions;
}

class WideGcm final : public Gcm {
 public:
  void set_key(const Key& key) override { functions_->gcm128_pre(key.data(), &key_); }

  void encrypt(const Nonce& nonce, Bytes plain, std::uint8_t* out) override {
    functions_->gcm128_enc(&key_, &context_, out, plain.data(), plain.size(), nonce.data(), nullptr, 0,
                           out + plain.size(), kTagBytes);
  }

  bool decrypt(const Nonce& nonce, MutableBytes text, const std::uint8_t* tag) override {
    std::array<std::uint8_t, kTagBytes> right{};
    functions_->gcm128_dec(&key_, &context_, text.data(), text.data(), text.size(), nonce.data(), nullptr, 0,
                           right.data(), kTagBytes);
    return CRYPTO_memcmp(right.data(), tag, kTagBytes) == 0;
  }

 private:
  alignas(kCacheLine) gcm_key_data key_{};
  gcm_context_data context_{};
  IMB_MGR* functions_ = wide_functions();
};
#endif

}  // namespace

std::unique_ptr<Gcm> openssl_gcm(bool encrypts) { return std::make_unique<OpenSslGcm>(encrypts); }

std::unique_ptr<Gcm> wide_gcm() {
#ifdef __x86_64__
  if (wide_functions() != nullptr) return std::make_unique<WideGcm>();
#endif
  return nullptr;
}

}  // namespace fabric::security
