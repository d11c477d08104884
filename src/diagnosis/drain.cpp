#include "diagnosis/drain.h"

#include "diagnosis/remainder.h"

namespace fabric::diagnosis {

Harm judge_drain(const Plant& plant, const StatusSnapshot& status, std::span<const std::int64_t> links_up,
                 ProcessId process) {
  std::vector<bool> off = out_of_service(plant, status);
  Remainder before(plant, off, links_up);
  off[process] = true;
  Remainder after(plant, off, links_up);
  if (!after.has_quorum()) return {"the registry would lose its quorum"};
  return judge_routes(plant, status, before, after, std::bind_front(&Remainder::admit, &after));
}

}  // namespace fabric::diagnosis
