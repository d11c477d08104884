#include "host/runtime/pin.h"

#include <filesystem>

namespace fabric::runtime {
namespace {

constexpr Nanos kLate = 6ms;       // the understudy makes up for less, and moving costs a cold cache
constexpr Nanos kFreeTime = 30ms;  // outlasts the work of a salvo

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

void keep_to(std::span<const int> cpus, pid_t process) {
  if (cpus.empty()) return;
  cpu_set_t set{};
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  std::error_code gone;
  for (const auto& thread :
       std::filesystem::directory_iterator("/proc/" + std::to_string(process) + "/task", gone))
    sched_setaffinity(std::stoi(thread.path().filename()), sizeof set, &set);
}

Pin::Pin(int cpu) {
  sched_getaffinity(0, sizeof anywhere_, &anywhere_);
  CPU_SET(cpu, &here_);
}

void Pin::woke(TrueTime now, Nanos late) {
  if (late > kLate && idleness_.has_room(now)) free_until_ = now + kFreeTime;
  if (pinned_ == (now >= free_until_)) return;
  pinned_ = !pinned_;
  releases_ += pinned_ ? 0 : 1;
  sched_setaffinity(0, sizeof here_, pinned_ ? &here_ : &anywhere_);
}

}  // namespace fabric::runtime
