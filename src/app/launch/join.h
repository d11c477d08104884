// The one command of a host that dials in: it spends an invitation, fetches the plant, and runs its share.
#pragma once

#include <iosfwd>

#include "app/launch/up.h"

namespace fabric::launch {

struct JoinOptions {
  UpOptions up;
  std::string invitation;          // "-" reads it from standard input. With none, it resumes
  std::vector<std::string> lines;  // interfaces: the red line's, and then the blue's
};

int run_join(JoinOptions options);

// The interfaces that have a default route, the preferred first, from a table as /proc/net/route has it.
std::vector<std::string> default_interfaces(std::istream& routes);

}  // namespace fabric::launch
