#include "host/runtime/shards.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include "base/wire/trunk.h"

namespace fabric::runtime {
namespace {

// A prime, since pictures' streams are numbered at even steps. There are enough for each to have a buffer
// nearly to itself.
constexpr std::uint32_t kShards = 61;
constexpr int kShardBufferBytes = 16 << 20;

// Beyond these, threads would mostly wait: for the machine lock, or for memory.
constexpr std::size_t kMostHands = 16;
constexpr std::size_t kMostCopiers = 8;

// A sender is slower than its receiver, which without this would be woken for every batch. Small
// buffers leave no time for it.
constexpr Nanos kNap = 150us;

// What one turn receives is still in a core's own cache when it is sent on. A socket is emptied before its
// thread moves on, or under load those that two streams share would starve.
constexpr std::size_t kTurnBytes = 256 << 10;
constexpr std::size_t kServedBytes = 4 << 20;

// Linux stops a CPU's real-time threads for 50 ms once they have had 95% of a second, so the work goes round.
constexpr Nanos kLongestStint = 20ms;

// Threads that all find no rest for this long are overloaded, and must not starve the rest of the host.
constexpr Nanos kLongestHurry = 200ms;

// wire::is_big, and then the stream's shard.
constexpr sock_filter kByStream[] = {
    BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<std::uint32_t>(wire::TrunkKind::control), 6, 0),
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, wire::kKindBytes),
    BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, wire::kBigBit, 0, 4),
    BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, wire::kStreamShift),
    BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, kShards),
    BPF_STMT(BPF_ALU | BPF_ADD | BPF_K, 1),
    BPF_STMT(BPF_RET | BPF_A, 0),
    BPF_STMT(BPF_RET | BPF_K, 0),
};

constexpr std::uint32_t kOneReader = EPOLLIN | EPOLLONESHOT;

}  // namespace

Shards::Shards(Links& links, const Oscillator& oscillator, const Footing& footing)
    : links_(links),
      oscillator_(oscillator),
      footing_(footing),
      gang_("copier", 2, std::min(footing_.cpus(), kMostCopiers) - 1, [this] {
        footing_.take();
        footing_.hurry(true);
      }) {}

void Shards::open() {
  if (std::exchange(opened_, true)) return;
  ready_ = Descriptor(epoll_create1(EPOLL_CLOEXEC));
  bell_ = Descriptor(eventfd(0, EFD_CLOEXEC));
  epoll_event stop{EPOLLIN, {.ptr = nullptr}};
  usable_ = epoll_ctl(ready_.get(), EPOLL_CTL_ADD, bell_.get(), &stop) == 0;
  take_edition();
}

void Shards::take_edition() try {
  while (usable_ && shards_.size() < links_.socket_count()) {
    shards_.emplace_back();
    open_twins(shards_.size() - 1);
    if (machine_ != nullptr) listen(shards_.size() - 1);
  }
} catch (const std::system_error& error) {
  usable_ = false;
  spdlog::warn("big pictures are moved by one thread only: {}", error.what());
}

// The filter counts a port's sockets by age, so no other twin may be older than these.
void Shards::open_twins(std::size_t socket) {
  Outlet* const first = links_.trunk_outlet(socket);
  if (first == nullptr) return;
  first->drop_twins();
  for (std::uint32_t i = 0; i < kShards; ++i) shards_[socket].emplace_back(first->twin(), socket);
}

void Shards::listen(std::size_t socket) {
  for (Shard& shard : shards_[socket]) {
    shard.outlet.socket().receive_batches();
    shard.outlet.socket().ask_to_hold(kShardBufferBytes);
    roomy_ = shard.outlet.socket().receive_limit() >= kWantedBufferBytes;
    checked(watch(EPOLL_CTL_ADD, shard.outlet.socket().descriptor(), shard, kOneReader),
            "cannot watch a socket");
  }
  if (Outlet* first = links_.trunk_outlet(socket)) first->socket().share_with_twins(kByStream);
}

int Shards::watch(int operation, int descriptor, Readable& readable, std::uint32_t events) const {
  epoll_event event{events, {.ptr = &readable}};
  return epoll_ctl(ready_.get(), operation, descriptor, &event);
}

void Shards::receive_for(Machine& machine) try {
  if (machine_ != nullptr) return;
  open();
  machine_ = &machine;
  while (usable_ && hands_.size() < std::min(footing_.cpus(), kMostHands)) {
    Hand& hand = hands_.emplace_back();
    hand.thread = std::jthread([this, &hand] { work(hand); });
  }
  for (std::size_t socket = 0; usable_ && socket < shards_.size(); ++socket) listen(socket);
} catch (const std::system_error& error) {
  spdlog::warn("some big pictures are received by one thread only: {}", error.what());
}

bool Shards::add_input(UdpSocket& socket, TakePackets take) {
  open();
  if (!usable_) return false;
  if (std::ranges::count(inputs_, socket.descriptor(), &Input::descriptor) != 0) return true;
  const auto dropped = std::ranges::find(inputs_, -1, &Input::descriptor);
  Input& input = dropped != inputs_.end() ? *dropped : inputs_.emplace_back();
  const std::lock_guard lock(input.receiving);
  if (watch(EPOLL_CTL_ADD, socket.descriptor(), input, kOneReader) != 0) return false;
  socket.ask_to_hold(kShardBufferBytes);
  input.descriptor = socket.descriptor();
  input.take = std::move(take);
  return true;
}

void Shards::drop_input(const UdpSocket& socket) {
  const auto input = std::ranges::find(inputs_, socket.descriptor(), &Input::descriptor);
  if (input == inputs_.end()) return;
  const std::lock_guard lock(input->receiving);
  watch(EPOLL_CTL_DEL, std::exchange(input->descriptor, -1), *input, 0);
  ++input->uses;
}

void Shards::stop() {
  if (hands_.empty()) return;
  stopping_ = true;
  eventfd_write(bell_.get(), 1);
  for (std::size_t i = 0; i < hands_.size(); ++i) calls_.release();
  for (Hand& hand : hands_) hand.thread = {};
  hands_.clear();
}

void Shards::send(PortId port, Lane lane, std::uint32_t stream, Datagrams datagrams) {
  if (!usable_) return links_.send_trunk(port, lane, datagrams);
  const auto [socket, to] = links_.way_to(port, lane);
  Shard& shard = shards_[socket][stream % kShards];
  const std::lock_guard lock(shard.sending);
  ++shard.sends;
  shard.bytes_sent += datagrams.bytes.size();
  shard.outlet.send(to, datagrams);
}

void Shards::spread(std::size_t count, const std::function<void(std::size_t)>& job) {
  open();
  if (usable_) return gang_.run(count, job);
  for (std::size_t number = 0; number < count; ++number) job(number);
}

void Shards::hand_off(std::function<void()> job) {
  holds_machine_ != nullptr&& usable_ ? holds_machine_->jobs.push_back(std::move(job)) : job();
}

void Shards::await_jobs() {
  for (Hand& hand : hands_) const std::lock_guard ended(hand.working);
}

Shards::Readable* Shards::next_ready(int timeout_ms) const {
  epoll_event event{};
  return epoll_wait(ready_.get(), &event, 1, timeout_ms) == 1 ? static_cast<Readable*>(event.data.ptr)
                                                              : nullptr;
}

// One thread waits for traffic, and the rest for its call, so only as many are awake as there is work for.
Shards::Readable* Shards::wait_for_ready() {
  if (watched_.exchange(true)) {
    ++resting_;
    calls_.acquire();
    return nullptr;
  }
  if (roomy_) std::this_thread::sleep_for(kNap);
  Readable* const ready = next_ready(-1);
  watched_ = false;
  return ready;
}

bool Shards::call_another() {
  int resting = resting_;
  if (resting == 0 || !resting_.compare_exchange_strong(resting, resting - 1)) return false;
  calls_.release();
  return true;
}

void Shards::call_for_help() {
  pollfd more{ready_.get(), POLLIN, 0};
  if (resting_ > 0 && !watched_ && poll(&more, 1, 0) == 1) call_another();
}

// They leave real time all together or not at all. One that left alone would be held up by the rest, and its
// socket with it.
void Shards::work(Hand& hand) {
  pthread_setname_np(pthread_self(), "shard");
  footing_.take();
  for (TrueTime rested = true_now(); !stopping_;) {
    const bool relieved = true_now() - rested > kLongestStint && call_another();
    if (relieved) std::this_thread::sleep_for(kLongestStint / 10);
    Readable* ready = relieved ? nullptr : next_ready(0);
    if (ready == nullptr) {
      if (!relieved) ready = wait_for_ready();
      any_rested_ = rested = true_now();
    }
    footing_.hurry(true_now() - any_rested_.load() < kLongestHurry);
    if (ready == nullptr) continue;
    call_for_help();
    ready->is_input ? serve(hand, static_cast<Input&>(*ready)) : serve(hand, static_cast<Shard&>(*ready));
  }
}

void Shards::serve(Hand& hand, Shard& shard) {
  const std::lock_guard only_reader(shard.receiving);
  UdpSocket& socket = shard.outlet.socket();
  bool more = true;
  for (std::size_t served = 0; more && served < kServedBytes; served += kTurnBytes) {
    more = receive(hand, socket);
    std::unique_lock machine_lock(machine_lock_);
    take_turn(hand, shard);
    const std::lock_guard working(hand.working);
    machine_lock.unlock();
    for (const auto& job : hand.jobs) job();
    hand.jobs.clear();
  }
  if (!hand.chunk.hold) socket.receive({});  // there is no memory for it
  wake_when_due(shard);
  watch(EPOLL_CTL_MOD, socket.descriptor(), shard, kOneReader);
}

// One call a batch, each right after the last, so that chunks stay dense. Returns whether more may wait.
bool Shards::receive(Hand& hand, UdpSocket& socket) {
  hand.received.clear();
  const std::size_t end = std::min(hand.used + kTurnBytes, ChunkPool::kChunkBytes);
  while (hand.chunk.hold && hand.used + kMaxReceiveBytes <= end) {
    const std::optional<Received> received = socket.receive({hand.chunk.data + hand.used, kMaxReceiveBytes});
    if (!received) return false;
    hand.used += (received->bytes.size() + kCacheLine - 1) / kCacheLine * kCacheLine;
    hand.received.push_back(*received);
  }
  return hand.chunk.hold != nullptr;
}

// Its lock is not held while waiting for the machine lock, since whoever has the machine lock may be dropping
// it.
void Shards::serve(Hand& hand, Input& input) {
  constexpr int kMostBatches = 8;
  if (!hand.packets) hand.packets.emplace(kMaxReceiveBytes);
  std::unique_lock receiving(input.receiving);
  const std::uint64_t use = input.uses;
  for (int batch = 0; batch < kMostBatches && input.descriptor >= 0 && input.uses == use; ++batch) {
    const std::span<const Received> packets = hand.packets->receive(input.descriptor);
    receiving.unlock();
    {
      const std::lock_guard machine_lock(machine_lock_);
      ++turns_;
      if (input.uses == use) input.take(packets, *machine_);
    }
    receiving.lock();
    if (packets.size() < ReceiveBatch::kCount) break;
  }
  if (input.descriptor >= 0 && input.uses == use) watch(EPOLL_CTL_MOD, input.descriptor, input, kOneReader);
}

// Holds are let go only here, since the pool belongs to the machine lock.
void Shards::take_turn(Hand& hand, Shard& shard) {
  ++turns_;
  hand.holds.clear();
  for (const Received& received : hand.received)
    links_.admit(shard.socket, received, hand.chunk.hold, shard.held_back);

  const TrueTime now = true_now();
  const LocalTime local = oscillator_.read(now);
  holds_machine_ = &hand;
  shard.held_back.release(now, [&](TrueTime, Links::Arrival& arrival) {
    machine_->on_trunk(local, arrival.port, arrival.datagrams, arrival.hold);
    if (arrival.hold != hand.chunk.hold) hand.holds.push_back(std::move(arrival.hold));
  });
  machine_->pass_on();
  holds_machine_ = nullptr;

  // This thread's jobs end before it receives again, so a chunk that nothing else holds can be used afresh.
  if (hand.chunk.hold.use_count() == 1) hand.used = 0;
  if (hand.chunk.hold && hand.used + kMaxReceiveBytes <= ChunkPool::kChunkBytes) return;
  hand.holds.push_back(std::move(hand.chunk.hold));
  hand.chunk = links_.pool().take();
  hand.used = 0;
}

void Shards::wake_when_due(Shard& shard) const {
  if (shard.held_back.size() == 0) return;
  if (shard.timer.get() < 0) {
    shard.timer = Descriptor(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
    watch(EPOLL_CTL_ADD, shard.timer.get(), shard, EPOLLIN | EPOLLET);
  }
  const itimerspec once{.it_value = to_timespec(std::max(shard.held_back.next_due() - true_now(), kNap))};
  timerfd_settime(shard.timer.get(), 0, &once, nullptr);
}

void Shards::tend(TrueTime now) {
  for (std::deque<Shard>& twins : shards_) {
    for (Shard& shard : twins) {
      if (const std::unique_lock lock(shard.sending, std::try_to_lock); lock) shard.outlet.tend(now);
    }
  }
}

void Shards::follow_interfaces() {
  for (std::size_t socket = 0; socket < shards_.size(); ++socket) {
    bool reopened = false;
    for (Shard& shard : shards_[socket]) {
      const std::lock_guard lock(shard.sending);
      reopened |= shard.outlet.follow_interface();
    }
    if (reopened && usable_ && machine_ != nullptr) listen(socket);
  }
  for (Input& input : inputs_) {
    if (input.descriptor >= 0)
      watch(EPOLL_CTL_ADD, input.descriptor, input, kOneReader);  // unless it is there
  }
}

Links::Beside Shards::counts() const {
  Links::Beside counts;
  for (const std::deque<Shard>& twins : shards_) {
    for (const Shard& shard : twins) {
      counts.overflows += shard.outlet.socket().overflows();
      const std::lock_guard lock(shard.sending);
      counts.outlets += shard.outlet.counts();
      counts.sends += shard.sends;
      counts.bytes_sent += shard.bytes_sent;
    }
  }
  return counts;
}

}  // namespace fabric::runtime
