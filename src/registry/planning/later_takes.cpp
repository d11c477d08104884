#include "registry/planning/later_takes.h"

#include <fmt/format.h>

namespace fabric::registry {
namespace {

class LaterTakes {
 public:
  LaterTakes(const Context& context, const pb::Span& span)
      : context_(context),
        span_(span),
        cut_(frame_start(decode_frame(span.frame()), context.plant.house_rate)) {}

  // Returns the id of one that it has yielded to, or nothing.
  std::string yield(RouteRequest& route) const {
    const Timeline& timeline = context_.state.timeline(route.destination);
    std::string id;
    const auto strike = [&](const SalvoResult& later, std::size_t level) {
      if (level < route.flows.size() && std::exchange(route.flows[level], kKeepFlow) != kKeepFlow)
        id = later.id;
    };
    for (const Take& take : timeline.takes) {
      const SalvoResult* salvo = if_later(take.key);
      // The timeline puts one with a later frame after the part, which then has its turn.
      if (salvo == nullptr || take.repair || (salvo->time > cut_ && !take.is_open())) continue;
      for (std::size_t level = 0; level < take.flows.size(); ++level) {
        if (take.flows[level] != kKeepFlow) strike(*salvo, level);
      }
    }
    for (std::size_t level = 0; level < route.flows.size(); ++level) {
      if (const SalvoResult* salvo = if_later(timeline.level_cuts[level].salvo)) strike(*salvo, level);
    }
    // It may have taken what was playing already, which is no cut.
    if (const SalvoResult* last = if_later(timeline.last_salvo)) {
      const auto own = std::ranges::find(last->routes, route.destination, &RouteResult::destination);
      for (const LevelChange& change : own == last->routes.end() ? std::vector<LevelChange>() : own->levels)
        strike(*last, change.level);
    }
    return id;
  }

 private:
  // Two salvos across regions go by what all their regions see alike, so that they end with the same winner.
  const SalvoResult* if_later(SalvoKey key) const {
    const auto record = context_.state.history().record(key);
    if (!record) return nullptr;
    const SalvoResult& salvo = record->result;
    const bool is_later =
        salvo.span ? std::pair(salvo.time, salvo.span->asked()) > std::pair(cut_, span_.asked())
                   : salvo.time > cut_ || (span_.at_once() && salvo.asked > decode_time(span_.since()));
    return is_later ? &salvo : nullptr;
  }

  const Context& context_;
  const pb::Span& span_;
  PlantTime cut_;
};

}  // namespace

std::vector<std::size_t> yield_to_later_takes(const Context& context, const pb::Span& span,
                                              SalvoRequest& part) {
  const LaterTakes later(context, span);
  std::vector<std::size_t> replaced;
  for (RouteRequest& route : part.routes) {
    if (!route.refusal.empty() || route.destination >= context.state.destinations()) continue;
    const std::string id = later.yield(route);
    if (id.empty() || std::ranges::count(route.flows, kKeepFlow) < std::ssize(route.flows)) continue;
    route.refusal = fmt::format("the later salvo \"{}\" has its destination", id);
    replaced.push_back(&route - part.routes.data());
  }
  return replaced;
}

bool follows_open_take(const Context& context, const SalvoRequest& part, PlantTime since) {
  const auto is_earlier = [&](const Take& take) {
    const auto record = take.is_open() ? context.state.history().record(take.key) : nullptr;
    return record && record->result.asked <= since;
  };
  return std::ranges::any_of(part.routes, [&](const RouteRequest& route) {
    return route.destination < context.state.destinations() &&
           std::ranges::any_of(context.state.timeline(route.destination).takes, is_earlier);
  });
}

}  // namespace fabric::registry
