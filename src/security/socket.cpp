#include "security/socket.h"

#include <boost/asio/ssl/host_name_verification.hpp>
#include <boost/asio/ssl/stream.hpp>

namespace fabric::security {

namespace ssl = boost::asio::ssl;

struct Socket::Secure : ssl::stream<TcpSocket> {
  using stream::stream;
};

Socket::Socket(TcpSocket tcp, const Tls& tls) : plain_(tcp.get_executor()) {
  if (tls) {
    secure_ = std::make_unique<Secure>(std::move(tcp), *tls);
  } else {
    plain_ = std::move(tcp);
  }
}

Socket::Socket(Socket&&) noexcept = default;
Socket& Socket::operator=(Socket&&) noexcept = default;
Socket::~Socket() = default;

TcpSocket& Socket::next_layer() { return secure_ ? secure_->next_layer() : plain_; }

void Socket::handshake_as_server(const Done& done) {
  if (!secure_) return done({});
  secure_->async_handshake(ssl::stream_base::server, done);
}

void Socket::handshake_as_client(const std::string& host, const Done& done) {
  if (!secure_) return done({});
  secure_->set_verify_callback(ssl::host_name_verification(host));
  secure_->async_handshake(ssl::stream_base::client, done);
}

void Socket::read_secure(boost::asio::mutable_buffer buffer, Transferred done) {
  secure_->async_read_some(buffer, std::move(done));
}

void Socket::write_secure(const std::vector<boost::asio::const_buffer>& buffers, Transferred done) {
  secure_->async_write_some(buffers, std::move(done));
}

}  // namespace fabric::security
