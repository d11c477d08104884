#include <mutex>

#include "bench/surge/stand_in.h"
#include "bench/surge/surge.h"
#include "host/runtime/control_network.h"
#include "host/runtime/priority.h"
#include "host/runtime/true_clock.h"
#include "registry/evidence/transit.h"

namespace fabric::surge {
namespace {

constexpr std::size_t kThreads = 4;
constexpr std::size_t kDialling =
    2;  // more handshakes at once, in one process, only fight for OpenSSL's locks

LocalTime local_now() { return LocalTime{runtime::true_now().time_since_epoch()}; }

}  // namespace

class Crowd::Member {
 public:
  Member(const Setting& setting, ProcessId self, const runtime::PortLayout& layout, const security::Tls& tls,
         registry::Transit& transit)
      : plant_(setting.plant),
        stand_in_(plant_, self, local_now(),
                  [this](ProcessId to, std::string message) { network_->send(to, std::move(message)); }) {
    for (const ProcessId replica : plant_.replicas) delays_[replica] = transit.at_least(replica, self);
    network_.emplace(plant_, self, layout, tls, [this](ProcessId from, TrueTime sent, std::string message) {
      const std::lock_guard lock(mutex_);
      inbox_.emplace(std::max(LocalTime{sent.time_since_epoch()} + delays_.at(from), local_now()),
                     std::pair{from, std::move(message)});
    });
  }

  void step() {
    const LocalTime now = local_now();
    while (const auto message = next_message(now))
      stand_in_.hear(now, message.key(), message.mapped().first, message.mapped().second);
    stand_in_.step(now);
    if (!playing) playing = is_connected() && stand_in_.is_routed();
    missed = stand_in_.missed();
  }

  bool is_connected() const {
    bool connected = false;
    network_->count([&](std::string_view name, std::uint64_t count) {
      if (name == "control_connections_made") connected = count >= plant_.replicas.size();
    });
    return connected;
  }

  std::atomic<bool> playing = false;
  std::atomic<std::uint64_t> missed = 0;

 private:
  using Inbox = std::multimap<LocalTime, std::pair<ProcessId, std::string>>;

  Inbox::node_type next_message(LocalTime now) {
    const std::lock_guard lock(mutex_);
    return inbox_.empty() || inbox_.begin()->first > now ? Inbox::node_type{}
                                                         : inbox_.extract(inbox_.begin());
  }

  const Plant& plant_;
  StandIn stand_in_;
  std::map<ProcessId, Nanos> delays_;
  std::mutex mutex_;
  Inbox inbox_;
  std::optional<runtime::ControlNetwork> network_;
};

Crowd::Crowd(const Setting& setting) {
  const Plant& plant = setting.plant;
  const Paths paths(plant);
  registry::Transit transit(plant, paths);
  const runtime::PortLayout layout(plant, setting.base_port);
  const security::Tls tls = security::control_tls(setting.credentials);
  for (ProcessId id = 0; id < plant.processes.size(); ++id) {
    if (plant.processes[id].role == Role::registry) continue;
    members_.push_back(std::make_unique<Member>(setting, id, layout, tls, transit));
    while (members_.size() > kDialling && !members_[members_.size() - 1 - kDialling]->is_connected())
      std::this_thread::sleep_for(200us);
  }
  for (std::size_t first = 0; first < kThreads; ++first) {
    threads_.emplace_back([this, first](const std::stop_token& stop) {
      pthread_setname_np(pthread_self(), "stand-ins");
      for (; !stop.stop_requested(); std::this_thread::sleep_for(2ms)) {
        for (std::size_t at = first; at < members_.size(); at += kThreads) members_[at]->step();
      }
    });
  }
}

Crowd::~Crowd() = default;

bool Crowd::playing() const {
  return std::ranges::all_of(members_, [](const auto& each) { return each->playing.load(); });
}

std::uint64_t Crowd::missed() const {
  std::uint64_t count = 0;
  for (const auto& each : members_) count += each->missed;
  return count;
}

}  // namespace fabric::surge
