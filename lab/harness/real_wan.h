// A wide-area network between real processes on one machine. The kernel routes their packets through it by
// their ports, so they need no other plant file, and know nothing of it.
#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "host/runtime/layout.h"
#include "lab/harness/tunnel.h"
#include "lab/sim/wan.h"

namespace fabric::lab {

// Gives this thread, and all that it starts from now on, a network of its own with only loopback. It needs
// root.
void enter_own_network();

// It changes the routes, so call enter_own_network first.
class RealWan {
 public:
  RealWan(const Plant& plant, std::uint16_t base_port, std::uint64_t seed);

  void follow(ProcessId process, pid_t pid);
  void begin(const Wan& wan, TrueTime until);

 private:
  using Ports = std::pair<std::uint16_t, std::uint16_t>;  // a socket's own, and its peer's

  std::optional<TrueTime> pass_datagram(Bytes packet);
  std::optional<TrueTime> pass_segment(Bytes packet);
  std::optional<ProcessId> owner_of(Ports connection);
  void find_callers();

  const Plant& plant_;
  runtime::PortLayout layout_;
  std::set<LinkId> diverted_;
  std::map<std::uint16_t, ProcessId> udp_ports_;
  std::map<std::uint16_t, ProcessId> control_ports_;
  std::map<Ports, ProcessId> callers_;  // this and the next are for the thread of `segments_` alone
  TrueTime next_search_;                // until it is found, a new caller has no weather
  std::atomic<bool> begun_ = false;
  std::mutex mutex_;  // for the next two
  std::map<ProcessId, pid_t> pids_;
  WanLines lines_;
  Tunnel datagrams_;
  Tunnel segments_;  // apart, so that looking for a caller holds up no media
};

}  // namespace fabric::lab
