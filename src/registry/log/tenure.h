// Who wrote a stored log, for a restart under another origin.
#pragma once

#include <set>

#include "registry/log/seats.h"

namespace fabric::log {

// The last origin that a log was written under.
struct Tenure {
  Seats seats;                  // the last
  std::set<std::string> names;  // all that it knew, such as those of voters who had left or had yet to join

  // Alike in two logs that have the same voters.
  std::string mark() const;
};

// Seats that were stored without names are given the application's.
std::optional<Tenure> last_tenure(const Stored& log, const NamesReader& reader);

}  // namespace fabric::log
