#include "registry/evidence/gleanings.h"

#include "control/codec.h"
#include "registry/evidence/timing.h"

namespace fabric::registry {

void Gleanings::hear(SteadyTime now, ProcessId from, const pb::Report& report, std::uint32_t own_edition) {
  Of& of = all_[from];
  of.heard = now;
  of.log_end = {report.log_end().epoch(), report.log_end().term(), report.log_end().index()};
  of.ahead_since =
      report.edition() > own_edition ? std::optional(of.ahead_since.value_or(now)) : std::nullopt;
  if (of.era != decode(report.era()) || of.revision != report.revision()) of.revision_since = now;
  of.era = decode(report.era());
  of.revision = report.revision();
  of.asked_epoch = report.asked_epoch();
  if (of.holdings && now - of.fetched > timing::kHoldingsKept) of.holdings.reset();
}

// The ids of another plant mean nothing here.
void Gleanings::hear(SteadyTime now, ProcessId from, const pb::Holdings& holdings, bool same_plant) {
  Of& of = all_[from];
  of.fetched = now;
  of.holdings = holdings;
  of.holdings->clear_edition();
  if (!same_plant) of.holdings->clear_timelines();
}

void Gleanings::take_edition() {
  for (auto& [process, of] : all_) {
    of.ahead_since.reset();
    of.holdings.reset();
  }
}

std::set<std::uint64_t> Gleanings::lineages(SteadyTime now) const {
  std::set<std::uint64_t> followed;
  for (const auto& [process, of] : all_) {
    if (of.has_routes() && now - of.heard <= timing::kEvidenceAge) followed.insert(of.era.lineage);
  }
  return followed;
}

bool Gleanings::Of::is_current() const {
  return holdings && decode(holdings->era()) == era && holdings->revision() == revision;
}

}  // namespace fabric::registry
