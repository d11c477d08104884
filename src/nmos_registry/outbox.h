// Carries one replica's changes to the log. One batch is under way at a time, so a storm of registrations
// puts one small entry ahead of a salvo, never a queue of them.
#pragma once

#include <deque>

#include "nmos_registry/ledger.h"
#include "registry/context.h"

namespace fabric::nmos {

using OnVerdict = std::function<void(const Verdict&)>;

inline Verdict no_quorum() { return {503, "this replica has no quorum; try another"}; }

class Outbox {
 public:
  explicit Outbox(registry::Context& context) : context_(context) {}

  // `done` is called once, within a few seconds.
  void submit(stored::Change change, OnVerdict done);

  void on_applied(const stored::Batch& batch, const std::vector<Verdict>& verdicts);
  SteadyTime poll();

  // On the leader: a batch from any replica.
  void propose(const std::string& batch);

 private:
  struct Waiting {
    stored::Change change;
    OnVerdict done;
    std::size_t bytes = 0;
    SteadyTime deadline;
  };

  void gather();
  void send(log::Replica leader);

  registry::Context& context_;
  std::deque<Waiting> queued_;
  std::size_t queued_bytes_ = 0;

  std::uint64_t run_ = 0;
  std::uint64_t number_ = 0;
  std::string batch_;
  std::vector<OnVerdict> sent_;
  std::optional<log::Replica> sent_to_;
  SteadyTime repeat_at_;
  SteadyTime deadline_;
};

void send_gossip(registry::Context& context, ProcessId to, const stored::Gossip& gossip);

}  // namespace fabric::nmos
