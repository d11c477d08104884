#include "lab/judge/verdict.h"

#include <algorithm>
#include <boost/json.hpp>
#include <cmath>
#include <span>

#include "lab/judge/grid.h"

namespace fabric::lab {
namespace {

namespace json = boost::json;

json::value milliseconds(double ms) {
  return std::isinf(ms) ? json::value() : json::value(std::round(ms * 100) / 100);
}

// By nearest rank, with failed takes counted as the slowest.
json::object summarise(TakeSamples samples) {
  std::ranges::sort(samples);
  const std::size_t failed = std::ranges::count_if(samples, [](double ms) { return std::isinf(ms); });
  const auto among_first = [&](std::size_t count, std::size_t percent) {
    return count == 0 ? json::value() : milliseconds(samples[(count * percent + 99) / 100 - 1]);
  };
  const auto percentile = [&](std::size_t percent) { return among_first(samples.size(), percent); };
  json::array raw;
  for (const double sample : samples) raw.push_back(milliseconds(sample));
  return {{"count", samples.size()},
          {"failed", static_cast<std::int64_t>(failed)},
          {"failed_share", static_cast<double>(failed) / static_cast<double>(std::max(samples.size(), 1UL))},
          {"p50_of_rest", among_first(samples.size() - failed, 50)},
          {"p99_of_rest", among_first(samples.size() - failed, 99)},
          {"p50", percentile(50)},
          {"p99", percentile(99)},
          {"max", percentile(100)},
          {"samples", std::move(raw)}};
}

json::object summarise(const std::map<std::string, TakeSamples>& classes) {
  json::object takes;
  for (const char* name : {"salvo", "cold_salvo", "small_salvo", "single", "single_in_room", "renamed"}) {
    const auto found = classes.find(name);
    takes[name] = summarise(found == classes.end() ? TakeSamples{} : found->second);
  }
  return takes;
}

json::object against_floors(std::vector<TakeOnFloor> takes) {
  constexpr std::size_t kWorstListed = 20;  // or all that failed
  TakeSamples over;
  TakeSamples floors;
  for (const TakeOnFloor& take : takes) {
    over.push_back(take.frames_over());
    floors.push_back(take.floor_ms);
  }
  json::object figures = summarise(std::move(over));
  figures["floor_ms"] = summarise(std::move(floors));
  std::ranges::stable_sort(takes, std::greater{}, &TakeOnFloor::frames_over);
  const auto listed = std::max(kWorstListed, figures["failed"].to_number<std::size_t>());
  json::array& worst = figures["worst"].emplace_array();
  for (const TakeOnFloor& take : std::span(takes).first(std::min(takes.size(), listed))) {
    worst.push_back({{"id", take.id},
                     {"at_s", take.at_s},
                     {"routes", take.routes},
                     {"take_ms", milliseconds(take.take_ms)},
                     {"floor_ms", milliseconds(take.floor_ms)},
                     {"slowest", take.slowest}});
  }
  return figures;
}

double share(std::uint64_t frames, const Verdict& verdict) {
  return static_cast<double>(frames) / static_cast<double>(std::max(verdict.frames, 1UL));
}

json::object describe_losses(const Losses& losses) {
  return {{"frames_lost", losses.frames}, {"takes_failed", losses.takes}};
}

json::object but_for_stalls(const Verdict& verdict) {
  const Spared& spared = verdict.spared;
  json::object takes = summarise(spared.take_ms);
  for (auto& entry : takes) entry.value().as_object().erase("samples");
  json::object over = against_floors(spared.floors);
  for (const char* list : {"samples", "floor_ms", "worst"}) over.erase(list);
  return {{"frames", {{"clean", spared.clean}, {"marked", spared.marked}, {"unexcused", spared.unexcused}}},
          {"clean_share", share(spared.clean, verdict)},
          {"unexcused_share", share(spared.unexcused, verdict)},
          {"worst_destination_clean", spared.worst_destination_clean},
          {"split_salvos", spared.split_salvos},
          {"take_ms", std::move(takes)},
          {"frames_over_floor", std::move(over)}};
}

}  // namespace

json::object to_json(const Violation& violation) {
  return {{"promise", violation.promise},
          {"kind", violation.kind},
          {"where", violation.where},
          {"at_s", violation.at_s},
          {"what", violation.what}};
}

json::object to_json(const Verdict& verdict) {
  json::array violations;
  for (const Violation& found : verdict.violations) violations.push_back(to_json(found));
  json::object away = describe_losses(verdict.away);
  away["salvos_failed"] = verdict.big_salvos_away;
  json::object by_node;
  for (const auto& [name, losses] : verdict.by_node) by_node[name] = describe_losses(losses);
  return {
      {"seconds", verdict.seconds},
      {"route_changes_per_s",
       verdict.seconds > 0 ? static_cast<double>(verdict.route_changes) / verdict.seconds : 0},
      {"frames",
       {{"total", verdict.frames},
        {"clean", verdict.clean},
        {"marked", verdict.marked},
        {"misaligned", verdict.misaligned},
        {"unexcused", verdict.unexcused},
        {"unchecked", verdict.unchecked_frames},
        {"unclean", json::value_from(verdict.unclean)}}},
      {"clean_share", share(verdict.clean, verdict)},
      {"unexcused_share", share(verdict.unexcused, verdict)},
      {"unexcused_by_second", json::value_from(verdict.unexcused_by_second)},
      {"by_node", std::move(by_node)},
      {"away_from_slow_nodes", std::move(away)},
      {"worst_destination_clean", verdict.worst_destination_clean},
      {"worst_destination", verdict.worst_destination},
      {"worst_skew_us", to_ms(verdict.worst_skew) * 1e3},
      {"violations", std::move(violations)},
      {"violation_counts", json::value_from(verdict.violation_counts)},
      {"split_salvos", verdict.split_salvos},
      {"superseded_takes", verdict.superseded_takes},
      {"host", {{"stalls", verdict.host_stalls}, {"stalled_ms", to_ms(verdict.host_stalled)}}},
      {"unproven", {{"frames", verdict.unproven_frames}, {"salvos", verdict.unproven_salvos}}},
      {"judge", {{"stalls", verdict.judge_stalls}, {"longest_stall_ms", to_ms(verdict.longest_judge_stall)}}},
      {"take_ms", summarise(verdict.take_ms)},
      {"frames_over_floor", against_floors(verdict.floors)},
      {"but_for_stalls", but_for_stalls(verdict)}};
}

}  // namespace fabric::lab
