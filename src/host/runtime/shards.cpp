#include "host/runtime/shards.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "host/runtime/tenure.h"
#include "host/runtime/timing.h"

namespace fabric::runtime {
namespace {

constexpr int kInputBufferBytes = 16 << 20;

// Beyond these, threads would mostly wait: for the machine lock, or for memory.
constexpr std::size_t kMostHands = 16;
constexpr std::size_t kMostCopiers = 8;

// What one turn receives is still in a core's own cache when it is sent on.
constexpr std::size_t kTurnBytes = 256 << 10;

// A thread's share of a round, which takes a router the millisecond that a hop is allowed. To wake the thread
// costs a twentieth of that.
constexpr std::size_t kHandBytes = 2'500'000;

// A process wakes for the shards alone when this much has gathered, which the shared cache still holds.
constexpr double kRoundBytes = 4e6;
constexpr std::chrono::duration<double> kRateMemory = 40ms;

// What the kernel counts for each batch besides its bytes, at most. It allows twice the socket's limit in
// all.
constexpr std::size_t kSocketOverhead = 4096;

// Plain RTP may come a frame at a time, and its socket has no twins.
Nanos input_period(const UdpSocket& socket) {
  return socket.receive_limit() >= kWantedBufferBytes ? 2ms : 100us;
}

int watch(const Descriptor& set, int operation, int descriptor, void* tag) {
  epoll_event event{EPOLLIN, {.ptr = tag}};
  return epoll_ctl(set.get(), operation, descriptor, &event);
}

// GRO joins no datagrams that differ in this, so a batch that has crossed a real network is still of one
// stream.
int time_to_live_of(std::uint32_t stream) { return 128 + static_cast<int>(stream % 127); }

}  // namespace

Shards::Shards(Links& links, const Oscillator& oscillator, const Footing& footing)
    : links_(links),
      oscillator_(oscillator),
      footing_(footing),
      hands_(std::min(footing.cpus(), kMostHands)),
      gang_("media", 1, hands_.size() - 1, [&footing] {
        footing.take();
        footing.hurry(true);
      }) {}

void Shards::open() {
  if (all_.get() < 0) {
    all_ = Descriptor(epoll_create1(EPOLL_CLOEXEC));
    urgent_ = Descriptor(epoll_create1(EPOLL_CLOEXEC));
    failed_ = all_.get() < 0 || urgent_.get() < 0;
    events_.resize(1024);
    gang_.run(hands_.size(), [](std::size_t) {});  // so that no thread is started at the worst moment
  }
  if (!usable_) take_edition();
}

void Shards::take_edition() try {
  if (all_.get() < 0 || failed_) return;
  usable_ = false;
  while (shards_.size() < links_.socket_count()) {
    const std::size_t socket = shards_.size();
    std::vector<ShardSockets> opened = links_.open_shards(socket);
    if (opened.empty() && links_.traffic_of(socket) != Traffic::clock) return;
    shards_.emplace_back();
    for (ShardSockets& sockets : opened) listen(shards_.back().emplace_back(std::move(sockets), socket));
  }
  usable_ = true;
} catch (const std::system_error& error) {
  failed_ = true;
  spdlog::warn("big pictures are moved by one thread only: {}", error.what());
}

// It does nothing for a socket that is in the sets already.
void Shards::listen(Shard& shard) const {
  for (const int descriptor : shard.inlet.descriptors()) {
    watch(all_, EPOLL_CTL_ADD, descriptor, static_cast<Readable*>(&shard));
    if (links_.traffic_of(shard.socket) == Traffic::urgent)
      watch(urgent_, EPOLL_CTL_ADD, descriptor, nullptr);
  }
}

bool Shards::add_input(UdpSocket& socket, TakePackets take) {
  open();
  if (failed_) return false;
  const int descriptor = socket.descriptor();
  if (inputs_.contains(descriptor)) return true;
  Readable& input = inputs_[descriptor] = {{.is_input = true}, descriptor, std::move(take)};
  if (watch(all_, EPOLL_CTL_ADD, descriptor, &input) != 0) {
    inputs_.erase(descriptor);
    return false;
  }
  socket.ask_to_hold(kInputBufferBytes);
  input_period_ = input_period(socket);
  wake_by_ = true_now();
  return true;
}

void Shards::drop_input(const UdpSocket& socket) {
  if (inputs_.erase(socket.descriptor()) != 0) watch(all_, EPOLL_CTL_DEL, socket.descriptor(), nullptr);
}

void Shards::send(PortId port, Lane lane, std::uint32_t stream, Datagrams datagrams) {
  if (!usable_) return links_.send_trunk(port, lane, datagrams);
  security::Tunnel* tunnel = links_.tunnel(port);
  if (tunnel == nullptr) return put(port, lane, stream, datagrams);
  const Traffic traffic = lane == Lane::live ? Traffic::live : Traffic::urgent;
  tunnel->close(static_cast<std::size_t>(traffic), datagrams, !links_.is_dialled(port),
                [&](Datagrams closed) { put(port, lane, stream, closed); });
}

void Shards::put(PortId port, Lane lane, std::uint32_t stream, Datagrams datagrams) {
  const auto [socket, to] = links_.way_to(port, lane);
  Shard& shard = shards_[socket][stream % shards_[socket].size()];
  const std::lock_guard lock(shard.sending);
  ++shard.sends;
  shard.bytes_sent += datagrams.bytes.size();
  if (links_.is_dialled(port)) return links_.lines().send(port, datagrams);
  if (!to.loopback()) shard.outlet.socket().set_time_to_live(time_to_live_of(stream));
  shard.outlet.send(to, datagrams);
}

// Each job moves about a megabyte (mesh/share_out.h).
void Shards::spread(std::size_t count, const std::function<void(std::size_t)>& job) {
  open();
  const std::size_t helpers = usable_ ? std::min({count / 3, kMostCopiers - 1, hands_.size() - 1}) : 0;
  helpers_called_ += helpers;
  gang_.run(count, helpers, job);
}

void Shards::hand_off(std::function<void()> job) {
  if (holds_machine_ == nullptr || !usable_) return job();
  holds_machine_->jobs.push_back(std::move(job));
}

// Returns about how many bytes they have. Those that a flood has left waiting longest come first.
std::size_t Shards::list_ready(TrueTime now) {
  ++round_;
  ready_.clear();
  std::size_t bytes = 0;
  const auto list = [&](Readable& readable) {
    if (std::exchange(readable.listed_in, round_) == round_) return;
    ready_.push_back(&readable);
    bytes += std::exchange(readable.last_bytes, 0);
  };
  const int count =
      tenure::on_air() ? epoll_wait(all_.get(), events_.data(), static_cast<int>(events_.size()), 0) : 0;
  for (int at = 0; at < count; ++at) list(*static_cast<Readable*>(events_[at].data.ptr));
  for (Shard* shard : delayed_) {
    if (shard->siding.held_back.next_due() <= now) list(*shard);
  }
  std::ranges::stable_sort(ready_, {}, &Readable::emptied_in);
  return bytes;
}

void Shards::deliver(Machine& machine) {
  if (all_.get() < 0) return;
  const TrueTime began = true_now();
  const std::size_t expected = list_ready(began);
  const auto gathered =
      static_cast<std::size_t>(bytes_a_second_ * std::chrono::duration<double>(began - measured_at_).count());
  const std::size_t hands =
      std::min({1 + std::max(expected, gathered) / kHandBytes, ready_.size(), hands_.size()});
  std::atomic<std::size_t> next = 0;
  const auto work = [&, caller = std::this_thread::get_id()](std::size_t hand) {
    if (std::this_thread::get_id() != caller)
      footing_.hurry(measured_at_ - emptied_at_ < timing::kLongestHurry);
    for (std::size_t at = next++; at < ready_.size(); at = next++) {
      Readable& each = *ready_[at];
      while (each.is_input ? take_turn(hands_[hand], static_cast<Input&>(each), machine)
                           : take_turn(hands_[hand], static_cast<Shard&>(each), machine)) {
        if (true_now() - began > timing::kLongestRound) return;
      }
      each.emptied_in = round_;
    }
  };
  if (hands > 0) {
    helpers_called_ += hands - 1;
    gang_.run(hands, hands - 1, work);
  }
  deepen_the_busy();
  plan_wake(began);
}

// Returns whether more may wait.
bool Shards::take_turn(Hand& hand, Shard& shard, Machine& machine) {
  const bool more = receive(hand, shard.inlet);
  // Before the machine lock, so that the threads share the work.
  for (Received& received : hand.received) {
    if (!links_.decrypt(shard.socket, received)) received.bytes = {};
  }
  show(hand, shard, machine);
  for (const auto& job : hand.jobs) job();
  hand.jobs.clear();
  return hand.chunk.hold ? more : shard.inlet.receive({}).has_value();  // there is no memory for it
}

bool Shards::take_turn(Hand& hand, Input& input, Machine& machine) {
  if (!hand.packets) hand.packets.emplace(kMaxReceiveBytes);
  const std::span<const Received> packets = hand.packets->receive(input.descriptor);
  for (const Received& packet : packets) input.last_bytes += packet.bytes.size();
  const std::lock_guard lock(machine_lock_);
  ++turns_;
  input.take(packets, machine);
  return packets.size() == ReceiveBatch::kCount;
}

// One call a batch, each right after the last, so that chunks stay dense. Returns whether more may wait.
bool Shards::receive(Hand& hand, Inlet& inlet) {
  hand.received.clear();
  const std::size_t end = std::min(hand.used + kTurnBytes, ChunkPool::kChunkBytes);
  while (hand.chunk.hold && hand.used + kMaxReceiveBytes <= end) {
    const std::optional<Received> received = inlet.receive({hand.chunk.data + hand.used, kMaxReceiveBytes});
    if (!received) return false;
    hand.used += (received->bytes.size() + kCacheLine - 1) / kCacheLine * kCacheLine;
    hand.received.push_back(*received);
  }
  return true;
}

// Holds are let go only here, since the pool belongs to the machine lock.
void Shards::show(Hand& hand, Shard& shard, Machine& machine) {
  const std::lock_guard lock(machine_lock_);
  ++turns_;
  hand.holds.clear();
  for (const Received& received : hand.received) {
    shard.last_bytes += received.bytes.size();
    shard.counted += received.bytes.size() + kSocketOverhead;
    if (!received.bytes.empty()) links_.admit(shard.socket, received, hand.chunk.hold, shard.siding);
  }

  const TrueTime now = true_now();
  const LocalTime local = oscillator_.read(now);
  note_load(shard, now);
  holds_machine_ = &hand;
  shard.siding.held_back.release(now, [&](TrueTime, Links::Arrival& arrival) {
    machine.on_trunk(local, arrival.port, arrival.datagrams, arrival.hold);
    if (arrival.hold != hand.chunk.hold) hand.holds.push_back(std::move(arrival.hold));
  });
  machine.pass_on();
  holds_machine_ = nullptr;
  if (shard.siding.held_back.size() != 0 && std::ranges::count(delayed_, &shard) == 0)
    delayed_.push_back(&shard);

  // This thread's jobs end before it receives again, so a chunk that nothing else holds can be used afresh.
  if (hand.chunk.hold.use_count() == 1) hand.used = 0;
  if (hand.chunk.hold && hand.used + kMaxReceiveBytes <= ChunkPool::kChunkBytes) return;
  hand.holds.push_back(std::move(hand.chunk.hold));
  hand.chunk = links_.pool().take();
  hand.used = 0;
}

void Shards::note_load(Shard& shard, TrueTime now) {
  if (shard.counted > 2 * std::size_t{kWantedBufferBytes} && !shard.inlet.is_deep() &&
      shard.inlet.depth() > 1)
    busy_.push_back(shard.socket);
  if (now - shard.counted_from < kPauseRiddenOut) return;
  shard.counted_from = now;
  shard.counted = 0;
}

void Shards::deepen_the_busy() try {
  for (const std::size_t socket : std::exchange(busy_, {})) {
    if (shards_[socket].front().inlet.is_deep()) continue;
    for (Shard& shard : shards_[socket]) shard.inlet.set_twins_idle(false);
    use_shards_twins(links_.outlet_of(socket));
  }
} catch (const std::system_error& error) {
  spdlog::warn("a pause of this host may overflow a socket: {}", error.what());
}

void Shards::plan_wake(TrueTime began) {
  bytes_a_second_ *= std::exp((std::exchange(measured_at_, began) - began) / kRateMemory);
  for (const Readable* each : ready_)
    bytes_a_second_ += static_cast<double>(each->last_bytes) / kRateMemory.count();
  const std::chrono::duration<double> gathers_in(kRoundBytes / std::max(bytes_a_second_, kRoundBytes));
  Nanos rest = std::max(std::chrono::duration_cast<Nanos>(gathers_in), timing::kShortestShardRest);
  if (!inputs_.empty()) rest = std::min(rest, input_period_);
  if (std::ranges::count(ready_, round_, &Readable::emptied_in) != std::ssize(ready_)) rest = 0ns;
  if (rest > 0ns) emptied_at_ = began;
  wake_by_ = began + rest;
  std::erase_if(delayed_, [](const Shard* shard) { return shard->siding.held_back.size() == 0; });
  for (const Shard* shard : delayed_) {
    if (links_.traffic_of(shard->socket) == Traffic::urgent)
      wake_by_ = std::min(wake_by_, shard->siding.held_back.next_due());
  }
}

void Shards::tend(TrueTime now) {
  for (std::deque<Shard>& twins : shards_) {
    for (Shard& shard : twins) {
      if (const std::unique_lock lock(shard.sending, std::try_to_lock); lock) shard.outlet.tend(now);
    }
  }
}

void Shards::follow_interfaces() {
  for (std::deque<Shard>& twins : shards_) {
    for (Shard& shard : twins) {
      const std::lock_guard lock(shard.sending);
      if (shard.outlet.follow_interface()) shard.inlet.follow_interface();
      listen(shard);
    }
  }
  for (auto& [descriptor, input] : inputs_)
    watch(all_, EPOLL_CTL_ADD, descriptor, static_cast<Readable*>(&input));
}

Links::Beside Shards::counts() const {
  Links::Beside counts;
  for (const std::deque<Shard>& twins : shards_) {
    for (const Shard& shard : twins) {
      counts.overflows += shard.outlet.socket().overflows() + shard.inlet.overflows();
      const std::lock_guard lock(shard.sending);
      counts.outlets += shard.outlet.counts();
      counts.sends += shard.sends;
      counts.bytes_sent += shard.bytes_sent;
    }
  }
  return counts;
}

}  // namespace fabric::runtime
