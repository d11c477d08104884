#include "host/security/handshake.h"

#include <boost/asio/ssl/context.hpp>

#include "host/security/openssl.h"

namespace fabric::security {

Handshake::Handshake(const Tls& tls, const std::optional<std::string>& server_address)
    : session_(own(SSL_new(tls->native_handle()), SSL_free)) {
  SSL_set0_rbio(session(), must(BIO_new(BIO_s_mem())));
  SSL_set0_wbio(session(), must(BIO_new(BIO_s_mem())));
  if (!server_address) {
    SSL_set_accept_state(session());
    return;
  }
  SSL_set_connect_state(session());
  must(SSL_set1_host(session(), server_address->c_str()));
}

std::string Handshake::step(std::string_view received) {
  if (state_ != State::under_way) return {};
  if (!received.empty())
    BIO_write(SSL_get_rbio(session()), received.data(), static_cast<int>(received.size()));
  ERR_clear_error();
  if (const int result = SSL_do_handshake(session()); result == 1) {
    state_ = State::done;
  } else if (SSL_get_error(session(), result) != SSL_ERROR_WANT_READ) {
    state_ = State::failed;
    ERR_clear_error();
  }
  BIO* out = SSL_get_wbio(session());
  std::string reply(BIO_ctrl_pending(out), '\0');
  if (!reply.empty()) BIO_read(out, reply.data(), static_cast<int>(reply.size()));
  return reply;
}

}  // namespace fabric::security
