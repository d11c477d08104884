#include "node/agent/untold_runs.h"

#include <algorithm>

namespace fabric {
namespace {

constexpr std::size_t kRunsPerPage = 1'000;
constexpr std::size_t kMostRunsKept = 500'000;  // about 50 MB

}  // namespace

void UntoldRuns::add(const pb::Blemish& run) {
  if (!is_full()) runs_.push_back(run.SerializeAsString());
}

bool UntoldRuns::is_full() const { return runs_.size() >= kMostRunsKept; }

void UntoldRuns::note_removed(DestinationId destination, const pb::Blemish::Removed& removed) {
  if (runs_.empty()) return;
  removed_[destination] = removed;
  pages_.clear();
}

pb::Blemish UntoldRuns::at(std::size_t place) const {
  pb::Blemish run;
  run.ParseFromString(runs_[place]);
  if (const auto found = removed_.find(run.destination()); found != removed_.end())
    *run.mutable_removed() = found->second;
  return run;
}

bool UntoldRuns::report(ProcessId replica, std::uint64_t since, pb::Report& report) {
  if (runs_.empty()) return true;
  Page& page = pages_[replica];
  if (since == 0) page.first = 0;  // it may have restarted
  if (since >= page.report) page.first = page.end;
  const std::size_t end = std::min(page.first + kRunsPerPage, runs_.size());
  if (std::exchange(page.end, end) != end) page.report = report.number();
  for (std::size_t place = page.first; place < end; ++place) *report.add_blemishes() = at(place);
  return end == runs_.size();
}

bool UntoldRuns::are_held_by_most(const std::vector<ProcessId>& replicas) const {
  const auto has_all = [&](ProcessId id) {
    return pages_.contains(id) && pages_.at(id).first == runs_.size();
  };
  return 2 * std::ranges::count_if(replicas, has_all) > std::ssize(replicas);
}

}  // namespace fabric
