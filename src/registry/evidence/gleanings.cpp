#include "registry/evidence/gleanings.h"

#include "control/codec.h"

namespace fabric::registry {

void Gleanings::hear(SteadyTime now, ProcessId from, const pb::Report& report, std::uint32_t own_edition) {
  Of& of = all_[from];
  of.heard = now;
  of.log_end = {report.log_end().epoch(), report.log_end().term(), report.log_end().index()};
  of.has_routes = report.era().lineage() != 0;
  of.ahead_since =
      report.edition() > own_edition ? std::optional(of.ahead_since.value_or(now)) : std::nullopt;
  of.routes = {decode(report.era()), report.revision()};
  of.reported = {decode(report.era()), report.settings_revision()};
  if (report.settings_revision() != 0) return;
  of.fetched = of.reported;
  of.settings.clear();
}

void Gleanings::hear(ProcessId from, const pb::Holdings& holdings) {
  Of& of = all_[from];
  of.fetched = {decode(holdings.era()), holdings.settings_revision()};
  of.settings.clear();
  for (const pb::Setting& setting : holdings.settings())
    of.settings[setting.key()] = std::make_shared<const pb::Setting>(setting);
  if (!holdings.has_revision()) return;
  of.takes_as_of = {of.fetched.first, holdings.revision()};
  of.takes.clear();
  for (const pb::Holdings::Takes& held : holdings.takes()) {
    for (const SalvoKey key : held.keys()) of.takes.emplace(held.destination(), key);
  }
}

void Gleanings::take_edition() {
  for (auto& [process, of] : all_) of.ahead_since.reset();
}

const SettingsByKey* Gleanings::settings_of(ProcessId node) const {
  const auto found = all_.find(node);
  return found != all_.end() && found->second.has_settings() ? &found->second.settings : nullptr;
}

const Gleanings::Takes* Gleanings::takes_of(ProcessId node) const {
  const auto found = all_.find(node);
  return found != all_.end() && found->second.has_takes() ? &found->second.takes : nullptr;
}

}  // namespace fabric::registry
