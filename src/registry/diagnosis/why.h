// Why an output is as it is, or was as it was, in plain words. For any thread: it reads only frozen copies.
#pragma once

#include "registry/evidence/chronicle.h"
#include "registry/evidence/status.h"

namespace fabric::diagnosis {

struct Finding {
  std::string level;  // such as "video, audio"; empty if it concerns the whole destination
  std::string hop;    // a link's two ends, or a process
  std::string clock;  // the process whose clock is at fault
  std::string cause;
  std::string remedy;
};

struct Happening {
  PlantTime time;
  std::string text;
};

struct Explanation {
  std::optional<Liveness> status;  // none if this replica does not know how things stood
  std::string summary;
  std::vector<Finding> findings;
  std::vector<Happening> events;  // oldest first
};

Explanation explain(const Plant& plant, const StatusSnapshot& status, const registry::Annals& annals,
                    DestinationId destination, std::optional<PlantTime> at);

}  // namespace fabric::diagnosis
