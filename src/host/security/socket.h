// A TCP connection, with or without TLS, as one Asio stream. Use it on its own strand.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/strand.hpp>
#include <functional>
#include <memory>
#include <utility>

#include "host/security/tls.h"

namespace fabric::security {

using Strand = boost::asio::strand<boost::asio::io_context::executor_type>;
using TcpSocket = boost::asio::basic_stream_socket<boost::asio::ip::tcp, Strand>;

class Socket {
 public:
  using executor_type = Strand;
  using Done = std::function<void(boost::system::error_code)>;
  using Runner = std::function<void(std::function<void()>)>;

  Socket(TcpSocket tcp, const Tls& tls);
  Socket(Socket&&) noexcept;
  Socket& operator=(Socket&&) noexcept;
  ~Socket();

  TcpSocket& next_layer();
  Strand get_executor() { return plain_.get_executor(); }

  // For a socket that was made without it, before anything is read or written.
  void start_tls(const Tls& tls);

  // One of these comes before any reading or writing. Without TLS, `done` is called at once. If `elsewhere`
  // is given, it runs each step and then `done`, and nobody else may use the socket meanwhile.
  void handshake_as_server(const Done& done, const Runner& elsewhere = {});
  void handshake_as_client(const std::string& host, const Done& done);

  // After a handshake: false once the authority of the peer's certificate has been revoked.
  bool is_still_trusted();
  ssl_st* session();  // null without TLS

  // Whether TLS has taken bytes from the kernel that have yet to be read.
  bool holds_input();

  // Tells the peer that nothing more will come, so that it can tell an end from a cut. With TLS, `done` waits
  // for the peer to do likewise.
  void finish_sending(const Done& done);

  template <class Buffers, class Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    if (!secure_) return plain_.async_read_some(buffers, std::forward<Handler>(handler));
    read_secure(first_of<boost::asio::mutable_buffer>(buffers), erase(std::forward<Handler>(handler)));
  }

  template <class Buffers, class Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (!secure_) return plain_.async_write_some(buffers, std::forward<Handler>(handler));
    write_secure(buffer_list(buffers), erase(std::forward<Handler>(handler)));
  }

 private:
  struct Secure;
  using Transferred = std::function<void(boost::system::error_code, std::size_t)>;

  template <class Buffers>
  static std::vector<boost::asio::const_buffer> buffer_list(const Buffers& buffers) {
    return {boost::asio::buffer_sequence_begin(buffers), boost::asio::buffer_sequence_end(buffers)};
  }

  template <class Buffer, class Buffers>
  static Buffer first_of(const Buffers& buffers) {
    const auto end = boost::asio::buffer_sequence_end(buffers);
    for (auto at = boost::asio::buffer_sequence_begin(buffers); at != end; ++at) {
      if (Buffer(*at).size() != 0) return *at;
    }
    return {};
  }

  // With the handler's type erased, TLS is compiled once and not for every caller.
  template <class Handler>
  static Transferred erase(Handler&& handler) {
    return [held = std::make_shared<std::decay_t<Handler>>(std::forward<Handler>(handler))](
               boost::system::error_code error, std::size_t size) { std::move (*held)(error, size); };
  }

  void read_secure(boost::asio::mutable_buffer buffer, Transferred done);
  void write_secure(const std::vector<boost::asio::const_buffer>& buffers, Transferred done);

  TcpSocket plain_;  // closed if there is TLS
  std::unique_ptr<Secure> secure_;
};

}  // namespace fabric::security
