#include "node/agent/outage_journal.h"

#include <algorithm>

#include "control/timing.h"

namespace fabric {
namespace {

constexpr std::size_t kMostRunsKept = 500'000;   // about 50 MB
constexpr std::size_t kMostKeptForFew = 50'000;  // replicas that are away, once the others have stored them

// A replica that leaves so many reports unanswered is away.
constexpr std::size_t kMostUnanswered = 64;

}  // namespace

void OutageJournal::add(const pb::Blemish& run, bool late) {
  if (!is_full()) entries_.push_back({run.SerializeAsString(), late});
}

bool OutageJournal::is_full() const { return entries_.size() >= kMostRunsKept; }

// The replicas may have had the edition first, and made nothing of what they were told. So they read it
// again.
void OutageJournal::note_removed(DestinationId destination, const pb::Blemish::Removed& removed) {
  if (entries_.empty()) return;
  removed_[destination] = removed;
  readers_.clear();
  storing_.clear();
  stored_ = first_;
}

pb::Blemish OutageJournal::at(std::size_t place) const {
  pb::Blemish run;
  run.ParseFromString(entries_[place].run);
  if (const auto found = removed_.find(run.destination()); found != removed_.end())
    *run.mutable_removed() = found->second;
  return run;
}

std::optional<std::uint64_t> OutageJournal::report(ProcessId replica, std::uint64_t since,
                                                   std::size_t page_runs, pb::Report& report) {
  Reader& reader = readers_[replica];
  if (since == 0) reader.next = reader.caught_up = 0;  // it may have restarted
  // An answer says nothing of the pages before its own, which may have been lost.
  for (; !reader.unanswered.empty() && reader.unanswered.front().report <= since;
       reader.unanswered.pop_front()) {
    const Page& page = reader.unanswered.front();
    if (page.report != since) continue;
    reader.next = std::max(reader.next, page.end);
    if (page.last) reader.caught_up = page.report;
  }
  reader.next = std::max(reader.next, first_);
  const bool is_away = reader.unanswered.size() >= kMostUnanswered;
  // What is kept for it alone would otherwise be sent again and again, for as long as it is down.
  const Number page_end =
      is_away && reader.next < stored_ ? reader.next : std::min(reader.next + page_runs, end());
  if (is_away) reader.unanswered.pop_front();
  reader.unanswered.push_back({report.number(), page_end, page_end == end()});
  for (Number number = reader.next; number < page_end; ++number)
    *report.add_blemishes() = at(number - first_);
  return page_end == end() ? std::optional(reader.caught_up) : std::nullopt;
}

// What at least `count` of them hold.
OutageJournal::Number OutageJournal::held_by(const std::vector<ProcessId>& replicas,
                                             std::size_t count) const {
  std::vector<Number> held;
  held.reserve(replicas.size());
  for (const ProcessId id : replicas) held.push_back(readers_.contains(id) ? readers_.at(id).next : 0);
  std::ranges::sort(held, std::greater());
  return std::max(held[count - 1], first_);
}

std::optional<PlantTime> OutageJournal::forget(PlantTime now, const std::vector<ProcessId>& replicas,
                                               bool are_answering) {
  if (entries_.empty() || replicas.empty()) return std::nullopt;
  const Number held = held_by(replicas, replicas.size() / 2 + 1);
  while (!storing_.empty() && storing_.back().second > held) storing_.pop_back();  // replicas have restarted
  if (held > (storing_.empty() ? stored_ : storing_.back().second)) storing_.emplace_back(now, held);
  std::optional<PlantTime> since;
  for (; are_answering && !storing_.empty() && abs(now - storing_.front().first) > timing::kBlemishesKept;
       storing_.pop_front())
    std::tie(since, stored_) = storing_.front();
  const Number held_by_all = held_by(replicas, replicas.size());
  for (; first_ < stored_ && (!entries_.front().late || first_ < held_by_all || size() > kMostKeptForFew);
       ++first_)
    entries_.pop_front();
  if (entries_.empty()) removed_.clear();
  return since;
}

}  // namespace fabric
