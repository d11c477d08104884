#include "host/security/tls.h"

#include <atomic>
#include <boost/asio/ssl/context.hpp>
#include <optional>

#include "host/security/credentials.h"
#include "host/security/pem.h"
#include "host/security/watched.h"

namespace fabric::security {
namespace {

namespace ssl = boost::asio::ssl;

struct Authorities {
  Chain certificates;
  std::uint64_t version = 0;
};

// It lives as long as OpenSSL's context, which each connection holds.
struct Files {
  std::optional<Watched<KeyPair>> identity;
  std::optional<Watched<Authorities>> authorities;
};

int files_slot() {
  static const int slot = SSL_CTX_get_ex_new_index(
      0, nullptr, nullptr, nullptr,
      [](void*, void* files, CRYPTO_EX_DATA*, int, long, void*) { delete static_cast<Files*>(files); });
  return slot;
}

Files& files_of(const SSL_CTX* context) {
  return *static_cast<Files*>(SSL_CTX_get_ex_data(context, files_slot()));
}

Tls from_version(int oldest) {
  Tls tls = std::make_shared<ssl::context>(ssl::context::tls);
  SSL_CTX_set_min_proto_version(tls->native_handle(), oldest);
  SSL_CTX_set_num_tickets(tls->native_handle(), 0);  // nothing resumes, and an idle connection stays silent
  must(SSL_CTX_set_ex_data(tls->native_handle(), files_slot(), new Files));
  return tls;
}

int show_certificate(SSL* connection, void* /*unused*/) {
  const auto pair = files_of(SSL_get_SSL_CTX(connection)).identity->get();
  const std::unique_ptr<STACK_OF(X509), void (*)(STACK_OF(X509)*)> issuers(
      sk_X509_dup(pair->chain.get()), [](STACK_OF(X509) * all) { sk_X509_free(all); });
  X509* own_certificate = sk_X509_shift(issuers.get());
  return SSL_use_cert_and_key(connection, own_certificate, pair->key.get(), issuers.get(), 1);
}

void identify(ssl::context& tls, const Credentials& credentials) {
  const std::vector files{credentials.certificate_file(), credentials.key_file()};
  files_of(tls.native_handle()).identity.emplace(files, [files] {
    return read_key_pair(files[0], files[1]);
  });
  SSL_CTX_set_cert_cb(tls.native_handle(), show_certificate, nullptr);
}

int verify(X509_STORE_CTX* check, void* files) {
  const auto authorities = static_cast<Files*>(files)->authorities->get();
  X509_STORE_CTX_set0_trusted_stack(check, authorities->certificates.get());
  return X509_verify_cert(check) == 1 ? 1 : 0;
}

void demand_certificate(ssl::context& tls, const std::filesystem::path& authority_file) {
  tls.set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
  if (authority_file.empty()) return tls.set_default_verify_paths();
  Files& files = files_of(tls.native_handle());
  files.authorities.emplace(std::vector{authority_file}, [authority_file] {
    static std::atomic<std::uint64_t> versions;
    return Authorities{read_certificates(authority_file), ++versions};
  });
  SSL_CTX_set_cert_verify_callback(tls.native_handle(), verify, &files);
}

void accept_any_date(ssl::context& tls) {
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(tls.native_handle()), X509_V_FLAG_NO_CHECK_TIME);
}

}  // namespace

Tls control_tls(const Credentials& credentials) {
  Tls tls = from_version(TLS1_3_VERSION);
  identify(*tls, credentials);
  demand_certificate(*tls, credentials.authority_file());
  accept_any_date(*tls);
  return tls;
}

Tls web_server_tls(const Credentials& credentials) {
  Tls tls = from_version(TLS1_2_VERSION);
  identify(*tls, credentials);
  return tls;
}

Tls web_client_tls(const std::filesystem::path& authority_file, bool ignore_dates) {
  Tls tls = from_version(TLS1_2_VERSION);
  demand_certificate(*tls, authority_file);
  if (ignore_dates) accept_any_date(*tls);
  return tls;
}

std::uint64_t trust_version(const Tls& tls) {
  return files_of(tls->native_handle()).authorities->get()->version;
}

// The handshake checked the signatures, so it is enough that the chain's root is still in the file.
bool is_still_trusted(SSL* connection) {
  const STACK_OF(X509)* chain = SSL_get0_verified_chain(connection);
  if (chain == nullptr) return false;
  const X509* root = sk_X509_value(chain, sk_X509_num(chain) - 1);
  const auto trusted = files_of(SSL_get_SSL_CTX(connection)).authorities->get();
  for (int at = 0; at < sk_X509_num(trusted->certificates.get()); ++at) {
    if (X509_cmp(root, sk_X509_value(trusted->certificates.get(), at)) == 0) return true;
  }
  return false;
}

std::chrono::seconds life_left(const Tls& tls) {
  const auto pair = files_of(tls->native_handle()).identity->get();
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, nullptr, X509_get0_notAfter(pair->certificate()));
  return std::chrono::days(days) + std::chrono::seconds(seconds);
}

}  // namespace fabric::security
