#include "lab/harness/stall_watch.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <map>

#include "host/runtime/pin.h"
#include "host/runtime/priority.h"
#include "host/runtime/system.h"
#include "host/runtime/true_clock.h"
#include "lab/harness/usage.h"

namespace fabric::lab {
namespace {

constexpr Nanos kStall = 3ms;  // about the margin that a take has for late wake-ups
constexpr Nanos kProbePeriod = 1ms;
constexpr Nanos kQueuePeriod = 5ms;
constexpr Nanos kCensusPeriod = 200ms;  // the kernel counts idle time in hundredths of a second
constexpr Nanos kTick = 10ms;
constexpr int kStrangersPercent = 15;  // of the CPUs: more than interrupts and that rounding come to

// One thread's time in the run queue, which is the second number of its `schedstat`.
class Queueing {
 public:
  explicit Queueing(const std::string& task)
      : file_(open((task + "/schedstat").c_str(), O_RDONLY | O_CLOEXEC)) {
    since_last();
  }

  // Zero once the thread has ended.
  Nanos since_last() {
    std::array<char, 80> text{};
    if (pread(file_.get(), text.data(), text.size() - 1, 0) <= 0) return 0ns;
    const Nanos total{std::strtoll(std::ranges::find(text.begin(), text.end() - 1, ' '), nullptr, 10)};
    return total - std::exchange(total_, total);
  }

 private:
  runtime::Descriptor file_;
  Nanos total_{0};
};

// Since the host started. `cpus` are in order. Work that is nicer than the plant's gives way to it, so counts
// too.
Nanos idle_time(const std::vector<int>& cpus) {
  Nanos idle{0};
  std::ifstream file("/proc/stat");
  std::array<std::int64_t, 10> ticks{};  // the second is nice, and the fourth and fifth are idle
  for (std::string name; file >> name && name.starts_with("cpu");) {
    for (std::int64_t& count : ticks) file >> count;
    if (name != "cpu" && std::ranges::binary_search(cpus, std::stoi(name.substr(3))))
      idle += (ticks[1] + ticks[3] + ticks[4]) * kTick;
  }
  return idle;
}

// The programs that are neither the plant nor this one.
class Strangers {
 public:
  // Whether they have had a real share of the CPUs since the last call.
  bool crowded(std::vector<pid_t> ours) {
    ours.push_back(getpid());
    const TrueTime now = runtime::true_now();
    const Nanos all = (now - std::exchange(asked_, now)) * std::ssize(cpus_);
    const Nanos idle = idle_time(cpus_);
    Nanos theirs = all - (idle - std::exchange(idle_, idle));
    for (const pid_t process : ours) {
      const Nanos used = cpu_time_of(process);
      theirs -= std::max(used - std::exchange(used_[process], used), 0ns);
    }
    return theirs > all / 100 * kStrangersPercent;
  }

 private:
  std::vector<int> cpus_ = runtime::allowed_cpus();
  TrueTime asked_ = runtime::true_now();
  Nanos idle_{0};
  std::map<pid_t, Nanos> used_;
};

// A thread in real time waits only for others that are, which are the plant's own. One that has made itself
// nicer moves no media and no takes.
std::vector<Queueing> threads_to_watch(const std::vector<pid_t>& processes, StallWatch::Waits waits) {
  std::vector<Queueing> threads;
  for (const pid_t process : processes) {
    for (const pid_t thread : runtime::threads_of(process)) {
      if ((waits == StallWatch::Waits::any || sched_getscheduler(thread) == SCHED_OTHER) &&
          getpriority(PRIO_PROCESS, static_cast<id_t>(thread)) <= getpriority(PRIO_PROCESS, 0))
        threads.emplace_back(fmt::format("/proc/{}/task/{}", process, thread));
    }
  }
  return threads;
}

}  // namespace

StallWatch::StallWatch(std::vector<pid_t> processes, Waits waits)
    : waits_(waits), processes_(std::move(processes)) {
  for (const int cpu : runtime::allowed_cpus())
    threads_.emplace_back([this, cpu](const std::stop_token& stop) { probe(stop, cpu); });
  threads_.emplace_back([this](const std::stop_token& stop) { read_queues(stop); });
}

void StallWatch::follow(pid_t process) {
  const std::lock_guard held(mutex_);
  processes_.push_back(process);
}

void StallWatch::note(Window stall) {
  const std::lock_guard held(mutex_);
  stalls_.push_back(stall);
}

void StallWatch::probe(const std::stop_token& stop, int cpu) {
  cpu_set_t only{};
  CPU_SET(cpu, &only);
  pthread_setaffinity_np(pthread_self(), sizeof only, &only);
  runtime::run_in_real_time(runtime::Urgency::witness);
  // Time in the run queue went to some thread of this machine, so the CPU was there.
  Queueing own("/proc/thread-self");
  for (TrueTime last = runtime::true_now(); !stop.stop_requested();) {
    std::this_thread::sleep_for(kProbePeriod);
    const TrueTime now = runtime::true_now();
    if (now - last - own.since_last() > kStall) note({last, now});
    last = now;
  }
}

// The kernel counts a wait when it ends.
void StallWatch::read_queues(const std::stop_token& stop) {
  runtime::run_in_real_time(runtime::Urgency::control);
  Strangers strangers;
  strangers.crowded(followed());
  while (!stop.stop_requested()) {
    std::vector<Queueing> threads = threads_to_watch(followed(), waits_);
    std::vector<Window> waits;
    for (TrueTime last = runtime::true_now(), census = last + kCensusPeriod; last < census;) {
      std::this_thread::sleep_for(threads.empty() ? kCensusPeriod : kQueuePeriod);
      Nanos longest{0};
      for (Queueing& thread : threads) longest = std::max(longest, thread.since_last());
      const TrueTime now = runtime::true_now();
      if (longest > kStall) waits.push_back({std::min(last, now - longest), now});
      last = now;
    }
    if (waits_ == Waits::for_strangers && !strangers.crowded(followed())) continue;
    for (const Window& wait : waits) note(wait);
  }
}

std::vector<pid_t> StallWatch::followed() {
  const std::lock_guard held(mutex_);
  return processes_;
}

std::vector<Window> StallWatch::finish() {
  threads_.clear();
  return merged(std::move(stalls_));
}

}  // namespace fabric::lab
