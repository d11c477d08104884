// One connection that carries framed control messages. Calls are for its socket's thread, or for one that it
// waits for.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <string>
#include <utility>

#include "base/time/instant.h"
#include "host/security/socket.h"

namespace fabric::runtime {

class ControlConnection : public std::enable_shared_from_this<ControlConnection> {
 public:
  static constexpr std::size_t kMaxMessageBytes = 64 << 20;
  static constexpr std::size_t kMaxQueuedBytes = 16 << 20;

  struct Handlers {
    std::function<void(ControlConnection&, TrueTime sent, std::string message)> on_message;
    std::function<void(ControlConnection&)> on_close;  // called once
  };

  ControlConnection(security::Socket socket, Handlers handlers);

  // Until `trust` is called, messages must be short and the connection lasts only briefly.
  void accept();
  void dial(const boost::asio::ip::tcp::endpoint& to, const std::string& greeting);
  void trust();
  bool is_still_trusted() { return socket_.is_still_trusted(); }
  ssl_st* session() { return socket_.session(); }

  // Ask before each message. It is the peer's kernel that acknowledges, so a busy peer is no stall.
  bool finds_stall(TrueTime now);
  bool had_stalled() const { return stalled_; }

  // False if the message is too long or the peer too far behind. Nothing leaves before `flush`.
  bool queue(TrueTime sent, const std::string& message);
  void flush();
  bool is_idle() const { return queued_.empty() && writing_.empty(); }  // any other flushes itself
  bool can_write_more();  // something flushed has not left, though the socket has room

  void close();

 private:
  void limit_time();
  void tune();

  void begin(boost::system::error_code error);
  void read();
  void take_frames();

  security::Socket socket_;
  boost::asio::steady_timer deadline_;
  Handlers handlers_;
  bool trusted_ = false;
  bool closed_ = false;
  bool stalled_ = false;
  TrueTime looked_;
  TrueTime awaited_since_;  // an acknowledgement
  std::string input_;
  std::size_t filled_ = 0;
  std::string queued_;
  std::string writing_;
};

}  // namespace fabric::runtime
