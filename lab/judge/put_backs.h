// What one destination may play after it has fired a take that was cancelled meanwhile.
#pragma once

#include "lab/judge/hearing.h"

namespace fabric::lab {

// With no fault for this long, all is put back and the registry answers.
inline constexpr Nanos kCalm = 3s;

class PutBacks {
 public:
  PutBacks(const Hearing& hearing, DestinationId id)
      : hearing_(hearing), id_(id), tape_(hearing.tapes[id]), timeline_(hearing.ledger.takes_for(id)) {}

  // Whether a fault may have kept the word that the take was withdrawn from the node until then.
  bool may_have_missed_withdrawal(const Take& take, TrueTime until) const;

  // Whether a take of this flow was withdrawn, but may have fired before `frame` since a fault held that up.
  bool may_be_astray(std::size_t level, FlowId flow, std::int64_t frame) const;

  // Whether the takes that stand, and had their frames by `frame`, may leave the level on this flow.
  bool is_rightful(std::size_t level, FlowId flow, std::int64_t frame) const;

  // A take that had fired by `frame`, and that the node may still have held then, though it was withdrawn in
  // the end. A put-back on that frame gives it any level that another withdrawn take had taken from it.
  const Take* still_held(std::size_t level, FlowId flow, std::int64_t frame) const;

  // Whether a put-back names one of these frames, or a rescheduled take, which does its work on the levels
  // that it sets.
  bool is_named(std::size_t level, std::int64_t first, std::int64_t last) const;

  // Whether the judge has read every put-back from then on.
  bool are_known(TrueTime from) const;

 private:
  bool is_last(const Take* take, std::size_t level, std::int64_t frame) const;  // null for the first route

  const Hearing& hearing_;
  DestinationId id_;
  const Tape& tape_;
  std::span<Take* const> timeline_;
};

}  // namespace fabric::lab
