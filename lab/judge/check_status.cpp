// Holds every status answer against what the outputs really did.
#include <fmt/format.h>

#include <algorithm>

#include "lab/judge/hearing.h"
#include "lab/judge/needs.h"
#include "lab/judge/stays.h"

namespace fabric::lab {
namespace {

using Status = StatusAnswer::Status;

constexpr Nanos kLiveWithin = 3s;
constexpr Nanos kStaleWithin = 12s;
constexpr Nanos kSettleWithin = 5s;  // for status to show that all is well again

// One destination's accepted takes, in an order that spares a long run from searching them all for each
// answer.
class AcceptedTakes {
 public:
  AcceptedTakes(std::span<Take* const> timeline, const Tape& tape) {
    for (const Take* take : timeline) {
      // It then has the place of the one that took over, which comes after it.
      const auto took_over = [&](const Take* other) {
        return !other->named.empty() && other->planned < take->planned && !other->precedes(*take);
      };
      if (take->taken_over && std::ranges::any_of(timeline, took_over)) continue;
      if (take->state == Take::State::accepted && !take->named.empty() && !take->salvo->may_be_cancelled() &&
          !tape.runs().empty())
        entries_.push_back({take, take->planned, tape.due(take->planned)});
    }
    std::ranges::stable_sort(entries_, {}, &Entry::planned);
    TrueTime soonest = TrueTime::max();
    for (std::size_t i = entries_.size(); i-- > 0;)
      entries_[i].soonest = soonest = std::min(soonest, entries_[i].due);
  }

  // The last for this level, of those that were acknowledged by one time and due before another.
  const Take* latest(std::size_t level, TrueTime acknowledged, TrueTime due) const {
    const auto counts = [&](const Entry& entry) {
      return entry.due < due && entry.take->flows[level] != kLeftAlone &&
             entry.take->salvo->acknowledged <= acknowledged;
    };
    auto end = std::ranges::lower_bound(entries_, due, {}, &Entry::soonest);
    while (end != entries_.begin() && !counts(end[-1])) --end;
    if (end == entries_.begin()) return nullptr;
    auto first = end - 1;
    while (first != entries_.begin() && first[-1].planned == first->planned) --first;
    const Take* found = nullptr;
    for (const Entry& entry : std::span(first, end)) {
      if (counts(entry) && !(found && entry.take->precedes(*found))) found = entry.take;
    }
    return found;
  }

 private:
  struct Entry {
    const Take* take = nullptr;
    std::int64_t planned = 0;
    TrueTime due;
    TrueTime soonest;  // of this and all later ones, since a clock may jump back
  };

  std::vector<Entry> entries_;
};

class RowCheck {
 public:
  RowCheck(Hearing& hearing, const StatusAnswer& answer, DestinationId id)
      : hearing_(hearing),
        answer_(answer),
        row_(answer.rows[id]),
        id_(id),
        destination_(hearing.plant.destinations[id]),
        tape_(hearing.tapes[id]) {}

  void check_live(const AcceptedTakes& takes) {
    const auto wanted = hearing_.ledger.wanted(row_, destination_.levels.size());
    for (std::size_t level = 0; level < wanted.size(); ++level) {
      if (wanted[level] != kNoFlow && !played(level, wanted[level])) {
        return accuse("P4", "false_live",
                      fmt::format("it had not output {} for 3 s", hearing_.describe(wanted[level])));
      }
      if (const Take* ignored = ignored_take(takes, level, wanted[level])) {
        return hearing_.accuse_on_record(
            *ignored, answer_.asked, "P4", "false_live", answer_.asked,
            with_replica(fmt::format("it was live on {}, after salvo {} had changed that",
                                     hearing_.describe(wanted[level]), ignored->salvo->id)));
      }
    }
    if (row_.protection == Protection::both && !reaches(wanted, last(kLiveWithin), false)) {
      accuse("P6", "false_protection", "it showed both planes, and one had had no path for 3 s");
    }
  }

  void check_fallback() {
    for (const FrameSpan& run : tape_.from(answer_.asked - kLiveWithin)) {
      if (std::min(run.due, run.seen) > answer_.answered + kLateAfter) break;
      if (run.flaw == Flaw::unread || (run.fallback != 0 && run.fallback_marks == 0)) return;
    }
    accuse("P4", "false_fallback", "it had not output a fallback for 3 s");
  }

  // Never saying `live` or `both` would be true, and useless.
  void check_settled() {
    if (row_.status == Status::live && row_.protection == Protection::both) return;
    const Window window = last(kSettleWithin);
    const FrameSpan* run = steady_run(window);
    if (!run || (row_.status == Status::failed && may_have_failed())) return;
    if (row_.status != Status::live) {
      const bool may_be_pending =
          row_.status == Status::other && hearing_.faults.may_have_lost_log({TrueTime::min(), window.until});
      if (!hearing_.faults.any(window) && !may_be_pending)
        accuse("P4", "not_live", "it had played cleanly for 5 s with no fault, and was not live");
      return;
    }
    const bool calm = std::ranges::all_of(hearing_.faults.all(), [&](const FaultNote& fault) {
      return !overlaps(fault, window) || (covers(fault, window) && FaultLog::breaks_links(fault));
    });
    const bool may_shed = meets(hearing_.faults.full_cpus, window) || hearing_.faults.host_spoiled(window);
    if (calm && !may_shed && !far_flows_may_move(window) && reaches(tape_.route(*run), window, true)) {
      accuse("P6", "protection_not_restored", "both planes had had a path for 5 s, and it did not show both");
    }
  }

 private:
  Window last(Nanos length) const { return {answer_.asked - length, answer_.answered}; }

  // A change to the plant moves flows one plane at a time, and each is out for a round trip or more. On a
  // near plant all that is over within the time to settle.
  bool far_flows_may_move(Window window) const {
    return hearing_.reach > 130ms && std::ranges::any_of(hearing_.ledger.editions_asked, [&](TrueTime asked) {
             return asked <= window.until && asked + 5 * hearing_.reach >= window.from;
           });
  }

  std::string with_replica(const std::string& what) const {
    return fmt::format("{} (asked of {})", what, hearing_.plant.processes[answer_.via].name);
  }

  void accuse(std::string_view promise, const std::string& kind, const std::string& what) {
    hearing_.accuse(promise, kind, destination_.name, answer_.asked, with_replica(what));
  }

  // Whether one of its takes had failed by then, or may have with no lookup to show it.
  bool may_have_failed() const {
    return std::ranges::any_of(hearing_.ledger.takes_for(id_), [&](const Take* take) {
      const bool unheard = !take->fired && !take->rejected() && take->salvo->out_of_sight(answer_.asked);
      return take->salvo->due < answer_.answered && (take->state == Take::State::failed || unheard) &&
             !was_taken_over(*take) && !was_acknowledged(*take);
    });
  }

  bool was_acknowledged(const Take& take) const {
    return std::ranges::any_of(hearing_.ledger.acknowledgements_of(id_), [&](Window acknowledging) {
      return acknowledging.from > take.failed_by && acknowledging.until < answer_.asked;
    });
  }

  // By a take that was asked for when this one had long failed, and that clears the failure.
  bool was_taken_over(const Take& take) const {
    return !take.named.empty() && std::ranges::any_of(hearing_.ledger.takes_for(id_), [&](const Take* next) {
      return next->fired && next->salvo->due > tape_.due(take.named.back()) + kSettleWithin &&
             next->salvo->acknowledged < answer_.asked;
    });
  }

  bool played(std::size_t level, FlowId flow) const {
    for (const FrameSpan& run : tape_.from(answer_.asked - kLiveWithin)) {
      if (std::min(run.due, run.seen) > answer_.answered + kLateAfter) break;
      if (run.flaw == Flaw::unread || (run.plays(level) && tape_.route(run)[level] == flow)) return true;
    }
    return false;
  }

  // Due times are read from the payload, so a source that has just stepped a little ahead makes them early.
  Nanos source_lead() const {
    Nanos lead{0};
    for (const FaultNote& fault : hearing_.faults.all()) {
      const auto has_sources = [&](ProcessId id) { return !hearing_.plant.processes[id].flows.empty(); };
      if (fault.kind == FaultNote::Kind::clock && fault.amount <= destination_.link_offset &&
          overlaps(fault, last(kLiveWithin)) && std::ranges::any_of(fault.processes, has_sources))
        lead = std::max(lead, fault.amount);
    }
    return lead;
  }

  // An acknowledged take whose frame has passed, and which `flow` does not come from or after.
  const Take* ignored_take(const AcceptedTakes& takes, std::size_t level, FlowId flow) const {
    const Take* latest = takes.latest(level, answer_.asked, answer_.asked - kLateAfter - source_lead());
    const auto explains = [&](const Take* take) {
      return take->flows[level] == flow && take->state != Take::State::rejected &&
             take->salvo->due < answer_.answered && !take->precedes(*latest);
    };
    if (!latest || explains(latest)) return nullptr;
    return std::ranges::none_of(hearing_.ledger.takes_for(id_), explains) ? latest : nullptr;
  }

  // Either twin may earn `both`, and it is owed only if each would.
  bool reaches(std::span<const FlowId> flows, Window window, bool in_time) const {
    const auto reaches_node = [&](ProcessId node) {
      return reaches(destination_.alone_on(node), flows, window, in_time);
    };
    if (!destination_.twin) return reaches(destination_, flows, window, in_time);
    return in_time ? std::ranges::all_of(destination_.nodes(), reaches_node)
                   : std::ranges::any_of(destination_.nodes(), reaches_node);
  }

  bool reaches(const Destination& output, std::span<const FlowId> flows, Window window, bool in_time) const {
    const Paths& paths = hearing_.faults.paths(window, in_time ? fewest_links(window) : most_links(window));
    const PlaneSet late = in_time ? late_planes(hearing_.plant, paths, output, flows) : PlaneSet{};
    for (const FlowId flow : flows) {
      if (!hearing_.plant.has_flow(flow)) continue;
      if (hearing_.plant.flows[flow].node == output.node) return !in_time;
      for (const Plane plane : kPlanes) {
        if (!paths.upstream(output.node, flow, plane)) return false;
        if (in_time && (!output.planes.has(plane) || late.has(plane))) return false;
      }
      if (in_time && planes_meet(paths, output, flow)) return false;
    }
    return true;
  }

  // Two copies that pass one router protect nothing from its loss.
  bool planes_meet(const Paths& paths, const Destination& output, FlowId flow) const {
    const std::vector<Port> red = paths.path(output.node, flow, Plane::red);
    return std::ranges::any_of(paths.path(output.node, flow, Plane::blue), [&](const Port& port) {
      return port.peer != hearing_.plant.flows[flow].node &&
             std::ranges::count(red, port.peer, &Port::peer) != 0;
    });
  }

  // The first of the runs that fill the window, if all are clean on one route and no take is near.
  const FrameSpan* steady_run(Window window) const {
    const auto runs = tape_.from(window.from);
    if (runs.empty() || runs.front().due > window.from ||
        std::ranges::count(tape_.route(runs.front()), kNoFlow) > 0)
      return nullptr;
    const auto near = [&](const Take* take) {
      return take->salvo->due < window.until &&
             (take->named.empty() ? take->salvo->due : tape_.due(take->named.back())) > window.from;
    };
    if (std::ranges::any_of(hearing_.ledger.takes_for(id_), near)) return nullptr;
    for (const FrameSpan& run : runs) {
      if (run.flaw != Flaw::none || run.route != runs.front().route) break;
      if (run.last_due >= window.until) return &runs.front();
    }
    return nullptr;
  }

  Hearing& hearing_;
  const StatusAnswer& answer_;
  const StatusAnswer::Row& row_;
  DestinationId id_;
  const Destination& destination_;
  const Tape& tape_;
};

bool is_there(const Hearing& hearing, const std::map<std::uint32_t, Stay>& stays, std::uint32_t id,
              const StatusAnswer& answer) {
  const Window stay = stay_of(hearing, stays, id);
  return answer.asked >= stay.from && answer.answered < stay.until;
}

void check_listed(Hearing& hearing, const StatusAnswer& answer, Status status, const std::string& name,
                  PlayingNodes nodes) {
  const auto is_down = [&](ProcessId node) {
    return hearing.faults.is_down(node, {answer.asked - kStaleWithin, answer.answered});
  };
  if (status == Status::unlisted) {
    hearing.accuse("P4", "unlisted", name, answer.asked, "it was missing from a status list");
  } else if (status != Status::stale && std::ranges::all_of(nodes, is_down)) {
    hearing.accuse("P4", "late_stale", name, answer.asked,
                   "it was not stale 12 s after its process went down");
  }
}

void check_row(Hearing& hearing, const StatusAnswer& answer, DestinationId id, const AcceptedTakes& takes,
               bool unconfirmed, bool must_be_settled) {
  const Destination& destination = hearing.plant.destinations[id];
  const Status status = answer.rows[id].status;
  if (status == Status::unlisted && !is_there(hearing, hearing.options.destination_stays, id, answer)) return;
  check_listed(hearing, answer, status, destination.name, destination.nodes());
  if (status == Status::live && unconfirmed) {
    hearing.accuse("P4", "live_without_quorum", destination.name, answer.asked,
                   hearing.plant.processes[answer.via].name + " had no quorum, and said live");
  }
  if (answer.answered > hearing.finished) return;  // the witnesses had stopped watching the outputs
  RowCheck row(hearing, answer, id);
  if (status == Status::live) row.check_live(takes);
  if (status == Status::fallback) row.check_fallback();
  if (must_be_settled) row.check_settled();
}

}  // namespace

void check_status(Hearing& hearing) {
  const auto& answers = hearing.ledger.destination_answers;
  const StatusAnswer* last = nullptr;
  for (const StatusAnswer& answer : answers) last = answer.answered <= hearing.finished ? &answer : last;
  std::vector<bool> unconfirmed;
  unconfirmed.reserve(answers.size());
  for (const StatusAnswer& answer : answers) {
    unconfirmed.push_back(hearing.plant.processes[answer.via].role == Role::registry &&
                          hearing.faults.lacks_quorum(answer.via, {answer.asked - 20ms, answer.answered}));
  }
  for (DestinationId id = 0; id < hearing.tapes.size(); ++id) {
    const AcceptedTakes takes(hearing.ledger.takes_for(id), hearing.tapes[id]);
    for (std::size_t i = 0; i < answers.size(); ++i)
      check_row(hearing, answers[i], id, takes, unconfirmed[i],
                hearing.options.strict || &answers[i] == last);
  }
  for (const StatusAnswer& answer : hearing.ledger.process_answers) {
    for (ProcessId id = 0; id < answer.rows.size(); ++id) {
      const Status status = answer.rows[id].status;
      if (status == Status::unlisted && !is_there(hearing, hearing.options.process_stays, id, answer))
        continue;
      if (hearing.plant.processes[id].remote) continue;  // its own region's judge looks for it
      check_listed(hearing, answer, status, hearing.plant.processes[id].name, {{id, id}, 1});
    }
  }
}

}  // namespace fabric::lab
