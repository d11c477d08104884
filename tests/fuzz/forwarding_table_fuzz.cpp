// Whatever the kernel takes for one stream's batch, the router would have read in the same way.
#include <cstdlib>
#include <vector>

#include "base/wire/by_kernel.h"
#include "base/wire/forwarding_table.h"

// The input is a byte for the size of the datagrams, and then the batch.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  if (size < 2 || size > kMaxBatchBytes || data[0] == 0) return 0;
  std::vector<std::uint8_t> batch(data + 1, data + size);
  wire::TableWalk walk{batch.data(), 0, static_cast<__u32>(batch.size()), data[0]};
  const bool big = wire::table_begin(&walk) != 0;
  wire::TableRow row{.route = (walk.stream + 1ULL) << wire::kRouteStreamShift, .ports = 1};
  __u64 route = row.route;
  const bool forwarded = big && wire::table_pass(&row, &route, &walk, 1) != 0;
  wire::mark_by_kernel(batch, data[0], false);
  if (!forwarded || batch.size() > 2U * data[0]) return 0;  // it may leap over any between

  std::vector<wire::Run> runs(wire::most_runs(batch.size()));
  wire::Run* end = runs.data();
  wire::for_each_datagram({batch, data[0]}, [&](wire::TrunkKind kind, Bytes body) {
    if (kind != wire::TrunkKind::live || !wire::read_runs(body, walk.stream + 1, end)) std::abort();
  });
  for (const wire::Run& run : std::span(runs.data(), end)) {
    if (run.stream != walk.stream || !run.big || !wire::is_withheld(run.stamp)) std::abort();
    row.packets -= run.count;
  }
  if (row.packets != 0 || static_cast<std::uint32_t>(row.next) != end[-1].end()) std::abort();
  return 0;
}
