// Word that a stream cannot wait for slots, on its way from a destination's node to the source.
//
// It is soft state, which that node restates. A router keeps only the appointments that it asks for.
#pragma once

#include <functional>

#include "mesh/appointments.h"
#include "plant/paths.h"

namespace fabric {

inline constexpr Nanos kHurryPeriod = 400ms;
inline constexpr Nanos kHurryLife = 1s;  // at the least

class Hurries {
 public:
  Hurries(const Plant& plant, ProcessId self, const Clock& clock, const Paths& paths, Trunks& trunks,
          Appointments& appointments);

  void take_edition(const Plant& plant);  // after the trunks

  // Sends it on toward the stream's source.
  void ask(const wire::Hurry& hurry);
  void on_hurry(LocalTime now, PortId port, const wire::Hurry& hurry);

  // Hurries a stream out of that port with no gaps, ahead of word from its destination's node.
  void anticipate(LocalTime now, PortId port, StreamId stream, Rate rate, bool confirm);

  // Sends what was asked, and forgets what is no longer restated.
  void poll(LocalTime now);

  PortMask on_two_clocks() const { return two_clocks_[0] | two_clocks_[1]; }  // onward ports

  // At a node, for its own flows.
  std::function<void(LocalTime now, PortId port, FlowId flow, const wire::Hurry& hurry)> on_own;

 private:
  wire::Hurry& queue(PortId port, const wire::Hurry& hurry);
  void book(LocalTime now, const Appointments::Terms& terms, const wire::Hurry& hurry);
  void send(PortId port);

  const Plant* plant_;
  ProcessId self_;
  Streams streams_;
  const Clock& clock_;
  const Paths& paths_;
  Trunks& trunks_;
  Appointments& appointments_;
  std::array<PortMask, 2> two_clocks_{};  // the newer first
  LocalTime renewed_;
  std::vector<wire::TrunkMessage> unsent_;
  PortMask waiting_ = 0;
};

}  // namespace fabric
