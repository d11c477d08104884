// All the evidence of a finished run, and the checks that are made on it.
#pragma once

#include "lab/judge/distances.h"
#include "lab/judge/fault_log.h"
#include "lab/judge/ledger.h"
#include "lab/judge/tape.h"
#include "lab/judge/verdict.h"

namespace fabric::lab {

// When frames that were marked, late or skipped were due, if that was within a second of these times. In
// order, and apart.
std::vector<Window> times_of_loss(std::span<const Tape> tapes, const std::vector<Window>& near);

struct Hearing {
  const Plant& plant;
  const JudgeOptions& options;
  std::span<const Tape> tapes;
  Ledger& ledger;
  const FaultLog& faults;
  Window measured;
  TrueTime finished;
  Verdict verdict;
  std::map<DestinationId, std::int64_t> wrong_frames;  // flawless, but from a source with no right to play
  Nanos reach = longest_round_trip(plant);
  ClockWays clock_ways{plant};

  // When the plant had filled its CPUs and was losing frames, so that any process may have been starved.
  std::vector<Window> overruns = times_of_loss(tapes, faults.full_cpus);

  void accuse(std::string_view promise, const std::string& kind, const std::string& where, TrueTime when,
              std::string what);

  // For a charge that would not hold if the registry had rescheduled or ended the take by `by`. If it was
  // overdue then and no later lookup was answered, the drill fails as `unasked`, and the product is not
  // blamed.
  void accuse_on_record(const Take& take, TrueTime by, std::string_view promise, const std::string& kind,
                        TrueTime when, std::string what);

  // Whether neither the destination nor any of these flows is on a node that weather is aimed at.
  bool is_away_from_slow_nodes(const Destination& destination, std::span<const FlowId> flows) const;

  std::string describe(FlowId flow) const;
};

// Gives each undo the flows that it must cut to.
void resolve_undos(Hearing& hearing);

// Sets Take::fired and `wrong_frames`, which the others use.
void check_cuts(Hearing& hearing);

void check_frames(Hearing& hearing);
void check_salvos(Hearing& hearing);
void time_takes(Hearing& hearing);
void check_refusals(Hearing& hearing);
void check_withdrawals(Hearing& hearing);
void check_as_run(Hearing& hearing);
struct LogAsRead;
void check_as_run_log(Hearing& hearing, const LogAsRead& log);
void check_status(Hearing& hearing);
void check_warnings(Hearing& hearing);

// How an accepted take stands on the frame where it fired, or else on the last one named for it.
enum class Standing : std::uint8_t {
  unobserved,  // no frame has come since
  applied,     // on every level that no later take claims
  superseded,  // later takes claim them all
  missing,     // some level still shows something else
};

Standing standing_of(const Take& take, const Tape& tape, std::span<Take* const> timeline);

inline std::int64_t cut_frame(const Take& take) {
  return take.fired.value_or(take.picked.value_or(take.named.back()));
}

}  // namespace fabric::lab
