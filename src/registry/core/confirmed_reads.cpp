#include "registry/core/confirmed_reads.h"

#include "registry/core/timing.h"

namespace fabric::registry {
namespace {

constexpr std::size_t kMostReads = 4096;

}  // namespace

void ConfirmedReads::poll() {
  if (context_.steady() < next_try_) return;
  for (Read& read : std::exchange(unconfirmed_, {})) ask_quorum(std::move(read));
}

void ConfirmedReads::begin(Read read) {
  if (confirming_ + unconfirmed_.size() >= kMostReads) return read.done(false);
  ask_quorum(std::move(read));
}

// Whether an entry that is still being written could put it on record, or cancel it.
bool ConfirmedReads::may_change(SalvoKey key) const {
  const auto record = context_.state.history().record(key);
  if (!record) return !context_.state.history().knows(key);
  return record->result.time > context_.time() ||
         std::ranges::any_of(record->result.routes, is_pending, &RouteResult::state);
}

void ConfirmedReads::ask_quorum(Read read) {
  if (context_.steady() >= read.deadline || quorum_.is_cut_off()) return read.done(false);
  ++confirming_;
  const bool thorough = read.sought && may_change(*read.sought);
  const auto is_unknown = [this, key = read.sought] { return !context_.state.history().knows(*key); };
  const bool held_here = thorough && (forwarder_.holds(*read.sought) || forwarder_.expects(*read.sought));
  const bool held_elsewhere = thorough && is_unknown() && !sendings_.have_ended(read.began);
  auto on_read = [=, this, read = std::move(read)](LocalTime, bool current) mutable {
    --confirming_;
    if (current && held_elsewhere && context_.steady() - read.began < timing::kRequestLife)
      read.deadline = std::max(read.deadline, context_.steady() + timing::kLease);
    if (held_here || held_elsewhere) current = current && !is_unknown();
    if (current && context_.in_service() && context_.clock.leap(read.dated) == 0ns) return read.done(true);
    next_try_ = context_.steady() + timing::kRequestRetry;
    unconfirmed_.push_back(read);
  };
  thorough ? context_.log->read_thoroughly(context_.now, std::move(on_read))
           : context_.log->read(context_.now, std::move(on_read));
}

}  // namespace fabric::registry
