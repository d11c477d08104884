#include "web/console/row_versions.h"

#include <boost/container_hash/hash.hpp>
#include <numeric>

namespace fabric::console {
namespace {

// A page that lacks more gets the whole state, which is written once for all such pages.
constexpr std::size_t kChangesKept = 16'000;

// Of all that a page is told in the row.
std::size_t digest_of(const DestinationStatus& row) {
  return boost::hash_value(std::tuple(row.status, row.alignment, row.protection, row.within_us,
                                      row.lost_frames, row.reason, row.alarm, row.wanted, row.active,
                                      row.lost_twin));
}

}  // namespace

void RowVersions::note(const Plant& plant, const StatusSnapshot& status) {
  ++latest_;
  digests_.resize(plant.destinations.size());
  constexpr DestinationId kFetchAhead = 16;
  for (DestinationId id = 0; id < digests_.size(); ++id) {
    if (id + kFetchAhead < digests_.size()) status.prefetch_for(id + kFetchAhead);
    const DestinationStatus row = status.destination(id);
    if (const std::size_t digest = digest_of(row); std::exchange(digests_[id], digest) != digest)
      changes_.emplace_back(latest_, id);
    if (changes_.size() <= kChangesKept) continue;
    forgotten_ = changes_.front().first;
    changes_.pop_front();
  }
  sources_.resize(plant.sources.size());
  for (SourceId id = 0; id < sources_.size(); ++id) {
    if (const Presence now = status.source(id); std::exchange(sources_[id], now) != now)
      sources_version_ = latest_;
  }
}

std::vector<DestinationId> RowVersions::destinations_changed(Version since) const {
  std::vector<DestinationId> ids(since == 0 ? digests_.size() : 0);
  std::iota(ids.begin(), ids.end(), 0);
  if (since == 0) return ids;
  for (auto change = changes_.rbegin(); change != changes_.rend() && change->first > since; ++change)
    ids.push_back(change->second);
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return ids;
}

}  // namespace fabric::console
