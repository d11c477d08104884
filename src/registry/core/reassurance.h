// Tells a client now and then that its request is queued, so that it asks no other replica.
#pragma once

#include "control/hedging.h"
#include "registry/planning/context.h"

namespace fabric::registry {

class Reassurance {
 public:
  // Only while no other replica could answer sooner. A client of one that is cut off, or whose disk is slow,
  // does well to ask another.
  void offer(const Context& context, const Patience& patience, SteadyTime came) {
    const Nanos age = context.steady() - came;
    if (!patience.on_queued || age < hedging::next_word(told_at_) || !context.log->is_prompt(context.now))
      return;
    told_at_ = age;
    patience.on_queued();
  }

 private:
  Nanos told_at_{0};  // the request's age then
};

}  // namespace fabric::registry
