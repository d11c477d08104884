// Plain RTP into and out of one node.
#pragma once

#include <map>

#include "edge/foreign_source.h"
#include "edge/rtp_output.h"
#include "io/counters.h"

namespace fabric {

class Edges {
 public:
  // Opens the ports of the node's foreign flows, and throws if one cannot be had.
  Edges(const Plant& plant, ProcessId self, Io& io);
  Edges(const Edges&) = delete;
  Edges& operator=(const Edges&) = delete;

  // Null unless the flow is a foreign stream on this node. Valid while this lives.
  Input* input(FlowId flow);

  void on_packet(PlantTime arrived, EdgeSocket socket, Bytes packet);

  // Takes every frame that the node outputs, and copies the levels that are to be sent.
  void write(const OutputFrame& frame);

  // Sends what is due, and returns when more will be, or PlantTime::max().
  PlantTime poll(PlantTime now);

  void count(const CounterSink& sink) const;

 private:
  struct Listener {
    edge::ForeignSource* source = nullptr;
    edge::ForeignStream* stream = nullptr;
    bool rtcp = false;
  };

  struct Sender {
    std::size_t level = 0;
    edge::RtpOutput output;
  };

  edge::Counts counts_;
  std::map<SourceId, edge::ForeignSource> sources_;
  std::map<FlowId, Input*> inputs_;
  std::map<EdgeSocket, Listener> listeners_;
  std::map<DestinationId, std::vector<Sender>> senders_;
};

}  // namespace fabric
