// The input is an RFC 8331 payload. Whatever captions it has must survive being dealt out and packed again.
#include <cassert>

#include "gateway/captions.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  gateway::CaptionQueue queue;
  queue.add(gateway::read_captions({data, size}));
  queue.add({data, size});
  const gateway::Triplets dealt = queue.take(FrameNumber{1}, {25, 1});
  assert(gateway::read_captions(gateway::write_captions(dealt, FrameNumber{1}, {25, 1})) == dealt);
  return 0;
}
