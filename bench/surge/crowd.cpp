#include <mutex>

#include "bench/surge/lone_clock.h"
#include "bench/surge/surge.h"
#include "control/heartbeat.h"
#include "host/runtime/control_network.h"
#include "host/runtime/priority.h"
#include "host/runtime/true_clock.h"
#include "node/agent/agent.h"
#include "plant/seeded.h"
#include "registry/evidence/transit.h"

namespace fabric::surge {
namespace {

constexpr std::size_t kThreads = 4;
constexpr std::size_t kDialling =
    2;  // more handshakes at once, in one process, only fight for OpenSSL's locks

LocalTime local_now() { return LocalTime{runtime::true_now().time_since_epoch()}; }

}  // namespace

class Crowd::StandIn final : Io, MediaAccess {
 public:
  StandIn(const Setting& setting, ProcessId self, const runtime::PortLayout& layout, const security::Tls& tls,
          registry::Transit& transit)
      : plant_(setting.plant), process_(plant_.processes[self]), dice_(self), clock_(*this, local_now()) {
    for (const ProcessId replica : plant_.replicas) delays_[replica] = transit.at_least(replica, self);
    if (process_.role == Role::node) {
      agent_.emplace(plant_, self, static_cast<Io&>(*this), clock_, static_cast<MediaAccess&>(*this),
                     local_now());
    } else {
      heartbeat_.emplace(plant_, self, static_cast<Io&>(*this), local_now());
    }
    network_.emplace(plant_, self, layout, tls, [this](ProcessId from, TrueTime sent, std::string message) {
      const std::lock_guard lock(mutex_);
      inbox_.emplace(std::max(LocalTime{sent.time_since_epoch()} + delays_.at(from), local_now()),
                     std::pair{from, std::move(message)});
    });
  }

  // Messages and frames are taken in the order of their own times, so a late step changes no outcome.
  void step() {
    const LocalTime now = local_now();
    clock_.poll(now);
    while (const auto message = next_message(now)) {
      play_until(message.key());
      const auto& [from, bytes] = message.mapped();
      agent_ ? agent_->on_control(now, from, bytes) : heartbeat_->on_control(now, from, bytes);
    }
    play_until(now);
    agent_ ? agent_->poll(now) : heartbeat_->poll(now);
    if (!playing) playing = is_connected() && is_routed();
    if (process_.destinations.empty()) return;
    agent_->count([&](std::string_view name, std::uint64_t count) {
      if (name == "takes_missed") missed = count;
    });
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

  bool is_routed() const {
    return process_.destinations.empty() || agent_->active(process_.destinations.front()) != nullptr;
  }

  Inbox::node_type next_message(LocalTime now) {
    const std::lock_guard lock(mutex_);
    return inbox_.empty() || inbox_.begin()->first > now ? Inbox::node_type{}
                                                         : inbox_.extract(inbox_.begin());
  }

  // All of a node's destinations are taken to have one rate and link offset.
  void play_until(LocalTime time) {
    if (process_.destinations.empty() || !clock_.locked()) return;
    const PlantTime now = clock_.plant_time(time);
    const FrameNumber end = first_due(plant_.destinations[process_.destinations.front()], now);
    for (next_ = std::max(next_, end - 10); next_ < end; ++next_) {
      for (const DestinationId id : process_.destinations) {
        agent_->choose(id, next_, true);
        agent_->played(time, {.destination = id, .frame = next_, .due = now, .alignment = Alignment::proven});
      }
    }
  }

  void send_control(ProcessId to, std::string message) override { network_->send(to, std::move(message)); }
  std::uint64_t random() override { return dice_.next(); }
  void send_trunk(PortId, Lane, Datagrams) override {}
  void send_clock(PortId, Bytes, std::uint32_t) override {}
  EdgeSocket open_edge(const std::string&, std::uint16_t) override { return 0; }
  void send_edge(EdgeSocket, const EdgeAddress&, Datagrams) override {}
  MutableBytes map_ring(std::size_t) override { return {}; }
  void offload(std::function<void()>, std::function<void(LocalTime)>) override {}
  void post(std::function<void(LocalTime)>) override {}
  TrueTime true_time(LocalTime) const override { return {}; }

  void hold(DestinationId, FlowId, FrameNumber) override {}
  void release(DestinationId, FlowId) override {}
  bool complete(DestinationId, FlowId, FrameNumber) const override { return true; }
  FrameNumber next_frame(DestinationId) const override { return next_; }
  Protection protection(DestinationId, FlowId) const override { return Protection::both; }
  bool capturing(FlowId) const override { return true; }

  const Plant& plant_;
  const Process& process_;
  Dice dice_;
  LoneClock clock_;
  FrameNumber next_;
  std::optional<Agent> agent_;
  std::optional<Heartbeat> heartbeat_;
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
    stand_ins_.push_back(std::make_unique<StandIn>(setting, id, layout, tls, transit));
    while (stand_ins_.size() > kDialling && !stand_ins_[stand_ins_.size() - 1 - kDialling]->is_connected())
      std::this_thread::sleep_for(200us);
  }
  for (std::size_t first = 0; first < kThreads; ++first) {
    threads_.emplace_back([this, first](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(2ms)) {
        for (std::size_t at = first; at < stand_ins_.size(); at += kThreads) stand_ins_[at]->step();
      }
    });
  }
}

Crowd::~Crowd() = default;

bool Crowd::playing() const {
  return std::ranges::all_of(stand_ins_, [](const auto& each) { return each->playing.load(); });
}

std::uint64_t Crowd::missed() const {
  std::uint64_t count = 0;
  for (const auto& each : stand_ins_) count += each->missed;
  return count;
}

}  // namespace fabric::surge
