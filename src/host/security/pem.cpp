#include "host/security/pem.h"

#include <fmt/format.h>
#include <openssl/pem.h>

namespace fabric::security {
namespace {

[[noreturn]] void refuse(const std::filesystem::path& file, std::string_view cause) {
  ERR_clear_error();
  throw std::runtime_error(fmt::format("cannot use {}: {}", file.string(), cause));
}

Owned<BIO> open_pem(const std::filesystem::path& file) {
  BIO* text = BIO_new_file(file.c_str(), "r");
  if (text == nullptr) refuse(file, std::generic_category().message(errno));
  return own(text, BIO_free_all);
}

}  // namespace

Chain read_certificates(const std::filesystem::path& file) {
  const Owned<BIO> text = open_pem(file);
  Chain chain = own(
      sk_X509_new_null(), +[](STACK_OF(X509) * all) { sk_X509_pop_free(all, X509_free); });
  while (X509* next = PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr))
    must(sk_X509_push(chain.get(), next));
  if (ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) refuse(file, "a certificate is damaged");
  if (sk_X509_num(chain.get()) == 0) refuse(file, "it holds no certificate");
  ERR_clear_error();
  return chain;
}

KeyPair read_key_pair(const std::filesystem::path& certificate, const std::filesystem::path& key) {
  Chain chain = read_certificates(certificate);
  char no_password[] = "";
  EVP_PKEY* read = PEM_read_bio_PrivateKey(open_pem(key).get(), nullptr, nullptr, no_password);
  if (read == nullptr) refuse(key, "it holds no key");
  KeyPair pair{std::move(chain), own(read, EVP_PKEY_free)};
  if (X509_check_private_key(pair.certificate(), read) != 1)
    refuse(key, "it is not the key of " + certificate.string());
  return pair;
}

}  // namespace fabric::security
