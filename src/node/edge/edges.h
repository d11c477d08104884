// Plain RTP into and out of one node.
#pragma once

#include <list>

#include "base/io/counters.h"
#include "node/edge/flow_output.h"
#include "node/edge/inputs.h"
#include "node/edge/rtp_output.h"

namespace fabric {

class Edges {
 public:
  // Opens the ports of the node's foreign flows, and throws if one cannot be had.
  Edges(const Plant& plant, ProcessId self, Io& io);
  Edges(const Edges&) = delete;
  Edges& operator=(const Edges&) = delete;

  void take_edition(const Plant& plant, ProcessId self);

  // Null unless the flow is a foreign stream on this node. Valid while this lives.
  Input* input(FlowId flow) { return inputs_.find(flow); }
  edge::Inputs& inputs() { return inputs_; }
  const edge::Inputs& inputs() const { return inputs_; }

  // All plain RTP leaves by one socket, which is opened when first needed.
  EdgeSocket sending_socket();

  // Made when first needed, and valid until the flow is removed.
  edge::FlowOutput& flow_output(const Plant& plant, FlowId flow);

  void on_packet(PlantTime arrived, EdgeSocket socket, Bytes packet, EdgePeer from = 0) {
    inputs_.on_packet(arrived, socket, packet, from);
  }

  // Takes every frame that the node outputs, and notes the levels that are to be sent.
  void write(const OutputFrame& frame);

  void keep_time(LocalTime local, PlantTime now);  // for the outputs that have threads
  void send(PlantTime now);                        // what is due
  PlantTime next_due() const;                      // or PlantTime::max()

  // The least of its levels' RtpOutput::legs_sent, or `both` if it has no plain RTP.
  Protection legs_sent(DestinationId destination) const;

  void count(const CounterSink& sink) const;

  // For a hand-over. While outputs' threads are halted, send() does their work. The last returns whether
  // every output has come to the old process's next packet.
  void halt_threads(bool halted);
  void write_hand_over(PlantTime now, pb::HandOverState& out) const;
  void rehearse_sending(const pb::HandOverState& old);
  bool take_up_sending(const pb::HandOverState& old);

  // The rehearsal's rings are about to go, and a slow output may still be sending a frame from them.
  void copy_rehearsed();

 private:
  struct SentLevel {
    DestinationId destination = 0;
    std::uint32_t level = 0;
    bool audio = false;
  };

  struct PacedOutput {
    SentLevel level;
    edge::RtpOutput output;
    std::unique_ptr<edge::Paced> paced;  // last, so that its thread lets go first
  };

  std::unique_ptr<edge::Paced> pace(const Format& format);
  void for_each_paced(const auto& visit) const;
  edge::Outbox& outbox();
  std::size_t first_level(DestinationId destination) const;
  void set_outputs(const Plant& plant, ProcessId self);

  edge::Counts counts_;
  Io& io_;
  std::string address_;
  edge::Inputs inputs_;
  std::optional<EdgeSocket> socket_;
  std::optional<edge::Outbox> outbox_;
  edge::SharedSound shared_;
  std::map<FlowId, edge::FlowOutput> flow_outputs_;
  std::list<PacedOutput> paced_outputs_;
  std::optional<DestinationId> last_set_;
  bool halted_ = false;

  // In the order of their destinations. The rest is kept apart, so that a wake-up touches only those that
  // send.
  std::vector<edge::RtpOutput> outputs_;
  std::vector<SentLevel> levels_;
  std::vector<PlantTime> due_;
  std::vector<std::size_t> sending_;
};

}  // namespace fabric
