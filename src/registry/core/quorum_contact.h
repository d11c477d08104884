// Whether a replica is in touch with a quorum, and so may take requests and pass them on.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

class QuorumContact {
 public:
  explicit QuorumContact(const Context& context) : context_(context) {}

  void on_stall(Nanos length);
  void set_closed(bool closed) { closed_ = closed; }  // while this replica is being removed

  bool is_closed() const { return closed_; }
  bool lacks_quorum() const;
  bool is_cut_off() const;
  std::optional<log::Replica> known_leader() const;

 private:
  const Context& context_;
  SteadyTime waking_until_;
  int catching_up_ = 0;  // reads of the log that began when it woke
  bool closed_ = false;
};

}  // namespace fabric::registry
