#include "lab/judge/hearing.h"

#include <algorithm>

#include "plant/channel_map.h"
#include "plant/describe.h"

namespace fabric::lab {

std::vector<Window> times_of_loss(std::span<const Tape> tapes, const std::vector<Window>& near) {
  std::vector<Window> times;
  for (const Tape& tape : tapes) {
    for (const FrameSpan& run : tape.runs()) {
      const bool lost = run.flaw == Flaw::marked || run.flaw == Flaw::late || run.flaw == Flaw::skipped;
      if (lost && meets(near, {run.due - 1s, run.last_due + 1s})) times.push_back({run.due, run.last_due});
    }
  }
  return merged(std::move(times));
}

void Hearing::accuse(std::string_view promise, const std::string& kind, const std::string& where,
                     TrueTime when, std::string what) {
  constexpr std::uint64_t kListedOfEachKind = 10;
  if (++verdict.violation_counts[kind] > kListedOfEachKind) return;
  verdict.violations.push_back(
      {std::string(promise), kind, where, to_seconds(when - measured.from), std::move(what)});
}

void Hearing::accuse_on_record(const Take& take, TrueTime by, std::string_view promise,
                               const std::string& kind, TrueTime when, std::string what) {
  const Tape& tape = tapes[*take.destination];
  const std::string& where = plant.destinations[*take.destination].name;
  const std::int64_t frame = tape.first_due_at(by - 1ms);
  const bool overdue = take.planned < frame && take.fired.value_or(frame) >= frame;
  if (overdue && take.salvo->out_of_sight(by))
    return accuse("drill", "unasked", where, when, what + "; but no later lookup was answered");
  accuse(promise, kind, where, when, std::move(what));
}

bool Hearing::is_away_from_slow_nodes(const Destination& destination, std::span<const FlowId> flows) const {
  return !options.slow_nodes.contains(destination.node) && std::ranges::none_of(flows, [&](FlowId flow) {
    return plant.has_flow(flow) && options.slow_nodes.contains(plant.flows[flow].node);
  });
}

std::string Hearing::describe(FlowId flow) const {
  return plant.has_flow(flow) ? describe_flow(plant, flow) + channels_suffix(flow) : "nothing";
}

Standing standing_of(const Take& take, const Tape& tape, std::span<Take* const> timeline) {
  const FrameSpan* run = take.named.empty() ? nullptr : tape.known_from(cut_frame(take));
  if (!run) return Standing::unobserved;
  const std::int64_t frame = std::max(run->frame, cut_frame(take));

  Standing standing = Standing::superseded;
  for (std::size_t level = 0; level < take.flows.size(); ++level) {
    const FlowId shown = tape.route(*run)[level];
    const auto claims = [&](const Take* other) {
      return other->flows[level] == shown && !other->rejected() && other->planned <= frame &&
             other->salvo->due < tape.due(frame) && !other->precedes(take);
    };
    if (take.flows[level] == shown) {
      standing = Standing::applied;
    } else if (take.flows[level] != kLeftAlone && std::ranges::none_of(timeline, claims)) {
      return Standing::missing;
    }
  }
  return standing;
}

}  // namespace fabric::lab
