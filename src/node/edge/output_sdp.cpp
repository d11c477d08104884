#include "node/edge/output_sdp.h"

#include <fmt/format.h>

#include "node/edge/packetizer.h"
#include "plant/networks.h"
#include "plant/sdp.h"

namespace fabric {

std::string output_sdp(const Plant& plant, DestinationId id, std::span<const Level> levels) {
  const Destination& destination = plant.destinations[id];
  std::vector<SdpStream> streams;
  for (const Level& level : levels) {
    if (!level.output) continue;
    const Process& node = plant.processes[destination.node];
    SdpStream stream{.format = level.format,
                     .address = *level.output,
                     .mid = level.name,
                     .delay = edge::output_delay(destination, level.format),
                     .sender = address_of_leg(node, 0)};
    streams.push_back(stream);
    if (!level.second_output) continue;
    stream.address = *level.second_output;
    stream.sender = address_of_leg(node, 1);
    stream.duplicates = std::exchange(stream.mid, level.name + "-blue");
    streams.push_back(stream);
  }
  if (streams.empty()) return {};
  // Receivers cannot follow the plant's PTP, which stays on its links, so the node stands as a local clock.
  const std::string clock =
      fmt::format("localmac=02-00-00-00-{:02X}-{:02X}", destination.node >> 8, destination.node & 0xFF);
  return write_sdp(
      {destination.name, id + std::uint64_t{1}, plant.processes[destination.node].address, clock}, streams);
}

}  // namespace fabric
