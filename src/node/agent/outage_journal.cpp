#include "node/agent/outage_journal.h"

#include <algorithm>

#include "control/timing.h"

namespace fabric {
namespace {

constexpr std::size_t kMostRunsKept = 500'000;   // about 60 MB
constexpr std::size_t kMostKeptForFew = 50'000;  // replicas that are away, once the others have stored them
constexpr std::size_t kMostRunsInAWrite = 5'000;

// A replica that leaves so many reports unanswered is away.
constexpr std::size_t kMostUnanswered = 64;

}  // namespace

void OutageJournal::add(const pb::Blemish& run, Age age) {
  if (!is_full()) entries_.push_back({run.SerializeAsString(), run.destination(), age});
}

bool OutageJournal::is_full() const { return entries_.size() >= kMostRunsKept; }

// The replicas may have had the edition first, and made nothing of what they were told. So it is told again.
void OutageJournal::note_removed(DestinationId destination, const pb::Blemish::Removed& removed) {
  for (std::size_t place = 0, before = size(); place < before; ++place) {
    if (entries_[place].destination != destination) continue;
    pb::Blemish run = at(place);
    *run.mutable_removed() = removed;
    add(run, age_at(place));
  }
}

void OutageJournal::clear() {
  told_ = stored_ = first_ = end();
  entries_.clear();
}

void OutageJournal::forget_recalled() {
  for (; !entries_.empty() && age_at(0) == Age::recalled; ++first_) entries_.pop_front();
  told_ = std::max(told_, first_);
  stored_ = std::max(stored_, first_);
}

pb::Blemish OutageJournal::at(std::size_t place) const {
  pb::Blemish run;
  run.ParseFromString(entries_[place].run);
  return run;
}

void OutageJournal::on_grant(ProcessId replica, const pb::JournalPlace& place) {
  Reader& reader = readers_[replica];
  const bool is_of_this = place.journal() == id_ && place.held() <= end();
  reader.held = is_of_this ? place.held() : 0;
  reader.stored = std::min(place.stored(), reader.held);
  reader.unanswered = 0;
}

std::optional<std::uint64_t> OutageJournal::report(ProcessId replica, std::uint64_t since,
                                                   std::size_t page_runs, pb::Report& report) {
  Reader& reader = readers_[replica];
  if (since == 0) reader.held = reader.caught_up = 0;  // it may have restarted
  if (since > reader.last_short) reader.caught_up = since;
  const Number from = std::max(reader.held, first_);
  // What is kept for it alone would otherwise be sent again and again, for as long as it is down.
  const bool is_away = reader.unanswered++ >= kMostUnanswered && from < stored_;
  const Number page_end = is_away ? from : std::min(from + page_runs, end());
  for (Number number = from; number < page_end; ++number) {
    pb::Blemish run = at(number - first_);
    auto* list = age_at(number - first_) == Age::recalled ? report.mutable_recalled()
                 : run.frames() > 0                       ? report.mutable_blemishes()
                 : run.stopped() != 0                     ? report.mutable_stops()
                                                          : report.mutable_starts();
    list->Add(std::move(run));
  }
  if (page_end > from) {
    report.mutable_page()->set_journal(id_);
    report.mutable_page()->set_since(reader.held);
    report.mutable_page()->set_end(page_end);
  }
  if (page_end == end()) return reader.caught_up;
  reader.last_short = report.number();
  return std::nullopt;
}

// By at least `count` of them.
OutageJournal::Number OutageJournal::reached_by(const std::vector<ProcessId>& replicas, std::size_t count,
                                                Number Reader::*place) const {
  std::vector<Number> reached;
  reached.reserve(replicas.size());
  for (const ProcessId id : replicas) reached.push_back(readers_.contains(id) ? readers_.at(id).*place : 0);
  std::ranges::sort(reached, std::greater());
  return reached[count - 1];
}

std::optional<PlantTime> OutageJournal::forget(PlantTime now, const std::vector<ProcessId>& replicas) {
  if (entries_.empty() || replicas.empty()) return std::nullopt;
  for (; told_ < end(); ++told_) entries_[told_ - first_].told = now;
  for (const Number stored = reached_by(replicas, replicas.size() / 2 + 1, &Reader::stored);
       stored_ < stored;)
    entries_[stored_++ - first_].stored = now;
  const Number held_by_all = reached_by(replicas, replicas.size(), &Reader::held);
  std::optional<PlantTime> told;
  for (; first_ < stored_ && abs(now - entries_.front().stored) > timing::kBlemishesKept &&
         (age_at(0) == Age::fresh || first_ < held_by_all || size() > kMostKeptForFew);
       ++first_) {
    told = entries_.front().told;
    entries_.pop_front();
  }
  return told;
}

bool OutageJournal::write_news(pb::JournalEntry& entry) {
  const Number from = std::max(written_.second, first_);
  const std::pair written(first_, std::min(from + kMostRunsInAWrite, end()));
  entry.set_outages_kept_from(first_);
  entry.set_outages_from(from);
  for (Number number = from; number < written.second; ++number)
    entry.add_outages(entries_[number - first_].run);
  return std::exchange(written_, written) != written;
}

}  // namespace fabric
