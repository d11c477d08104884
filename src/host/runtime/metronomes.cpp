#include "host/runtime/metronomes.h"

#include <algorithm>

#include "host/runtime/timing.h"
#include "host/runtime/true_clock.h"

namespace fabric::runtime {
namespace {

// What one thread can send and still be on time for each: two of 1080p50.
constexpr std::int64_t kPacketsForAPlayer = 440'000;

}  // namespace

class Metronomes::Beat final : public Metronome {
 public:
  Beat(const Oscillator& oscillator, Player& player, Edges::Sender sender, std::int64_t packet_rate,
       Step step)
      : oscillator_(oscillator),
        player_(player),
        sender_(std::move(sender)),
        packet_rate_(packet_rate),
        step_(std::move(step)) {
    const std::lock_guard lock(player_.gate);
    player_.beats.push_back(this);
    player_.packet_rate += packet_rate_;
  }

  ~Beat() override {
    const std::lock_guard lock(player_.gate);
    std::erase(player_.beats, this);
    player_.packet_rate -= packet_rate_;
  }

  void lock() override { gate_.lock(); }
  void unlock() override {
    gate_.unlock();
    changed_ = true;
    player_.wake();
  }

  void set_time(LocalTime local, PlantTime plant) override {
    plant_less_true_ = plant.time_since_epoch() - oscillator_.when(local).time_since_epoch();
  }

  PlantTime now() const override {
    return PlantTime{true_now().time_since_epoch() + plant_less_true_.load()};
  }

  void send(std::span<const EdgeBatch> batches) override { Edges::send(sender_, batches, outgoing_); }
  bool unsent(const EdgeAddress& to) const override { return Edges::failing(sender_, to); }

  void follow_interfaces() {
    const std::lock_guard lock(gate_);
    for (Outlet& outlet : sender_) outlet.follow_interface();
  }

  void add_counts(Outlet::Counts& counts) {
    const std::lock_guard lock(gate_);
    for (const Outlet& outlet : sender_) counts += outlet.counts();
  }

  // For the player. Returns when it is next due.
  TrueTime play() {
    const TrueTime now = true_now();
    if (now < due_ && !changed_) return due_;
    const std::unique_lock lock(gate_, std::try_to_lock);
    if (!lock) return now;
    changed_ = false;
    const PlantTime next = step_(this->now());
    due_ = next == PlantTime::max() ? TrueTime::max()
                                    : TrueTime{next.time_since_epoch() - plant_less_true_.load()};
    if (now >= tend_at_) {
      tend_at_ = now + 1s;
      for (Outlet& outlet : sender_) outlet.tend(now);
    }
    return due_;
  }

 private:
  const Oscillator& oscillator_;
  Player& player_;
  Edges::Sender sender_;
  std::int64_t packet_rate_;
  Step step_;
  Gate gate_;
  std::atomic<bool> changed_ = false;
  std::atomic<Nanos> plant_less_true_{0ns};
  TrueTime due_ = TrueTime::max();
  TrueTime tend_at_;
  std::vector<Outgoing> outgoing_;
};

void Metronomes::Player::wake() {
  const std::lock_guard lock(mutex);
  woken = true;
  changed.notify_one();
}

void Metronomes::Player::play(const std::stop_token& stop, const Footing& footing) {
  pthread_setname_np(pthread_self(), "pacer");
  for (bool idle = true; !stop.stop_requested();) {
    TrueTime due = true_now();
    if (const std::unique_lock lock(gate, std::try_to_lock); lock) {
      due += timing::kLongestMetronomeRest;
      for (Beat* beat : beats) due = std::min(due, beat->play());
    }
    const TrueTime now = true_now();
    if (due - now < timing::kLongestMetronomeRest / 2 && std::exchange(idle, false))
      footing.take();  // the process is placed by now
    footing.hurry(now.time_since_epoch() % timing::kHurryPeriod >= timing::kUnhurried);
    if (due - now > 2 * timing::kOversleep) {
      std::unique_lock lock(mutex);
      changed.wait_for(lock, stop, due - now - timing::kOversleep,
                       [this] { return std::exchange(woken, false); });
    } else if (due > now) {
      std::this_thread::yield();  // to any other real-time thread of its rank that was woken on this CPU
    }
  }
}

// Half of the CPUs at most are spent on spinning.
std::unique_ptr<Metronome> Metronomes::open(const Edges& edges, EdgeSocket like, std::int64_t packet_rate,
                                            const Metronome::Step& step) try {
  auto player = std::ranges::min_element(players_, {}, &Player::packet_rate);
  const bool full = player == players_.end() ||
                    (player->packet_rate > 0 && player->packet_rate + packet_rate > kPacketsForAPlayer);
  if (full && players_.size() < footing_.cpus() / 2) {
    Player& added = players_.emplace_back();
    added.thread = std::jthread([&added, this](const std::stop_token& stop) { added.play(stop, footing_); });
    player = players_.end() - 1;
  }
  if (players_.empty()) return nullptr;
  return std::make_unique<Beat>(oscillator_, *player, edges.twin(like), packet_rate, step);
} catch (const std::system_error&) {  // the machine's thread then sends it, and counts what it cannot pace
  return nullptr;
}

void Metronomes::follow_interfaces() {
  for (const Player& player : players_) {
    for (Beat* beat : player.beats) beat->follow_interfaces();
  }
}

Outlet::Counts Metronomes::counts() const {
  Outlet::Counts counts;
  for (const Player& player : players_) {
    for (Beat* beat : player.beats) beat->add_counts(counts);
  }
  return counts;
}

}  // namespace fabric::runtime
