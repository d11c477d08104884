#include "node/edge/output_sdp.h"

#include <utility>

#include "node/edge/packetizer.h"
#include "plant/networks.h"

namespace fabric {

SdpStream sdp_stream(const Format& format, const EdgeAddress& to, const std::string& mid, Nanos delay) {
  return {format, to, mid, delay, format.essence == Essence::video ? edge::read_offset(format, delay) : 0ns};
}

std::string output_sdp(const Plant& plant, DestinationId id, std::span<const Level> levels,
                       const SpareColours& spares) {
  const Destination& destination = plant.destinations[id];
  std::vector<SdpStream> streams;
  for (const Level& level : levels) {
    if (!level.output) continue;
    const Process& node = plant.processes[destination.node];
    SdpStream stream =
        sdp_stream(level.format, *level.output, level.name, edge::output_delay(destination, level.format));
    const Process& second = plant.processes[destination.twin.value_or(destination.node)];
    stream.sender = address_of_leg(node, 0);
    if (!level.second_output && address_of_leg(second, 0) != stream.sender)
      stream.sender += " " + address_of_leg(second, 0);
    if (level.format.essence == Essence::video) stream.colour = common_colour(plant, level.format, spares);
    streams.push_back(stream);
    if (!level.second_output) continue;
    stream.address = *level.second_output;
    stream.sender = address_of_leg(second, 1);
    stream.duplicates = std::exchange(stream.mid, level.name + "-blue");
    streams.push_back(stream);
  }
  if (streams.empty()) return {};
  return write_sdp({destination.name, id + std::uint64_t{1}, plant.processes[destination.node].address,
                    reference_clock(plant)},
                   streams);
}

}  // namespace fabric
