#include "registry/core/cue_sweeper.h"

#include <fmt/format.h>

#include "registry/planning/rights.h"

namespace fabric::registry {

void CueSweeper::poll(const Context& context, bool leads, RequestTracker& tracker) {
  if (!leads) swept_ = 0;
  const std::uint64_t version = context.state.users()->version();
  if (!leads || swept_ == version || context.steady() < not_before_ || !context.knows_time()) return;
  swept_ = version;
  std::vector<SalvoRequest> cancels;
  const History::Records& records = context.state.history().records();
  for (std::size_t at = records.first(); at < records.end(); ++at) {
    const Record& cue = *records[at];
    if (cue.aside && cue.result.time > context.time() && has_lost_its_right(context, cue))
      cancels.push_back(
          {.id = cue.result.id, .who = fmt::format("a change to the rights of {}", user_of(cue.result.who))});
  }
  const auto retry_unless_decided = [this, &context](const std::shared_ptr<const SalvoResult>& result) {
    if (result->outcome != Outcome::unknown && result->refusal != Refusal::unavailable) return;
    swept_ = 0;
    not_before_ = context.steady() + timing::kReportPeriod;
  };
  for (SalvoRequest& cancel : cancels) tracker.cancel(std::move(cancel), retry_unless_decided);
}

}  // namespace fabric::registry
