#include "panels/tally_input.h"

namespace fabric::panels {

void read_tally(const Matrix& matrix, std::string_view packet, Counts& counts, SourceLamps& lamps) {
  const auto displays = tsl::parse(packet);
  ++(displays ? counts.tally_received : counts.malformed);
  if (!displays) return;
  const TallyDisplays& inputs = matrix.plant().panels->inputs;
  const Number count = inputs.names.empty() ? matrix.sources().size() : inputs.names.size();
  const auto light = [&](Number place, Lamps lit) {
    const SourceId source = inputs.names.empty() ? matrix.sources().id_of(place)
                                                 : matrix.plant().source_ids.at(inputs.names[place]);
    if (source != kNone) lamps[source] = lit;
  };
  // Only the last word to all displays counts, so that one packet costs one pass over the sources at most.
  std::optional<Lamps> for_all;
  std::map<Number, Lamps> since;
  for (const tsl::Display& display : *displays) {
    if (display.screen != inputs.screen && display.screen != tsl::kAll) continue;
    if (display.index == tsl::kAll) {
      for_all = display.lamps;
      since.clear();
    } else if (const Number place = display.index - inputs.first; place < count) {
      since[place] = display.lamps;
    }
  }
  for (Number place = 0; for_all && place < count; ++place) light(place, *for_all);
  for (const auto& [place, lit] : since) light(place, lit);
}

std::size_t TallySession::read(Time /*now*/, std::string_view bytes) {
  std::size_t taken = 0;
  std::optional<std::string> packet;
  while (!packet && taken < bytes.size()) packet = deframer_.add(bytes[taken++]);
  if (packet) on_packet_(*packet);
  return taken;
}

}  // namespace fabric::panels
