#include "host/security/dtls_handshake.h"

#include <openssl/ssl.h>

#include "host/security/openssl.h"

namespace fabric::security {
namespace {

constexpr long kFlightBytes = 1200;
constexpr std::string_view kExportLabel = "EXPERIMENTAL fabric link";

unsigned copy_secret(SSL* ssl, unsigned char* out, unsigned room) {
  const auto& secret = *static_cast<const std::string*>(SSL_get_app_data(ssl));
  return secret.size() <= room ? secret.copy(reinterpret_cast<char*>(out), room) : 0;
}

SSL_CTX* dtls_context() {
  static const Owned<SSL_CTX> context = [] {
    Owned<SSL_CTX> made = own(SSL_CTX_new(DTLS_method()), SSL_CTX_free);
    must(SSL_CTX_set_min_proto_version(made.get(), DTLS1_2_VERSION) &&
         SSL_CTX_set_cipher_list(made.get(), "ECDHE-PSK-CHACHA20-POLY1305") &&
         SSL_CTX_set1_groups_list(made.get(), "X25519"));
    SSL_CTX_set_options(made.get(), SSL_OP_NO_QUERY_MTU | SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
    SSL_CTX_set_session_cache_mode(made.get(), SSL_SESS_CACHE_OFF);
    SSL_CTX_set_psk_server_callback(made.get(), [](SSL* ssl, const char*, unsigned char* out, unsigned room) {
      return copy_secret(ssl, out, room);
    });
    SSL_CTX_set_psk_client_callback(
        made.get(), [](SSL* ssl, const char*, char* identity, unsigned, unsigned char* out, unsigned room) {
          *identity = '\0';  // the datagram around the flight says whose it is
          return copy_secret(ssl, out, room);
        });
    return made;
  }();
  return context.get();
}

}  // namespace

DtlsHandshake::DtlsHandshake(bool calls, std::string secret)
    : calls_(calls), secret_(std::move(secret)), ssl_(own(SSL_new(dtls_context()), SSL_free)) {
  SSL_set_app_data(ssl_.get(), &secret_);
  SSL_set_bio(ssl_.get(), must(BIO_new(BIO_s_mem())), must(BIO_new(BIO_s_mem())));
  SSL_set_mtu(ssl_.get(), kFlightBytes);
  // OpenSSL's own repeats would follow the host's date, which steps, and which no test could drive.
  DTLS_set_timer_cb(ssl_.get(), [](SSL*, unsigned) { return 2'000'000'000U; });
  calls ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
}

std::string DtlsHandshake::step(Bytes flight) {
  if (!flight.empty()) BIO_write(SSL_get_rbio(ssl_.get()), flight.data(), static_cast<int>(flight.size()));
  const bool failed = SSL_get_error(ssl_.get(), SSL_do_handshake(ssl_.get())) == SSL_ERROR_SSL;
  ERR_clear_error();
  std::string next(BIO_ctrl_pending(SSL_get_wbio(ssl_.get())), '\0');
  if (!next.empty()) BIO_read(SSL_get_wbio(ssl_.get()), next.data(), static_cast<int>(next.size()));
  return failed ? "" : next;
}

std::optional<DtlsHandshake::Keys> DtlsHandshake::keys() const {
  if (SSL_is_init_finished(ssl_.get()) != 1) return std::nullopt;
  const auto exported = [&](bool of_caller) {
    CipherKey key;
    const unsigned char side = of_caller ? 0 : 1;
    must(SSL_export_keying_material(ssl_.get(), key.bytes.data(), key.bytes.size(), kExportLabel.data(),
                                    kExportLabel.size(), &side, 1, 1) == 1);
    return key;
  };
  return Keys{exported(calls_), exported(!calls_)};
}

}  // namespace fabric::security
