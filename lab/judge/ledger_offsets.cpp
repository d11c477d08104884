// What the ledger learns of changes to link offsets.
#include <cmath>

#include "lab/judge/ledger.h"
#include "lab/judge/reading.h"
#include "plant/units.h"

namespace fabric::lab {

using namespace reading;

namespace {

Nanos from_ms(const boost::json::value& ms) { return Nanos{std::llround(ms.to_number<double>() * 1e6)}; }

}  // namespace

void Ledger::record_offset(const Exchange& exchange, const boost::json::value& row) {
  const boost::json::value& change = field(row, "link_offset_change");
  const auto frame = number(field(change, "frame"));
  const auto id = frame ? id_of(plant_.destination_ids, field(row, "name")) : std::nullopt;
  if (!id) return;
  if (const boost::json::value& from = field(change, "from_ms"); from.is_number())
    find_unanswered_offset(exchange, *id, *frame, from_ms(from));
  announce_offset(exchange, *id, *frame, from_ms(field(change, "to_ms")));
}

void Ledger::record_unanswered_offsets(const Exchange& exchange) {
  const boost::json::value request = parse_or_null(exchange.body);
  const boost::json::value& offsets = field(request, "link_offsets");
  if (!offsets.is_object() || field(request, "dry_run") == true) return;
  for (const auto& [name, offset] : offsets.get_object()) {
    const auto id = id_of(plant_.destination_ids, boost::json::value(name));
    try {
      if (id) unanswered_offsets_[*id].push_back(parse_duration(text(offset)));
    } catch (const std::exception&) {
      continue;  // such as "auto", whose figure only the plant can give
    }
  }
}

// The plant shows only the latest change. If that starts `from` another offset than the judge expects, one
// whose answer was lost may have been under way, and that figure then gives its first frame.
void Ledger::find_unanswered_offset(const Exchange& exchange, DestinationId id, std::int64_t next,
                                    Nanos from) {
  const Grid& grid = tapes_[id].grid();
  const auto asked = unanswered_offsets_.find(id);
  if (asked == unanswered_offsets_.end() || grid.announced_offset(next - 1) == from) return;
  const Nanos step = grid.period() / 16;
  for (auto to = asked->second.begin(); to != asked->second.end(); ++to) {
    for (std::int64_t frames = 1; step * frames <= kLongestOffset; ++frames) {
      const Nanos before = grid.announced_offset(next - frames - 1);
      if (std::clamp(*to, before - step * frames, before + step * frames) != from) continue;
      announce_offset(exchange, id, next - frames, *to);
      asked->second.erase(to);
      return;
    }
  }
}

// Takes that wait must then cut at their salvos' instants, which are on other frames.
void Ledger::announce_offset(const Exchange& exchange, DestinationId id, std::int64_t frame, Nanos offset) {
  const Grid& grid = tapes_[id].grid();
  if (!grid.announce(frame, offset)) return;
  offset_learned_[id] = exchange.answered;
  for (Take* take : timelines_[id]) {
    if (take->named.empty() || take->named.front() < frame) continue;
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
