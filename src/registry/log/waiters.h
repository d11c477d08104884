// Proposals that await their fate, and reads that await confirmation.
#pragma once

#include <deque>

#include "registry/log/progress.h"

namespace fabric::log {

// In each call `now` is passed on to the callbacks, and `steady` is compared with deadlines.
class Waiters {
 public:
  void add_proposal(Term term, Index index, OnFate on_fate);
  void on_applied(LocalTime now, Term term, Index index);

  // The entries awaited may be inside a snapshot, so nobody can tell.
  void forget_proposals(LocalTime now);

  // The read needs a quorum to answer a message stamped after `after`.
  void add_read(Stamp after, LocalTime deadline, OnRead on_read);
  void confirm_reads(Stamp echo, Index read_index);
  void unconfirm_reads();
  bool answer_reads(LocalTime now, Index applied);  // whether any was
  std::size_t reads() const { return reads_.size(); }

  void expire(LocalTime now, LocalTime steady);
  LocalTime next_deadline() const;

 private:
  struct Proposal {
    Term term = 0;
    Index index = 0;
    OnFate on_fate;
  };
  struct Read {
    Stamp after = 0;
    LocalTime deadline;
    OnRead on_read;
    Index index = 0;
  };

  void end_proposal(LocalTime now, Fate fate);
  void end_read(LocalTime now, bool current);

  std::deque<Proposal> proposals_;
  std::deque<Read> reads_;
  std::size_t confirmed_reads_ = 0;  // at the front
};

}  // namespace fabric::log
