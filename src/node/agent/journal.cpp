#include "node/agent/journal.h"

#include <fmt/format.h>

#include "control/digest.h"
#include "control/timing.h"
#include "node/agent/crosspoint.h"

namespace fabric {
namespace {

// A cut is written at once, and takes any other change along. Without one, those wait this long.
constexpr Nanos kLongestUnwritten = timing::kReportPeriod;

// A busy node cuts on every frame, and may share its disk with a replica, whose commits takes wait for. So it
// keeps the disk busy for a tenth of the time at most, unless that would leave a cut unsynced for longer.
constexpr int kRestPerSync = 9;

// By what outlasts a recovery and another plant file. An id alone may be used again in the plant's next life.
std::uint64_t mark_of(const Destination& destination, SalvoKey key, FrameNumber place) {
  return digest(fmt::format("{} {} {}", key, place.value, destination.name));
}

}  // namespace

std::vector<pb::Blemish> Journal::open(JournalDisk disk, const Plant& plant) {
  pb::JournalEntry found = JournalFile::read(std::exchange(disk.bytes, {}));
  for (const pb::JournalEntry::Cuts& each : found.cuts()) {
    recalled_marks_.insert(each.marks().begin(), each.marks().end());
    for (const auto& pick : each.picks()) recalled_picks_[pick.mark()] = FrameNumber{pick.frame()};
  }
  std::vector<pb::Blemish> untold;
  if (std::ranges::count(plant.edition.digests, found.edition()) != 0) {  // or else its ids mean nothing
    for (const std::string& bytes : found.outages()) {
      if (pb::Blemish run; run.ParseFromString(bytes)) untold.push_back(std::move(run));
    }
    untold.insert(untold.end(), found.open().begin(), found.open().end());
    found.clear_outages();
    found.clear_open();
    recalled_ = std::move(found);
  } else {
    recalled_.mutable_cuts()->Swap(found.mutable_cuts());
  }
  if (!recalled_.has_position()) recalled_.clear_timelines();  // it may lack their cuts too
  for (const pb::Timeline& timeline : recalled_.timelines()) {
    for (const pb::Take& take : timeline.takes()) recalled_takes_.emplace(timeline.destination(), take.key());
  }
  aside_ = disk.aside;
  if (aside_) file_ = std::make_shared<JournalFile>(std::move(disk), recalled_);
  return untold;
}

// A take that the journal lacks may have aired all the same, since the disk may be new.
void Journal::recall(const Destination& destination, DestinationId id, Timeline& timeline) const {
  if (recalled_marks_.empty() && recalled_takes_.empty()) return;
  const auto has_aired = [&](SalvoKey key, FrameNumber place) {
    return recalled_marks_.contains(mark_of(destination, key, place)) || pick_of(destination, key, place);
  };
  for (Take& take : timeline.takes) {
    take.aired = take.aired || has_aired(take.key, take.place);
    take.unaired = !take.aired && recalled_takes_.contains({id, take.key});
  }
  for (Withdrawal& each : timeline.withdrawn)
    each.aired = has_aired(each.key, first_due(destination, each.due));
}

// One that is further from its place is of another take with the same id.
std::optional<FrameNumber> Journal::pick_of(const Destination& destination, SalvoKey key,
                                            FrameNumber place) const {
  if (recalled_picks_.empty()) return std::nullopt;
  const auto found = recalled_picks_.find(mark_of(destination, key, {}));
  if (found == recalled_picks_.end() ||
      std::abs(found->second - place) > timing::kLongestOpen / frame_period(destination.rate) + 1)
    return std::nullopt;
  return found->second;
}

void Journal::recall_cuts(const Destination& destination, Crosspoint& crosspoint) const {
  const auto recall = [&](SalvoKey key, FrameNumber place) {
    if (const auto frame = pick_of(destination, key, place)) crosspoint.recall_pick(key, *frame);
  };
  const Timeline& timeline = crosspoint.timeline();
  for (const Take& take : std::span(timeline.takes.data(), crosspoint.in_sight()))
    recall(take.key, take.place);
  for (const Withdrawal& each : timeline.withdrawn) recall(each.key, first_due(destination, each.due));
  if (!recalled_marks_.empty()) crosspoint.recall_cuts(recalled_marks_);
}

void Journal::note_era() {
  recalled_ = {};
  changes_ = {};
  is_afresh_ = true;
}

void Journal::note_cuts(const Destination& destination, const Crosspoint& crosspoint) {
  Marks marks;
  for (std::size_t take = 0; take < crosspoint.in_sight(); ++take) {
    const Take& each = crosspoint.timeline().takes[take];
    if (!crosspoint.has_played(take)) continue;
    marks.aired.push_back(mark_of(destination, each.key, each.place));
    if (const auto mark = crosspoint.mark_of_cut(take)) marks.aired.push_back(*mark);
    if (const auto frame = crosspoint.held_frame(take))
      marks.picks.emplace_back(mark_of(destination, each.key, {}), *frame);
  }
  if (marks.aired.empty() || std::exchange(aired_[crosspoint.id()], marks) == marks) return;
  cuts_.insert(crosspoint.id());
}

void Journal::poll(SteadyTime now, const Fill& fill) {
  if (!file_ || !is_on_air_ || is_writing_) return;
  const bool may_sync = now >= next_sync_;
  const bool is_urgent = !cuts_.empty() || (!is_synced_ && may_sync);
  if (!is_urgent && now < next_look_) return;
  pb::JournalEntry entry;
  const bool has_news = fill(changes_, entry);
  next_look_ = changes_.timelines.empty() ? now + kLongestUnwritten : now;
  if (!has_news && !is_urgent) return;
  entry.set_afresh(std::exchange(is_afresh_, false));
  for (const DestinationId id : std::exchange(cuts_, {})) {
    pb::JournalEntry::Cuts& cuts = *entry.add_cuts();
    cuts.set_destination(id);
    cuts.mutable_marks()->Add(aired_[id].aired.begin(), aired_[id].aired.end());
    for (const auto& [mark, frame] : aired_[id].picks) {
      pb::JournalEntry::Cuts::Pick& pick = *cuts.add_picks();
      pick.set_mark(mark);
      pick.set_frame(frame.value);
    }
  }
  is_writing_ = true;
  const auto took = std::make_shared<std::optional<Nanos>>();
  auto work = [file = file_, entry = std::move(entry), may_sync, took]() mutable {
    *took = file->add(std::move(entry), may_sync);
  };
  aside_(std::move(work), [this, now, may_sync, took] {
    is_writing_ = false;
    is_synced_ = may_sync && *took;
    if (may_sync) next_sync_ = now + std::min((1 + kRestPerSync) * took->value_or(1s), kLongestUnwritten);
  });
}

}  // namespace fabric
