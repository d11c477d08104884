// Has a quorum confirm that this replica's copy of the log is current, before anything is answered from it.
#pragma once

#include "registry/core/request_forwarder.h"
#include "registry/core/sendings.h"

namespace fabric::registry {

class ConfirmedReads {
 public:
  struct Read {
    SteadyTime deadline;
    std::function<void(bool confirmed)> done;
    LocalTime dated;  // it also waits until no step of the oscillator can be hidden before this reading

    // It also waits, past the deadline if need be, until no sending of this id that any process had by
    // `began`, and no cancel of it that has ended, can still act.
    std::optional<SalvoKey> sought;
    SteadyTime began;
  };

  ConfirmedReads(Context& context, Publisher& publisher, const QuorumContact& quorum,
                 const RequestForwarder& forwarder)
      : context_(context), quorum_(quorum), forwarder_(forwarder), sendings_(context, publisher) {}

  void begin(Read read);
  void poll();
  bool needs_polling() const { return !unconfirmed_.empty(); }
  Nanos open_at_nodes() const { return sendings_.open_at_nodes(); }

 private:
  void ask_quorum(Read read);
  bool may_change(SalvoKey key) const;

  Context& context_;
  const QuorumContact& quorum_;
  const RequestForwarder& forwarder_;
  Sendings sendings_;
  std::size_t confirming_ = 0;     // with the log
  std::vector<Read> unconfirmed_;  // to be tried again
  SteadyTime next_try_;
};

}  // namespace fabric::registry
