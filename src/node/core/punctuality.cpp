#include "node/core/punctuality.h"

#include <algorithm>

#include "control/timing.h"

namespace fabric {
namespace {

// A router that once woke late is not a slow plane.
constexpr Nanos kOneDelay = 100ms;
constexpr Nanos kOneDoubt =
    1s;  // and noise that holds confirmation back for a round trip is not a faulty link
constexpr Nanos kSpell = 500ms;  // late frames that are closer than this, and a frame, belong together

constexpr Nanos kConfirmationPutOff = 15ms;  // by a spoilt exchange, and the slot that it then misses
constexpr Nanos kInHand = 2ms;               // for late wake-ups on the way

// Lost clock messages leave no gap in the media. Confirmation may then come in time, but over a failed link.
bool parts_its_clocks(const ClockLedger& ledger, const Punctuality::Need& need, Plane plane) {
  const auto is_confirmed = [&](const StampSpan& span) {
    return ledger.has_confirmation(span, need.start, need.end, 0ns, plane);
  };
  return need.confirmation && need.beside &&
         !ledger.confirms_alike(*need.confirmation, *need.beside, need.start, need.end, plane) &&
         is_confirmed(*need.confirmation) && is_confirmed(*need.beside);
}

}  // namespace

void Punctuality::Spell::note(PlantTime now, Nanos frame, Nanos patience) {
  if (now >= until || now < since) since = now;
  until = now + kSpell + frame;
  lasting = now - since >= patience;
}

// Alone, a plane that is late again and again would leave its output degraded.
void Punctuality::Record::note_saved(PlantTime now, Nanos window) {
  const Nanos since = abs(now - std::exchange(saved_at, now));
  if (since < kOneDelay) return;
  saved = since < window ? saved + 1 : 1;
  if (saved >= timing::kLossFrames) doubted_until = now + PlaneTrust::kDoubt;
}

// The plan leaves time for confirmation that noise has put off. A plane that is behind the plan must show
// that time.
bool Punctuality::is_met(PlantTime now, const Need& need, Plane plane) const {
  if (!feeds_.has_brought(need.flow, plane, need.packets.end)) return false;
  if (!need.confirmation) return true;
  const Nanos spare = feeds_.is_behind_plan(need.flow, plane, now) ? kConfirmationPutOff : 0ns;
  return feeds_.ledger().has_confirmation(*need.confirmation, need.start, need.end, spare, plane);
}

// The plan is for the worst frame, which may be one in a hundred. A plane that is behind the plan must show
// with every frame that it would have brought that one.
bool Punctuality::is_close(PlantTime time, const Need& need, Plane plane) const {
  return !feeds_.has_brought(need.flow, plane, need.packets.end + (need.packets.straddles ? 1 : 0)) &&
         feeds_.is_behind_plan(need.flow, plane, time);
}

Punctuality::Record& Punctuality::record_of(const Need& need, Plane plane) {
  std::vector<Records>& records = records_[need.level];
  if (need.output >= records.size()) records.resize(outputs_.size());
  if (!std::exchange(outputs_[need.output][need.level].has_records, true)) records[need.output] = {};
  return records[need.output][static_cast<int>(plane)];
}

void Punctuality::note(PlantTime now, const Need& need) {
  if (need.output >= outputs_.size()) outputs_.resize(need.output + 1);
  Level& level = outputs_[need.output][need.level];
  if (level.flow != need.flow) level = {need.flow};
  level.two_clocks = need.two_clocks;
  // Packets that came on time are no evidence that confirmation does.
  const bool confirmation_is_new =
      !std::exchange(level.needs_confirmation, need.confirmation.has_value()) && need.confirmation;
  for (const Plane plane : kPlanes) {
    bool& has_been_on_time = level.has_been_on_time[static_cast<int>(plane)];
    if (confirmation_is_new) has_been_on_time = false;
    if (parts_its_clocks(feeds_.ledger(), need, plane)) {
      Record& record = record_of(need, plane);
      record.saved_at = now;
      record.doubted_until =
          std::clamp(record.doubted_until, now + PlaneTrust::kProof, now + PlaneTrust::kDoubt);
    }
    if (is_met(now, need, plane) && !is_close(now, need, plane)) {
      has_been_on_time = true;
    } else if (feeds_.is_delivering(need.flow, plane, now)) {
      const PlantTime early = need.due - kInHand;
      const bool close = is_close(std::max(now, early), need, plane);
      behind_.push({need, plane, close && record_of(need, plane).caught_up ? early : need.due, close});
    } else {
      has_been_on_time = false;
    }
  }
}

PlantTime Punctuality::review(PlantTime now) {
  while (!behind_.empty()) {
    if (behind_.top().look_at > now) return behind_.top().look_at;
    auto [need, plane, look_at, close] = behind_.top();
    behind_.pop();
    Level& level = outputs_[need.output][need.level];
    if (level.flow != need.flow || feeds_.find(need.flow) == nullptr) continue;
    Record& record = record_of(need, plane);
    if (look_at < need.due) {
      close = is_close(now, need, plane);
      if (close) record.close.note(now, need.end - need.start, kOneDelay);
    }
    if (is_met(now, need, plane)) {
      record.caught_up = true;
      level.has_been_on_time[static_cast<int>(plane)] |=
          !close && (need.confirmation || !level.needs_confirmation);
      continue;
    }
    if (now < need.due) {
      behind_.push({need, plane, need.due, close});
      continue;
    }
    record.caught_up = false;
    const bool only_confirmation = feeds_.has_brought(need.flow, plane, need.packets.end);
    record.late.note(now, need.end - need.start, only_confirmation ? kOneDoubt : kOneDelay);
    if (need.played && !feeds_.was_moving(need.flow, plane, need.packets.first))
      record.note_saved(now, only_confirmation ? PlaneTrust::kDoubt : timing::kLossWindow);
  }
  return PlantTime::max();
}

Timeliness Punctuality::of(PlantTime now, std::size_t output, FlowId flow) const {
  Timeliness found;
  if (output >= outputs_.size()) return found;
  const auto level = std::ranges::find(outputs_[output], flow, &Level::flow);
  if (level == outputs_[output].end()) return found;
  found.two_clocks = level->two_clocks;
  for (std::size_t plane = 0; plane < found.planes.size(); ++plane) {
    if (level->has_been_on_time[plane]) found.planes[plane] = Carriage::proven;
    if (!level->has_records) continue;
    const Record& record = records_[level - outputs_[output].begin()][output][plane];
    if (record.close.holds(now) || (record.saved_at <= now && now < record.doubted_until))
      found.planes[plane] = Carriage::unproven;
    if (record.late.holds(now)) found.planes[plane] = Carriage::fails;
  }
  return found;
}

}  // namespace fabric
