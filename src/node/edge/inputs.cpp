#include "node/edge/inputs.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "plant/describe.h"
#include "plant/networks.h"

namespace fabric::edge {
namespace {

// Even the smallest usual socket buffer holds this much and a tick, in packets of 125 us.
constexpr Nanos kLongestUnread = 15ms;

}  // namespace

Inputs::Inputs(const Plant& plant, ProcessId self, Io& io, Counts& counts) : io_(io), counts_(counts) {
  for (const FlowId id : plant.processes[self].flows) add(plant, id);
}

void Inputs::replant(const Plant& plant, ProcessId self) {
  for (auto& [id, foreign] : flows_) {
    if (plant.flows[id].removed) unbind(foreign);
  }
  std::erase_if(flows_, [&](const auto& each) { return plant.flows[each.first].removed; });
  std::erase_if(sources_, [&](const auto& each) { return plant.sources[each.first].removed; });
  for (const FlowId id : plant.processes[self].flows) {
    try {
      add(plant, id);
    } catch (const std::system_error& error) {
      spdlog::error("{} has no input: {}", describe_flow(plant, id), error.what());
    }
  }
}

void Inputs::add(const Plant& plant, FlowId id) {
  const Flow& flow = plant.flows[id];
  if ((!flow.input && !flow.spare) || flows_.contains(id)) return;
  ForeignSource& source = sources_.try_emplace(plant.flow_sources[id], counts_).first->second;
  flows_[id] = {&source, &source.add(flow)};
  if (!flow.input) return;
  Binding binding{{}, flow.input->payload_type, flow.input->epoch_timestamp};
  for (const std::optional<EdgeAddress>& leg : {flow.input, flow.second_input}) {
    if (leg)
      binding.legs.push_back(
          {leg->address, leg->port, "", plane_of_port(plant.processes[flow.node], leg->address, leg->plane)});
  }
  bind(id, binding);
}

Input* Inputs::find(FlowId flow) {
  const auto found = flows_.find(flow);
  return found == flows_.end() ? nullptr : found->second.stream;
}

void Inputs::bind(FlowId flow, const Binding& binding) {
  Foreign& foreign = flows_.at(flow);
  if (foreign.binding == binding) return;
  unbind(foreign);
  probe(binding);
  foreign.stream->reset(binding.payload_type, binding.epoch_timestamp);
  for (const EdgePort& leg : binding.legs) foreign.sockets.push_back(listen(leg, {&foreign, false}));
  for (EdgePort leg : binding.legs) {
    try {
      if (++leg.port != 0) listen(leg, {&foreign, true});
    } catch (const std::system_error&) {
      if (!foreign.stream->flow().spare) throw;  // a controller chooses ports with no thought for RTCP
    }
  }
  foreign.binding = binding;
}

void Inputs::probe(const Binding& binding) {
  for (const EdgePort& leg : binding.legs) {
    if (!sockets_.contains(leg)) io_.close_edge(io_.listen_edge(leg));
  }
}

EdgeSocket Inputs::listen(const EdgePort& port, Listener listener) {
  auto open = sockets_.find(port);
  if (open == sockets_.end()) open = sockets_.emplace(port, io_.listen_edge(port)).first;
  for (auto [each, end] = listeners_.equal_range(open->second); each != end; ++each) {
    if (each->second.foreign == listener.foreign) return open->second;
  }
  listeners_.emplace(open->second, listener);
  return open->second;
}

void Inputs::unbind(Foreign& foreign) {
  for (Foreign* other : std::exchange(patient_, {})) leave(*other, false);  // it may be about to share
  rebound_ = true;
  foreign.binding = {};
  foreign.sockets.clear();
  for (auto each = listeners_.begin(); each != listeners_.end();)
    each = each->second.foreign == &foreign ? listeners_.erase(each) : std::next(each);
  std::erase_if(sockets_, [&](const auto& open) {
    const bool idle = !listeners_.contains(open.second);
    if (idle) io_.close_edge(open.second);
    return idle;
  });
}

void Inputs::leave(Foreign& foreign, bool left) {
  if (std::exchange(foreign.left, left) == left) return;
  for (const EdgeSocket socket : foreign.sockets) io_.leave_edge(socket, left);
}

void Inputs::find_patient() {
  const auto unshared = [&](EdgeSocket socket) { return listeners_.count(socket) == 1; };
  for (auto& [id, foreign] : flows_) {
    const bool audio = foreign.stream->flow().format.essence == Essence::audio;
    if (audio && !foreign.sockets.empty() && std::ranges::all_of(foreign.sockets, unshared))
      patient_.push_back(&foreign);
  }
}

void Inputs::read_due(PlantTime now) {
  if (std::exchange(rebound_, false)) find_patient();
  for (const Foreign* foreign : patient_) prefetch<true>(foreign->stream, sizeof(ForeignStream));
  for (const Foreign* foreign : patient_) foreign->stream->buffer().expect_fetch();
  for (Foreign* foreign : patient_) {
    ForeignStream& stream = *foreign->stream;
    if (now < stream.read_by()) continue;
    if (foreign->left) {
      stream.buffer().expect_store();
      for (const EdgeSocket socket : foreign->sockets) io_.read_edge(socket);
    }
    // The first wait varies, so that streams which start together are not all read at the same tick.
    stream.plan_read(now, foreign->left ? kLongestUnread : (1 + starts_++ % (kLongestUnread / 1ms)) * 1ms);
    leave(*foreign, stream.read_by() > now);
  }
}

void Inputs::on_packet(PlantTime arrived, EdgeSocket socket, Bytes packet) {
  for (auto [each, end] = listeners_.equal_range(socket); each != end; ++each) {
    const auto [foreign, rtcp] = each->second;
    if (rtcp) {
      foreign->source->on_rtcp(arrived, *foreign->stream, packet);
    } else {
      foreign->source->on_rtp(arrived, *foreign->stream, packet);
    }
  }
}

}  // namespace fabric::edge
