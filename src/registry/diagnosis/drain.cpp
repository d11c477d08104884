#include "registry/diagnosis/drain.h"

#include "registry/diagnosis/remainder.h"

namespace fabric::diagnosis {

Harm judge_drain(const Plant& plant, const StatusSnapshot& status, std::span<const std::int64_t> links_up,
                 ProcessId process) {
  std::vector<bool> off = out_of_service(plant, status);
  off[process] = true;
  const auto after = std::make_shared<Remainder>(plant, off, links_up, apart(status));
  if (!after->has_quorum()) return {"the registry would lose its quorum"};
  off = drained(plant, status);
  off[process] = true;
  const auto mended = std::make_shared<Remainder>(plant, off);
  return judge_routes(plant, status, links_up, *after, std::bind_front(&Remainder::admit, after),
                      std::bind_front(&Remainder::admit, mended));
}

}  // namespace fabric::diagnosis
