// A link that a change adds starts down, and flows move to it when it comes up. A route that is admitted
// meanwhile must be in time on that path too.
#pragma once

#include <string>

#include "plant/paths.h"

namespace fabric {

// Whether an edition adds or removes a link that flows may move to or from.
bool moves_flows(const Plant& before, const Plant& after);

class AddedLinks {
 public:
  AddedLinks(const Plant& plant, const Paths& paths) : plant_(plant), paths_(paths) {}

  // Why the route would be late once they are all up, or nothing.
  std::string check(DestinationId destination, const Route& route);

 private:
  void refresh();

  const Plant& plant_;
  const Paths& paths_;
  std::optional<std::uint64_t> version_;  // of `paths_`
  std::optional<Paths> once_up_;          // none while they all are
};

}  // namespace fabric
