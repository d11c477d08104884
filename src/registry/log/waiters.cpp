#include "registry/log/waiters.h"

namespace fabric::log {

void Waiters::add_proposal(Term term, Index index, OnFate on_fate) {
  proposals_.push_back({term, index, std::move(on_fate)});
}

void Waiters::end_proposal(LocalTime now, Fate fate) {
  const OnFate on_fate = std::move(proposals_.front().on_fate);
  proposals_.pop_front();
  on_fate(now, fate);
}

// Terms never fall along the log, so an entry of a later term rules out what is left of earlier ones.
void Waiters::on_applied(LocalTime now, Term term, Index index) {
  while (!proposals_.empty() && proposals_.front().term < term) end_proposal(now, Fate::discarded);
  if (!proposals_.empty() && proposals_.front().term == term && proposals_.front().index == index) {
    end_proposal(now, Fate::committed);
  }
}

void Waiters::forget_proposals(LocalTime now) {
  for (std::size_t left = proposals_.size(); left > 0; --left) end_proposal(now, Fate::unknown);
}

void Waiters::add_read(Stamp after, LocalTime deadline, OnRead on_read) {
  reads_.push_back({after, deadline, std::move(on_read)});
}

void Waiters::confirm_reads(Stamp echo, Index read_index) {
  while (confirmed_reads_ < reads_.size() && reads_[confirmed_reads_].after < echo) {
    reads_[confirmed_reads_++].index = read_index;
  }
}

void Waiters::unconfirm_reads() { confirmed_reads_ = 0; }

void Waiters::end_read(LocalTime now, bool current) {
  const OnRead on_read = std::move(reads_.front().on_read);
  reads_.pop_front();
  if (confirmed_reads_ > 0) --confirmed_reads_;
  on_read(now, current);
}

bool Waiters::answer_reads(LocalTime now, Index applied) {
  bool answered = false;
  for (; confirmed_reads_ > 0 && reads_.front().index <= applied; answered = true) end_read(now, true);
  return answered;
}

void Waiters::expire(LocalTime now, LocalTime steady) {
  while (!reads_.empty() && reads_.front().deadline <= steady) end_read(now, false);
}

LocalTime Waiters::next_deadline() const {
  return reads_.empty() ? LocalTime::max() : reads_.front().deadline;
}

}  // namespace fabric::log
