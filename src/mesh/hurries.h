// Word that a stream cannot wait for slots, on its way from a destination's node to the source.
//
// It is soft state, which that node restates. A router keeps only which of its ports hurry for which others.
#pragma once

#include <functional>

#include "mesh/trunks.h"
#include "plant/paths.h"

namespace fabric {

inline constexpr Nanos kHurryPeriod = 400ms;
inline constexpr Nanos kHurryLife = 1s;  // at the least

// Each router lets media gather for this fraction of the time of the one before it. The last before a node
// has most to gain, since it sends to many.
inline constexpr int kPatienceDivisor = 3;

class Hurries {
 public:
  Hurries(const Plant& plant, ProcessId self, const Paths& paths, Trunks& trunks);

  void take_edition(const Plant& plant);  // after the trunks

  // Sends it on toward the stream's source, and returns by which port.
  std::optional<PortId> ask(const wire::Hurry& hurry);
  void on_hurry(LocalTime now, PortId port, const wire::Hurry& hurry);

  // Sends what was asked, and forgets what is no longer restated.
  void poll(LocalTime now);

  // The ports that hurry what comes hurried by this one.
  PortMask onward(PortId port) const { return known_[0].onward[port] | known_[1].onward[port]; }

  // How long what is hurried may gather before it leaves by that port.
  Nanos patience(PortId port) const { return std::min(known_[0].patience[port], known_[1].patience[port]); }

  PortMask on_two_clocks() const { return known_[0].two_clocks | known_[1].two_clocks; }  // onward ports
  bool any() const { return known_[0].any || known_[1].any; }

  // At a node, for its own flows.
  std::function<void(LocalTime now, PortId port, FlowId flow, const wire::Hurry& hurry)> on_own;

 private:
  struct Generation {
    std::array<PortMask, kMaxPorts> onward{};
    std::array<Nanos, kMaxPorts> patience;
    bool any = false;
    PortMask two_clocks = 0;

    Generation() { patience.fill(Nanos::max()); }
  };

  void send(PortId port);

  const Plant* plant_;
  ProcessId self_;
  Streams streams_;
  const Paths& paths_;
  Trunks& trunks_;
  std::array<Generation, 2> known_;  // the newer first
  LocalTime renewed_;
  std::vector<wire::TrunkMessage> unsent_;
  PortMask waiting_ = 0;
};

}  // namespace fabric
