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

constexpr int kOutputsInAWord = 5;  // so that it fits the least MTU

std::uint64_t digest_of_route(const Route& route) {
  std::uint64_t digest = 0;
  for (const FlowId flow : route) digest = (digest ^ (digest >> 32) ^ flow) * 0x9e3779b97f4a7c15 + 1;
  return digest;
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
  const auto [sure, next_cut, missed, last_cut] = crosspoint.outlook();
  const Standing own{{epoch, crosspoint.timeline().revision, sure},
                     digest_of_route(*crosspoint.active()),
                     next_cut,
                     missed,
                     last_cut};
  const Standing was = std::exchange(found->second.own, own);
  if (was == own) return;
  Sibling& sibling = *found->second.sibling;
  sibling.untold.insert(crosspoint.id());
  // An entry that only records what has happened changes nothing that either twin sends.
  sibling.has_news |= own.route != was.route || own.missed != was.missed || own.last_cut != was.last_cut ||
                      std::min(own.until, was.until) != Crosspoint::kNever;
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
  for (const pb::TwinWord::Output& each : message.outputs()) {
    const auto entry = outputs_.find(each.destination());
    if (entry == outputs_.end() || entry->second.sibling != &sibling || !is_later(entry->second.said))
      continue;
    Output& output = entry->second;
    output.other = {{each.epoch(), each.revision(), each.sure()}, each.route(), FrameNumber{each.until()}};
    if (each.has_missed()) output.other.missed = FrameNumber{each.missed()};
    output.other.last_cut = FrameNumber{each.last_cut()};
    output.said = sent;
    if (!message.repeats() || output.own.rank < output.other.rank) continue;
    sibling.untold.insert(each.destination());
    sibling.has_news = true;
  }
}

void TwinWatch::look(PlantTime now, const std::function<bool(ProcessId)>& is_better_placed) {
  now_ = now;
  for (auto& [node, sibling] : siblings_) sibling.is_better_placed = is_better_placed(node);
}

void TwinWatch::watch_media(const std::function<bool(Nanos)>& has_stood_still) {
  still_for_.reset();
  for (const Nanos span : {Nanos{0}, kStillForNearACut, kStillFor}) {
    if (!has_stood_still(span)) return;
    still_for_ = span;
  }
}

RouteChoice TwinWatch::choose(Crosspoint& crosspoint, FrameNumber frame, bool may_cut, bool last_chance) {
  const Output& output = outputs_.at(crosspoint.id());
  if (may_cut) crosspoint.miss_with_twin(output.other.missed, frame);
  const RouteChoice choice =
      may_cut ? crosspoint.choose(frame, last_chance) : RouteChoice{crosspoint.active()};
  const bool silent =
      choice.route == nullptr || may_differ(output, crosspoint, frame, may_cut, *choice.route);
  if (crosspoint.active() == nullptr) return choice;
  crosspoint.set_silent(frame, silent);
  if (may_cut && !silent)
    crosspoint.note_twins_cut(digest_of_route(*choice.route) == output.other.route ? output.other.last_cut
                                                                                   : Crosspoint::kNever);
  return silent ? RouteChoice{nullptr, !last_chance} : choice;
}

bool TwinWatch::may_differ(const Output& output, const Crosspoint& crosspoint, FrameNumber frame,
                           bool may_cut, const Route& route) const {
  if (crosspoint.is_before_twins_cut(frame)) return true;
  if (abs(now_ - output.sibling->briefed) > kWordLife &&
      (output.sibling->is_better_placed || crosspoint.may_trail_twin(frame)))
    return true;
  // It may still hold a link offset of the old source. Once its lease has had time to end, that decides.
  const Nanos unheard = abs(now_ - output.sibling->heard);
  if (still_for_ >= (may_cut ? kStillForNearACut : kStillFor) &&
      unheard > (may_cut ? kWordIsMissedNearACut : kWordIsMissed) && unheard < timing::kContact &&
      crosspoint.may_miss_word())
    return true;
  return output.own.rank < output.other.rank && abs(now_ - output.said) <= kWordLife &&
         (frame >= output.other.until || digest_of_route(route) != output.other.route);
}

Nanos TwinWatch::poll(PlantTime now) {
  Nanos rest = timing::kReportPeriod;
  for (auto& [node, sibling] : siblings_) {
    const bool repeats = abs(now - sibling.repeated) >= kWordRepeat;
    if (std::exchange(sibling.has_news, false) || (repeats && !sibling.untold.empty()) ||
        (still_for_ && abs(now - sibling.told) >= kBetweenWordsWhileStill)) {
      tell(now, node, {sibling.untold.begin(), sibling.untold.end()}, false);
      sibling.untold.clear();
      sibling.told = now;
    }
    if (repeats) {
      std::vector<DestinationId> behind;
      std::ranges::copy_if(sibling.shared, std::back_inserter(behind), [&](DestinationId id) {
        return outputs_.at(id).other.rank < outputs_.at(id).own.rank;
      });
      tell(now, node, behind, true);
      sibling.repeated = now;
    }
    rest = std::min(rest, still_for_ ? 2 * kBetweenWordsWhileStill : kWordRepeat - (now - sibling.repeated));
  }
  return rest;
}

void TwinWatch::tell(PlantTime now, ProcessId to, const std::vector<DestinationId>& outputs, bool repeats) {
  pb::TwinWord word;
  word.set_sent(epoch_ns(now));
  word.set_repeats(repeats);
  for (const DestinationId id : outputs) {
    if (word.outputs_size() == kOutputsInAWord) {
      send(to, word.SerializeAsString());
      word.clear_outputs();
    }
    const Standing& own = outputs_.at(id).own;
    const auto [epoch, revision, sure] = own.rank;
    pb::TwinWord::Output& each = *word.add_outputs();
    each.set_destination(id);
    each.set_epoch(epoch);
    each.set_revision(revision);
    each.set_sure(sure);
    each.set_route(own.route);
    each.set_last_cut(own.last_cut.value);
    each.set_until(own.until.value);
    if (own.missed != Crosspoint::kNever) each.set_missed(own.missed.value);
  }
  word.set_ends_repeats(repeats);
  send(to, word.SerializeAsString());
}

}  // namespace fabric
