// Choosing the flow that a receiver's activation plays.
#pragma once

#include "web/nmos_node/service.h"

namespace fabric::nmos_node {

struct Choice {
  FlowId flow = kNoFlow;
  std::optional<edge::Binding> binding;  // of a foreign stream
  pb::Connection input;                  // the spare's, by which every route to it knows that stream
  bool running = false;                  // the spare has that stream already, and will keep it
  bool stored = false;                   // its input names that stream already, though it may not be running
  bool reused = false;  // the spare had another stream, of which frames may still be on their way
};

// Names the flow in `connection`. A foreign stream needs a spare input of this node, and one of the source
// of `beside`, the spare that an earlier level of its destination is to play, is best. One that `user` may
// not take comes last, since the registry will refuse it. Throws BadRequest.
Choice choose_flow(Service& service, const End& receiver, pb::Connection& connection, FlowId beside,
                   const pb::User* user);

}  // namespace fabric::nmos_node
