#include "registry/evidence/doubts.h"

#include "control/take_state.h"
#include "control/timing.h"

namespace fabric::registry {
namespace {

constexpr Nanos kDoubtfulReport = 15ms;  // later than the last few: more than a big salvo holds a replica up
constexpr Nanos kTimeToCountLoss = 300ms;  // seven hellos

}  // namespace

// An entry that came late casts no doubt, since it would be as late after arming.
void Doubts::hear(SteadyTime now, ProcessId from, const pb::Report& report, const Slowness& slowness) {
  if (plant_.processes[from].role != Role::node) return;
  time_report(now, from, report.sent());
  const auto is_long = [&](std::uint32_t stall) {
    return 1us * stall > std::min(slowness.stalled, timing::kDoubtfulStall) + timing::kDoubtfulStall;
  };
  if (std::ranges::any_of(report.stalls_us(), is_long)) extend(nodes_[from], now + timing::kBriefDoubt);
  for (const pb::TakeReport& take : report.takes()) {
    const pb::Miss& miss = take.miss();
    // One that goes on missing has lost its source, and says nothing more of the path.
    if (take.state() != static_cast<std::uint32_t>(TakeState::missed) || take.starved() > 0) continue;
    if (miss.step() != pb::Miss::MEDIA && miss.step() != pb::Miss::HINT) continue;
    extend(nodes_[from], now + timing::kBriefDoubt);
    if (miss.step() == pb::Miss::MEDIA && plant_.has_flow(miss.flow()))
      blame_path(now, plant_.flows[miss.flow()].node, from);
  }
}

// A way that has just grown longer shows in one report, before its links or round trips are measured. The
// next timely one clears that, so a stall of this replica costs little.
void Doubts::time_report(SteadyTime now, ProcessId node, const pb::Ticket& sent) {
  Reports& reports = reports_[node];
  // The two clocks are unrelated, so only differences between these mean anything.
  const std::uint64_t age = static_cast<std::uint64_t>(now.time_since_epoch().count()) - sent.time();
  if (std::exchange(reports.run, sent.run()) != sent.run()) reports.ages.fill(age);
  const bool is_late = std::ranges::any_of(reports.ages, [&](std::uint64_t earlier) {
    return Nanos{static_cast<std::int64_t>(age - earlier)} > kDoubtfulReport;
  });
  std::shift_right(reports.ages.begin(), reports.ages.end(), 1);
  reports.ages.front() = age;
  reports.doubt = {};
  if (is_late) extend(reports.doubt, now + timing::kSpell);
}

void Doubts::follow(SteadyTime now, const Paths& paths) {
  if (std::exchange(paths_version_, paths.version()) == paths.version()) return;
  const std::vector<WayFigures>& ways = paths.measurements().ways;
  links_.resize(ways.size() / 2);
  for (std::size_t id = 0; id < links_.size(); ++id) {
    if (paths.link_up(id)) {
      down_since_.erase(id);
    } else {
      down_since_.try_emplace(id, now);
    }
  }
  const auto loses = [&](std::size_t id) {
    return std::max(ways[2 * id].loss(), ways[2 * id + 1].loss()) >= kDoubtfulLoss;
  };
  for (std::size_t id = 0; id < links_.size(); ++id) {
    if (loses(id) && links_[id].until != SteadyTime::max()) doubt_links_beside(now, id);
  }
  links_until_ = {};
  for (std::size_t id = 0; id < links_.size(); ++id) {
    OfLink& link = links_[id];
    const WayFigures& there = ways[2 * id];
    const WayFigures& back = ways[2 * id + 1];
    if (const Nanos deviation = std::max(there.deviation, back.deviation);
        abs(deviation - link.deviation) > timing::kDoubtfulChange)
      link = {deviation, now + timing::kBriefDoubt};
    link.until = loses(id) ? SteadyTime::max() : link.settles;
    links_until_ = std::max(links_until_, link.until);
  }
}

std::vector<LinkId> Doubts::links_just_down(SteadyTime now) const {
  std::vector<LinkId> links;
  for (const auto& [link, since] : down_since_) {
    if (now - since < timing::kPathPatience) links.push_back(link);
  }
  return links;
}

// Links that meet often share a circuit or a card, and the first to count its loss may be well ahead of the
// rest.
void Doubts::doubt_links_beside(SteadyTime now, LinkId losing) {
  for (const ProcessId end : {plant_.links[losing].a, plant_.links[losing].b}) {
    for (const Port& port : plant_.processes[end].ports)
      links_[port.link].settles = std::max(links_[port.link].settles, now + kTimeToCountLoss);
  }
}

void Doubts::blame_node(SteadyTime now, ProcessId node) { blame(now, nodes_[node]); }

void Doubts::blame_path(SteadyTime now, ProcessId source, ProcessId node) {
  blame(now, paths_[sites_of(source, node)]);
}

void Doubts::blame(SteadyTime now, Doubt& doubt) {
  const Nanos since = doubt.began ? now - *doubt.began : Nanos::max();
  const bool is_new_spell = since > timing::kSpell;
  if (is_new_spell) doubt.began = now;
  const bool recurs = is_new_spell && since < timing::kLastingDoubt;
  extend(doubt, now + (recurs ? timing::kLastingDoubt : timing::kBriefDoubt));
}

void Doubts::extend(Doubt& doubt, SteadyTime until) {
  doubt.until = std::max(doubt.until, until);
  until_ = std::max(until_, until);
}

bool Doubts::has_node(SteadyTime now, ProcessId node) const {
  const auto found = nodes_.find(node);
  const auto reports = reports_.find(node);
  return (found != nodes_.end() && now < found->second.until) ||
         (reports != reports_.end() && now < reports->second.doubt.until);
}

bool Doubts::has_path(SteadyTime now, ProcessId source, ProcessId node) const {
  const auto found = paths_.find(sites_of(source, node));
  return found != paths_.end() && now < found->second.until;
}

Doubts::Sites Doubts::sites_of(ProcessId source, ProcessId node) const {
  return {plant_.processes[source].site, plant_.processes[node].site};
}

}  // namespace fabric::registry
