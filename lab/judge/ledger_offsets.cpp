// What the ledger learns of changes to link offsets.
#include <cmath>

#include "lab/judge/ledger.h"
#include "lab/judge/reading.h"

namespace fabric::lab {

using namespace reading;

// Takes that wait must then cut at their salvos' instants, which are on other frames.
void Ledger::record_offset(const Exchange& exchange, const boost::json::value& row) {
  const boost::json::value& change = field(row, "link_offset_change");
  const auto frame = number(field(change, "frame"));
  const auto id = frame ? id_of(plant_.destination_ids, field(row, "name")) : std::nullopt;
  if (!id) return;
  const Grid& grid = tapes_[*id].grid();
  if (!grid.announce(*frame, Nanos{std::llround(field(change, "to_ms").to_number<double>() * 1e6)})) return;
  offset_learned_[*id] = exchange.answered;
  for (Take* take : timelines_[*id]) {
    if (take->named.empty() || take->named.front() < *frame) continue;
    const std::int64_t planned = grid.first_due_at(Grid(plant_.house_rate, 0ns).start(take->salvo->frame));
    take->planned = planned;
    take->named = {planned};
    if (take->withdrawn_on) take->withdrawn_on = planned;
    std::erase(unexplained_frames_, std::pair(take, planned));
  }
}

// A node that kept an old offset kept its takes' old frames too, and so must have cut at the same instants.
void Ledger::close(std::vector<KeptOffsets> kept) {
  kept_offsets = std::move(kept);
  for (DestinationId id = 0; id < timelines_.size(); ++id) {
    for (Take* take : timelines_[id]) {
      if (take->named.empty()) continue;
      const Nanos instant = Grid(plant_.house_rate, 0ns).start(take->salvo->frame);
      const std::int64_t frame = kept_offsets[id].frame_for(instant, take->planned);
      if (frame == take->planned) continue;
      if (take->withdrawn_on == take->planned) take->withdrawn_on = frame;
      std::erase_if(take->named,
                    [&](std::int64_t named) { return named == take->planned || named <= frame; });
      take->named.insert(take->named.begin(), take->planned = frame);
    }
  }
  for (const auto& [take, frame] : unexplained_frames_) salvo_named(take->salvo->id).misnamed = true;
}

}  // namespace fabric::lab
