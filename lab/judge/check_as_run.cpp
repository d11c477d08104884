// Holds the history to what really played.
#include <fmt/format.h>

#include "lab/judge/hearing.h"

namespace fabric::lab {
namespace {

// The last run with a known route that began before this frame.
const FrameSpan* known_before(const Tape& tape, std::int64_t frame) {
  for (std::size_t at = tape.runs().size() - tape.from(frame).size() + 1; at-- > 0;) {
    if (at < tape.runs().size() && tape.runs()[at].route_known && tape.runs()[at].frame < frame)
      return &tape.runs()[at];
  }
  return nullptr;
}

bool is_unread(const Tape& tape, std::int64_t frame) {
  return tape.from(frame).empty() || tape.from(frame).front().flaw == Flaw::unread;
}

// Empty if nothing that it says is false.
std::string fault_in(const Hearing& hearing, const AsRun& row) {
  const Take& take = *row.take;
  const Tape& tape = hearing.tapes[*take.destination];
  const std::int64_t named = take.named.back();
  if (!row.cut || is_unread(tape, named) || take.salvo->out_of_sight(tape.due(named))) return {};
  if (standing_of(take, tape, hearing.ledger.takes_for(*take.destination)) > Standing::applied)
    return "that it cut, and nothing of it was output";

  for (std::size_t level = 0; level < row.levels.size(); ++level) {
    const AsRun::Level& said = row.levels[level];
    if (!said.frame || is_unread(tape, *said.frame) || is_unread(tape, *said.frame - 1)) continue;
    const FrameSpan* before = known_before(tape, *said.frame);
    const FrameSpan* after = tape.known_from(*said.frame);
    if (after != nullptr && said.to != kLeftAlone && tape.route(*after)[level] != said.to) {
      return fmt::format("that {} played from frame {}, which had {}", hearing.describe(said.to), *said.frame,
                         hearing.describe(tape.route(*after)[level]));
    }
    if (before != nullptr && said.from != kLeftAlone && tape.route(*before)[level] != said.from) {
      return fmt::format("that {} played before frame {}, and it was {}", hearing.describe(said.from),
                         *said.frame, hearing.describe(tape.route(*before)[level]));
    }
  }
  return {};
}

}  // namespace

void check_as_run(Hearing& hearing) {
  for (const AsRun& row : hearing.ledger.as_run) {
    const std::string fault = fault_in(hearing, row);
    if (fault.empty()) continue;
    // The history is read last, so it may know of a frame that was named after the last lookup.
    std::int64_t frame = row.take->planned;
    for (const AsRun::Level& said : row.levels) frame = std::max(frame, said.frame.value_or(frame));
    hearing.accuse_on_record(*row.take, hearing.tapes[*row.take->destination].due(frame), "P1",
                             "false_history", row.take->salvo->due,
                             fmt::format("the history of salvo {} says {}", row.take->salvo->id, fault));
  }
}

}  // namespace fabric::lab
