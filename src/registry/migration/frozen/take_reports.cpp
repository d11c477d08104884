#include "registry/migration/frozen/take_reports.h"

#include "registry/migration/frozen/codec.h"

namespace fabric::frozen {

bool ReportedTake::aired_on(std::size_t level) const {
  return has_aired(state) && (report == nullptr || report->to().empty() ||
                              decode_flow(report->to(static_cast<int>(level))) != kKeepFlow);
}

}  // namespace fabric::frozen
