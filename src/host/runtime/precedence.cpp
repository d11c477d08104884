#include "host/runtime/precedence.h"

#include <algorithm>
#include <fstream>

#include "host/runtime/pin.h"
#include "host/runtime/priority.h"
#include "host/runtime/system.h"
#include "host/runtime/timing.h"

namespace fabric::runtime {
namespace {

constexpr int kSharePercent = 8;  // of the host, so that three replicas on it leave media three quarters

// Zero once it has ended. The clock's id is the one that pthread_getcpuclockid gives.
Nanos cpu_time_of(pid_t thread) {
  timespec time{};
  clock_gettime(static_cast<clockid_t>(~static_cast<unsigned>(thread) << 3 | 6), &time);
  return to_nanos(time);
}

// Only that thread goes below media. The others keep the quorum, which a full host must not cost.
bool serves_requests(pid_t thread) {
  std::string name;
  std::ifstream("/proc/self/task/" + std::to_string(thread) + "/comm") >> name;
  return name == "http";
}

}  // namespace

void Precedence::review(TrueTime now) {
  if (now < reviewed_ + timing::kPrecedenceReview) return;
  const Nanos elapsed = std::min(now - std::exchange(reviewed_, now), timing::kThreadSearch);
  const Nanos allowed = elapsed * static_cast<int>(cpus_) * kSharePercent / 100;
  debt_ = std::clamp(debt_ + time_used() - allowed, 0ns, timing::kLongestCpuBurst);
  const bool changes = debt_ == (ahead_ ? timing::kLongestCpuBurst : 0ns);
  const bool searches = now >= found_ + timing::kThreadSearch;
  if (changes) {
    ahead_ = !ahead_;
    times_given_up_ += ahead_ ? 0 : 1;
  }
  if (searches) {
    found_ = now;
    find_threads();
  }
  if (changes || searches) rank();
}

void Precedence::find_threads() {
  cpus_ = allowed_cpus().size();
  threads_.clear();
  for (const pid_t thread : threads_of(getpid())) {
    if (sched_getscheduler(thread) == SCHED_RR) threads_[thread] = cpu_time_of(thread);
  }
}

Nanos Precedence::time_used() {
  Nanos used{0};
  for (auto& [thread, before] : threads_) {
    const Nanos total = cpu_time_of(thread);
    used += std::max(total - std::exchange(before, total), 0ns);
  }
  return used;
}

// The kernel refuses this for a thread that has left real time meanwhile.
void Precedence::rank() const {
  for (const auto& [thread, used] : threads_) {
    const Urgency ahead = thread == gettid() ? Urgency::ranking : Urgency::takes;
    const Urgency urgency = ahead_ ? ahead : serves_requests(thread) ? Urgency::control : Urgency::media;
    const sched_param priority{static_cast<int>(urgency)};
    sched_setparam(thread, &priority);
  }
}

}  // namespace fabric::runtime
