#include "host/security/socket.h"

#include <boost/asio/bind_executor.hpp>
#include <boost/asio/ssl/host_name_verification.hpp>
#include <boost/asio/ssl/stream.hpp>

namespace fabric::security {

namespace ssl = boost::asio::ssl;

namespace {

// A runner as an Asio executor.
struct RunnerExecutor {
  template <class Step>
  void execute(Step step) const {
    (*run)([held = std::make_shared<Step>(std::move(step))] { (*held)(); });
  }

  bool operator==(const RunnerExecutor&) const noexcept = default;

  std::shared_ptr<const Socket::Runner> run;
};

}  // namespace

struct Socket::Secure : ssl::stream<TcpSocket> {
  using stream::stream;
};

Socket::Socket(TcpSocket tcp, const Tls& tls) : plain_(std::move(tcp)) { start_tls(tls); }

void Socket::start_tls(const Tls& tls) {
  if (!tls) return;
  secure_ = std::make_unique<Secure>(std::exchange(plain_, TcpSocket(plain_.get_executor())), *tls);
}

Socket::Socket(Socket&&) noexcept = default;
Socket& Socket::operator=(Socket&&) noexcept = default;
Socket::~Socket() = default;

TcpSocket& Socket::next_layer() { return secure_ ? secure_->next_layer() : plain_; }

void Socket::handshake_as_server(const Done& done, const Runner& elsewhere) {
  if (!secure_) return done({});
  if (!elsewhere) return secure_->async_handshake(ssl::stream_base::server, done);
  secure_->async_handshake(
      ssl::stream_base::server,
      boost::asio::bind_executor(RunnerExecutor{std::make_shared<const Runner>(elsewhere)}, done));
}

void Socket::handshake_as_client(const std::string& host, const Done& done) {
  if (!secure_) return done({});
  boost::system::error_code is_name;
  boost::asio::ip::make_address(host, is_name);
  if (is_name) SSL_set_tlsext_host_name(secure_->native_handle(), host.c_str());
  secure_->set_verify_callback(ssl::host_name_verification(host));
  secure_->async_handshake(ssl::stream_base::client, done);
}

bool Socket::holds_input() {
  if (!secure_) return false;
  SSL* tls = secure_->native_handle();
  return SSL_has_pending(tls) != 0 || BIO_ctrl_pending(SSL_get_rbio(tls)) > 0;
}

bool Socket::is_still_trusted() { return !secure_ || security::is_still_trusted(secure_->native_handle()); }

ssl_st* Socket::session() { return secure_ ? secure_->native_handle() : nullptr; }

void Socket::finish_sending(const Done& done) {
  if (secure_) return secure_->async_shutdown(done);
  boost::system::error_code error;
  plain_.shutdown(TcpSocket::shutdown_send, error);
  done(error);
}

void Socket::read_secure(boost::asio::mutable_buffer buffer, Transferred done) {
  secure_->async_read_some(buffer, std::move(done));
}

void Socket::write_secure(const std::vector<boost::asio::const_buffer>& buffers, Transferred done) {
  secure_->async_write_some(buffers, std::move(done));
}

}  // namespace fabric::security
