#include "lab/harness/real_weather.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>

#include "host/runtime/priority.h"
#include "host/runtime/true_clock.h"

namespace fabric::lab {

std::vector<int> first_cpus(double count, std::vector<int> cpus) {
  if (count != std::floor(count) || count > static_cast<double>(cpus.size())) {
    throw std::invalid_argument(
        fmt::format("\"cpus\" is {}, but real processes need a whole number up to {}", count, cpus.size()));
  }
  cpus.resize(static_cast<std::size_t>(count));
  return cpus;
}

RealWeather::RealWeather(const Plant& plant, std::uint64_t seed) : plant_(plant), dice_(seed, 5) {
  boost::asio::post(worker_.context(), [] {
    prctl(PR_SET_TIMERSLACK, 1);
    runtime::run_in_real_time(runtime::Urgency::witness);
  });
}

void RealWeather::follow(ProcessId process, pid_t pid) {
  const std::lock_guard lock(mutex_);
  Subject& subject = subjects_[process];
  subject.pid = pid;
  subject.handle = runtime::Descriptor{pid == 0 ? -1 : static_cast<int>(syscall(SYS_pidfd_open, pid, 0))};
}

void RealWeather::begin(const Weather& weather) {
  if (const auto* hosts = std::get_if<HostStalls>(&weather.trouble)) {
    return after(0ns, [this, hosts = *hosts, until = weather.until] {
      for (const auto& host : hosts.draw(dice_, runtime::true_now(), until)) replay(host);
    });
  }
  const auto* stalls = std::get_if<Stalls>(&weather.trouble);
  if (stalls == nullptr) return squeeze(weather);
  after(0ns, [this, sets = stalled_sets(weather), stalls = *stalls, until = weather.until] {
    for (const auto& set : sets) stall_later(set, stalls, until);
  });
}

void RealWeather::after(Nanos wait, std::function<void()> task) {
  auto timer = std::make_shared<boost::asio::steady_timer>(worker_.context(), wait);
  timer->async_wait([timer, task = std::move(task)](const auto&) { task(); });
}

void RealWeather::stall_later(const std::vector<ProcessId>& set, const Stalls& stalls, TrueTime until) {
  after(stalls.draw_gap(dice_), [=, this] {
    if (runtime::true_now() >= until) return;
    hold(set, true);
    after(stalls.draw_length(dice_), [=, this] {
      hold(set, false);
      stall_later(set, stalls, until);
    });
  });
}

// A signal cannot stop the kernel's network. Stopping the routers and replicas holds up the same media and
// entries, and leaves the nodes to play what they have, as they would.
void RealWeather::replay(const std::shared_ptr<const HostReplay>& host) {
  const HostTrace& trace = *host->trace;
  const TrueTime now = runtime::true_now();
  for (std::size_t cpu = 0; cpu < trace.cpus.size(); ++cpu)
    replay(host, trace.cpus[cpu], host->on_cpu(cpu), now);
  std::vector<ProcessId> relays = host->processes;
  std::erase_if(relays, [&](ProcessId id) { return plant_.processes[id].role == Role::node; });
  replay(host, trace.in, relays, now);
  replay(host, trace.out, relays, now);
}

void RealWeather::replay(const std::shared_ptr<const HostReplay>& host, const Standstills& lane,
                         const std::vector<ProcessId>& set, TrueTime from) {
  const auto stop = host->first_after(lane, from);
  if (!stop || set.empty()) return;
  after(stop->from - runtime::true_now(), [=, this, &lane] {
    hold(set, true);
    after(stop->until - runtime::true_now(), [=, this] { hold(set, false); });
    replay(host, lane, set, stop->from);
  });
}

void RealWeather::hold(const std::vector<ProcessId>& set, bool held) {
  const std::lock_guard lock(mutex_);
  for (const ProcessId id : set) {
    Subject& subject = subjects_[id];
    subject.stalls += held ? 1 : -1;
    if (subject.stalls != (held ? 1 : 0)) continue;
    if (held) subject.held_since = runtime::true_now();
    if (subject.pid != 0)
      syscall(SYS_pidfd_send_signal, subject.handle.get(), held ? SIGSTOP : SIGCONT, nullptr, 0);
    if (!held) hold_ups_[id].push_back({subject.held_since, runtime::true_now()});
  }
}

HoldUps RealWeather::hold_ups() {
  const std::lock_guard lock(mutex_);
  return hold_ups_;
}

void RealWeather::squeeze(const Weather& weather) {
  const std::vector<int> cpus = first_cpus(std::get<Squeeze>(weather.trouble).cpus, cpus_);
  std::map<pid_t, cpu_set_t> before;  // by thread
  const std::lock_guard lock(mutex_);
  for (const ProcessId id : weather.targets) {
    const pid_t pid = subjects_[id].pid;
    if (pid == 0) continue;
    for (const pid_t thread : runtime::threads_of(pid))
      sched_getaffinity(thread, sizeof(cpu_set_t), &before[thread]);
    runtime::keep_to(cpus, pid);
  }
  after(weather.until - runtime::true_now(), [this, before, targets = weather.targets] {
    const std::lock_guard later(mutex_);
    for (const ProcessId id : targets) {
      for (const pid_t thread : runtime::threads_of(subjects_[id].pid)) {
        if (before.contains(thread)) sched_setaffinity(thread, sizeof(cpu_set_t), &before.at(thread));
      }
    }
  });
}

}  // namespace fabric::lab
