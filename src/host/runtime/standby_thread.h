// A second thread that takes a loop's turns while the first is kept waiting for its CPU.
//
// A virtual machine's idle CPU can take tens of milliseconds to wake, and a thread that was woken there
// cannot be moved meanwhile. A standby thread that woke to look would cost half as much as the loop. So each
// process on a host posts the time of its next turn on a shared board, and those that are awake cue the
// standby threads of those that are late.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <mutex>
#include <span>
#include <thread>

#include "host/runtime/mapping.h"
#include "plant/plant.h"

namespace fabric::runtime {

class StandbyThread {
 public:
  // Returns when the next is due.
  using Turn = std::function<TrueTime()>;

  // The thread has the caller's CPUs and priority. `processes` is how many the plant has.
  StandbyThread(const std::filesystem::path& dir, ProcessId self, std::size_t processes, Turn stand_in);
  ~StandbyThread() { stop(); }

  // Waits for any turn that it is taking.
  void stop();

  // For the first thread: takes a turn, never at the same time as the standby thread. Where all are late for
  // want of CPUs, cueing would only add to the load.
  void lead(const Turn& turn, bool cues = true);

  std::uint64_t turns() const { return turns_; }  // during a turn

 private:
  // When a process will count as late, in microseconds that wrap. Its standby thread waits on this word.
  using Slot = std::atomic<std::uint32_t>;

  void await_stand_in();  // and take the turn lock
  void cue_the_late();
  void stand_by(const std::stop_token& stop, const Turn& stand_in);

  std::unique_ptr<Mapping> memory_;
  std::span<Slot> board_;
  Slot& own_;
  std::size_t looked_to_ = 0;
  std::mutex turn_lock_;
  std::uint64_t turns_ = 0;
  std::jthread thread_;
};

}  // namespace fabric::runtime
