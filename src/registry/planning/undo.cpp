#include "registry/planning/undo.h"

#include "control/digest.h"
#include "registry/planning/lost_salvos.h"
#include "registry/state/as_run.h"
#include "registry/state/heading.h"

namespace fabric::registry {
namespace {

constexpr std::string_view kUnreported = "skipped: its node has not reported what played before";

// The last salvo to have changed a destination, or to be doing so.
struct LastChange {
  SalvoKey salvo = 0;
  Flows before;  // kKeepFlow where nobody can say what played
  Flows after;
  bool certain = true;  // that `before` played
  StreamTags tags;      // of `before`
};

// Takes that are still on the timeline count as their node says that they went.
LastChange last_change_of(const Context& context, DestinationId id, FrameNumber last_due) {
  const Timeline& timeline = context.state.timeline(id);
  LastChange last{timeline.last_salvo, timeline.before_last, timeline.base, true, timeline.tags_before_last};
  Flows played = timeline.base;
  StreamTags tags = timeline.tags;
  bool certain =
      context.possible_routes(id).strays(due_at(context.plant.destinations[id], last_due + 1)).empty();
  bool restarted = false;  // then only the log works out which levels are in doubt
  // A scheduled take that is not yet due still plays before any that was asked for at once and follows it.
  const auto is_ahead = [&](const Take& take) {
    return take.repair || take.yields || (!take.immediate && take.place > last_due);
  };
  const auto end = std::find_if_not(timeline.takes.rbegin(), timeline.takes.rend(), is_ahead).base();
  for (auto next = timeline.takes.begin(); next != end; ++next) {
    const Take& take = *next;
    if (take.repair || take.yields) continue;
    const ReportedTake reported = context.evidence.takes().of(context.plant, context.era(), id, take);
    restarted = restarted || reported.state == TakeState::unknown;
    if (reported.state == TakeState::overtaken || (is_over(reported.state) && !has_aired(reported.state)))
      continue;
    // A cut that went as foretold shows what played before it, while a twin's word on that is still awaited.
    const bool went_as_foretold = reported.state == TakeState::cut && reported.report == nullptr;
    for (std::uint32_t level = 0; went_as_foretold && level < played.size(); ++level) {
      const Take* earlier = take.flows[level] == kKeepFlow ? nullptr : last_to_set(timeline, take, level);
      if (earlier == nullptr) continue;
      played[level] = earlier->flows[level];
      tags.set(level, earlier->tags[level]);
    }
    RouteResult run{.levels = level_changes(played, take.flows)};
    if (has_aired(reported.state)) conclude(run, reported);
    last = {take.key, played, played, !restarted && (certain || reported.state == TakeState::cut), tags};
    for (const LevelChange& change : run.levels) {
      last.before[change.level] = change.from;
      last.after[change.level] = change.to;
      if (change.from != played[change.level]) last.tags.set(change.level, kLostStream);
      if (!change.aired) continue;
      played[change.level] = change.to;
      tags.set(change.level, take.tags[change.level]);
    }
    certain = certain && is_over(reported.state);  // one that has missed may yet cut before the next
    restarted = restarted || reported.state == TakeState::resumed;
  }
  return last;
}

// A record from format 1 lists no levels.
bool sets_level(const State& state, const Record& salvo, const RouteResult& cut, std::uint32_t level) {
  if (const Take* take = state.timeline(cut.destination).find(salvo.entry))
    return take->flows[level] != kKeepFlow;
  return cut.levels.empty() || std::ranges::count(cut.levels, level, &LevelChange::level) != 0;
}

// Returns why the destination is to be left alone, or else fills in the route.
std::string undo_route(const Context& context, const Record& undone, const RouteResult& cut,
                       RouteRequest& route) {
  const SalvoKey salvo = undone.key;
  const FrameNumber last_due = first_due(context.plant.destinations[route.destination], context.time()) - 1;
  for (const Take& take : context.state.timeline(route.destination).takes) {
    if (take.key == salvo && !take.immediate && take.place > last_due)
      return "skipped: its take has not fired yet; cancel the salvo instead";
  }
  const LastChange last = last_change_of(context, route.destination, last_due);
  if (last.salvo != salvo) {
    const auto other = context.state.history().record(last.salvo);
    return other ? fmt::format("skipped: changed since by {}, in salvo \"{}\"", other->result.who,
                               other->result.id)
                 : "skipped: changed since";
  }
  if (!last.certain) return std::string(kUnreported);
  // Either guess could put a source on air that was not there.
  if (std::ranges::count(last.before, kKeepFlow) != 0)
    return "skipped: its node restarted, so nobody can say what played before, or that has left the plant; "
           "take the source that you want";
  // If it changed nothing, it is repeated. Setting other levels too could beat a take on the same frame.
  const bool same = last.before == last.after;
  for (std::uint32_t level = 0; level < last.before.size(); ++level) {
    if (same ? sets_level(context.state, undone, cut, level) : last.before[level] != last.after[level])
      route.flows[level] = last.before[level];
  }
  route.tags = last.tags;
  return {};
}

std::string undo_relayed(const Context& context, const Record& undone, RouteRequest& route) {
  if (context.annex == nullptr) return "skipped: it is a third party's";
  return context.annex->undo(undone.key, route);
}

bool can_undo(const RouteResult& route) { return stands(route.state) && !is_blank(route); }

}  // namespace

std::string add_undo_routes(const Context& context, const UnderWay& under_way, SalvoRequest& request) {
  const History& history = context.state.history();
  const std::string_view user = user_of(request.who);
  std::string& subject = std::get<ask::Undo>(request.intent).salvo;
  if (subject.empty() &&
      nodes_are_estranged(context))  // its user's last salvo may be one that the log has lost
    return std::string(kEstranged);
  const auto record = subject.empty() ? history.last_of(user) : history.record(digest(subject));
  if (!record && subject.empty() && context.log->epoch() != 0) {
    return fmt::format(
        "no salvo of {} is on record since the last restore or forced recovery; to undo an earlier one, name "
        "it",
        user);
  }
  if (!record)
    return subject.empty() ? fmt::format("no salvo of {} is on record", user) : "no such salvo is on record";
  subject = record->result.id;
  if (user_of(record->result.who) != user) return "only its sender can undo it: " + record->result.who;
  if (record->result.span && !request.span)
    return fmt::format("salvo \"{}\" spans regions: name it, and it is undone in all of them", subject);

  for (const RouteResult& cut : record->result.routes) {
    if (is_edit(record->result.verb) || !can_undo(cut)) continue;
    RouteRequest& route = request.routes.emplace_back();
    if (cut.state == TakeState::relayed) {
      route.name = cut.name;
      route.refusal = undo_relayed(context, *record, route);
      continue;
    }
    if (cut.destination == kNoDestination) {
      route.name = cut.name;
      route.refusal = "skipped: a change to the plant has removed or replaced it since";
      continue;
    }
    route.destination = cut.destination;
    route.flows.assign(context.plant.destinations[cut.destination].levels.size(), kKeepFlow);
    route.refusal = under_way.is_changing(cut.destination) ? "skipped: another salvo is changing it"
                                                           : undo_route(context, *record, cut, route);
  }
  return request.routes.empty() ? fmt::format("\"{}\" changed no route, so there is nothing to undo", subject)
                                : "";
}

std::vector<LevelChange> preview_undo(const Context& context, const RouteRequest& route) {
  const FrameNumber now = first_due(context.plant.destinations[route.destination], context.time());
  auto levels = level_changes(wanted_at(context.state.timeline(route.destination), now),
                              Flows(route.flows.begin(), route.flows.end()));
  for (LevelChange& change : levels) change.aired = false;
  return levels;
}

std::string check_ahead_of_undo(const Context& context, const RouteRequest& route, FrameNumber frame) {
  const Timeline& timeline = context.state.timeline(route.destination);
  const Flows flows(route.flows.begin(), route.flows.end());
  for (const Take& take : timeline.takes) {
    const auto undo =
        take.immediate && take.place > frame ? context.state.history().record(take.key) : nullptr;
    if (!undo || undo->result.verb != Verb::undo) continue;
    const auto undone = std::ranges::find(timeline.takes, digest(undo->result.subject), &Take::key);
    if (undone == timeline.takes.end() || undone->place <= frame) continue;
    Flows untouched = undone->flows;
    strike_out(untouched, flows);
    if (untouched != undone->flows)
      return fmt::format("it would cut ahead of salvo \"{}\", whose undo is waiting; name a later frame",
                         undo->result.subject);
  }
  return {};
}

bool passes_scheduled_take(const Context& context, const RouteResult& undo) {
  if (undo.state != TakeState::accepted || undo.destination == kNoDestination) return false;
  const FrameNumber next = first_due(context.plant.destinations[undo.destination], context.time());
  return std::ranges::any_of(context.state.timeline(undo.destination).takes, [&](const Take& take) {
    return !take.immediate && !take.repair && !take.yields && take.place >= next && take.place <= undo.frame;
  });
}

bool awaits_report(const RouteRequest& route) { return route.refusal == kUnreported; }

}  // namespace fabric::registry
