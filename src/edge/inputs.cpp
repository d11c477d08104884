#include "edge/inputs.h"

#include <system_error>

namespace fabric::edge {

Inputs::Inputs(const Plant& plant, ProcessId self, Io& io, Counts& counts) : io_(io) {
  for (const FlowId id : plant.processes[self].flows) {
    const Flow& flow = plant.flows[id];
    if (!flow.input && !flow.spare) continue;
    ForeignSource& source = sources_.try_emplace(flow.source, counts).first->second;
    flows_[id] = {&source, &source.add(flow)};
    if (flow.input) bind(id, {{{flow.input->address, flow.input->port}}, flow.input->payload_type});
  }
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
  foreign.stream->reset(binding.payload_type);
  for (const EdgePort& leg : binding.legs) listen(leg, {&foreign, false});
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

void Inputs::listen(const EdgePort& port, Listener listener) {
  auto open = sockets_.find(port);
  if (open == sockets_.end()) open = sockets_.emplace(port, io_.listen_edge(port)).first;
  for (auto [each, end] = listeners_.equal_range(open->second); each != end; ++each) {
    if (each->second.foreign == listener.foreign) return;
  }
  listeners_.emplace(open->second, listener);
}

void Inputs::unbind(Foreign& foreign) {
  foreign.binding = {};
  std::erase_if(listeners_, [&](const auto& each) { return each.second.foreign == &foreign; });
  std::erase_if(sockets_, [&](const auto& open) {
    const bool idle = !listeners_.contains(open.second);
    if (idle) io_.close_edge(open.second);
    return idle;
  });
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
