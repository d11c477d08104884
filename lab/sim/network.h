// What weather does to simulated traffic, on top of the plant's own links and the injected faults.
#pragma once

#include "lab/sim/host_trace.h"
#include "lab/sim/wan.h"

namespace fabric::lab {

class NetworkWeather {
 public:
  // A message, with the time at which it would arrive in no weather.
  struct Trip {
    ProcessId from = 0;
    ProcessId to = 0;
    TrueTime sent;
    TrueTime arrives;
    std::size_t bytes = 0;
  };

  explicit NetworkWeather(std::uint64_t seed) : lines_(seed) {}

  void add(const Wan& wan, TrueTime until) { lines_.add(wan, until); }
  void add(const std::shared_ptr<const HostReplay>& host);

  // If not, the datagrams of a batch share one fate.
  bool splits_batches(ProcessId from, ProcessId to, TrueTime sent) const {
    return lines_.splits_batches(from, to, sent);
  }
  std::optional<TrueTime> datagram(const Trip& trip);  // none: lost
  TrueTime control(const Trip& trip);

 private:
  TrueTime past_stalls(const Trip& trip, TrueTime crossed) const;
  TrueTime release(ProcessId here, ProcessId other, Standstills HostTrace::*lane, TrueTime due) const;

  WanLines lines_;
  std::vector<std::vector<std::shared_ptr<const HostReplay>>> hosts_;  // by process
};

}  // namespace fabric::lab
