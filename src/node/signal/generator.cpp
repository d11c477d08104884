#include "node/signal/generator.h"

#include "node/signal/bars.h"
#include "node/signal/test_signal.h"

namespace fabric {

std::unique_ptr<Input> make_generator(const Plant& plant, FlowId flow, Signal signal) {
  if (signal != Signal::test) return std::make_unique<Bars>(plant, flow);
  return std::make_unique<TestSignal>(plant, flow);
}

}  // namespace fabric
