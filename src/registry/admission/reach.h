// Which sources each destination could play, with every link up. A tight monitor that cannot show far sources
// is normal, but people need to know.
#pragma once

#include <string>
#include <vector>

#include "plant/paths.h"

namespace fabric {

// Destinations on one node that are alike in formats, link offset and planes.
struct ShortReach {
  std::vector<DestinationId> destinations;
  std::size_t fitting = 0;          // sources whose formats they take
  std::vector<SourceId> beyond;     // of those, the ones that come too late, or have no path; in order
  std::vector<SourceId> one_plane;  // and the ones that only one of their planes brings in time
};

// Leaves out destinations that every plane of theirs brings every fitting source in time.
std::vector<ShortReach> find_short_reaches(const Plant& plant);

std::string why_beyond(const Plant& plant, const Paths& paths, DestinationId destination, SourceId source);

// One line for each set of destinations that have the same link offset and can play the same, but not all,
// sources.
std::vector<std::string> describe_reaches(const Plant& plant, const std::vector<ShortReach>& reaches);

// One line for each two sites between which an edition would newly leave sources out of reach.
std::vector<std::string> warn_of_reach(const Plant& running, const Plant& next);

}  // namespace fabric
