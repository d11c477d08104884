#include "lab/harness/stall_watch.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <map>
#include <optional>

#include "host/runtime/pin.h"
#include "host/runtime/priority.h"
#include "host/runtime/system.h"
#include "host/runtime/true_clock.h"

namespace fabric::lab {
namespace {

constexpr Nanos kStall = 3ms;  // about the margin that a take has for late wake-ups
constexpr Nanos kProbePeriod = 1ms;
constexpr Nanos kQueuePeriod = 5ms;
constexpr Nanos kCensusPeriod = 100ms;

// One thread's time in the run queue, which is the second number of its `schedstat`.
class Queueing {
 public:
  explicit Queueing(const std::filesystem::path& task)
      : file_(open((task / "schedstat").c_str(), O_RDONLY | O_CLOEXEC)), thread_(std::stoi(task.filename())) {
    since_last();
  }

  // Nothing once the thread has ended. One that has made itself nicer moves no media and no takes.
  std::optional<Nanos> since_last() {
    std::array<char, 80> text{};
    if (pread(file_.get(), text.data(), text.size() - 1, 0) <= 0) return std::nullopt;
    const Nanos total{std::strtoll(std::ranges::find(text.begin(), text.end() - 1, ' '), nullptr, 10)};
    const Nanos waited = total - std::exchange(total_, total);
    return waited > kStall && getpriority(PRIO_PROCESS, thread_) > getpriority(PRIO_PROCESS, 0) ? 0ns
                                                                                                : waited;
  }

 private:
  runtime::Descriptor file_;
  id_t thread_;
  Nanos total_{0};
};

}  // namespace

StallWatch::StallWatch(std::vector<pid_t> processes) : processes_(std::move(processes)) {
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
  for (TrueTime last = runtime::true_now(); !stop.stop_requested();) {
    std::this_thread::sleep_for(kProbePeriod);
    const TrueTime now = runtime::true_now();
    if (now - last > kStall) note({last, now});
    last = now;
  }
}

// The kernel counts a wait when it ends.
void StallWatch::read_queues(const std::stop_token& stop) {
  runtime::run_in_real_time(runtime::Urgency::control);
  std::map<std::filesystem::path, Queueing> threads;
  TrueTime last = runtime::true_now();
  for (TrueTime census = last; !stop.stop_requested(); std::this_thread::sleep_for(kQueuePeriod)) {
    if (last >= census) {
      census = last + kCensusPeriod;
      const auto processes = [this] {
        const std::lock_guard held(mutex_);
        return processes_;
      }();
      for (const pid_t process : processes) {
        std::error_code gone;
        for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", process), gone), end;
             !gone && task != end; task.increment(gone))
          threads.try_emplace(task->path(), task->path());
      }
    }
    Nanos longest{0};
    for (auto thread = threads.begin(); thread != threads.end();) {
      const auto waited = thread->second.since_last();
      longest = std::max(longest, waited.value_or(0ns));
      thread = waited ? std::next(thread) : threads.erase(thread);
    }
    const TrueTime now = runtime::true_now();
    if (longest > kStall) note({std::min(last, now - longest), now});
    last = now;
  }
}

std::vector<Window> StallWatch::finish() {
  threads_.clear();
  return merged(std::move(stalls_));
}

}  // namespace fabric::lab
