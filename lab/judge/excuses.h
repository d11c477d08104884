// Whether the injected faults account for a frame that was marked, late or skipped.
#pragma once

#include "lab/judge/hearing.h"

namespace fabric::lab {

class Excuses {
 public:
  Excuses(const Hearing& hearing, const Destination& destination, const Tape& tape, const FrameSpan& run)
      : Excuses(hearing, destination, tape, run, tape.route(run)) {}

  // As if the run had been of another route.
  Excuses(const Hearing& hearing, const Destination& destination, const Tape& tape, const FrameSpan& run,
          std::span<const FlowId> route);

  // For the run's frame that was due then.
  bool cover(TrueTime due) const;

  // Whether the run may be the frames that hold packets from both sides of a jump in a source's clock.
  bool parted_by_jump() const;

  // Whether a fault may have had the clock of one of its sources jump, or turn fast toward the right time.
  bool source_clock_may_turn() const;

 private:
  struct ClockError {
    TrueTime from;
    Nanos ahead;
  };

  Nanos allow(Nanos recovery) const;
  Nanos recovery_from(const FaultNote& fault) const;
  bool rests_on_doubtful_link() const;
  Nanos paused_during_run() const;
  bool late_by_payload(TrueTime due) const;
  std::vector<ClockError> source_errors(TrueTime due) const;
  std::optional<TrueTime> start_behind(const FaultNote& queue, ProcessId node, TrueTime due) const;
  bool may_lack_root(const std::vector<bool>& reached, Window window) const;
  Nanos guessed_delay(FlowId flow, TrueTime due) const;
  bool recovering(ProcessId node, TrueTime due) const;
  bool stops_registry(const FaultNote& fault, TrueTime by) const;
  bool awaits_votes(const FaultNote& slow, TrueTime node_back, TrueTime due) const;
  bool clock_jumped(ProcessId node, TrueTime due) const;
  bool stepped_while_cut_off(const FaultNote& step, ProcessId node, TrueTime due) const;
  std::ptrdiff_t clock_parts_hit(const FaultNote& fault, bool any_router) const;
  bool root_may_have_moved(TrueTime due) const;
  bool is_sound(Plane plane, TrueTime due) const;
  bool cover_fallback(TrueTime due) const;
  bool cover_clock_mark(TrueTime due) const;
  bool cover_flow(FlowId flow, TrueTime due) const;
  bool plane_fails(FlowId flow, Plane plane, TrueTime due) const;
  bool path_fails(FlowId flow, Plane plane, std::span<const Port> path, TrueTime due) const;
  bool cut_to_within(FlowId flow, Nanos span, TrueTime due) const;
  bool rerouted(FlowId flow, Plane plane, TrueTime due) const;
  bool is_too_late(FlowId flow, std::span<const Port> path, Nanos delay) const;
  Nanos slack(FlowId flow, std::span<const Port> path) const;

  const Hearing& hearing_;
  const FaultLog& faults_;
  const Destination& destination_;
  const Tape& tape_;
  const FrameSpan& run_;
  std::span<const FlowId> route_;
  bool unprovable_;                          // it is marked only for clocks that no measurement could prove
  mutable std::optional<TrueTime> failing_;  // when a fallback's route was last found to have an excuse
};

}  // namespace fabric::lab
