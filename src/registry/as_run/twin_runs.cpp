#include "registry/as_run/twin_runs.h"

#include <algorithm>

#include "base/media/output.h"

namespace fabric::as_run {
namespace {

// For one output of one node. A node that keeps stalling adds a few a second, and its twin tells of the same
// frames within a second or two.
constexpr std::size_t kRunsKept = 32;

// `first` is of the destination's first node.
pb::Blemish common_part(const pb::Blemish& first, const pb::Blemish& second) {
  const auto ending = [](const pb::Blemish& run) { return std::pair(run.last_frame(), !run.cleared()); };
  const pb::Blemish& begins = second.first_frame() > first.first_frame() ? second : first;
  const pb::Blemish& ends = ending(second) < ending(first) ? second : first;
  // A mark says more than that frames were skipped, or were left to the other twin.
  const auto weight = [](const pb::Blemish& run) {
    return std::min(run.mark(), static_cast<std::uint32_t>(Mark::no_routes_yet) + 1);
  };
  pb::Blemish part = weight(first) >= weight(second) && first.mark() != 0 ? first : second;
  part.set_first_frame(begins.first_frame());
  part.set_first_offset(begins.first_offset());
  part.set_last_frame(ends.last_frame());
  part.set_end_offset(ends.end_offset());
  part.set_cleared(ends.cleared());
  part.clear_next_source();
  if (ends.has_next_source() && ends.marked_level() == part.marked_level())
    part.set_next_source(ends.next_source());
  part.set_frames(
      std::min<std::int64_t>({first.frames(), second.frames(), part.last_frame() - part.first_frame() + 1}));
  return part;
}

}  // namespace

std::vector<pb::Blemish> TwinRuns::add(const Destination& output, ProcessId from, const pb::Blemish& run) {
  std::deque<pb::Blemish>& own = runs_[{output.name, from}];
  const auto known = std::ranges::find(own, run.first_frame(), &pb::Blemish::first_frame);
  // A long run is told again in every report, and would each time repeat all of the other's that it spans.
  std::int64_t news_from = run.first_frame();
  if (known != own.end()) {
    if (known->last_frame() == run.last_frame() && known->cleared() == run.cleared()) return {};
    news_from = std::min(known->last_frame(), run.last_frame());
    own.erase(known);
  }
  own.push_back(run);
  if (own.size() > kRunsKept) own.pop_front();

  std::vector<pb::Blemish> parts;
  for (const pb::Blemish& other : runs_[{output.name, output.other_than(from)}]) {
    if (other.first_frame() > run.last_frame() || other.last_frame() < news_from) continue;
    parts.push_back(from == output.node ? common_part(run, other) : common_part(other, run));
  }
  return parts;
}

}  // namespace fabric::as_run
