#include "web/regions/directory.h"

#include "plant/text.h"
#include "plant/units.h"

namespace fabric::regions {
namespace {

constexpr std::size_t kMostNamesHeld = 50'000;  // about 7 MB, and the destinations of five Larkspurs

}  // namespace

Directory::Directory(const Plant& plant) : plant_(plant) {
  for (RegionNumber region = 0; region < plant.region->all.size(); ++region) {
    for (const std::string& text : plant.region->all[region].destinations)
      patterns_.push_back({region, &text, fold_name(text.substr(0, text.find('{')))});
  }
}

std::optional<RegionNumber> Directory::region_of(const std::string& destination) {
  if (plant_.destination_ids.contains(destination)) return plant_.region->number;
  const std::string folded = fold_name(destination);
  std::optional<RegionNumber> alike;
  const std::lock_guard lock(mutex_);
  for (Pattern& pattern : patterns_) {
    if (!folded.starts_with(pattern.folded_start)) continue;
    if (pattern.names.empty()) expand(pattern);
    if (pattern.names.contains(destination)) return pattern.region;
    if (!pattern.folded.contains(folded)) continue;
    // Like two of one region's names that differ only in case, it then stands for neither.
    if (alike && alike != pattern.region) return std::nullopt;
    alike = pattern.region;
  }
  return alike;
}

void Directory::expand(Pattern& pattern) {
  if (held_ > kMostNamesHeld) {
    for (Pattern& each : patterns_) each = {each.region, each.text, each.folded_start};
    held_ = 0;
  }
  try {
    for (std::string& name : expand_braces(*pattern.text)) {
      pattern.folded.insert(fold_name(name));
      pattern.names.insert(std::move(name));
    }
  } catch (const std::invalid_argument&) {
    return;  // its own region cannot start, and says why
  }
  held_ += pattern.names.size();
}

}  // namespace fabric::regions
