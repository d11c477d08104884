#include "registry/state/as_run.h"

#include "control/codec.h"

namespace fabric::registry {
namespace {

void note_held_frame(RouteResult& route, const pb::TakeReport& report) {
  if (!report.has_held_frame() || decode_frame(report.held_frame()) == route.frame) return;
  const FrameNumber logged = std::exchange(route.frame, decode_frame(report.held_frame()));
  route.rescheduled = true;
  route.reason.append(route.reason.empty() ? "" : "; ")
      .append(route.frame < logged ? "it cut on a frame that was picked while its node was out of touch"
                                   : "it cut on the last frame that its entry allowed, for want of the pick");
}

void note_airing(RouteResult& route, const pb::TakeReport& report) {
  route.aired_from = decode_frame(report.frame());
  if (report.due() != 0) route.aired_at = decode_time(report.due());
  route.ended_fallback = report.ended_fallback();
  for (int level = 0; level < report.to_size(); ++level) {
    const FlowId to = decode_flow(report.to(level));
    if (to == kKeepFlow) continue;
    auto change = std::ranges::find(route.levels, static_cast<std::uint32_t>(level), &LevelChange::level);
    // A repair names no flows, so only its node knows which levels it set.
    if (change == route.levels.end())
      change = route.levels.insert(change, {.level = static_cast<std::uint32_t>(level), .to = to});
    change->aired = true;
    // This is kKeepFlow if the node restarted, and cannot say what played before.
    if (level < report.from_size()) change->from = decode_flow(report.from(level));
  }
}

}  // namespace

const Take* last_to_set(const Timeline& timeline, const Take& before, std::uint32_t level) {
  for (const Take* earlier = &before; earlier != timeline.takes.data();) {
    if ((--earlier)->flows[level] != kKeepFlow && !earlier->yields) return earlier;
  }
  return nullptr;
}

std::vector<LevelChange> foresee(const Timeline& timeline, const Take& take) {
  std::vector<LevelChange> levels = level_changes(timeline.base, take.flows);
  for (LevelChange& change : levels) {
    if (const Take* earlier = last_to_set(timeline, take, change.level))
      change.from = earlier->flows[change.level];
  }
  return levels;
}

std::vector<LevelChange> put_back_levels(const Flows& right) {
  return level_changes(Flows(right.size(), kKeepFlow), right);
}

std::vector<LevelChange> level_changes(const Flows& before, const Flows& flows) {
  std::vector<LevelChange> levels;
  levels.reserve(flows.size() - std::ranges::count(flows, kKeepFlow));
  for (std::uint32_t level = 0; level < flows.size(); ++level) {
    if (flows[level] != kKeepFlow) levels.push_back({level, before[level], flows[level]});
  }
  return levels;
}

bool was_resumed(const RouteResult& route) {
  const auto is_from_known = [](const LevelChange& change) {
    return change.aired && change.from != kKeepFlow;
  };
  return route.state == TakeState::resumed ||
         (route.state == TakeState::reverted && std::ranges::none_of(route.levels, is_from_known));
}

void conclude(RouteResult& route, ReportedTake reported) {
  advance(Holder::log, route.state, reported.state);
  if (reported.report != nullptr) note_held_frame(route, *reported.report);
  if (has_aired(reported.state) && reported.report != nullptr && !reported.report->to().empty()) {
    note_airing(route, *reported.report);
  } else if (has_aired(reported.state)) {
    route.aired_from = route.frame;
    for (LevelChange& change : route.levels) change.aired = true;
  }
  if (reported.state == TakeState::replaced) route.reason = kReplaced;
  if (reported.state == TakeState::resumed)
    route.reason = "its node restarted and started on it, and cannot tell whether it had cut on its frame";
  if (reported.state == TakeState::unknown)
    route.reason = "its node restarted on a later take, and cannot tell whether this one had played";
}

}  // namespace fabric::registry
