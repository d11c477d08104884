// Recorded stalls.
#include <cassert>

#include "host/faults/json_fields.h"
#include "lab/sim/host_trace.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  try {
    for (const auto& trace : lab::read_host_traces(parse_json({reinterpret_cast<const char*>(data), size}))) {
      const lab::HostReplay host{{0}, trace, TrueTime{}, TrueTime{1h}};
      const TrueTime now{1s};
      const auto stop = host.first_after(trace->in, now);
      assert(!stop || (stop->from > now && host.release(trace->in, stop->from) == stop->until));
    }
  } catch (const std::invalid_argument&) {
  }
  return 0;
}
