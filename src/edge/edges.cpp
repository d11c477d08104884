#include "edge/edges.h"

namespace fabric {

Edges::Edges(const Plant& plant, ProcessId self, Io& io)
    : io_(io), address_(plant.processes[self].address), inputs_(plant, self, io, counts_) {
  set_outputs(plant, self);
}

void Edges::replant(const Plant& plant, ProcessId self) {
  inputs_.replant(plant, self);
  set_outputs(plant, self);
}

void Edges::set_outputs(const Plant& plant, ProcessId self) {
  const Process& node = plant.processes[self];
  std::erase_if(levels_, [&](const auto& each) { return plant.destinations[each.first].removed; });
  std::vector<edge::RtpOutput> before = std::exchange(outputs_, {});
  const std::vector<PlantTime> due = std::exchange(due_, {});
  for (auto& [id, levels] : levels_) {
    for (SentLevel& sent : levels) {
      due_.push_back(due[sent.output]);
      outputs_.push_back(std::move(before[std::exchange(sent.output, outputs_.size())]));
    }
  }
  for (const DestinationId id : node.destinations) {
    if (levels_.contains(id)) continue;
    const Destination& destination = plant.destinations[id];
    for (std::size_t level = 0; level < destination.levels.size(); ++level) {
      if (!destination.levels[level].output) continue;
      scratch_.resize(edge::RtpOutput::kScratchBytes);
      levels_[id].push_back({level, outputs_.size()});
      outputs_.emplace_back(destination, destination.levels[level], destination.name + "@" + node.name,
                            sending_socket(), io_, counts_, scratch_);
    }
  }
  for (std::size_t i = 0; i < outputs_.size(); ++i) outputs_[i].take_turns(i, outputs_.size());
  due_.resize(outputs_.size(), PlantTime::max());
}

EdgeSocket Edges::sending_socket() {
  if (!socket_) socket_ = io_.open_edge(address_, 0);
  return *socket_;
}

void Edges::write(const OutputFrame& frame) {
  const auto found = levels_.find(frame.destination);
  if (found == levels_.end()) return;
  for (const auto [level, output] : found->second)
    due_[output] = outputs_[output].write(frame.frame, frame.levels[level].bytes);
}

PlantTime Edges::poll(PlantTime now) {
  PlantTime next = PlantTime::max();
  for (std::size_t i = 0; i < due_.size(); ++i) {
    if (due_[i] <= now) due_[i] = outputs_[i].poll(now);
    next = std::min(next, due_[i]);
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
