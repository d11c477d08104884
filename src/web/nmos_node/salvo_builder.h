// Puts activations together as one salvo.
#pragma once

#include "web/api/salvo_json.h"
#include "web/nmos_node/service.h"
#include "web/nmos_node/spares.h"

namespace fabric::nmos_node {

class SalvoBuilder {
 public:
  SalvoBuilder(Service& service, const api::Asker& who);

  // Returns the index of a receiver's route.
  std::size_t add(const End& end, pb::Connection connection, const Choice& choice);

  // How long the foreign streams that are new need to fill their buffers.
  Nanos lead() const { return lead_; }

  Order order;

 private:
  const Mirror& mirror_;
  const Plant& plant_;
  const Process& node_;
  std::map<DestinationId, std::uint32_t> routes_;
  Nanos lead_{0};
};

}  // namespace fabric::nmos_node
