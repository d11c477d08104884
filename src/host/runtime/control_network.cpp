#include "host/runtime/control_network.h"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <mutex>

#include "base/io/lending_mutex.h"
#include "host/runtime/control_connection.h"
#include "host/runtime/control_detour.h"
#include "host/runtime/priority.h"
#include "host/runtime/tenure.h"
#include "host/runtime/timing.h"
#include "host/runtime/true_clock.h"
#include "host/runtime/worker.h"
#include "host/runtime/worker_pool.h"
#include "plant/networks.h"
#include "plant/pedigree.h"
#include "plant/record.h"

namespace fabric::runtime {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using security::TcpSocket;

constexpr std::chrono::days kTimeToRenew{30};
constexpr std::size_t kMaxUngreeted = 1024;

// When a thousand processes dial at once, the queue can outlast their patience. Every handshake would then be
// spent on one that has given up and joined the queue again, so the oldest are turned away at no cost.
bool waited_too_long(TcpSocket& socket) {
  constexpr std::uint32_t kLongestWaitMs = 1'000;
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_last_data_recv > kLongestWaitMs;
}

}  // namespace

class ControlNetwork::Exchange {
 public:
  Exchange(const Plant& plant, ProcessId self, PortLayout layout, security::Tls tls, Receiver receiver,
           ControlDetour* detour)
      : plant_(&plant),
        self_(self),
        layout_(std::move(layout)),
        tls_(std::move(tls)),
        detour_(detour),
        receiver_(std::move(receiver)) {
    expect_peers();
    if (plant.processes[self].role == Role::registry) listen();
    asio::post(worker_.context(), [this] {
      // It hears only from replicas, so nobody can keep it busy.
      if (plant_->processes[self_].role != Role::registry && sched_getscheduler(0) == SCHED_RR)
        run_in_real_time(Urgency::takes);
      run_promptly();
      dial_replicas(0);
      if (tls_) watch_trust(0);
    });
  }

  ~Exchange() { worker_.stop(); }

  void take_edition(const Plant& plant, PortLayout layout) {
    asio::post(worker_.context(), [this, &plant, edition = keep_alive(plant), layout = std::move(layout)] {
      plant_ = &plant;
      layout_ = layout;
      edition_ = edition;
      const ProcessId known = connections_.size();
      expect_peers();
      dial_replicas(known);
    });
  }

  void post(std::function<void()> task) { asio::post(worker_.context(), std::move(task)); }

  void send(ProcessId to, std::string message, bool detoured) {
    std::unique_lock lock(outbox_mutex_);
    outbox_.push_back({to, true_now(), std::move(message), detoured});
    if (std::exchange(sending_, true)) return;
    lock.unlock();
    asio::post(worker_.context(), [this] { send_outbox(); });
  }

  void set_dialling(bool on) {
    asio::post(worker_.context(), [this, on] {
      if (!std::exchange(dialling_, on)) dial_replicas(0);
    });
  }

  void count(const CounterSink& sink) const {
    sink("control_messages_sent", sent_);
    sink("control_messages_unconnected", unconnected_);
    sink("control_messages_overflowed", overflowed_);
    sink("control_connections_made", made_);
    sink("control_connections_refused", refused_);
    sink("certificate_lapsing", lapses_ ? 1 : 0);
    if (tls_) sink("certificate_seconds_left", std::max<std::int64_t>(security::life_left(tls_) / 1s, 0));
  }

 private:
  struct Outgoing {
    ProcessId to = 0;
    TrueTime sent;
    std::string message;
    bool detoured = false;
  };

  // Those that are removed too, since one that was away has yet to be told.
  void expect_peers() {
    for (ProcessId peer = connections_.size(); peer < plant_->processes.size(); ++peer) {
      if (connects_to(*plant_, self_, peer) || connects_to(*plant_, peer, self_))
        peers_[greeting(peer, self_)] = peer;
    }
    connections_.resize(plant_->processes.size());
  }

  // Each end sends this first. Messages name things by their positions in the plant's tables, so both ends
  // must have the same first edition, on the same ports.
  std::string greeting(ProcessId from, ProcessId to) const {
    return fmt::format("fabric-control 1 {:08x} {} {}", fingerprint_, from, to);
  }

  tcp::endpoint endpoint(ProcessId process) const {
    return {asio::ip::make_address_v4(plant_->processes[process].address), layout_.control_port(process)};
  }

  void listen() try {
    acceptor_.emplace(worker_.context(), endpoint(self_));
    accept();
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot listen on TCP port {}:{}: {}",
                                         plant_->processes[self_].address, layout_.control_port(self_),
                                         error.code().message()));
  }

  void accept() {
    if (!acceptor_) return;
    acceptor_->async_accept(asio::make_strand(worker_.context()), [this](error_code error, TcpSocket socket) {
      if (error) return after(timing::kRedialTime, [this] { accept(); });  // such as too many open files
      if (ungreeted_ < kMaxUngreeted && !(tls_ && waited_too_long(socket))) {
        connect(std::move(socket), std::nullopt)->accept();
      } else {
        ++refused_;
      }
      accept();
    });
  }

  void dial_replicas(ProcessId from) {
    for (const ProcessId replica : plant_->replicas) {
      if (replica >= from && connects_to(*plant_, self_, replica)) dial(replica);
    }
  }

  // A connection outlives any certificate, so those of a revoked authority have to be closed.
  void watch_trust(std::uint64_t checked) {
    const std::uint64_t version = security::trust_version(tls_);
    for (ProcessId peer = 0; version != checked && peer < connections_.size(); ++peer) {
      if (const auto connection = connections_[peer]; connection && !connection->is_still_trusted())
        connection->close();
    }
    if (version != checked && detour_ != nullptr) detour_->envelopes().drop_untrusted();
    if (const bool lapses = security::life_left(tls_) < kTimeToRenew; !lapses_.exchange(lapses) && lapses)
      spdlog::warn("the plant's certificate has under 30 days left: see `fabric credentials --renew`");
    after(timing::kTrustPeriod, [this, version] { watch_trust(version); });
  }

  bool is_replica(ProcessId id) const { return plant_->processes[id].role == Role::registry; }

  void dial(ProcessId to) {
    if (plant_->processes[to].removed || !dialling_) return;
    connect(TcpSocket(asio::make_strand(worker_.context())), to)->dial(endpoint(to), greeting(self_, to));
  }

  void after(Nanos delay, std::function<void()> action) {
    auto timer = std::make_shared<asio::steady_timer>(worker_.context(), delay);
    timer->async_wait([timer, action = std::move(action)](error_code) { action(); });
  }

  std::shared_ptr<ControlConnection> connect(TcpSocket socket, std::optional<ProcessId> dialled) {
    ++ungreeted_;
    auto peer = std::make_shared<std::optional<ProcessId>>();
    auto on_message = [this, peer, dialled](ControlConnection& connection, TrueTime sent,
                                            std::string message) {
      if (*peer) return receiver_(**peer, sent, std::move(message));
      *peer = greet(connection, message, dialled);
    };
    auto on_close = [this, peer, dialled](ControlConnection& connection) {
      if (!*peer) {
        --ungreeted_;
        refused_ += !dialled;
      } else if (connections_[**peer].get() == &connection) {
        spdlog::info("lost the control connection to {}", plant_->processes[**peer].name);
        connections_[**peer].reset();
        // One that stalled says nothing of its process, which the detour may still reach.
        if (is_replica(self_) && is_replica(**peer) && !connection.had_stalled())
          receiver_(**peer, true_now(), {});
      }
      if (dialled) after(timing::kRedialTime, [this, to = *dialled] { dial(to); });
    };
    return std::make_shared<ControlConnection>(security::Socket(std::move(socket), tls_),
                                               ControlConnection::Handlers{on_message, on_close});
  }

  std::optional<ProcessId> greet(ControlConnection& connection, const std::string& message,
                                 std::optional<ProcessId> dialled) {
    const auto found = peers_.find(message);
    if (found == peers_.end() ||
        (dialled ? found->second != *dialled : !connects_to(*plant_, found->second, self_))) {
      if (!std::exchange(warned_, true))
        spdlog::warn("refused a control connection: it is not from this plant file");
      connection.close();
      return std::nullopt;
    }
    const ProcessId peer = found->second;
    --ungreeted_;
    ++made_;
    connection.trust();
    if (tls_ && detour_ != nullptr) detour_->envelopes().admit(peer, connection.session(), true);
    if (const auto old = std::exchange(connections_[peer], connection.shared_from_this())) old->close();
    if (!dialled) connection.queue({}, greeting(self_, peer));
    connection.flush();
    return peer;
  }

  // Messages for one peer that have gathered meanwhile leave in one write. But none for a replica passes an
  // earlier one for a node or router, since the replica takes it as proof that the hints have left.
  void send_outbox() {
    std::vector<Outgoing> batch;
    {
      const std::lock_guard lock(outbox_mutex_);
      batch.swap(outbox_);
      sending_ = !batch.empty();
    }
    if (batch.empty()) return;
    unconnected_ +=
        std::erase_if(batch, [&](const Outgoing& each) { return each.to >= connections_.size(); });
    const auto for_others = [&](const Outgoing& each) { return !is_replica(each.to); };
    const auto held = std::stable_partition(std::ranges::find_if(batch, for_others), batch.end(), for_others);
    const std::size_t count = held - batch.begin();
    write(std::span(batch).first(count));
    send_behind(std::move(batch), count);
  }

  // A write can take several turns of the thread. One that waits for its peer holds up nothing.
  void send_behind(std::vector<Outgoing> batch, std::size_t held) {
    asio::post(worker_.context(), [this, batch = std::move(batch), held]() mutable {
      const auto under_way = [&](const Outgoing& each) {
        return !is_replica(each.to) && connections_[each.to] && connections_[each.to]->can_write_more();
      };
      if (std::ranges::any_of(batch, under_way)) return send_behind(std::move(batch), held);
      write(std::span(batch).subspan(held));
      send_outbox();
    });
  }

  // A large salvo has hundreds of nodes, so helpers share the writes. This thread runs no handler meanwhile.
  void write(std::span<const Outgoing> messages) {
    std::vector<ControlConnection*> idle;
    const TrueTime now = true_now();
    for (const auto& [to, sent, message, detoured] : messages) {
      ControlConnection* connection = connections_[to].get();
      if ((connection == nullptr || connection->finds_stall(now)) && !detoured && detour_ != nullptr)
        detour_->send_soon(to, message);
      const bool was_idle = connection != nullptr && connection->is_idle();
      ++(connection == nullptr ? unconnected_ : connection->queue(sent, message) ? sent_ : overflowed_);
      if (was_idle && !connection->is_idle()) idle.push_back(connection);
    }
    gang_.run(idle.size(), [&](std::size_t at) { idle[at]->flush(); });
  }

  const Plant* plant_;
  std::shared_ptr<const Plant> edition_ = keep_alive(*plant_);
  std::uint32_t fingerprint_ = fingerprint(*plant_) ^ static_cast<std::uint32_t>(ports_tag(plant_->edition));
  ProcessId self_;
  PortLayout layout_;
  security::Tls tls_;
  ControlDetour* detour_;
  Receiver receiver_;
  std::unordered_map<std::string, ProcessId> peers_;  // by greeting
  std::size_t ungreeted_ = 0;
  bool warned_ = false;
  bool dialling_ = tenure::on_air();
  std::atomic<bool> lapses_ = false;

  LendingMutex outbox_mutex_;
  std::vector<Outgoing> outbox_;
  bool sending_ = false;  // the thread will look at the outbox again
  std::atomic<std::uint64_t> sent_, unconnected_, overflowed_, made_, refused_;

  Worker worker_{"control"};
  WorkerPool gang_{"writer", /*jobs_for_a_helper=*/24, /*most_helpers=*/3};
  std::optional<tcp::acceptor> acceptor_;
  std::vector<std::shared_ptr<ControlConnection>> connections_;  // by peer
};

ControlNetwork::ControlNetwork(const Plant& plant, ProcessId self, const PortLayout& layout,
                               security::Tls tls, Receiver receiver, ControlDetour* detour)
    : exchange_(
          std::make_unique<Exchange>(plant, self, layout, std::move(tls), std::move(receiver), detour)) {}

ControlNetwork::~ControlNetwork() = default;

void ControlNetwork::take_edition(const Plant& plant, PortLayout layout) {
  exchange_->take_edition(plant, std::move(layout));
}

void ControlNetwork::send(ProcessId to, std::string message, bool detoured) {
  exchange_->send(to, std::move(message), detoured);
}

void ControlNetwork::post(std::function<void()> task) { exchange_->post(std::move(task)); }

void ControlNetwork::set_dialling(bool on) { exchange_->set_dialling(on); }

void ControlNetwork::count(const CounterSink& sink) const { exchange_->count(sink); }

}  // namespace fabric::runtime
