#include "node/core/plane_trust.h"

#include <algorithm>
#include <utility>

#include "control/hand_over_state.pb.h"

namespace fabric {
namespace {

constexpr Nanos kOneOutage = 100ms;  // which may leave several gaps

constexpr Nanos kStrayLoss = 25ms;  // a datagram or two
constexpr int kHabit = 3;
constexpr Nanos kLongestLull = 30s;  // losses that are further apart have no one cause

// The clock may have gone back since.
bool is_within(Nanos span, PlantTime then, PlantTime now) { return abs(now - then) < span; }

}  // namespace

void PlaneTrust::charge(PlantTime now, ProcessId origin, Plane plane, Watch& watch, std::uint64_t packets) {
  if (packets == 0) return;
  lost_[static_cast<int>(plane)] += packets;
  for (const LinkId link : watch.links) links_[link] = {.suspect = true};
  losses_[{origin, plane}].note(now, packets == 1 || watch.leg.latest_loss() <= kStrayLoss);
}

// An outage is mended once its router or link is back. But stray losses that have come back twice will come
// again, so the plane is doubted until the next is overdue.
void PlaneTrust::Losses::note(PlantTime now, bool stray) {
  if (is_within(kOneOutage, lost_at, now)) return;
  const Nanos since = abs(now - std::exchange(lost_at, now));
  const Nanos before = std::exchange(lull, since);
  if (!stray || since > kLongestLull) strays = 0;
  if (stray) strays = std::min(strays + 1, kHabit);
  if (since >= kMemory && strays < kHabit) return;
  lossy_at = now;
  // One long lull among frequent losses does not make them rare.
  const bool rare = strays == kHabit && std::min(before, since) > kDoubt;
  doubt = rare ? 2 * std::max(before, since) : kDoubt;
}

bool PlaneTrust::is_losing(PlantTime now, ProcessId origin, Plane plane) {
  const auto found = losses_.find({origin, plane});
  if (found == losses_.end()) return false;
  Losses& losses = found->second;
  losses.lossy_at =
      std::min(losses.lossy_at, now);  // or a clock that has gone back would meet the loss again
  return now - losses.lossy_at < losses.doubt;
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
  for (const auto& [way, losses] : losses_) {
    if (losses.doubt == 0ns) continue;
    pb::LossyPlaneHandOver& lossy = *out.add_lossy_planes();
    lossy.set_origin(way.first);
    lossy.set_plane(static_cast<std::uint32_t>(way.second));
    lossy.set_at(epoch_ns(losses.lossy_at));
    lossy.set_doubt(losses.doubt.count());
  }
  for (const auto& [link, standing] : links_) {
    if (standing.suspect) out.add_suspect_links(link);
  }
}

void PlaneTrust::inherit(const pb::HandOverState& old) {
  for (const pb::LossyPlaneHandOver& lossy : old.lossy_planes()) {
    Losses& losses = losses_[{lossy.origin(), static_cast<Plane>(lossy.plane())}];
    losses.lossy_at = std::max(losses.lossy_at, PlantTime{Nanos{lossy.at()}});
    losses.doubt = std::max({losses.doubt, kDoubt, Nanos{lossy.doubt()}});
  }
  for (const LinkId link : old.suspect_links()) links_[link] = {.suspect = true};
}

void PlaneTrust::count(const CounterSink& sink) const {
  sink("packets_lost_red", lost_[static_cast<int>(Plane::red)]);
  sink("packets_lost_blue", lost_[static_cast<int>(Plane::blue)]);
}

}  // namespace fabric
