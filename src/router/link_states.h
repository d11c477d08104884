// Which links are up: hellos watch a process's own, and flooding spreads every change to the whole plant.
#pragma once

#include <map>

#include "plant/paths.h"
#include "router/trunks.h"

namespace fabric {

inline constexpr Nanos kHelloInterval = 40ms;
inline constexpr Nanos kLinkTimeout = 160ms;

class LinkStates {
 public:
  LinkStates(const Plant& plant, ProcessId self, Paths& paths, Trunks& trunks, LocalTime now);

  // Anything at all has arrived on the port.
  void heard(LocalTime now, PortId port) { neighbours_[port].silent_at = now + kLinkTimeout; }
  void on_hello(PortId port, const wire::Hello& hello);
  void on_link_state(PortId port, const wire::LinkState& state);
  void fill(LocalTime now, PortId port, wire::Hello& hello) const;

  // Until this is called, a restarted router keeps what its neighbours remember of it.
  void set_drained(bool drained);

  // Judges the process's own links and floods what has changed. Returns the ports that have fallen silent.
  PortMask poll(LocalTime now);

 private:
  struct State {
    std::uint64_t version = 0;
    PortMask down = 0;
    bool drained = false;

    auto operator<=>(const State&) const = default;
  };
  struct Neighbour {
    LocalTime silent_at;
    bool hears_us = true;
    bool returning = false;  // from silence, and it does not yet know which links are up
    int digests_differed = 0;
  };

  void adopt(ProcessId origin, State state, PortMask tell);
  void flood();

  const Plant* plant_;
  ProcessId self_;
  Paths& paths_;
  Trunks& trunks_;
  std::vector<Neighbour> neighbours_;
  std::vector<State> states_;
  LocalTime polled_;
  std::map<ProcessId, PortMask> untold_;
  std::uint64_t digest_ = 0;
  PortMask silent_ = 0;
  wire::TrunkMessage message_;
};

}  // namespace fabric
