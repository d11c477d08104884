// A node: it captures its sources' flows, and plays out its destinations as the registry says.
#pragma once

#include "app/roles/head_starts.h"
#include "mesh/station.h"
#include "node/agent/agent.h"
#include "node/core/capture.h"
#include "node/core/haste.h"
#include "node/core/late_planes.h"
#include "node/core/playout.h"
#include "node/edge/edges.h"
#include "web/nmos_node/panel.h"

namespace fabric {

class NodeRole final : public Station, private MediaAccess {
 public:
  NodeRole(const Plant& plant, ProcessId self, Io& io, bool test_signal, LocalTime now);

  Agent& agent() { return agent_; }
  nmos_node::Panel& panel() { return panel_; }

  void take_edition(LocalTime now, const Plant& plant) override;
  void on_trunk(LocalTime now, PortId port, Datagrams datagrams, const BufferHold& hold) override;
  void on_control(LocalTime now, ProcessId from, std::string_view message) override;
  void on_edge(LocalTime arrived, EdgeSocket socket, Bytes packet) override;
  void on_signal_fault(FlowId flow, bool present) override { capture_.set_present(flow, present); }
  void count(const CounterSink& sink) const override;

 private:
  LocalTime work(LocalTime now, bool tick) override;
  Input* open_input(FlowId flow);

  void hold(DestinationId destination, FlowId flow, FrameNumber from) override;
  void release(DestinationId destination, FlowId flow) override;
  bool complete(DestinationId destination, FlowId flow, FrameNumber frame) const override;
  bool begun(DestinationId destination, FlowId flow, FrameNumber frame) const override;
  FrameNumber next_frame(DestinationId destination) const override;
  Protection protection(DestinationId destination, FlowId flow) const override;
  bool has_late_plane(DestinationId destination, std::span<const FlowId> route) const override {
    return late_planes_.leave_one(*plant_, paths(), destination, route);
  }
  Protection legs_sent(DestinationId destination) const override { return edges_.legs_sent(destination); }
  Nanos write_ahead() const override { return playout_.write_ahead().promised(); }
  bool input_unprotected(FlowId flow) const override;
  InputTrouble input_trouble(FlowId flow) const override;
  bool capturing(FlowId flow) const override { return capture_.capturing(flow); }

  const Plant* plant_;
  ProcessId self_;
  bool test_signal_;
  LocalTime now_;
  LocalTime repaired_;
  std::map<FlowId, std::unique_ptr<Input>> generators_;
  mutable LatePlanes late_planes_;
  Edges edges_;
  Feeds feeds_;
  Capture capture_;
  FrameEnds frame_ends_;
  TightRoutes tight_routes_;
  Playout playout_;
  HeadStarts head_starts_;
  Agent agent_;
  nmos_node::Panel panel_;
};

}  // namespace fabric
