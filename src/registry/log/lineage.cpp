#include "registry/log/lineage.h"

#include "registry/log/parts.h"

namespace fabric::log {
namespace {

Lineage find_lineage(const LineageReader& reader, const LocalLog& local, Index commit) {
  const Snapshot& snapshot = *local.snapshot();
  if (const std::uint64_t id = reader.in_snapshot(state_in(snapshot))) return {id, true};
  Lineage found;
  Parts parts;
  for (Index index = snapshot.index + 1; index <= local.last() && !found.firm; ++index) {
    const auto data = parts.add(*local.at(index).data);
    if (!data) continue;
    const std::uint64_t id = reader.in_entry(*data);
    if (found.id == 0) found.id = id;
    found.firm = found.id != 0 && (id == 0 || index <= commit);
  }
  return found;
}

}  // namespace

Lineage LineageWatch::of(const LocalLog& local, Index commit) {
  const std::tuple extent{local.last(), local.last_term(), commit};
  if (!reader_ || (snapshot_.lock() == local.snapshot() && (known_.firm || extent == extent_))) return known_;
  snapshot_ = local.snapshot();
  extent_ = extent;
  return known_ = find_lineage(*reader_, local, commit);
}

}  // namespace fabric::log
