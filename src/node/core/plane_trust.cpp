#include "node/core/plane_trust.h"

#include <algorithm>
#include <utility>

#include "control/hand_over_state.pb.h"

namespace fabric {
namespace {

constexpr Nanos kOneOutage = 100ms;  // which may leave several gaps

// The clock may have gone back since.
bool is_within(Nanos span, PlantTime then, PlantTime now) { return abs(now - then) < span; }

}  // namespace

void PlaneTrust::charge(PlantTime now, ProcessId origin, Plane plane, Watch& watch, std::uint64_t packets) {
  if (packets == 0) return;
  lost_[static_cast<int>(plane)] += packets;
  for (const LinkId link : watch.links) links_[link] = {.suspect = true};
  PlantTime& lost_at = lost_at_[{origin, plane}];
  if (is_within(kOneOutage, lost_at, now)) return;
  if (is_within(kMemory, std::exchange(lost_at, now), now)) lossy_at_[{origin, plane}] = now;
}

bool PlaneTrust::is_losing(PlantTime now, ProcessId origin, Plane plane) {
  const auto found = lossy_at_.find({origin, plane});
  if (found == lossy_at_.end()) return false;
  found->second = std::min(found->second, now);  // or a clock that has gone back would meet the loss again
  return now - found->second < kDoubt;
}

bool PlaneTrust::is_proven(PlantTime now, Watch& watch, const Packing& packing, PacketNumber latest) {
  const Nanos whole_for = watch.leg.whole_for(packing, latest);
  if (whole_for >= kProof) {
    watch.leg.forgive();
    if (is_within(kProof / 2, watch.vouched_at, now) || watch.leg.unsettled()) return true;
    watch.vouched_at = now;
    for (const LinkId link : watch.links) links_[link] = {now};
    return true;
  }
  if (watch.leg.blemished(packing, latest)) return false;
  return std::ranges::all_of(watch.links, [&](LinkId link) {
    const Standing& standing = links_[link];
    return !standing.suspect && (whole_for >= kFirstProof || is_within(kProof, standing.vouched_at, now));
  });
}

void PlaneTrust::write_hand_over(pb::HandOverState& out) const {
  for (const auto& [way, time] : lossy_at_) {
    pb::LossyPlaneHandOver& lossy = *out.add_lossy_planes();
    lossy.set_origin(way.first);
    lossy.set_plane(static_cast<std::uint32_t>(way.second));
    lossy.set_at(epoch_ns(time));
  }
  for (const auto& [link, standing] : links_) {
    if (standing.suspect) out.add_suspect_links(link);
  }
}

void PlaneTrust::inherit(const pb::HandOverState& old) {
  for (const pb::LossyPlaneHandOver& lossy : old.lossy_planes()) {
    PlantTime& time = lossy_at_[{lossy.origin(), static_cast<Plane>(lossy.plane())}];
    time = std::max(time, PlantTime{Nanos{lossy.at()}});
  }
  for (const LinkId link : old.suspect_links()) links_[link] = {.suspect = true};
}

void PlaneTrust::count(const CounterSink& sink) const {
  sink("packets_lost_red", lost_[static_cast<int>(Plane::red)]);
  sink("packets_lost_blue", lost_[static_cast<int>(Plane::blue)]);
}

}  // namespace fabric
