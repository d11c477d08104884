// Carries one replica's changes to the log. Few batches are under way at a time, so a storm of registrations
// puts little ahead of a salvo.
#pragma once

#include <deque>

#include "registry/planning/context.h"
#include "web/nmos_registry/ledger.h"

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

  // Has one batch under way, and repeats it until it is applied.
  struct Lane {
    std::uint64_t run = 0;
    std::uint64_t number = 0;
    std::string batch;
    std::vector<OnVerdict> sent;
    std::optional<log::Replica> sent_to;
    SteadyTime repeat_at;
    SteadyTime deadline;
  };

  void gather(Lane& lane);
  void send(Lane& lane, log::Replica leader);

  registry::Context& context_;
  std::deque<Waiting> queued_;
  std::size_t queued_bytes_ = 0;
  std::array<Lane, 4> lanes_;  // a round is mostly waiting for threads to wake, so rounds overlap well
};

void send_gossip(registry::Context& context, ProcessId to, const stored::Gossip& gossip);

}  // namespace fabric::nmos
