// A node's side of the registry: it holds the node's routes, fires its takes and reports what played.
#pragma once

#include "clock/clock.h"
#include "control/salvo.h"
#include "media/switching.h"

namespace fabric {

// Give it control messages before playout runs, and poll it after playout and before joins are sent.
class Agent final : public Switcher {
 public:
  Agent(const Plant& plant, ProcessId self, Io& io, const Clock& clock, MediaAccess& media, LocalTime now);
  ~Agent() override;

  void on_control(LocalTime now, ProcessId from, std::string_view message);
  LocalTime poll(LocalTime now);
  void count(const CounterSink& sink) const;

  RouteChoice choose(DestinationId destination, FrameNumber frame, bool last_chance) override;
  void played(LocalTime now, const OutputFrame& frame) override;

  // An activation that arrived at this node. Without a lease it is rejected at once.
  void submit(LocalTime now, SalvoRequest request, SalvoCallback done);
  void cancel(LocalTime now, std::string id, std::string who, SalvoCallback done);

  // Whether the node has two-way contact with a replica that has a quorum.
  bool has_lease(LocalTime now) const;

  // What a destination of this node plays. Null until the registry has given it a route.
  const Route* active(DestinationId destination) const;
};

}  // namespace fabric
