// Choosing the flow that a receiver's activation plays.
#pragma once

#include "web/nmos_node/service.h"

namespace fabric::nmos_node {

struct Choice {
  FlowId flow = kNoFlow;
  std::optional<edge::Binding> binding;  // of a foreign stream
  bool running = false;                  // the spare has that stream already, and will keep it
  bool stored = false;                   // its input names that stream already, though it may not be running
};

// Names the flow in `connection`. A foreign stream needs a spare input of this node, and one of the source
// `beside` is best, since the streams of one source are kept in step. Throws BadRequest.
Choice choose_flow(Service& service, const End& receiver, pb::Connection& connection,
                   std::optional<SourceId> beside);

}  // namespace fabric::nmos_node
