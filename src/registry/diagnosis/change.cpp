#include "registry/diagnosis/change.h"

#include <fmt/format.h>

#include "plant/change.h"
#include "plant/fallbacks.h"
#include "plant/timing.h"
#include "registry/diagnosis/laggards.h"
#include "registry/diagnosis/scope.h"

namespace fabric::diagnosis {
namespace {

// One that is stopped or out of touch must still be able to come back. It hears of the change only by a link
// that it knows.
std::string who_is_cut_off(const Plant& running, const Plant& next, const Remainder& before,
                           const Remainder& meanwhile) {
  if (!meanwhile.has_quorum()) return "the registry would lose its quorum";
  const Remainder was_whole(running, {}, {});
  const Remainder whole(next, {}, {});
  const auto stays = [&](const Port& port) { return !next.links[port.link].removed; };
  const auto could_return = [&](ProcessId id) {
    return whole.is_in_touch(id) && std::ranges::any_of(running.processes[id].ports, stays);
  };
  for (const ProcessId id : present(next.processes)) {
    const std::string& name = next.processes[id].name;
    if (id >= running.processes.size()) {
      if (!whole.is_in_touch(id)) return fmt::format("no link would lead from \"{}\" to the registry", name);
    } else if (before.is_in_touch(id) ? !meanwhile.is_in_touch(id)
                                      : was_whole.is_in_touch(id) && !could_return(id)) {
      return fmt::format("\"{}\" would be cut off from the registry", name);
    }
  }
  return {};
}

// A newcomer has no vote until it has caught up, so those who stay must be able to carry on by themselves.
std::string too_few_replicas_stay(const Plant& running, const Plant& next, const std::vector<bool>& off) {
  const auto staying = std::ranges::count_if(
      running.replicas, [&](ProcessId id) { return !next.processes[id].removed && !off[id]; });
  if (running.replicas == next.replicas || 2 * staying > std::ssize(running.replicas)) return {};
  return fmt::format(
      "the registry would lose its quorum: only {} of its {} replicas would stay and be in service", staying,
      running.replicas.size());
}

bool is_removed(const Plant& next, DestinationId id, const Route& route) {
  const auto removed = [&](FlowId flow) { return is_flow(flow) && next.flows[flow].removed; };
  return next.destinations[id].removed || std::ranges::any_of(route, removed);
}

// As the registry's state will give it: one that replaces another of its name keeps that one's route.
Route starting_route(const Plant& running, const Plant& next, const StatusSnapshot& status,
                     DestinationId id) {
  const Destination& destination = next.destinations[id];
  const auto old = running.destination_ids.find(destination.name);
  if (old == running.destination_ids.end()) return destination.first_route;
  const auto& had = running.destinations[old->second].levels;
  const std::span<const FlowId> wanted = status.destination(old->second).wanted;
  Route route;
  for (const Level& level : destination.levels) {
    const std::size_t same = std::ranges::find(had, level.name, &Level::name) - had.begin();
    const bool stays = same < had.size() && is_same_signal(had[same].format, level.format) &&
                       is_flow(wanted[same]) && !next.flows[wanted[same]].removed;
    route.push_back(stays ? wanted[same] : kNoFlow);
  }
  return route;
}

// Those that a destination had already were judged with the routes.
std::string refuse_fallbacks(const Plant& running, const Plant& next, Remainder& after) {
  for (DestinationId id = 0; id < next.destinations.size(); ++id) {
    for (const Route& route : next.destinations[id].fallbacks) {
      const bool is_old = id < running.destinations.size() &&
                          std::ranges::count(running.destinations[id].fallbacks, route) != 0;
      if (is_old || std::ranges::none_of(route, is_flow)) continue;
      if (const std::string cause = after.admit(id, route); !cause.empty())
        return fmt::format(R"("{}" could not play its fallback "{}": {})", next.destinations[id].name,
                           fallback_name(next, route), cause);
    }
  }
  return {};
}

// They are checked last, so that it is they that are blamed for a full link.
std::string refuse_first_routes(const Plant& running, const Plant& next, const StatusSnapshot& status,
                                Remainder& after) {
  for (DestinationId id = running.destinations.size(); id < next.destinations.size(); ++id) {
    const std::string& name = next.destinations[id].name;
    const Route route = starting_route(running, next, status, id);
    if (std::ranges::none_of(route, is_flow)) continue;
    if (const std::string cause = after.admit(id, route); !cause.empty()) {
      return fmt::format("\"{}\" could not play its {}route: {}", name,
                         running.destination_ids.contains(name) ? "" : "first ", cause);
    }
  }
  return refuse_fallbacks(running, next, after);
}

// An undrain is never refused, so what is drained must be fit to come back to.
Admit admit_once_undrained(const Plant& running, const Plant& next, const StatusSnapshot& status) {
  if (status.contents().drains->names.empty())
    return [](DestinationId, const Route&) { return std::string(); };
  const auto whole = [&](const Plant& plant) {
    return std::make_shared<Remainder>(plant, status.contents().measured, std::vector<bool>());
  };
  return [before = whole(running), after = whole(next)](DestinationId id, const Route& route) {
    const std::string cause = before->admit(id, route).empty() ? after->admit(id, route) : "";
    return cause.empty() ? cause : cause + ", once what is drained has come back";
  };
}

// As a take is, if it is not forced.
std::string refuse_first_routes_on_drained(const Plant& running, const Plant& next,
                                           const StatusSnapshot& status) {
  std::vector<bool> off(running.processes.size());
  for (ProcessId id = 0; id < off.size(); ++id)
    off[id] = status.is_drained(id) && running.processes[id].role == Role::node;
  Remainder with_routers_back(next, status.contents().measured, off);
  return refuse_first_routes(running, next, status, with_routers_back);
}

// The most that some flows could add to any one link: all of them, in both planes.
class MovedLoad {
 public:
  explicit MovedLoad(const Plant& plant) : plant_(plant), counted_(plant.flows.size()) {}

  void add(const auto& flows) {
    for (const FlowId flow : flows) {
      if (!is_flow(flow) || counted_[whole_flow(flow)]) continue;
      counted_[whole_flow(flow)] = true;
      bit_rate_ += std::ssize(kPlanes) * trunk_bit_rate(plant_.flows[flow].format);
    }
  }
  std::int64_t bit_rate() const { return bit_rate_; }

 private:
  const Plant& plant_;
  std::vector<bool> counted_;
  std::int64_t bit_rate_ = 0;
};

// Links' room is known by the paths that flows take. A judgement keeps off a router that the registry does
// not hear, though flows may still pass it.
bool avoids_a_working_router(const StatusSnapshot& status, const std::vector<bool>& off,
                             std::span<const std::int64_t> links_up) {
  const auto is_up = [&](const Port& port) {
    return port.link >= links_up.size() || links_up[port.link] != 0;
  };
  return std::ranges::any_of(present(status.plant().processes), [&](ProcessId id) {
    const Process& process = status.plant().processes[id];
    return process.role == Role::router && off[id] && !status.is_drained(id) &&
           std::ranges::any_of(process.ports, is_up);
  });
}

// Unset if every route must be tried. It adds each that it lets through to `load`.
Concerns narrow(const Plant& next, const StatusSnapshot& status, Scope scope, std::int64_t room,
                const std::shared_ptr<MovedLoad>& load) {
  const Plant& running = status.plant();
  if (!delta(running.links, next.links).empty() && has_laggards(status))
    return {};  // their paths are their own
  // The scope does not know the paths that an undrain would bring back.
  if (!status.contents().drains->names.empty()) return {};
  const bool has_routes = !scope.is_empty();
  Concerns concerns = [&status, scope = std::move(scope), load](DestinationId id, const Timeline& timeline) {
    const registry::PossibleRoutes possible = status.possible_routes(id, timeline);
    if (!scope.has(possible)) return false;
    for (const Route& route : possible.all()) load->add(route);
    return true;
  };
  const registry::Timelines& timelines = status.contents().timelines;
  for (DestinationId id = 0; has_routes && id < timelines.size(); ++id) concerns(id, *timelines[id]);
  for (DestinationId id = running.destinations.size(); id < next.destinations.size(); ++id)
    load->add(starting_route(running, next, status, id));
  for (DestinationId id = 0; id < next.destinations.size(); ++id) {
    if (!changes_fallbacks(running, next, id)) continue;
    for (const Route& route : next.destinations[id].fallbacks) load->add(route);
  }
  // Half is left for the takes that come before the change is committed.
  return load->bit_rate() == 0 || load->bit_rate() <= room / 2 ? concerns : Concerns();
}

}  // namespace

Harm judge_change(const Plant& running, const Plant& next, const StatusSnapshot& status,
                  std::span<const std::int64_t> links_up, std::int64_t room) {
  const std::vector<bool> off = out_of_service(running, status);
  std::vector<std::int64_t> without_added(links_up.begin(), links_up.end());
  without_added.resize(next.links.size(), 0);
  const Apart deaf = apart(status);
  const Remainder before(running, status.contents().measured, off, links_up, deaf);
  const auto meanwhile = std::make_shared<Remainder>(next, status.contents().measured, off, without_added,
                                                     deaf, running.processes.size());
  const auto after = std::make_shared<Remainder>(next, status.contents().measured, off, links_up, deaf);
  // After a forced recovery the registry works without a majority, and the dead ones can be replaced.
  const auto is_lost = [&](ProcessId id) { return next.processes[id].removed && !off[id]; };
  const bool rebuilds = !before.has_quorum() && running.replicas != next.replicas &&
                        std::ranges::none_of(running.replicas, is_lost);
  std::string cut_off = rebuilds ? "" : too_few_replicas_stay(running, next, off);
  if (cut_off.empty()) cut_off = who_is_cut_off(running, next, before, rebuilds ? *after : *meanwhile);
  if (!cut_off.empty()) return {std::move(cut_off)};

  const bool adds_links = next.links.size() > running.links.size();
  const auto admit = [&next, meanwhile, after, adds_links](DestinationId id, const Route& route) {
    if (is_removed(next, id, route)) return std::optional<std::string>();
    const std::string cause = after->admit(id, route);
    const std::string sooner = cause.empty() && adds_links ? meanwhile->admit(id, route) : "";
    return std::optional(sooner.empty() ? cause : sooner + ", until the added links are up; add those first");
  };
  const auto mended = std::make_shared<Remainder>(next, status.contents().measured, drained(running, status));
  const Admit once_undrained = admit_once_undrained(running, next, status);
  const auto admit_mended = [&next, mended, once_undrained](DestinationId id, const Route& route) {
    if (is_removed(next, id, route)) return std::optional<std::string>();
    const std::string cause = mended->admit(id, route);
    return cause.empty() ? once_undrained(id, route) : cause;
  };
  const Admit by_laggards = admit_by_laggards(status, links_up, next, std::nullopt);
  const Remainder mended_before(running, status.contents().measured, drained(running, status));
  const auto load = std::make_shared<MovedLoad>(next);
  Scope scope(running, next, {{before, *meanwhile}, {before, *after}, {mended_before, *mended}});
  const bool affects_none = scope.is_empty();
  const Concerns concerns =
      narrow(next, status, std::move(scope), avoids_a_working_router(status, off, links_up) ? 0 : room, load);
  Harm harm =
      judge_routes(running, status, links_up, *after, admit_by_both(admit, by_laggards), *mended,
                   admit_by_both(admit_mended, by_laggards), room == kTryEveryRoute ? Concerns() : concerns);
  if (concerns && affects_none) harm.judge_later = nullptr;
  if (concerns) harm.room_needed = std::bind_front(&MovedLoad::bit_rate, load);
  if (harm.objection.empty()) harm.objection = refuse_first_routes(running, next, status, *after);
  if (harm.objection.empty()) harm.objection = refuse_first_routes(running, next, status, *mended);
  if (harm.objection.empty() && !status.contents().drains->names.empty())
    harm.objection = refuse_first_routes_on_drained(running, next, status);
  return harm;
}

}  // namespace fabric::diagnosis
