#include "host/runtime/standby_thread.h"

#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>

#include "host/runtime/layout.h"
#include "host/runtime/shared_memory.h"
#include "host/runtime/timing.h"
#include "host/runtime/true_clock.h"

namespace fabric::runtime {
namespace {

constexpr std::size_t kSlotsAtOneLook = 32;

// Also in the slot of a process that is not on this host.
constexpr std::uint32_t kCued = 0;

std::uint32_t slot_value(TrueTime time) { return static_cast<std::uint32_t>(epoch_ns(time) / 1000) | 1; }

void cue(std::atomic<std::uint32_t>& slot) { syscall(SYS_futex, &slot, FUTEX_WAKE, 1); }

}  // namespace

StandbyThread::StandbyThread(const std::filesystem::path& dir, ProcessId self, std::size_t processes,
                             Turn stand_in)
    : memory_(open_shared(cue_board_path(dir), kMaxProcesses * sizeof(Slot))),
      board_(reinterpret_cast<Slot*>(memory_->bytes().data()), processes),
      own_(board_[self]) {
  own_ = slot_value(true_now() + timing::kStandbyPatience);
  thread_ = std::jthread(std::bind_front(&StandbyThread::stand_by, this), std::move(stand_in));
}

void StandbyThread::stop() {
  thread_.request_stop();
  own_ = kCued;
  cue(own_);
  thread_ = {};
}

void StandbyThread::lead(const Turn& turn, bool cues) {
  {
    if (!turn_lock_.try_lock()) await_stand_in();
    const std::lock_guard lock(turn_lock_, std::adopt_lock);
    own_.store(slot_value(turn() + timing::kStandbyPatience), std::memory_order_relaxed);
  }
  if (cues) cue_the_late();
}

// Its CPUs are shared with replicas, which rank above it. So it is lent this one, which would only stand
// idle.
void StandbyThread::await_stand_in() {
  const pthread_t standby = thread_.native_handle();
  cpu_set_t usual{};
  pthread_getaffinity_np(standby, sizeof usual, &usual);
  cpu_set_t lent = usual;
  CPU_SET(sched_getcpu(), &lent);
  pthread_setaffinity_np(standby, sizeof lent, &lent);
  turn_lock_.lock();
  pthread_setaffinity_np(standby, sizeof usual, &usual);
}

void StandbyThread::cue_the_late() {
  const std::uint32_t now = slot_value(true_now());
  const std::span slots = board_.subspan(looked_to_, std::min(kSlotsAtOneLook, board_.size() - looked_to_));
  looked_to_ = (looked_to_ + slots.size()) % board_.size();
  for (Slot& slot : slots) {
    std::uint32_t late_at = slot.load(std::memory_order_relaxed);
    const bool late = late_at != kCued && static_cast<std::int32_t>(now - late_at) > 0;
    if (late && slot.compare_exchange_strong(late_at, kCued)) cue(slot);
  }
}

void StandbyThread::stand_by(const std::stop_token& stop, const Turn& stand_in) {
  pthread_setname_np(pthread_self(), "understudy");
  while (true) {
    std::unique_lock lock(turn_lock_);
    const std::uint32_t seen = own_;
    if (stop.stop_requested()) return;
    if (seen == kCued) {
      ++turns_;
      const TrueTime next = stand_in();
      lock.unlock();
      std::this_thread::sleep_for(std::min(next - true_now(), timing::kStandbyPause));
    } else {
      lock.unlock();
      syscall(SYS_futex, &own_, FUTEX_WAIT, seen, nullptr);
    }
  }
}

}  // namespace fabric::runtime
