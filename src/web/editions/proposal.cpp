#include "web/editions/proposal.h"

#include <fmt/format.h>

#include "clock/assumptions.h"
#include "control/catalog.h"
#include "plant/change.h"
#include "plant/link_offsets.h"
#include "registry/admission/reach.h"
#include "registry/diagnosis/change.h"
#include "registry/diagnosis/doubts.h"
#include "registry/planning/context.h"
#include "registry/state/removals.h"
#include "web/editions/senders.h"

namespace fabric::editions {
namespace {

constexpr std::size_t kMaxCatalogBytes = 60 << 20;  // it goes to the leader in one message

// The entry refuses a cue within kContact of itself. This leaves it time to be made.
constexpr Nanos kTooNearToReplace = timing::kContact + 500ms;

std::vector<std::string> restart_causes(const Plant& running, const Plant& next) {
  std::vector<std::string> causes = needs_restart(running, next);
  const clock::Assumptions assumed(running);
  const clock::Assumptions needed(next);
  if (needed.drift > assumed.drift || needed.wander > assumed.wander)
    causes.emplace_back("an added clock drifts or wanders more than the running clocks allow for");
  for (std::string& cause : causes) cause += ", which needs a restart of the whole plant";
  return causes;
}

// The registry cannot stop them, and will never hear what became of them.
void warn_of_unheard_cues(const Plant& running, const Plant& next, const StatusSnapshot& status,
                          std::vector<std::string>& warnings) {
  for (const ProcessId node : present(running.processes)) {
    if (status.age(node) <= timing::kContact) continue;
    std::vector<DestinationId> cued = running.processes[node].destinations;
    std::erase_if(cued, [&](DestinationId id) {
      if (!next.destinations[id].removed) return true;
      const Timeline& timeline = *status.contents().timelines[id];
      return timeline.withdrawn.empty() && std::ranges::all_of(timeline.takes, &Take::immediate);
    });
    if (cued.empty()) continue;
    warnings.push_back(fmt::format(R"("{}" is not heard, so it may still air the scheduled takes of "{}"{})",
                                   running.processes[node].name, running.destinations[cued.front()].name,
                                   cued.size() > 1 ? fmt::format(" and {} more", cued.size() - 1) : ""));
  }
}

}  // namespace

std::int64_t room_on_links(registry::Context& context) {
  if (!context.in_service()) return 0;
  context.reservations.finish(context.time());
  return context.reservations.admission().sure_room();
}

Situation situation(Registry& registry, registry::Context& context,
                    std::shared_ptr<const StatusSnapshot> status) {
  Situation now{.status = std::move(status),
                .links_up = registry.annals().values_at(registry::Topic::link, PlantTime::max()),
                .catalog = context.state.shared_catalog(),
                .room = room_on_links(context)};
  for (ProcessId id = 0; id < now.status->plant().processes.size(); ++id)
    now.settings.push_back(registry.settings(id));
  return now;
}

Proposal propose(const Situation& now, const Plant& next, bool force, const Hooks& hooks) {
  const Plant& running = now.status->plant();
  Proposal proposal{.edition = running.edition.number(), .running_catalog = catalog_digest(running)};
  proposal.made = next.edition.made;
  for (const DestinationId id : retimed(running, next)) proposal.retimed.push_back(next.destinations[id]);
  const std::uint64_t file = running.edition.digests.back();
  const bool same_file = next.edition.digests.back() == file || next.edition.verbatim_digest == file;
  if (same_file && proposal.retimed.empty()) return proposal;

  ++proposal.edition;
  proposal.differences = differences(running, next);
  proposal.objections = restart_causes(running, next);
  if (!proposal.objections.empty()) return proposal;
  const auto object = [&](const std::string& cause) {
    if (!cause.empty()) proposal.objections.push_back(cause);
  };

  if (!same_file) std::ranges::for_each(next.edition.objections, object);
  std::string change = make_catalog_change(running, next).SerializeAsString();
  const std::optional<registry::Catalog::Next> after = now.catalog->next(change);
  if (!after || now.catalog->digest() != proposal.running_catalog) {
    object("the plant was changed by someone else at the same moment; ask again");
    return proposal;
  }
  const registry::Timelines& timelines = now.status->contents().timelines;
  const PlantTime time = now.status->time();
  registry::InUse use = registry::removals_in_use(*now.catalog, *after, timelines, force);
  if (use.cause.empty()) use = diagnosis::strays_removed(*now.status, next, force);
  if (use.cause.empty())
    use =
        registry::replaced_in_doubt(*now.catalog, after->catalog, timelines, time, time + kTooNearToReplace);
  if (use.cause.empty())
    use = registry::cue_would_split(*now.catalog, after->catalog, now.status->contents().records, time);
  const diagnosis::Harm harm = diagnosis::judge_change(running, next, *now.status, now.links_up, now.room);
  object(use.cause);
  object(diagnosis::change_touches_unadopted(*now.status, next, force));
  object(awaited_by_third_party(running, next, now.status->third_parties()));
  const auto settings_of = [&](ProcessId node) -> const SettingsByKey& { return now.settings[node]; };
  if (!force) object(removed_sender_on_air(running, next, settings_of, now.status->time()));
  object(harm.objection);
  if (hooks.vet) object(hooks.vet(running, next));
  if (change.size() > kMaxCatalogBytes)
    object("the plant file and its names are too large for the registry to store");
  proposal.warnings = warn_of_reach(running, next);
  warn_of_unheard_cues(running, next, *now.status, proposal.warnings);
  proposal.unprotected = harm.unprotected;
  proposal.settling = use.settling && proposal.objections.size() == 1;
  if (proposal.objections.empty()) proposal.catalog = std::move(change);
  return proposal;
}

}  // namespace fabric::editions
