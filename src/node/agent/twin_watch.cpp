#include "node/agent/twin_watch.h"

#include "control/codec.h"
#include "control/timing.h"
#include "node/agent/twin_word.pb.h"

namespace fabric {
namespace {

// Word of a take comes the same way as the media. So a twin whose media stands still, and that does not hear
// the other, may be cut off, and must fall silent before a take can cut. A pick is quicker than a whole take.
// If it is the sources that have stopped, both twins see that, and each speaks so that the other plays on.
constexpr Nanos kStillFor = 20ms;
constexpr Nanos kStillForNearACut = 5ms;
constexpr Nanos kBetweenWordsWhileStill = 4ms;
constexpr Nanos kWordIsMissed = 30ms;
constexpr Nanos kWordIsMissedNearACut = 15ms;

// What the other has yet to catch up with is repeated. A word outlasts two lost repeats, or a stall. After
// that its sender may be dead, and the destination must play on.
constexpr Nanos kWordRepeat = 100ms;
constexpr Nanos kWordLife = 350ms;

// After a long gap in its media, or a long stall, words may have been lost. It asks for repeats, and gives
// the other a long line's round trip to send them.
constexpr Nanos kLongGap = 100ms;
constexpr Nanos kAnsweredWithin = 100ms;
constexpr Nanos kBetweenAnswers = 10ms;

// After a shorter one they may be queued behind the media. Busy machines have those all the time, so it waits
// for the answer only near a cut (journal/twins-at-scale.md).
constexpr Nanos kShortGap = 25ms;
constexpr Nanos kWordIsFresh = 10ms;

// So that a word fits the least MTU, though its first output always goes.
constexpr std::size_t kWordBytes = 320;
constexpr std::size_t kCutsInAWord = 8;

void encode(const Crosspoint::Outlook& outlook, pb::TwinWord::Output& out) {
  const auto [epoch, revision, sure] = outlook.rank;
  out.set_epoch(epoch);
  out.set_revision(revision);
  out.set_sure(sure);
  append_flows(*out.mutable_route(), outlook.route);
  out.mutable_tags()->Add(outlook.tags.begin(), outlook.tags.end());
  out.set_last_cut(outlook.last_cut.value);
  for (const auto& [key, frame, awaits_pick] : outlook.coming) {
    pb::TwinWord::Coming& coming = *out.add_coming();
    coming.set_key(key);
    coming.set_frame(frame.value);
    coming.set_awaits_pick(awaits_pick);
  }
  if (outlook.unlisted != Crosspoint::kNever) out.set_unlisted(outlook.unlisted.value);
  if (outlook.missed != Crosspoint::kNever) out.set_missed(outlook.missed.value);
  if (outlook.cuts.size() > kCutsInAWord) return;  // some of them would give a false record
  for (const auto& [frame, key] : outlook.cuts) {
    out.add_cut_frames(frame.value);
    out.add_cut_keys(key);
  }
}

Crosspoint::Outlook decode(const pb::TwinWord::Output& told) {
  Crosspoint::Outlook outlook{.rank = {told.epoch(), told.revision(), told.sure()},
                              .route = decode_flows(told.route()),
                              .tags = {told.tags().begin(), told.tags().end()},
                              .last_cut = decode_frame(told.last_cut())};
  for (const pb::TwinWord::Coming& each : told.coming())
    outlook.coming.push_back({each.key(), decode_frame(each.frame()), each.awaits_pick()});
  if (told.has_unlisted()) outlook.unlisted = decode_frame(told.unlisted());
  if (told.has_missed()) outlook.missed = decode_frame(told.missed());
  for (int at = 0; at < std::min(told.cut_frames_size(), told.cut_keys_size()); ++at)
    outlook.cuts.emplace_back(decode_frame(told.cut_frames(at)), told.cut_keys(at));
  return outlook;
}

}  // namespace

void TwinWatch::take_edition(const Plant& plant) {
  auto known = std::exchange(outputs_, {});
  for (auto& [node, sibling] : siblings_) sibling.shared.clear();
  for (const DestinationId id : plant.processes[self_].destinations) {
    if (!plant.destinations[id].twin) continue;
    Output& output = outputs_[id] = known[id];
    output.sibling = &siblings_[plant.destinations[id].other_than(self_)];
    output.sibling->shared.push_back(id);
  }
  std::erase_if(siblings_, [](const auto& each) { return each.second.shared.empty(); });
  for (auto& [node, sibling] : siblings_)
    std::erase_if(sibling.untold, [&](DestinationId id) { return !outputs_.contains(id); });
}

void TwinWatch::note(std::uint64_t epoch, const Crosspoint& crosspoint) {
  const auto found = outputs_.find(crosspoint.id());
  if (found == outputs_.end() || crosspoint.active() == nullptr) return;
  Output& output = found->second;
  const Outlook& own = output.own;
  const Outlook was = std::exchange(output.own, crosspoint.outlook(epoch));
  if (was == own) return;
  output.may_lead |= !output.other.cuts.empty() && output.other.cuts != own.cuts;
  output.sibling->untold.insert(crosspoint.id());
  // An entry that only records what has happened changes nothing that either twin sends.
  output.sibling->has_news |= own.route != was.route || own.missed != was.missed ||
                              own.last_cut != was.last_cut || !own.coming.empty() || !was.coming.empty();
}

void TwinWatch::hear(ProcessId from, std::string_view word) {
  const auto found = siblings_.find(from);
  pb::TwinWord message;
  if (found == siblings_.end() || !message.ParseFromArray(word.data(), static_cast<int>(word.size()))) return;
  Sibling& sibling = found->second;
  const PlantTime sent = decode_time(message.sent());
  // The copy by the slower plane may have been overtaken. A bigger gap is a time that has gone back.
  const auto is_later = [&](PlantTime than) { return sent >= than || than - sent > kWordLife; };
  if (is_later(sibling.heard)) sibling.heard = sent;
  if (message.ends_repeats() && is_later(sibling.briefed)) sibling.briefed = sent;
  sibling.asks |= message.asks_for_repeats();
  for (const pb::TwinWord::Output& each : message.outputs()) {
    const auto entry = outputs_.find(each.destination());
    if (entry == outputs_.end() || entry->second.sibling != &sibling || !is_later(entry->second.said))
      continue;
    Output& output = entry->second;
    output.other = decode(each);
    output.may_lead = true;
    output.said = sent;
    if (!message.repeats() || output.own.rank < output.other.rank) continue;
    sibling.untold.insert(each.destination());
    sibling.has_news = true;
  }
}

void TwinWatch::look(PlantTime now, const std::function<bool(Nanos)>& has_stood_still) {
  now_ = now;
  still_for_.reset();
  for (const Nanos span : {Nanos{0}, kStillForNearACut, kStillFor}) {
    if (!has_stood_still(span)) break;
    still_for_ = span;
  }
  const bool moves = still_for_ < kStillFor;
  const Nanos gap = moves && moved_ != PlantTime{} ? now - moved_ : 0ns;
  if (gap > kLongGap) resumed_ = now;
  if (gap > kShortGap) stirred_ = now;
  const bool has_stirred = abs(now - stirred_) < kAnsweredWithin;
  const bool has_resumed = abs(now - resumed_) < kAnsweredWithin;
  for (auto& [node, sibling] : siblings_) {
    if (!has_resumed || resumed_ == now) sibling.was_alive = sibling.heard > moved_ - timing::kContact;
    sibling.is_awaited = has_resumed && sibling.was_alive && sibling.briefed < resumed_ - kWordIsMissed;
    sibling.is_awaited_near_a_cut =
        sibling.is_awaited || (has_stirred && sibling.was_alive && sibling.briefed < stirred_ - kWordIsFresh);
  }
  if (moves) moved_ = now;
}

const TwinWatch::Outlook* TwinWatch::take_lead(DestinationId id, FrameNumber frame) {
  Output& output = outputs_.at(id);
  if (!output.may_lead) return nullptr;
  output.may_lead = output.other.last_cut >= frame || output.own.route.empty();
  return &output.other;
}

RouteChoice TwinWatch::choose(Crosspoint& crosspoint, FrameNumber frame, bool may_cut, bool last_chance) {
  const Output& output = outputs_.at(crosspoint.id());
  if (may_cut) crosspoint.miss_with_twin(output.other.missed, frame);
  const RouteChoice choice =
      may_cut ? crosspoint.choose(frame, last_chance) : RouteChoice{crosspoint.active()};
  if (choice.route == nullptr) return choice;
  const bool silent = may_differ(output, crosspoint, frame, may_cut, *choice.route);
  crosspoint.set_silent(frame, silent);
  return silent ? RouteChoice{nullptr, !last_chance} : choice;
}

bool TwinWatch::may_differ(const Output& output, const Crosspoint& crosspoint, FrameNumber frame,
                           bool may_cut, const Route& route) const {
  const Sibling& sibling = *output.sibling;
  if ((may_cut ? sibling.is_awaited_near_a_cut : sibling.is_awaited) || crosspoint.is_before_twins_cut(frame))
    return true;
  // It may still hold a link offset of the old source.
  if (still_for_ >= (may_cut ? kStillForNearACut : kStillFor) && sibling.was_alive &&
      abs(now_ - sibling.heard) > (may_cut ? kWordIsMissedNearACut : kWordIsMissed) &&
      crosspoint.may_miss_word(frame, route))
    return true;
  return output.own.rank < output.other.rank && abs(now_ - output.said) <= kWordLife &&
         !crosspoint.sends_the_same(output.other, frame, route);
}

Nanos TwinWatch::poll(PlantTime now) {
  Nanos rest = timing::kReportPeriod;
  for (auto& [node, sibling] : siblings_) {
    const bool repeats = abs(now - sibling.repeated) >= (sibling.asks ? kBetweenAnswers : kWordRepeat);
    const bool is_in_doubt = still_for_ || sibling.is_awaited_near_a_cut;
    if (std::exchange(sibling.has_news, false) || (repeats && !sibling.untold.empty()) ||
        (is_in_doubt && abs(now - sibling.told) >= kBetweenWordsWhileStill)) {
      tell(now, node, {sibling.untold.begin(), sibling.untold.end()}, false);
      sibling.untold.clear();
      sibling.told = now;
    }
    if (repeats) {
      std::vector<DestinationId> behind;
      std::ranges::copy_if(sibling.shared, std::back_inserter(behind), [&](DestinationId id) {
        const Output& output = outputs_.at(id);
        return output.other.rank < output.own.rank ||
               (!output.own.route.empty() && output.other.route != output.own.route);
      });
      tell(now, node, behind, true);
      sibling.repeated = now;
      sibling.asks = false;
    }
    rest = std::min(rest, is_in_doubt || sibling.asks ? 2 * kBetweenWordsWhileStill
                                                      : kWordRepeat - (now - sibling.repeated));
  }
  return rest;
}

void TwinWatch::tell(PlantTime now, ProcessId to, const std::vector<DestinationId>& outputs, bool repeats) {
  pb::TwinWord word;
  word.set_sent(epoch_ns(now));
  word.set_repeats(repeats);
  word.set_asks_for_repeats(siblings_.at(to).is_awaited_near_a_cut);
  for (const DestinationId id : outputs) {
    pb::TwinWord::Output each;
    each.set_destination(id);
    encode(outputs_.at(id).own, each);
    if (!word.outputs().empty() && word.ByteSizeLong() + each.ByteSizeLong() > kWordBytes) {
      send(to, word.SerializeAsString());
      word.clear_outputs();
    }
    *word.add_outputs() = std::move(each);
  }
  word.set_ends_repeats(repeats);
  send(to, word.SerializeAsString());
}

}  // namespace fabric
