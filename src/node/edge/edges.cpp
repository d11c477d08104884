#include "node/edge/edges.h"

#include <algorithm>
#include <utility>

namespace fabric {

Edges::Edges(const Plant& plant, ProcessId self, Io& io)
    : io_(io), address_(plant.processes[self].address), inputs_(plant, self, io) {
  set_outputs(plant, self);
}

void Edges::for_each_paced(const auto& visit) const {
  for (const PacedOutput& each : paced_outputs_) visit(*each.paced);
  for (const auto& [flow, output] : flow_outputs_) {
    if (output.paced() != nullptr) visit(*output.paced());
  }
}

void Edges::take_edition(const Plant& plant, ProcessId self) {
  inputs_.take_edition(plant, self);
  std::erase_if(paced_outputs_,
                [&](const PacedOutput& each) { return plant.destinations[each.level.destination].removed; });
  std::erase_if(flow_outputs_, [&](const auto& each) { return plant.flows[each.first].removed; });
  for (auto& [flow, output] : flow_outputs_) output.take_edition(plant, flow);
  set_outputs(plant, self);
  for (std::size_t i = 0; i < outputs_.size(); ++i)
    outputs_[i].follow_offset(plant.destinations[levels_[i].destination]);
  for (PacedOutput& each : paced_outputs_) {
    const std::lock_guard held(*each.paced);
    each.output.follow_offset(plant.destinations[each.level.destination]);
  }
}

// Added destinations have higher ids than any before, so the order holds.
void Edges::set_outputs(const Plant& plant, ProcessId self) {
  std::vector<edge::RtpOutput> outputs = std::exchange(outputs_, {});
  const std::vector<SentLevel> levels = std::exchange(levels_, {});
  const std::vector<PlantTime> due = std::exchange(due_, {});
  for (std::size_t i = 0; i < outputs.size(); ++i) {
    if (plant.destinations[levels[i].destination].removed) continue;
    outputs_.push_back(std::move(outputs[i]));
    levels_.push_back(levels[i]);
    due_.push_back(due[i]);
  }
  const Process& node = plant.processes[self];
  for (const DestinationId id : node.destinations) {
    if (last_set_ >= id) continue;
    last_set_ = id;
    const Destination& destination = plant.destinations[id];
    for (std::uint32_t level = 0; level < destination.levels.size(); ++level) {
      if (!destination.levels[level].output) continue;
      const std::string cname = destination.name + "@" + plant.processes[destination.node].name;
      const Level sent = edge::as_sent_by(destination, destination.levels[level], self);
      const std::uint32_t ssrc = edge::ssrc_of(
          plant, destination.node, "output " + destination.name + '\n' + destination.levels[level].name);
      if (std::unique_ptr<edge::Paced> paced = pace(destination.levels[level].format)) {
        edge::RtpOutput output(destination, sent, cname, paced->outbox(), ssrc, paced->counts());
        output.pacer().watch_departures();
        output.take_turns(0, 1);
        PacedOutput& added =
            paced_outputs_.emplace_back(PacedOutput{{id, level}, std::move(output), std::move(paced)});
        added.paced->start(std::bind_front(&edge::RtpOutput::poll, &added.output),
                           std::bind_front(&edge::Pacer::left_by, &added.output.pacer()));
        continue;
      }
      levels_.push_back({id, level, destination.levels[level].format.essence == Essence::audio});
      outputs_.emplace_back(destination, sent, cname, outbox(), ssrc, counts_);
    }
  }
  for (std::size_t i = 0; i < outputs_.size(); ++i) outputs_[i].take_turns(i, outputs_.size());
  due_.resize(outputs_.size(), PlantTime::max());
}

EdgeSocket Edges::sending_socket() {
  if (!socket_) socket_ = io_.open_edge(address_, 0);
  return *socket_;
}

std::unique_ptr<edge::Paced> Edges::pace(const Format& format) {
  const std::optional<std::int64_t> rate = edge::dense_packet_rate(format);
  std::unique_ptr<edge::Paced> paced = rate ? edge::Paced::open(io_, sending_socket(), *rate) : nullptr;
  if (paced) paced->halt(halted_);
  return paced;
}

void Edges::halt_threads(bool halted) {
  halted_ = halted;
  for_each_paced([&](edge::Paced& paced) { paced.halt(halted); });
}

edge::Outbox& Edges::outbox() { return outbox_ ? *outbox_ : outbox_.emplace(io_, sending_socket()); }

edge::FlowOutput& Edges::flow_output(const Plant& plant, FlowId flow) {
  if (!flow_outputs_.contains(flow))
    flow_outputs_.try_emplace(flow, plant, flow, outbox(), counts_, pace(plant.flows[flow].format));
  return flow_outputs_.at(flow);
}

std::size_t Edges::first_level(DestinationId destination) const {
  return std::ranges::lower_bound(levels_, destination, {}, &SentLevel::destination) - levels_.begin();
}

void Edges::write(const OutputFrame& frame) {
  for (PacedOutput& each : paced_outputs_) {
    if (each.level.destination != frame.destination ||
        each.output.withholds(frame.levels[each.level.level].mark))
      continue;
    const std::lock_guard held(*each.paced);
    each.output.write(frame.frame, {frame.levels[each.level.level].bytes});
    each.paced->outbox().send();
  }
  if (!outbox_) return;
  std::size_t i = first_level(frame.destination);
  for (; i < levels_.size() && levels_[i].destination == frame.destination; ++i) {
    if (i + 2 < outputs_.size()) prefetch<true>(&outputs_[i + 2], sizeof(edge::RtpOutput));
    const OutputLevel& level = frame.levels[levels_[i].level];
    if (outputs_[i].withholds(level.mark)) continue;
    due_[i] = outputs_[i].write(
        frame.frame, levels_[i].audio ? shared_.of(frame.frame, level) : edge::Content{level.bytes});
  }
  outbox_->send();
}

void Edges::keep_time(LocalTime local, PlantTime now) {
  for_each_paced([&](edge::Paced& paced) { paced.set_time(local, now); });
}

void Edges::send(PlantTime now) {
  // A successor can skip to the running node's next packet but not go back, and that node's thread may be
  // late.
  constexpr Nanos kRehearsalLag = 2ms;
  if (halted_) for_each_paced([&](edge::Paced& paced) { paced.step_through(now - kRehearsalLag); });
  for (auto& [flow, output] : flow_outputs_) {
    if (output.paced() == nullptr) output.send(now);
  }
  if (!outbox_ || due_.empty()) return;
  sending_.clear();
  for (std::size_t i = 0; i < due_.size(); ++i) {
    if (due_[i] <= now) sending_.push_back(i);
  }
  for (std::size_t i = 0; i < sending_.size(); ++i) {
    if (i + 4 < sending_.size()) prefetch<true>(&outputs_[sending_[i + 4]], sizeof(edge::RtpOutput));
    if (i + 1 < sending_.size()) outputs_[sending_[i + 1]].prefetch_poll();
    due_[sending_[i]] = outputs_[sending_[i]].poll(now);
  }
  outbox_->send();
}

PlantTime Edges::next_due() const {
  PlantTime next = due_.empty() ? PlantTime::max() : std::ranges::min(due_);
  for (const auto& [flow, output] : flow_outputs_) {
    if (output.paced() == nullptr) next = std::min(next, output.next_due());
  }
  return next;
}

Protection Edges::legs_sent(DestinationId destination) const {
  Protection least = Protection::both;
  for (std::size_t i = first_level(destination); i < levels_.size() && levels_[i].destination == destination;
       ++i)
    least = std::min(least, outputs_[i].legs_sent());
  for (const PacedOutput& each : paced_outputs_) {
    if (each.level.destination != destination) continue;
    const std::lock_guard held(*each.paced);
    least = std::min(least, each.output.legs_sent());
  }
  return least;
}

void Edges::count(const CounterSink& sink) const {
  inputs_.count(sink);
  edge::Counts all = counts_;
  for_each_paced([&](edge::Paced& paced) {
    const std::lock_guard held(paced);
    all.sent += paced.counts().sent;
    all.unpaced += paced.counts().unpaced;
  });
  sink("edge_packets_sent", all.sent);
  sink("edge_packets_unpaced", all.unpaced);
}

}  // namespace fabric
