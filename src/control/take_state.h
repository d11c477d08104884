// The life of a take: one route of one salvo. Its node sees it first, and the log follows the node's word.
// A test holds these tables equal to those of docs/salvos.md and models/take.pml.
#pragma once

#include <algorithm>
#include <cassert>
#include <cstdint>
#include <initializer_list>

namespace fabric {

// These numbers are stored.
enum class TakeState : std::uint8_t {
  accepted,   // on its timeline, with a frame
  rejected,   // never on one
  cancelled,  // withdrawn, and it never cut
  failed,     // its source stayed absent, or its third party was never told
  relayed,    // accepted for a third party, which has no timeline
  kept,       // its destination is locked and has those sources already, so there is nothing to cut
  closing,    // a cancel or lock came too near its frame: it cuts on that one or not at all
  withdrawn,  // off its timeline, but its node has yet to say whether it had cut
  reverted,   // withdrawn, but it had cut, and a repair puts the destination back
  lost,       // withdrawn, and nobody can say whether it had cut
  cut,        // on its frame
  resumed,    // its node restarted after its frame, and started on it
  replaced,   // it never played, since later takes set all its levels
  unknown,    // it is over, and nobody can say whether it played
  missed,     // only at its node: it wants a new frame
  overtaken,  // only at its node: it missed, and wants a new frame only if a later take fails
  skipped,    // only at its node: it yields to a lock, and its frame has passed
};
inline constexpr TakeState kLastTakeState = TakeState::skipped;

constexpr bool is_one_of(TakeState state, std::initializer_list<TakeState> states) {
  return std::ranges::find(states, state) != states.end();
}

enum class Holder : std::uint8_t { log, node };

constexpr bool may_become(Holder holder, TakeState from, TakeState to) {
  using enum TakeState;
  if (holder == Holder::log) {
    switch (from) {
      case accepted:
        return is_one_of(to, {closing, withdrawn, cancelled, failed, kept, cut, resumed, replaced, unknown});
      case closing:
        return is_one_of(to, {accepted, withdrawn, cancelled, failed, kept, cut, resumed, replaced, unknown});
      case withdrawn:
        return is_one_of(to, {cancelled, reverted, lost});
      case relayed:
        return is_one_of(to, {cancelled, failed});
      default:
        return false;
    }
  }
  switch (from) {
    case accepted:
      return is_one_of(to, {cut, resumed, missed, skipped, replaced, unknown, cancelled, lost});
    case missed:
      return is_one_of(to, {accepted, overtaken, skipped, replaced, unknown, cancelled, lost});
    case overtaken:
      return is_one_of(to, {accepted, missed, skipped, replaced, unknown, cancelled, lost});
    case replaced:
      return is_one_of(to, {accepted, skipped, cancelled});
    case skipped:
      return is_one_of(to, {accepted, cancelled, lost});
    case unknown:
      return to == lost;
    case cut:
      return to == reverted;
    case resumed:
      return is_one_of(to, {reverted, unknown});
    default:
      return false;
  }
}

constexpr void advance(Holder holder, TakeState& state, TakeState to) {
  assert(may_become(holder, state, to));
  state = to;
}

// In the log, these are the takes that timelines hold.
constexpr bool is_pending(TakeState state) {
  return is_one_of(state, {TakeState::accepted, TakeState::closing});
}

// Its node is done with it, so it can become part of its timeline's base.
constexpr bool is_over(TakeState state) {
  return is_one_of(state, {TakeState::cut, TakeState::resumed, TakeState::replaced, TakeState::unknown});
}

// Its node will do no more with it, whether or not it counts toward the base.
constexpr bool can_be_settled(TakeState state) { return is_over(state) || state == TakeState::skipped; }

constexpr bool has_aired(TakeState state) {
  return is_one_of(state, {TakeState::cut, TakeState::resumed, TakeState::reverted});
}

constexpr bool has_missed(TakeState state) {
  return is_one_of(state, {TakeState::missed, TakeState::overtaken});
}

constexpr bool is_called_off(TakeState state) {
  return is_one_of(state, {TakeState::withdrawn, TakeState::cancelled, TakeState::reverted, TakeState::lost});
}

// It has changed its destination for good, or may have, or may yet.
constexpr bool stands(TakeState state) {
  return is_pending(state) || state == TakeState::relayed || (is_over(state) && state != TakeState::replaced);
}

}  // namespace fabric
