#include "node/edge/output_sdp.h"

#include <fmt/format.h>

#include "node/edge/packetizer.h"
#include "plant/sdp.h"

namespace fabric {

std::string output_sdp(const Plant& plant, DestinationId id, std::span<const Level> levels) {
  const Destination& destination = plant.destinations[id];
  std::vector<SdpStream> streams;
  for (const Level& level : levels) {
    if (level.output)
      streams.push_back(
          {level.format, *level.output, level.name, edge::output_delay(destination, level.format)});
  }
  if (streams.empty()) return {};
  // Receivers cannot follow the plant's PTP, which stays on its links, so the node stands as a local clock.
  const std::string clock =
      fmt::format("localmac=02-00-00-00-{:02X}-{:02X}", destination.node >> 8, destination.node & 0xFF);
  return write_sdp(
      {destination.name, id + std::uint64_t{1}, plant.processes[destination.node].address, clock}, streams);
}

}  // namespace fabric
