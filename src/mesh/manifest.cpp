#include "mesh/manifest.h"

#include "base/io/ids.h"
#include "plant/seeded.h"

namespace fabric {
namespace {

// A settled link's hellos are 200 ms apart. On a line that is longer still, a change is only told twice.
constexpr Nanos kRetellAfter = 500ms;
constexpr std::size_t kItemBytes = 14;  // at most

std::uint64_t digest_of_item(std::size_t place, const ManifestItem& item) {
  return mix(mix(item.key, place), item.id * 2 + (item.out ? 1 : 0));
}

}  // namespace

void Manifest::set(std::size_t place, ManifestItem item) {
  if (place == items_.size()) {
    items_.push_back(item);
  } else if (items_[place] != item) {
    digest_ ^= digest_of_item(place, std::exchange(items_[place], item));
  } else {
    return;
  }
  digest_ ^= digest_of_item(place, item);
  untold_.insert(place);
}

void Manifest::retell() {
  for (std::uint32_t place = 0; place < items_.size(); ++place) untold_.insert(untold_.end(), place);
  differs_since_.reset();
}

void Manifest::hear_held(LocalTime now, std::uint64_t digest) {
  if (digest == digest_) return differs_since_.reset();
  differs_since_ = differs_since_.value_or(now);
  if (untold_.empty() && abs(now - *differs_since_) >= kRetellAfter) retell();
}

bool Manifest::tell(wire::ManifestPart& part, std::size_t bytes) {
  if (untold_.empty()) return false;
  for (std::size_t room = bytes / kItemBytes; room > 0 && !untold_.empty(); --room) {
    const std::uint32_t place = untold_.extract(untold_.begin()).value();
    part.add_places(place);
    part.add_keys(items_[place].key);
    part.add_ids(items_[place].id * 2 + (items_[place].out ? 1 : 0));
  }
  return true;
}

bool ManifestCopy::hear(std::size_t size, const wire::ManifestPart& part) {
  if (size > 2 * kMaxFlows || part.keys_size() != part.places_size() || part.ids_size() != part.places_size())
    return false;
  items_.resize(std::max(items_.size(), size));
  bool changed = false;
  for (int at = 0; at < part.places_size(); ++at) {
    const std::size_t place = part.places(at);
    const ManifestItem item{part.keys(at), part.ids(at) / 2, part.ids(at) % 2 != 0};
    if (place >= items_.size() || items_[place] == item) continue;
    const std::optional<ManifestItem> old = std::exchange(items_[place], item);
    digest_ ^= digest_of_item(place, item) ^ (old ? digest_of_item(place, *old) : 0);
    held_ += old ? 0 : 1;
    changed = true;
  }
  const bool was_whole = std::exchange(whole_, whole_ || held_ == items_.size());
  return changed || whole_ != was_whole;
}

}  // namespace fabric
