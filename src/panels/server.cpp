#include "panels/server.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ip/udp.hpp>
#include <boost/asio/post.hpp>
#include <list>

#include "host/runtime/priority.h"
#include "host/runtime/worker.h"
#include "panels/connection.h"
#include "panels/swp08.h"
#include "panels/tally_input.h"
#include "panels/tally_screen.h"
#include "panels/videohub.h"
#include "plant/networks.h"

namespace fabric::panels {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using asio::ip::udp;
using boost::system::error_code;

constexpr std::size_t kMostClients = 512;

enum class Protocol : std::uint8_t { swp08, videohub, tsl };

// As the kernel timed the handshake.
Nanos round_trip_of(tcp::socket& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_rtt * 1us;
}

}  // namespace

class Server::Sockets {
 public:
  Sockets(routing::Service service, const std::string& address, const runtime::PanelPorts& ports)
      : service_(std::move(service)) {
    listen(Protocol::swp08, address, ports.swp08);
    listen(Protocol::videohub, address, ports.videohub);
    listen(Protocol::tsl, address, ports.tally);
    tally_out_.non_blocking(true);
    tally_out_.set_option(asio::socket_base::broadcast(true));
    asio::post(worker_.context(), [] {
      runtime::run_in_turn();  // a client that floods it must not take the CPU from the registry
      runtime::run_promptly();
    });
    asio::post(worker_.context(), [this] { look_at_sockets(); });
    await_news(0);
  }
  ~Sockets() { worker_.stop(); }

  const Counts& counts() const { return counts_; }

 private:
  struct Listener {
    Protocol protocol;
    tcp::acceptor acceptor;
    asio::steady_timer pause{acceptor.get_executor()};
    Time empty_at = Time::clock::now();  // when its queue was last seen to be
  };
  struct Client {
    Protocol protocol;
    std::uint32_t address;
    std::shared_ptr<Connection> connection;
  };

  void listen(Protocol protocol, const std::string& address, std::optional<std::uint16_t> port) try {
    if (!port) return;
    const asio::ip::address own = asio::ip::make_address_v4(address);
    listeners_.push_back({protocol, tcp::acceptor(worker_.context(), {own, *port})});
    if (protocol == Protocol::tsl) tally_in_ = udp::socket(worker_.context(), {own, *port});
  } catch (const boost::system::system_error& error) {
    throw std::system_error(
        error.code(), fmt::format("cannot listen for panels or tally on {}:{}", address, port.value_or(0)));
  }

  void look_at_sockets() {
    for (Listener& listener : listeners_) {
      const Time before = Time::clock::now();
      pollfd queue{.fd = listener.acceptor.native_handle(), .events = POLLIN};
      if (::poll(&queue, 1, 0) == 0) listener.empty_at = before;
    }
    for (const Client& client : clients_) client.connection->look_at_socket();
    next_look_.expires_after(kBetweenLooks);
    next_look_.async_wait([this](error_code) { look_at_sockets(); });
  }

  void await_news(std::uint64_t seen) {
    service_.await_reports(seen, [this](Matrix::Status status) {
      asio::post(worker_.context(), [this, status = std::move(status)] {
        on_status(status);
        rest_.expires_after(kBetweenBulletins);
        rest_.async_wait([this, news = status->contents().news](error_code) { await_news(news); });
      });
    });
  }

  void on_status(const Matrix::Status& status) {
    if (!matrix_) {
      if (!status->contents().numbers->is_complete()) return;
      if (!numbered_at_) numbered_at_ = status->contents().taken;
      if (is_ready_to_show(*status, *numbered_at_)) open(status);
      return;
    }
    Bulletin bulletin{matrix_->advance(status)};
    const MatrixChanges& changes = bulletin.changes;
    if (changes.names) follow_plant();
    forget_closed();
    if (changes.names || !changes.cuts.empty() || !changes.locks.empty()) {
      for (const Client& client : clients_) client.connection->tell(bulletin);
    }
    for (TallyScreen& screen : screens_) send_tally(screen);
  }

  // Until the log has given it the numbers and the nodes have reported, clients wait in the kernel's queue.
  void open(const Matrix::Status& status) {
    matrix_ = std::make_unique<Matrix>(status);
    follow_plant();
    for (Listener& listener : listeners_) accept(listener);
    if (tally_in_.is_open()) receive_tally();
  }

  void follow_plant() {
    screens_.clear();
    for (const TallyOutput& output : matrix_->plant().panels->outputs)
      screens_.emplace_back(*matrix_, output, Time::clock::now());
    for (const Client& client : clients_) {
      if (!admits(client.protocol, client.address))
        client.connection->drop("the plant file no longer allows it");
    }
  }

  bool admits(Protocol protocol, std::uint32_t address) {
    const PanelSpec& spec = *matrix_->plant().panels;
    if (is_within(protocol == Protocol::tsl ? spec.mixers : spec.panels, address)) return true;
    // Ever more rarely, so that no stranger can fill the log.
    if (std::has_single_bit(++counts_.strangers))
      spdlog::warn("{} is turned away: it is not in {}.allow", asio::ip::address_v4(address).to_string(),
                   protocol == Protocol::tsl ? "tally" : "panels");
    return false;
  }

  void accept(Listener& listener) {
    listener.acceptor.async_accept([this, &listener](error_code error, tcp::socket socket) {
      if (!error) greet(listener.protocol, std::move(socket), listener.empty_at);
      listener.pause.expires_after(error ? kAcceptPause : 0ns);
      listener.pause.async_wait([this, &listener](error_code) { accept(listener); });
    });
  }

  void greet(Protocol protocol, tcp::socket socket, Time absent_at) {
    error_code gone;
    const asio::ip::address peer = socket.remote_endpoint(gone).address();
    if (gone || !admits(protocol, peer.to_v4().to_uint())) return;
    ++counts_.connections;
    make_room();
    std::unique_ptr<Session> session;
    if (protocol == Protocol::swp08)
      session = std::make_unique<Swp08Session>(*matrix_, counts_, peer.to_string(), round_trip_of(socket));
    if (protocol == Protocol::videohub)
      session = std::make_unique<VideohubSession>(*matrix_, counts_, peer.to_string());
    if (protocol == Protocol::tsl)
      session = std::make_unique<TallySession>(std::bind_front(&Sockets::on_tally, this));
    const auto connection = std::make_shared<Connection>(
        Connection::Surroundings{service_, *matrix_, counts_, peer.to_v4().to_uint()}, std::move(socket),
        std::move(session), absent_at);
    clients_.push_back({protocol, peer.to_v4().to_uint(), connection});
    connection->start();
  }

  void forget_closed() {
    std::erase_if(clients_, [](const Client& client) { return !client.connection->is_open(); });
  }

  // A panel may rightly be silent for days. So the address with the most connections loses its quietest.
  void make_room() {
    forget_closed();
    if (clients_.size() < kMostClients) return;
    std::map<std::uint32_t, int> held;
    for (const Client& client : clients_) ++held[client.address];
    const auto claim = [&](const Client& client) {
      return std::pair(-held[client.address], client.connection->last_heard());
    };
    std::ranges::min_element(clients_, {}, claim)->connection->drop("too many are connected");
  }

  void receive_tally() {
    tally_in_.async_receive_from(asio::buffer(datagram_), mixer_, [this](error_code error, std::size_t size) {
      if (!error && admits(Protocol::tsl, mixer_.address().to_v4().to_uint()))
        on_tally({datagram_.data(), size});
      receive_tally();
    });
  }

  void on_tally(std::string_view packet) {
    read_tally(*matrix_, packet, counts_, lamps_);
    pass_on_lamps();
  }

  // At once, and then no more often than bulletins, so that a flood of tally does not reach the registry.
  void pass_on_lamps() {
    if (lamps_.empty() || std::exchange(lamps_rest_, true)) return;
    service_.set_lamps(std::exchange(lamps_, {}));
    lamps_timer_.expires_after(kBetweenBulletins);
    lamps_timer_.async_wait([this](error_code) {
      lamps_rest_ = false;
      pass_on_lamps();
    });
  }

  void send_tally(TallyScreen& screen) {
    const udp::endpoint receiver(asio::ip::make_address_v4(screen.output().address), screen.output().port);
    for (const std::string& packet : screen.advance(Time::clock::now())) {
      error_code error;  // it is repeated in its turn
      tally_out_.send_to(asio::buffer(packet), receiver, 0, error);
      ++(error ? counts_.tally_unsent : counts_.tally_sent);
    }
  }

  const routing::Service service_;
  Counts counts_;
  std::optional<SteadyTime> numbered_at_;
  std::unique_ptr<Matrix> matrix_;
  runtime::Worker worker_{"panels"};
  asio::steady_timer rest_{worker_.context()};
  asio::steady_timer next_look_{worker_.context()};
  std::list<Listener> listeners_;
  std::vector<Client> clients_;

  udp::socket tally_in_{worker_.context()};
  udp::endpoint mixer_;
  std::array<char, tsl::kLongestPacket> datagram_{};
  SourceLamps lamps_;  // heard, and not yet passed on
  bool lamps_rest_ = false;
  asio::steady_timer lamps_timer_{worker_.context()};
  udp::socket tally_out_{worker_.context(), udp::v4()};
  std::vector<TallyScreen> screens_;
};

Server::Server(const routing::Service& service, const std::string& address, const runtime::PanelPorts& ports)
    : sockets_(std::make_unique<Sockets>(service, address, ports)) {}

Server::~Server() = default;

void Server::count(const CounterSink& sink) const {
  const Counts& counts = sockets_->counts();
  sink("panel_connections", counts.connections);
  sink("panel_strangers", counts.strangers);
  sink("panels_dropped", counts.dropped);
  sink("panel_messages_malformed", counts.malformed);
  sink("panel_requests", counts.requests);
  sink("panel_requests_refused", counts.refused);
  sink("tally_packets_received", counts.tally_received);
  sink("tally_packets_sent", counts.tally_sent);
  sink("tally_packets_unsent", counts.tally_unsent);
}

}  // namespace fabric::panels
