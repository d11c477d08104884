// On the leader: records when one of the plant's own senders has been activated through IS-05, or a spare's
// picture has another stream. A scheduled activation takes effect with no entry, and a change needs one to
// have the same stamp on every replica.
#pragma once

#include "web/nmos_registry/outbox.h"

namespace fabric::nmos {

class SenderWatch {
 public:
  SenderWatch(registry::Context& context, const Ledger& ledger, Outbox& outbox)
      : context_(context), ledger_(ledger), outbox_(outbox) {}

  void look_again() { next_look_ = {}; }
  void poll();

 private:
  void look_when_due(const pb::Setting& setting);
  void consider(FlowId flow, const SettingsByKey& settings);

  registry::Context& context_;
  const Ledger& ledger_;
  Outbox& outbox_;
  PlantTime next_look_;
};

}  // namespace fabric::nmos
