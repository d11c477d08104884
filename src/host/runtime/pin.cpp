#include "host/runtime/pin.h"

#include <filesystem>
#include <utility>

#include "host/runtime/timing.h"

namespace fabric::runtime {
namespace {

// Shares of the host. A thread that moves costs a tenth more, so the second is well below the first.
constexpr double kCrowded = 0.58;
constexpr double kRoomy = 0.48;

cpu_set_t set_of(std::span<const int> cpus) {
  cpu_set_t set{};
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  return set;
}

}  // namespace

std::vector<int> allowed_cpus() {
  cpu_set_t set{};
  sched_getaffinity(0, sizeof set, &set);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  return cpus;
}

std::vector<pid_t> threads_of(pid_t process) {
  std::vector<pid_t> threads;
  std::error_code gone;
  for (std::filesystem::directory_iterator task("/proc/" + std::to_string(process) + "/task", gone), end;
       !gone && task != end; task.increment(gone))
    threads.push_back(std::stoi(task->path().filename()));
  return threads;
}

void keep_to(std::span<const int> cpus, pid_t process) {
  if (cpus.empty()) return;
  const cpu_set_t set = set_of(cpus);
  for (const pid_t thread : threads_of(process)) sched_setaffinity(thread, sizeof set, &set);
}

void keep_self_to(std::span<const int> cpus) {
  const cpu_set_t set = set_of(cpus);
  sched_setaffinity(0, sizeof set, &set);
}

void keep_on(int cpu) { keep_self_to({&cpu, 1}); }

void keep_off(int cpu) {
  cpu_set_t set{};
  sched_getaffinity(0, sizeof set, &set);
  CPU_CLR(cpu, &set);
  sched_setaffinity(0, sizeof set, &set);
}

Pin::Pin(int cpu, std::optional<int> avoided) {
  sched_getaffinity(0, sizeof anywhere_, &anywhere_);
  if (avoided) CPU_CLR(*avoided, &anywhere_);
  CPU_SET(cpu, &here_);
}

void Pin::woke(TrueTime now, Nanos late, double share) {
  crowded_ = share > (crowded_ ? kRoomy : kCrowded);
  if (late > timing::kLateWhenPinned || crowded_) free_until_ = now + timing::kFreeTime;
  const bool pinned = now >= free_until_;
  if (std::exchange(pinned_, pinned) == pinned) return;
  releases_ += pinned ? 0 : 1;
  sched_setaffinity(0, sizeof here_, pinned ? &here_ : &anywhere_);
}

}  // namespace fabric::runtime
