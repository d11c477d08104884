// A node: it captures its sources' flows, and plays out its destinations as the registry says.
#pragma once

#include "app/roles/head_starts.h"
#include "mesh/station.h"
#include "node/agent/agent.h"
#include "node/core/capture.h"
#include "node/core/haste.h"
#include "node/core/lone_planes.h"
#include "node/core/playout.h"
#include "node/core/shedding.h"
#include "node/edge/edges.h"
#include "web/nmos_node/panel.h"

namespace fabric {

namespace pb {
class ClockHandOver;
}

class NodeRole final : public Station, private MediaAccess {
 public:
  NodeRole(const Plant& plant, ProcessId self, Io& io, bool test_signal, LocalTime now);

  Agent& agent() { return agent_; }
  const edge::Inputs& inputs() const { return edges_.inputs(); }
  nmos_node::Panel& panel() { return panel_; }

  void take_edition(LocalTime now, const Plant& plant) override;
  void on_trunk(LocalTime now, PortId port, Datagrams datagrams, const BufferHold& hold) override;
  void on_control(LocalTime now, ProcessId from, std::string_view message) override;
  void on_edge(LocalTime arrived, EdgeSocket socket, Bytes packet, EdgePeer from) override;
  void on_signal_fault(FlowId flow, bool present) override { capture_.set_present(flow, present); }
  void count(const CounterSink& sink) const override;

  // For hand_over.h, in node_hand_over.cpp. Call them between polls.
  const Plant& plant() const { return *plant_; }
  bool has_sources() const { return !plant_->processes[self_].flows.empty(); }
  using Station::ask_often;
  bool captures_steadily(LocalTime now) const { return capture_.is_steady(now); }
  void fall_silent();  // sends what waits, and halts the outputs that have threads
  void play_on() { edges_.halt_threads(false); }
  void rehearse();  // before the first poll
  void write_clock_hand_over(LocalTime now, pb::ClockHandOver& out) const;
  void write_hand_over(LocalTime now, pb::HandOverState& out, Revision settings_after) const;
  bool inherit_clock(LocalTime now, const pb::ClockHandOver& old);
  bool has_edition_of(const pb::HandOverState& old) const;  // which the rest assume
  std::string shortfall(
      const pb::HandOverState& old) const;  // what it does worse than the old process, if anything
  std::string inherit(LocalTime now, const pb::HandOverState& old);  // likewise, what it had to put right
  bool take_up_sending(LocalTime now,
                       const pb::HandOverState& old);  // while still off air; false if it cannot now
  void take_over();                                    // once on air
  void leave_rehearsal() { edges_.copy_rehearsed(); }  // before its memory is freed

 private:
  LocalTime work(LocalTime now, bool tick) override;
  void on_confirmation(LocalTime /*now*/, PortId /*port*/, Run newest) override { feeds_.confirm(newest); }
  Input* open_input(FlowId flow);

  void hold(DestinationId destination, FlowId flow, FrameNumber from) override {
    shedding_.hold(now_, destination, flow, from);
  }
  void release(DestinationId destination, FlowId flow) override { shedding_.release(destination, flow); }
  bool complete(DestinationId destination, FlowId flow, FrameNumber frame) const override;
  bool has_other_stream(DestinationId destination, FlowId flow, FrameNumber frame,
                        StreamTag named) const override;
  bool begun(DestinationId destination, FlowId flow, FrameNumber frame) const override;
  bool has_reached(DestinationId destination, FlowId flow, FrameNumber frame) const override;
  bool is_secure(DestinationId destination, FlowId flow, FrameNumber frame) const override {
    return playout_.is_shed(destination, frame) ||
           feeds_.is_secure(now_, plant_->destinations[destination], flow, frame);
  }
  std::optional<bool> is_overdue(FlowId flow) const override { return feeds_.is_overdue(now_, flow); }
  FrameNumber next_frame(DestinationId destination) const override;
  FrameNumber unwritten_from(DestinationId destination) const override {
    return playout_.unwritten_from(now_, destination);
  }
  Protection protection(DestinationId destination, FlowId flow) const override;
  std::size_t loss_spells(FlowId flow, Plane plane) const override {
    return feeds_.find(flow) == nullptr ? 0 : feeds_.loss_spells(now_, flow, plane);
  }
  PlaneSet carriers(DestinationId destination, FlowId flow) const override;
  bool has_unfit_plane(DestinationId destination, std::span<const FlowId> route) const override {
    return lone_planes_.leave_one(*plant_, paths(), self_, destination, route);
  }
  Protection legs_sent(DestinationId destination) const override { return edges_.legs_sent(destination); }
  Strain own_strain() const override { return strain(); }
  double cpu_share() const override { return gauge().usual_share(); }
  Nanos write_ahead() const override { return playout_.write_ahead().promised(); }
  bool input_unprotected(FlowId flow) const override;
  InputTrouble input_trouble(FlowId flow) const override;
  void report_contents(pb::Report& report) override;
  bool capturing(FlowId flow) const override { return capture_.capturing(flow); }

  const Plant* plant_;
  ProcessId self_;
  bool test_signal_;
  LocalTime now_;
  LocalTime repaired_;
  bool plays_twins_;
  std::map<FlowId, std::unique_ptr<Input>> generators_;
  mutable LonePlanes lone_planes_;
  Edges edges_;
  Feeds feeds_;
  Capture capture_;
  FrameEnds frame_ends_;
  TightRoutes tight_routes_;
  Playout playout_;
  Shedding shedding_;
  HeadStarts head_starts_;
  Agent agent_;
  nmos_node::Panel panel_;
};

}  // namespace fabric
