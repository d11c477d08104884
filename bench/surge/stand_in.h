// One router or node, with the product's side of the control protocol and no media.
#pragma once

#include "bench/surge/control_only.h"
#include "control/heartbeat.h"
#include "node/agent/agent.h"

namespace fabric::surge {

class StandIn final : ControlOnlyIo, MediaAccess {
 public:
  StandIn(const Plant& plant, ProcessId self, LocalTime now, Send send);

  // Messages and frames are taken in the order of their own times, so a late step changes no outcome.
  void hear(LocalTime now, LocalTime due, ProcessId from, std::string_view message);
  void step(LocalTime now);

  bool is_routed() const {
    return process_.destinations.empty() || agent_->active(process_.destinations.front()) != nullptr;
  }
  std::uint64_t missed() const;  // takes, each time

 private:
  void play_until(LocalTime time);

  void hold(DestinationId, FlowId, FrameNumber) override {}
  void release(DestinationId, FlowId) override {}
  bool complete(DestinationId, FlowId, FrameNumber) const override { return true; }
  FrameNumber next_frame(DestinationId) const override { return next_; }
  Protection protection(DestinationId, FlowId) const override { return Protection::both; }
  bool capturing(FlowId) const override { return true; }

  const Plant& plant_;
  const Process& process_;
  LoneClock clock_;
  FrameNumber next_;
  std::optional<Agent> agent_;
  std::optional<Heartbeat> heartbeat_;
};

}  // namespace fabric::surge
