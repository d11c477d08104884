// Finds status answers that show green where an operator should have been warned.
#include <fmt/format.h>

#include "lab/judge/stays.h"

namespace fabric::lab {
namespace {

constexpr int kLosingSeconds = 4;
constexpr double kUnbearableLoss = 0.2;
constexpr Nanos kLossShownWithin = 3s;
constexpr Nanos kSteadyFor = 2500ms;

// Whether it began to lose frames anew in each of the last seconds.
bool keeps_losing(const Tape& tape, TrueTime now) {
  const TrueTime from = now - kLosingSeconds * 1s;
  unsigned seconds = 0;
  bool was_clean = false;
  for (const FrameSpan& run : tape.from(from)) {
    if (run.due >= now) break;
    const bool lost = run.flaw == Flaw::marked || run.flaw == Flaw::skipped;
    if (lost && was_clean && run.due >= from) seconds |= 1U << (run.due - from) / 1s;
    was_clean = run.flaw == Flaw::none;
  }
  return seconds == (1U << kLosingSeconds) - 1;
}

// One that a client had seen fail, with no other take or acknowledgement since that may have cleared that.
const Take* failed_last(const Hearing& hearing, DestinationId id, std::span<const Take* const> failures,
                        const StatusAnswer& answer) {
  for (const Take* failed : failures) {
    const TrueTime sent = failed->salvo->due;
    const auto acknowledges = [&](Window asked) {
      return asked.from > sent - 3s && asked.from < answer.answered;
    };
    const auto follows = [&](const Take* other) {
      const bool over = other->fired && hearing.tapes[id].due(*other->fired) < sent;
      return other != failed && !other->rejected() && !over && other->salvo->due < answer.answered;
    };
    if (failed->failed_by < answer.asked &&
        std::ranges::none_of(hearing.ledger.acknowledgements_of(id), acknowledges) &&
        std::ranges::none_of(hearing.ledger.takes_for(id), follows))
      return failed;
  }
  return nullptr;
}

// Whether the only way that a plane has for the flow loses too much of it.
bool has_lossy_plane(const Hearing& hearing, const FaultNote& loss, ProcessId node, FlowId flow,
                     Window window) {
  for (const Plane plane : kPlanes) {
    for (const Port& port : hearing.faults.paths(window, most_links(window)).path(node, flow, plane)) {
      if (std::ranges::count(loss.links, port.link) == 0) continue;
      if (loss.one_way && std::ranges::count(loss.senders, port.peer) == 0) continue;
      Paths without(hearing.plant);
      without.set_link_up(port.link, false);
      if (!without.upstream(node, flow, plane)) return true;
    }
  }
  return false;
}

void check_protection(Hearing& hearing, const StatusAnswer& answer, DestinationId id) {
  const Destination& destination = hearing.plant.destinations[id];
  const Window window{answer.asked - kLossShownWithin, answer.answered};
  for (const FaultNote& fault : hearing.faults.all()) {
    if (fault.loss < kUnbearableLoss || !covers(fault, window)) continue;
    const auto runs = hearing.tapes[id].from(window.from);
    if (runs.empty() || hearing.tapes[id].from(window.until).empty() ||
        runs.front().route != hearing.tapes[id].from(window.until).front().route)
      return;  // the flows of a new route have had no time to show their loss
    for (const FlowId flow : hearing.tapes[id].route(runs.front())) {
      const auto is_lossy = [&](ProcessId node) {
        return has_lossy_plane(hearing, fault, node, flow, window);
      };
      const auto cannot_earn = [&](ProcessId node) {
        return is_lossy(node) || hearing.faults.is_down(node, window);
      };
      // Either twin may earn `both`, but not a dead one.
      if (!hearing.plant.has_flow(flow) || std::ranges::none_of(destination.nodes(), is_lossy) ||
          !std::ranges::all_of(destination.nodes(), cannot_earn))
        continue;
      return hearing.accuse("P6", "false_protection", destination.name, answer.asked,
                            fmt::format("it showed both planes, and one had lost {:.0f}% of {} for 3 s",
                                        100 * fault.loss, hearing.describe(flow)));
    }
  }
}

bool loses_one_part(const Plant& plant, const FaultNote& fault) {
  if (fault.kind == FaultNote::Kind::cut) return fault.links.size() == 1;
  return fault.kind == FaultNote::Kind::down && fault.processes.size() == 1 &&
         plant.processes[fault.processes.front()].role == Role::router;
}

// What `both` promises: if it was last shown so, on a plant that has only been delayed and for long, then the
// loss of one router or link costs no frame.
void check_loss_of_one(Hearing& hearing, const FaultNote& loss, DestinationId id) {
  const Window window{loss.from - kSteadyFor, loss.from + 1s};
  const auto disturbs = [&](const FaultNote& other) {
    const bool delays = other.kind == FaultNote::Kind::delay ||
                        (other.kind == FaultNote::Kind::clock && other.processes.empty());
    return &other != &loss && other.from <= window.until && !(delays && covers(other, window));
  };
  if (std::ranges::any_of(hearing.faults.all(), disturbs) || hearing.faults.host_spoiled(window) ||
      !hearing.ledger.takes_for(id).empty() || !hearing.ledger.editions_asked.empty())
    return;
  const StatusAnswer* last = nullptr;
  for (const StatusAnswer& answer : hearing.ledger.destination_answers) {
    if (answer.answered < loss.from && answer.asked > loss.from - 500ms) last = &answer;
  }
  if (last == nullptr || last->rows[id].status != StatusAnswer::Status::live ||
      last->rows[id].protection != Protection::both)
    return;
  for (const FrameSpan& run : hearing.tapes[id].from(loss.from)) {
    if (run.flaw != Flaw::marked || run.due > window.until) continue;
    return hearing.accuse("P6", "false_protection", hearing.plant.destinations[id].name, run.due,
                          "it showed both planes, and lost a frame with one router or link");
  }
}

}  // namespace

void check_warnings(Hearing& hearing) {
  for (DestinationId id = 0; id < hearing.tapes.size(); ++id) {
    const Destination& destination = hearing.plant.destinations[id];
    for (const FaultNote& fault : hearing.faults.all()) {
      if (hearing.options.strict && loses_one_part(hearing.plant, fault))
        check_loss_of_one(hearing, fault, id);
    }
    std::vector<const Take*> failures;
    std::ranges::copy_if(hearing.ledger.takes_for(id), std::back_inserter(failures),
                         [](const Take* take) { return take->state == Take::State::failed; });
    for (const StatusAnswer& answer : hearing.ledger.destination_answers) {
      if (answer.answered > hearing.finished) continue;
      if (answer.rows[id].protection == Protection::both) check_protection(hearing, answer, id);
      if (answer.rows[id].status != StatusAnswer::Status::live) continue;
      // A report that was held up may be 2 s old, and need not tell of it yet.
      if (keeps_losing(hearing.tapes[id], answer.asked) &&
          !hearing.faults.may_hold_up(destination.node, {answer.asked - 2s, answer.answered})) {
        hearing.accuse("P4", "live_while_losing", destination.name, answer.asked,
                       "it was live, and had lost frames in each of the last 4 s");
      }
      if (const Take* failed = failed_last(hearing, id, failures, answer)) {
        hearing.accuse(
            "P4", "live_after_failure", destination.name, answer.asked,
            fmt::format("it was live, and its last take, in salvo {}, had failed", failed->salvo->id));
      }
    }
  }
}

}  // namespace fabric::lab
