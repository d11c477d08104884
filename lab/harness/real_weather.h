// Weather for real processes: signals hold them up, and their affinity squeezes them.
#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>
#include <thread>

#include "host/runtime/pin.h"
#include "host/runtime/system.h"
#include "host/runtime/worker.h"
#include "lab/judge/evidence.h"
#include "lab/sim/weather.h"

namespace fabric::lab {

class RealWeather {
 public:
  RealWeather(const Plant& plant, std::uint64_t seed);
  ~RealWeather() { worker_.stop(); }

  // Pid 0 for a process that is dead, or that the drill has paused and so must not be woken.
  void follow(ProcessId process, pid_t pid);
  void begin(const Weather& weather);
  HoldUps hold_ups();  // by its stalls so far

 private:
  struct Subject {
    pid_t pid = 0;
    runtime::Descriptor handle;  // so that no signal can reach a later process with its number
    int stalls = 0;              // under way
    TrueTime held_since;
  };

  void after(Nanos wait, std::function<void()> task);
  void stall_later(const std::vector<ProcessId>& set, const Stalls& stalls, TrueTime until);
  void replay(const std::shared_ptr<const HostReplay>& host);
  void replay(const std::shared_ptr<const HostReplay>& host, const Standstills& lane,
              const std::vector<ProcessId>& set, TrueTime from);
  void hold(const std::vector<ProcessId>& set, bool held);
  void squeeze(const Weather& weather);

  const Plant& plant_;
  std::vector<int> cpus_ = runtime::allowed_cpus();  // before the lab moves to the plant's spare ones
  Dice dice_;
  std::mutex mutex_;
  std::map<ProcessId, Subject> subjects_;
  HoldUps hold_ups_;
  runtime::Worker worker_{"weather"};
};

// Throws if there are too few, or `count` is not whole.
std::vector<int> first_cpus(double count, std::vector<int> cpus = runtime::allowed_cpus());

}  // namespace fabric::lab
