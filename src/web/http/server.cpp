#include "web/http/server.h"

#include <fmt/core.h>

#include <boost/asio/steady_timer.hpp>

#include "web/http/service.h"
#include "web/http/session.h"

namespace fabric::http {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

class Server::Listener : public std::enable_shared_from_this<Listener> {
 public:
  Listener(asio::io_context& context, const ServerOptions& options, web::Handler handler)
      : context_(context),
        service_(std::make_shared<Service>(options, std::move(handler))),
        acceptor_(context),
        pause_(context),
        pulse_(context) {
    try {
      const tcp::endpoint endpoint(asio::ip::make_address(options.address), options.port);
      acceptor_ = tcp::acceptor(context, endpoint);
      port_ = acceptor_.local_endpoint().port();
    } catch (const boost::system::system_error& error) {
      throw ListenError(fmt::format("{} cannot listen on {} port {}: {}", options.name, options.address,
                                    options.port, error.code().message()));
    }
  }

  std::uint16_t port() const { return port_; }

  void accept() {
    const std::lock_guard lock(mutex_);
    if (!acceptor_.is_open()) return;
    acceptor_.async_accept(asio::make_strand(context_),
                           [self = shared_from_this()](error_code error, TcpSocket socket) {
                             if (error) return self->accept_later();
                             serve(self->service_, std::move(socket));
                             self->accept();
                           });
  }

  void beat() {
    const std::lock_guard lock(mutex_);
    if (!acceptor_.is_open()) return;
    service_->hold_ups().beat(HoldUps::Clock::now());
    pulse_.expires_after(HoldUps::kBeat);
    pulse_.async_wait([self = shared_from_this()](error_code) { self->beat(); });
  }

  // The port is free as soon as this returns, whether or not the context still runs.
  void stop() {
    {
      const std::lock_guard lock(mutex_);
      error_code ignored;
      acceptor_.close(ignored);
      pause_.cancel();
      pulse_.cancel();
    }
    service_->stop();
  }

 private:
  // Out of file descriptors, accepting again at once would spin.
  void accept_later() {
    const std::lock_guard lock(mutex_);
    if (!acceptor_.is_open()) return;
    pause_.expires_after(std::chrono::milliseconds(50));
    pause_.async_wait([self = shared_from_this()](error_code) { self->accept(); });
  }

  asio::io_context& context_;
  const std::shared_ptr<Service> service_;
  std::mutex mutex_;
  tcp::acceptor acceptor_;
  asio::steady_timer pause_;
  asio::steady_timer pulse_;
  std::uint16_t port_ = 0;
};

Server::Server(asio::io_context& context, const ServerOptions& options, web::Handler handler)
    : listener_(std::make_shared<Listener>(context, options, std::move(handler))) {
  listener_->accept();
  listener_->beat();
}

Server::~Server() { listener_->stop(); }

std::uint16_t Server::port() const { return listener_->port(); }

}  // namespace fabric::http
