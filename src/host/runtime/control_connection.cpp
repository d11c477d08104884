#include "host/runtime/control_connection.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <boost/asio/write.hpp>

#include "base/io/detour.h"
#include "host/runtime/control_frame.h"
#include "host/runtime/timing.h"

namespace fabric::runtime {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr std::size_t kMaxGreetingBytes = 256;
constexpr std::size_t kReadBytes = 16 << 10;
constexpr std::size_t kKeptBytes = 1 << 20;

// A peer whose machine lost power sends no reset. Giving up soon also avoids TCP's long retry intervals.
constexpr int kUnacknowledgedMs = 2'000;

}  // namespace

ControlConnection::ControlConnection(security::Socket socket, Handlers handlers)
    : socket_(std::move(socket)), deadline_(socket_.get_executor()), handlers_(std::move(handlers)) {}

void ControlConnection::accept() {
  limit_time();
  tune();
  socket_.handshake_as_server(std::bind_front(&ControlConnection::begin, shared_from_this()));
}

void ControlConnection::dial(const asio::ip::tcp::endpoint& to, const std::string& greeting) {
  limit_time();
  queue({}, greeting);
  socket_.next_layer().async_connect(to, [self = shared_from_this(), to](error_code error) {
    if (error) return self->close();
    self->tune();
    self->socket_.handshake_as_client(to.address().to_string(),
                                      std::bind_front(&ControlConnection::begin, self));
  });
}

void ControlConnection::limit_time() {
  deadline_.expires_after(timing::kGreetingTime);
  deadline_.async_wait([self = shared_from_this()](error_code) {
    if (!self->trusted_) self->close();
  });
}

void ControlConnection::trust() {
  trusted_ = true;
  deadline_.cancel();
}

void ControlConnection::tune() {
  error_code shows_in_the_read;
  socket_.next_layer().set_option(asio::ip::tcp::no_delay(true), shows_in_the_read);
  setsockopt(socket_.next_layer().native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &kUnacknowledgedMs,
             sizeof kUnacknowledgedMs);
}

void ControlConnection::begin(error_code error) {
  if (error) return close();
  flush();
  read();
}

bool ControlConnection::finds_stall(TrueTime now) {
  if (now - looked_ < kStalledAfter / 4) return stalled_;
  looked_ = now;
  const int socket = socket_.next_layer().native_handle();
  int unacknowledged = 0;
  tcp_info info{};
  socklen_t size = sizeof info;
  if (ioctl(socket, SIOCOUTQ, &unacknowledged) == 0 && unacknowledged > 0)
    getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  awaited_since_ = std::max(awaited_since_, now - info.tcpi_last_ack_recv * 1ms);
  // Where only this direction is cut, the peer's own resends pass for acknowledgements.
  return stalled_ = info.tcpi_retransmits > 0 || now - awaited_since_ > kStalledAfter + info.tcpi_rtt * 1us;
}

bool ControlConnection::queue(TrueTime sent, const std::string& message) {
  if (message.size() > kMaxMessageBytes || queued_.size() >= kMaxQueuedBytes) return false;
  append_frame(queued_, sent, message);
  return true;
}

void ControlConnection::flush() {
  if (closed_ || !writing_.empty() || queued_.empty()) return;
  writing_ = std::exchange(queued_, {});
  asio::async_write(socket_, asio::buffer(writing_),
                    [self = shared_from_this()](error_code error, std::size_t) {
                      self->writing_.clear();
                      error ? self->close() : self->flush();
                    });
}

bool ControlConnection::can_write_more() {
  pollfd socket{socket_.next_layer().native_handle(), POLLOUT, 0};
  return !closed_ && !writing_.empty() && poll(&socket, 1, 0) == 1 && socket.revents == POLLOUT;
}

void ControlConnection::read() {
  if (closed_) return;
  if (input_.size() < filled_ + kReadBytes) input_.resize(2 * filled_ + kReadBytes);
  socket_.async_read_some(asio::buffer(input_) + filled_,
                          [self = shared_from_this()](error_code error, std::size_t size) {
                            if (error) return self->close();
                            self->filled_ += size;
                            self->take_frames();
                            self->read();
                          });
}

void ControlConnection::take_frames() {
  std::string_view rest(input_.data(), filled_);
  while (const std::optional<Frame> frame = first_frame(rest)) {
    if (closed_ || frame->length > (trusted_ ? kMaxMessageBytes : kMaxGreetingBytes)) return close();
    if (!frame->whole()) break;
    handlers_.on_message(*this, frame->sent, std::string(frame->message));
    rest.remove_prefix(frame->size());
  }
  if (rest.size() < filled_) std::memmove(input_.data(), rest.data(), rest.size());
  filled_ = rest.size();
  if (filled_ == 0 && input_.size() > kKeptBytes) std::string().swap(input_);
}

void ControlConnection::close() {
  if (std::exchange(closed_, true)) return;
  error_code already_closed;
  socket_.next_layer().close(already_closed);
  deadline_.cancel();
  handlers_.on_close(*this);
}

}  // namespace fabric::runtime
