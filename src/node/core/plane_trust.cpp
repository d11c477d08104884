#include "node/core/plane_trust.h"

#include <algorithm>
#include <utility>

#include "control/hand_over_state.pb.h"

namespace fabric {
namespace {

constexpr Nanos kOneOutage = 100ms;  // which may leave several gaps

constexpr Nanos kSeam = 25ms;        // what a flow may miss as it moves from one working path to another
constexpr Nanos kLongestLull = 30s;  // losses that are further apart have no one cause

constexpr int kFlapping = 5;  // outages running; fewer may be unrelated, and each mended

// The clock may have gone back since.
bool is_within(Nanos span, PlantTime then, PlantTime now) { return abs(now - then) < span; }

}  // namespace

void PlaneTrust::charge(PlantTime now, ProcessId origin, Plane plane, Watch& watch, std::uint64_t packets) {
  if (packets == 0) return;
  lost_[static_cast<int>(plane)] += packets;
  const Leg::Loss& loss = watch.leg.latest_loss();
  const bool moved = loss.first <= watch.moved_by;
  const Nanos length = packets == 1 ? 0ns : loss.length;  // one packet of data spans a frame
  if (moved && length <= kSeam) return watch.leg.forgive();
  for (const LinkId link : watch.links) links_[link] = {.suspect = true};
  // What is lost as a flow moves was not lost by its new path.
  if (!watch.links.empty() && !moved) spells_[{plane, watch.links}].note(now);
  losses_[{origin, plane}].note(now, !moved && length <= Leg::kSilence);
}

// An outage is mended once its router or link is back. But nothing shows that the cause
// of stray losses has gone. If they have come back twice, the plane is doubted until the next is overdue.
void PlaneTrust::Losses::note(PlantTime now, bool stray) {
  if (is_within(kOneOutage, lost_at, now)) return;
  if (is_within(kMemory, std::exchange(lost_at, now), now)) doubt_for(now, kDoubt);
  if (!stray) return note_outage(now);
  const Nanos lull = abs(now - std::exchange(strayed_at, now));
  lulls = {std::max(lull, lulls[0]), std::clamp(lull, lulls[1], lulls[0])};
  if (lull > kLongestLull) lulls = {};
  // One long lull among frequent losses does not make them rare.
  if (lulls[1] > kDoubt) doubt_for(now, 2 * lulls[0]);
}

// Nor is a plane that keeps failing mended, until its next outage is overdue.
void PlaneTrust::Losses::note_outage(PlantTime now) {
  if (is_within(kDoubt, failed_at, now)) return;
  const Nanos lull = abs(now - std::exchange(failed_at, now));
  outages = lull < kMemory ? std::min(outages + 1, kFlapping) : 1;
  if (outages < kFlapping) return;
  doubt_for(now, 2 * lull);
  flapping_until = std::max(flapping_until, now + 2 * lull);
}

void PlaneTrust::Losses::doubt_for(PlantTime now, Nanos span) {
  doubt = std::max(span, doubt - abs(now - std::exchange(lossy_at, now)));
}

bool PlaneTrust::is_losing(PlantTime now, ProcessId origin, Plane plane) {
  const auto found = losses_.find({origin, plane});
  if (found == losses_.end()) return false;
  Losses& losses = found->second;
  losses.lossy_at =
      std::min(losses.lossy_at, now);  // or a clock that has gone back would meet the loss again
  return now - losses.lossy_at < losses.doubt;
}

bool PlaneTrust::is_flapping(PlantTime now, ProcessId origin, Plane plane) {
  const auto found = losses_.find({origin, plane});
  if (found == losses_.end()) return false;
  PlantTime& until = found->second.flapping_until;
  until = std::min(until, now + 2 * kMemory);  // the clock may have gone back
  return now < until;
}

std::size_t PlaneTrust::loss_spells(PlantTime now, Plane plane, const Watch& watch) {
  const auto found = spells_.find({plane, watch.links});
  return found == spells_.end() ? 0 : found->second.count(now);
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
    lossy.set_flapping_until(epoch_ns(losses.flapping_until));
  }
  for (const auto& [path, spells] : spells_) {
    pb::LossSpellsHandOver& written = *out.add_loss_spells();
    written.set_plane(static_cast<std::uint32_t>(path.first));
    for (const LinkId link : path.second) written.add_links(link);
    spells.write_hand_over(written);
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
    losses.flapping_until = std::max(losses.flapping_until, PlantTime{Nanos{lossy.flapping_until()}});
  }
  for (const pb::LossSpellsHandOver& path : old.loss_spells())
    spells_[{static_cast<Plane>(path.plane()), Links(path.links().begin(), path.links().end())}].inherit(
        path);
  for (const LinkId link : old.suspect_links()) links_[link] = {.suspect = true};
}

void PlaneTrust::count(const CounterSink& sink) const {
  sink("packets_lost_red", lost_[static_cast<int>(Plane::red)]);
  sink("packets_lost_blue", lost_[static_cast<int>(Plane::blue)]);
}

}  // namespace fabric
