// What an edition that changes link offsets does to the takes that wait.
#include "control/codec.h"
#include "registry/state/state.h"

namespace fabric::registry {
namespace {

// For the entry to be stored, and for a node to build the edition.
constexpr Nanos kTimeToHearOfOffset = 300ms;

}  // namespace

std::optional<State::Retimed> State::find_retimed(const Catalog::Next& next, PlantTime now) const {
  const Catalog& after = next.catalog;
  Retimed found;
  for (const DestinationId id : next.destinations.all) {
    if (id >= destinations()) break;
    const pb::Catalog::Shape& was = catalog().shapes(static_cast<int>(catalog().destinations()[id].shape()));
    const pb::Catalog::Shape& is = after.shapes(static_cast<int>(after.destinations()[id].shape()));
    if (is.offset_changes().empty() || is.link_offset() == was.link_offset()) continue;
    const FrameNumber frame = decode_frame(is.offset_changes().rbegin()->frame());
    if (frame < schedule_.first_due(id, now + kTimeToHearOfOffset)) return std::nullopt;
    found.emplace_back(id, frame);
  }
  return found;
}

// A salvo names an instant of output, so its takes get the frames that are now due then. That keeps them in
// order, and in step with the salvo's other destinations. A node that hears nothing of this keeps both the
// old offset and the old frame, and so cuts at the same instant.
void State::keep_instants(const Retimed& retimed, Changed& changed) {
  for (const auto& each : retimed) {
    const DestinationId id = each.first;
    const auto moves = [&](const Take& take) { return take.place >= each.second; };
    if (std::ranges::none_of(schedule_[id].takes, moves)) continue;
    schedule_.edit(id, [&](Timeline& timeline) {
      for (Take& take : timeline.takes) {
        Record* record = moves(take) ? history_.edit(take.key) : nullptr;
        if (record == nullptr) continue;
        const FrameNumber place = schedule_.first_due(id, record->result.time);
        take.frame = place + (take.frame - take.place);
        take.place = place;
        take.named_by = revision_;
        for (RouteResult& route : record->result.routes) {
          if (route.destination == id && is_pending(route.state)) route.frame = take.frame;
        }
      }
      std::ranges::stable_sort(timeline.takes, {}, &Take::place);
      timeline.revision = revision_;
    });
    changed.push_back(id);
  }
}

}  // namespace fabric::registry
