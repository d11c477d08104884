#include "edge/edges.h"

namespace fabric {

Edges::Edges(const Plant& plant, ProcessId self, Io& io) {
  const Process& node = plant.processes[self];
  for (const FlowId id : node.flows) {
    const Flow& flow = plant.flows[id];
    if (!flow.input) continue;
    edge::ForeignSource& source = sources_.try_emplace(flow.source, counts_).first->second;
    edge::ForeignStream& stream = source.add(flow);
    inputs_[id] = &stream;
    listeners_[io.open_edge(flow.input->address, flow.input->port)] = {&source, &stream, false};
    listeners_[io.open_edge(flow.input->address, flow.input->port + 1)] = {&source, &stream, true};
  }
  std::optional<EdgeSocket> socket;
  for (const DestinationId id : node.destinations) {
    const Destination& destination = plant.destinations[id];
    for (std::size_t level = 0; level < destination.levels.size(); ++level) {
      if (!destination.levels[level].output) continue;
      if (!socket) socket = io.open_edge(node.address, 0);
      senders_[id].push_back({level,
                              {destination, destination.levels[level], destination.name + "@" + node.name,
                               *socket, io, counts_}});
    }
  }
}

Input* Edges::input(FlowId flow) {
  const auto found = inputs_.find(flow);
  return found == inputs_.end() ? nullptr : found->second;
}

void Edges::on_packet(PlantTime arrived, EdgeSocket socket, Bytes packet) {
  const auto found = listeners_.find(socket);
  if (found == listeners_.end()) return;  // receivers may send their reports back to the sending socket
  const auto [source, stream, rtcp] = found->second;
  if (rtcp) return source->on_rtcp(arrived, *stream, packet);
  source->on_rtp(arrived, *stream, packet);
}

void Edges::write(const OutputFrame& frame) {
  const auto found = senders_.find(frame.destination);
  if (found == senders_.end()) return;
  for (Sender& sender : found->second) sender.output.write(frame.frame, frame.levels[sender.level].bytes);
}

PlantTime Edges::poll(PlantTime now) {
  PlantTime next = PlantTime::max();
  for (auto& [destination, senders] : senders_) {
    for (Sender& sender : senders) next = std::min(next, sender.output.poll(now));
  }
  return next;
}

void Edges::count(const CounterSink& sink) const {
  sink("edge_packets_received", counts_.received);
  sink("edge_packets_malformed", counts_.malformed);
  sink("edge_packets_wrong_type", counts_.wrong_type);
  sink("edge_packets_stray", counts_.stray);
  sink("edge_packets_repeated", counts_.repeated);
  sink("edge_packets_late", counts_.late);
  sink("edge_packets_early", counts_.early);
  sink("edge_reports_received", counts_.reports);
  sink("edge_stream_starts", counts_.starts);
  sink("edge_stream_slips", counts_.slips);
  sink("edge_packets_sent", counts_.sent);
}

}  // namespace fabric
