#include "registry/planning/warnings.h"

#include <fmt/format.h>

#include "plant/readiness.h"

namespace fabric::registry {

void warn_of_breakaways(const Context& context, const RouteRequest& route, FrameNumber frame,
                        std::string& warning) {
  const Timeline& timeline = context.state.timeline(route.destination);
  if (timeline.takes.empty() || timeline.takes.back().place <= frame) return;
  const Destination& destination = context.plant.destinations[route.destination];
  Flows own(route.flows.begin(), route.flows.end());
  Flows flows = wanted_at(timeline, frame);
  overlay(flows, own);
  for (const Take& take : timeline.takes) {
    if (take.immediate || take.repair || take.yields || take.place <= frame) continue;
    strike_out(own, take.flows);
    if (keeps_all(own)) return;
    overlay(flows, take.flows);
    const auto unmet =
        readiness(context.plant, context.transit.paths(), destination, {flows.data(), flows.size()}).unmet;
    const auto salvo = unmet ? context.state.history().record(take.key) : nullptr;
    if (!salvo) continue;
    return add_warning(warning, fmt::format("once salvo \"{}\" has cut, {}", salvo->result.id,
                                            describe_late(context.plant, *unmet, destination)));
  }
}

std::string warn_of_cancel(const Context& context, const RouteResult& route) {
  if (route.destination == kNoDestination) return {};
  const Flows left = wanted_at(context.state.timeline(route.destination), route.frame);
  RouteRequest instead{route.destination, Route(left.size(), kKeepFlow)};
  for (const LevelChange& change : route.levels) {
    if (change.level < left.size()) instead.flows[change.level] = left[change.level];
  }
  std::string warning;
  warn_of_breakaways(context, instead, route.frame, warning);
  return warning;
}

void warn_of_yielding(const Context& context, const RouteRequest& route, FrameNumber frame, bool yields,
                      std::string& warning) {
  const auto differ = [](FlowId one, FlowId other) {
    return one != other && one != kKeepFlow && other != kKeepFlow;
  };
  const auto clashes = [&](const Take& take) {
    const bool in_order =
        yields ? !take.yields && !take.immediate && take.place <= frame : take.yields && take.place >= frame;
    return in_order && !std::ranges::equal(take.flows, route.flows, std::not_fn(differ));
  };
  const auto& takes = context.state.timeline(route.destination).takes;
  const auto first = std::ranges::find_if(takes, clashes);
  const auto other = first == takes.end() ? nullptr : context.state.history().record(first->key);
  if (!other) return;
  const auto more = std::count_if(first + 1, takes.end(), clashes);
  const std::string named = fmt::format("salvo \"{}\" of {}{}", other->result.id, user_of(other->result.who),
                                        more > 0 ? fmt::format(" and {} more", more) : "");
  add_warning(warning, yields ? named + " will put other sources there first"
                              : named + " will go ahead without it, unless it is unlocked first");
}

std::string describe_unready(const Plant& plant, ProcessId node) {
  return fmt::format("its node, \"{}\", was not ready in time", plant.processes[node].name);
}

void warn_of_black(const Plant& plant, const State& state, const RouteRequest& route, std::string& warning) {
  for (std::size_t level = 0; level < route.flows.size(); ++level) {
    if (route.flows[level] != kNoFlow) continue;
    const Level& spec = plant.destinations[route.destination].levels[level];
    if (spec.format.essence != Essence::video) continue;
    const Timeline& timeline = state.timeline(route.destination);
    const auto has_picture = [&](const Flows& flows) { return is_flow(flows[level]); };
    if (!has_picture(timeline.base) && std::ranges::none_of(timeline.takes, has_picture, &Take::flows))
      continue;
    add_warning(warning, "it removes the picture, so the output goes black");
    return;
  }
}

}  // namespace fabric::registry
