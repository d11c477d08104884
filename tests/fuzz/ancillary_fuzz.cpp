// The input is tried as an RFC 8331 payload, a CDP, an SCTE 104 message and an SCTE 35 section.
#include <cassert>

#include "gateway/ancillary.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric::gateway;
  const fabric::Bytes input(data, size);
  CaptionQueue queue;
  queue.add(read_ancillary(input).captions);
  queue.add(read_cdp(input));
  PictureData sent{queue.take({1}, {25, 1})};
  try {
    if (SpliceBytes message = to_scte104(input, 0, 1).message; !message.empty())
      sent.splices.push_back(message);
  } catch (const std::runtime_error&) {
    sent.splices.clear();
  }
  const PictureData got = read_ancillary(write_ancillary(sent, {1}, {25, 1}));
  assert(got.captions == sent.captions && got.splices == sent.splices);
  for (const SpliceBytes& message : got.splices) assert(to_scte35(message, 0).size() == 1);
  try {
    for (const Scte35& each : to_scte35(input, 0)) SpliceInserter().packets_of(each.section);
  } catch (const std::runtime_error&) {
    return 0;  // refused
  }
  return 0;
}
