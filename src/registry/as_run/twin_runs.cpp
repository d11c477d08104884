#include "registry/as_run/twin_runs.h"

#include <algorithm>
#include <boost/icl/interval_set.hpp>

#include "base/media/output.h"
#include "control/timeline.h"
#include "control/timing.h"

namespace fabric::as_run {
namespace {

// For one output of one node. A node that keeps stalling adds a few a second, and its twin tells of the same
// frames within a second or two.
constexpr std::size_t kRunsKept = 32;

using Frames = boost::icl::interval_set<std::int64_t>;

Frames frames_between(std::int64_t first, std::int64_t end) {
  return Frames(Frames::interval_type::right_open(first, end));
}

Frames lost_in(const pb::Blemish& run) {
  Frames lost = frames_between(run.first_frame(), run.last_frame() + 1);
  for (int at = 0; at + 1 < run.gaps_size(); at += 2)
    lost -= frames_between(run.first_frame() + run.gaps(at), run.first_frame() + run.gaps(at + 1));
  return lost;
}

// Between its ends a run's link offset is known only if it has not moved. Zero leaves it to the plant.
pb::Blemish narrowed(const pb::Blemish& run, const Frames& lost) {
  pb::Blemish part = run;
  part.clear_gaps();
  part.set_first_frame(boost::icl::first(lost));
  part.set_last_frame(boost::icl::last(lost));
  // A journal of stored format 6 lists no gaps, and only counts the frames.
  part.set_frames(std::min<std::int64_t>(boost::icl::length(lost), run.frames()));
  if (part.last_frame() != run.last_frame()) part.clear_next_source();
  if (run.first_offset() == run.end_offset()) return part;
  if (part.first_frame() != run.first_frame()) part.clear_first_offset();
  if (part.last_frame() != run.last_frame()) part.clear_end_offset();
  return part;
}

// `first` is of the destination's first node.
std::optional<pb::Blemish> common_part(const pb::Blemish& first, const pb::Blemish& second) {
  const Frames lost = lost_in(first) & lost_in(second);
  if (lost.empty()) return std::nullopt;
  // The earlier levels played on one twin. And a mark says more than that frames were skipped or withheld.
  const auto weight = [](const pb::Blemish& run) {
    return std::pair(run.marked_level(),
                     std::min(run.mark(), static_cast<std::uint32_t>(Mark::no_routes_yet) + 1));
  };
  pb::Blemish part = narrowed(weight(first) >= weight(second) ? first : second, lost);
  part.set_frames(std::min({part.frames(), first.frames(), second.frames()}));
  const auto is_all_told = [](const pb::Blemish& run, const pb::Blemish& other) {
    return (run.ended() || run.cleared()) && run.last_frame() <= other.last_frame();
  };
  const auto plays_next = [next = part.last_frame() + 1](const pb::Blemish& run) {
    return next > run.last_frame() ? run.cleared() : !boost::icl::contains(lost_in(run), next);
  };
  part.set_cleared((is_all_told(first, second) || is_all_told(second, first)) &&
                   (plays_next(first) || plays_next(second)));
  return part;
}

}  // namespace

std::optional<pb::Blemish> part_from(const pb::Blemish& run, std::int64_t frame) {
  const Frames lost = lost_in(run) & frames_between(frame, std::max(frame, run.last_frame() + 1));
  return lost.empty() ? std::nullopt : std::optional(narrowed(run, lost));
}

TwinRuns::News TwinRuns::add(const Destination& output, ProcessId from, const pb::Blemish& run) {
  const bool is_first = from == output.node;
  auto& both = runs_[run.destination()];
  std::vector<Kept>& own = both[is_first ? 0 : 1];
  const bool ended = run.ended() || run.cleared();
  std::int64_t known_through = run.first_frame() - 1;
  if (const auto known = std::ranges::find(own, run.first_frame(), &Kept::first); known != own.end()) {
    if (known->ended || (known->last == run.last_frame() && !ended)) return {};
    known_through = std::min(known->last, run.last_frame());
    own.erase(known);
  }
  // A long run is told again as it grows, and must not each time repeat its lines. A reminder is due each
  // minute, and a second either way allows for a link offset that this replica does not have.
  const auto minute = [&](std::int64_t frame, Nanos slack) {
    return (due_at(output, FrameNumber{frame}) + slack).time_since_epoch() / timing::kRunReminder;
  };
  const bool may_remind = minute(known_through, -1s) != minute(run.last_frame(), 1s);
  News news{std::make_shared<const pb::Blemish>(run)};
  if (own.size() == kRunsKept) own.erase(own.begin());
  own.push_back({run.first_frame(), run.last_frame(), ended, news.run});

  for (const Kept& other : both[is_first ? 1 : 0]) {
    if (other.first > run.last_frame() || other.last < known_through) continue;
    auto part = is_first ? common_part(run, *other.run) : common_part(*other.run, run);
    if (part && (part->first_frame() > known_through || part->cleared() || may_remind))
      news.of_both.push_back(std::move(*part));
  }
  return news;
}

}  // namespace fabric::as_run
