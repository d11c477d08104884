#include "base/wire/by_kernel.h"

#include <limits>
#include <vector>

#include "base/wire/forwarding_table.h"

namespace fabric::wire {

static_assert(TrunkKind{kTableLiveKind} == TrunkKind::live && kTableBigBit == kBigBit &&
              kTableStreamShift == kStreamShift && kTableLabelBytes == kRunLabelBytes &&
              kTableTagBytes == kTagBytes && kTableStampBytes == sizeof(RunStamp));

// It reads the runs as the machine will, so none that the machine takes can be missed.
void mark_by_kernel(MutableBytes batch, std::size_t segment, bool copy) {
  thread_local std::vector<Run> runs;
  for_each_datagram({batch, segment}, [&](TrunkKind kind, Bytes body) {
    if (kind == TrunkKind::control) return;
    if (copy && kind == TrunkKind::live)
      batch[body.data() - batch.data() - kKindBytes] = static_cast<std::uint8_t>(TrunkKind::copy);
    runs.resize(std::max(runs.size(), most_runs(body.size())));
    Run* end = runs.data();
    read_runs(body, std::numeric_limits<std::size_t>::max(), end);
    for (const Run& run : std::span(runs.data(), end))
      batch[run.data - batch.data() - sizeof(RunStamp) + kFlawsAt] |= kWithheld;
  });
}

}  // namespace fabric::wire
