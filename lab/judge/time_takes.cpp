// Take time: from when a request was due to be sent until the last of its destinations shows a clean new
// frame.
#include <algorithm>
#include <limits>

#include "lab/judge/floors.h"
#include "lab/judge/hearing.h"

namespace fabric::lab {
namespace {

constexpr double kNever = std::numeric_limits<double>::infinity();
constexpr Nanos kUnderWay = 150ms;  // a stall that comes later cannot be why a take was slow

// None if it cut to black, skipped its frame, or was replaced before any frame was clean.
std::optional<TrueTime> first_clean_frame(const Take& take, const Tape& tape) {
  const std::int64_t named = std::min(cut_frame(take), take.named.back());
  const std::uint32_t route = tape.known_from(cut_frame(take))->route;
  for (const FrameSpan& run : tape.from(named)) {
    if (run.route_known && run.route > route) break;
    if (run.flaw == Flaw::none && run.route == route)
      return run.frame < named ? tape.due(named) : std::max(run.due, run.seen);
    if (run.frame <= named &&
        (run.flaw == Flaw::marked || run.flaw == Flaw::mixed || run.flaw == Flaw::skipped))
      break;
  }
  return std::nullopt;
}

struct Timing {
  std::optional<double> ms;  // none if every route was superseded
  bool rescheduled = false;
  const Take* slowest = nullptr;  // or one that failed
};

Timing time_salvo(const Hearing& hearing, const Salvo& salvo) {
  Timing timing;
  for (const Take& take : salvo.takes) {
    if (take.state != Take::State::accepted || !take.destination) return {.ms = kNever, .slowest = &take};
    const Tape& tape = hearing.tapes[*take.destination];
    const Standing standing = standing_of(take, tape, hearing.ledger.takes_for(*take.destination));
    if (take.rescheduled() && !std::exchange(timing.rescheduled, true)) timing.slowest = &take;
    if (standing == Standing::superseded) continue;
    const auto shown = standing == Standing::applied ? first_clean_frame(take, tape) : std::nullopt;
    const double ms = shown ? to_ms(*shown - salvo.due) : kNever;
    if (!timing.rescheduled && (!timing.ms || ms > *timing.ms)) timing.slowest = &take;
    timing.ms = std::max(timing.ms.value_or(0), ms);
  }
  return timing;
}

bool has_failed(const Hearing& hearing, const Take& take) {
  if (take.state != Take::State::accepted || take.rescheduled()) return true;
  const Tape& tape = hearing.tapes[*take.destination];
  const Standing standing = standing_of(take, tape, hearing.ledger.takes_for(*take.destination));
  return standing != Standing::superseded &&
         (standing != Standing::applied || !first_clean_frame(take, tape));
}

void count_failure(Hearing& hearing, const Salvo& salvo) {
  std::set<ProcessId> nodes;
  bool away = false;
  for (const Take& take : salvo.takes) {
    if (!take.destination || !has_failed(hearing, take)) continue;
    const Destination& destination = hearing.plant.destinations[*take.destination];
    nodes.insert(destination.node);
    away |= hearing.is_away_from_slow_nodes(destination, take.flows);
  }
  for (const ProcessId node : nodes) ++hearing.verdict.by_node[hearing.plant.processes[node].name].takes;
  hearing.verdict.away.takes += away ? 1 : 0;
  hearing.verdict.big_salvos_away += away && salvo.takes.size() >= hearing.options.big_salvo ? 1 : 0;
}

std::string describe_slowest(const Hearing& hearing, const Timing& timing) {
  const Take* take = timing.slowest;
  if (take == nullptr || !take->destination) return {};
  const std::string& name = hearing.plant.destinations[*take->destination].name;
  if (take->rescheduled())
    return name + " was given a later frame" + (take->why_rescheduled.empty() ? "" : ": ") +
           take->why_rescheduled;
  if (timing.ms != kNever) return name;
  if (take->state == Take::State::accepted) return name + " had no clean frame on its cut";
  const auto refused = std::ranges::find(hearing.ledger.refusals, take->salvo, &Refused::salvo);
  return name + (refused != hearing.ledger.refusals.end() ? " was refused: " + refused->reason
                                                          : " was withdrawn, or got no answer");
}

TakeOnFloor put_on_floor(const Hearing& hearing, Floors& floors, const Salvo& salvo, const Timing& timing) {
  Nanos frame = frame_period(hearing.plant.house_rate);
  for (const Take& take : salvo.takes) {
    if (take.destination) frame = std::max(frame, hearing.tapes[*take.destination].grid().period());
  }
  return {.id = salvo.id,
          .at_s = to_seconds(salvo.due - hearing.measured.from),
          .routes = salvo.takes.size(),
          .take_ms = timing.rescheduled ? kNever : timing.ms.value_or(kNever),
          .floor_ms = to_ms(floors.of(salvo)),
          .frame_ms = to_ms(frame),
          .slowest = describe_slowest(hearing, timing)};
}

std::vector<const char*> classes_of(const Hearing& hearing, const Audience& audience, const Salvo& salvo) {
  if (salvo.takes.size() == 1) {
    const Take& take = salvo.takes.front();
    if (!take.destination) return {"single"};
    const std::string& room =
        hearing.plant.processes[hearing.plant.destinations[*take.destination].node].site;
    const auto at_hand = [&](FlowId flow) {
      return flow >= kLeftAlone || audience.shows(flow, salvo.due, &room);
    };
    if (std::ranges::all_of(take.flows, at_hand)) return {"single", "single_in_room"};
    return {"single"};
  }
  if (salvo.takes.size() < hearing.options.big_salvo) return {"small_salvo"};
  const auto warm = std::ranges::count_if(salvo.takes, [&](const Take& take) {
    return std::ranges::any_of(take.flows, [&](FlowId flow) { return audience.shows(flow, salvo.due); });
  });
  if (warm * 10 > std::ssize(salvo.takes)) return {"salvo"};
  return {"salvo", "cold_salvo"};
}

}  // namespace

void time_takes(Hearing& hearing) {
  Verdict& verdict = hearing.verdict;
  const Audience audience(hearing.plant, hearing.tapes);
  Floors floors(hearing.plant, hearing.ledger, audience);
  for (const Salvo& salvo : hearing.ledger.salvos) {
    if (salvo.due < hearing.measured.from || salvo.due >= hearing.measured.until) continue;
    verdict.route_changes += salvo.takes.size();
    if (salvo.asked_frame || salvo.cancel_sent || salvo.is_part) continue;

    const Timing timing = time_salvo(hearing, salvo);
    const bool spoiled = hearing.faults.host_spoiled({salvo.due, salvo.due + kUnderWay});
    const auto add = [&](const char* name, double ms) {
      verdict.take_ms[name].push_back(ms);
      verdict.spared.take_ms[name].push_back(spoiled ? 0 : ms);
    };
    if (timing.rescheduled && timing.ms) add("renamed", *timing.ms);
    if (!timing.ms && !timing.rescheduled) {
      ++verdict.superseded_takes;
      continue;
    }
    const TakeOnFloor& take = verdict.floors.emplace_back(put_on_floor(hearing, floors, salvo, timing));
    if (take.take_ms == kNever) count_failure(hearing, salvo);
    verdict.spared.floors.push_back(
        {.take_ms = spoiled ? 0 : take.take_ms - take.floor_ms, .frame_ms = take.frame_ms});
    for (const char* name : classes_of(hearing, audience, salvo)) add(name, take.take_ms);
  }
}

}  // namespace fabric::lab
