#include "web/editions/rejudge.h"

#include "plant/change.h"
#include "plant/fallbacks.h"
#include "plant/link_offsets.h"
#include "registry/diagnosis/change.h"
#include "registry/diagnosis/doubts.h"
#include "registry/planning/context.h"
#include "web/editions/proposal.h"
#include "web/editions/senders.h"

namespace fabric::editions {
namespace {

using registry::Verdict;
using Done = std::function<void(std::optional<Verdict>)>;

// On a large plant, judging them costs far more than building the edition.
bool may_harm_routes(const Plant& running, const Plant& next) {
  const auto is_routed = [&](const Destination& added) {
    return std::ranges::any_of(added.first_route, is_flow) || running.destination_ids.contains(added.name);
  };
  for (DestinationId id = 0; id < next.destinations.size(); ++id) {
    if (changes_fallbacks(running, next, id)) return true;
  }
  return !delta(running.links, next.links).empty() || !retimed(running, next).empty() ||
         std::any_of(std::next(next.destinations.begin(), std::ssize(running.destinations)),
                     next.destinations.end(), is_routed);
}

using Status = std::shared_ptr<const StatusSnapshot>;

// Listing them takes long on a large NMOS registry, so not unless one may have been given a take.
std::vector<ThirdParty> third_parties_if_changed(const registry::Context& context, Revision since) {
  if (context.annex == nullptr || context.used_off_timelines <= since) return {};
  const ListThirdParties list = context.annex->freeze_destinations();
  return list ? list() : std::vector<ThirdParty>{};
}

const SettingsByKey& settings_of(const registry::Context& context, ProcessId node) {
  return context.state.settings().of(context.plant.processes[node].name).by_key;
}

// `context` is only for what the verdict is asked later, on the machine's thread.
Verdict judge_drain(const registry::Context& context, ProcessId process, const Status& status,
                    std::span<const std::int64_t> links_up) {
  const Plant& plant = status->plant();
  diagnosis::Harm harm = diagnosis::judge_drain(plant, *status, links_up, process);
  return {status->revision(), harm.objection, std::move(harm.judge_later),
          [&context, &plant, process, status, judge_third_parties = std::move(harm.judge_third_parties)] {
            std::string cause = judge_third_parties(third_parties_if_changed(context, status->revision()));
            if (!cause.empty()) return cause;
            return sender_on_air(plant, plant.processes[process].flows, settings_of(context, process),
                                 context.time());
          }};
}

Verdict judge_edition(registry::Context& context, Drafts& drafts, const ask::NewEdition& edition, bool force,
                      const Situation& now) try {
  const Status& status = now.status;
  const Plant& running = status->plant();
  pb::Catalog catalog;
  catalog.ParseFromString(edition.catalog);
  const std::shared_ptr<const Plant> next = drafts.of_record(catalog.edition(), running.edition.seed);
  if (next->edition.number() <= running.edition.number())
    return {status->revision(), "the plant has been changed meanwhile"};
  diagnosis::Harm harm{awaited_by_third_party(running, *next, status->third_parties())};
  if (harm.objection.empty()) harm.objection = diagnosis::strays_removed(*status, *next, force).cause;
  if (harm.objection.empty() && may_harm_routes(running, *next))
    harm = diagnosis::judge_change(running, *next, *status, now.links_up, now.room);
  const auto judge_later = [next, status, force, by_routes = std::move(harm.judge_later)](
                               DestinationId id, const Timeline& timeline) {
    const std::string cause = diagnosis::stray_removed(status->possible_routes(id, timeline), *next, force);
    return cause.empty() && by_routes ? by_routes(id, timeline) : cause;
  };
  return {status->revision(), harm.objection, judge_later,
          [&context, &running, next, status, force, room_needed = std::move(harm.room_needed)] {
            if (room_needed && room_needed() > 0 && room_needed() > room_on_links(context))
              return std::string("takes have filled a link while the change was judged; ask again");
            std::string cause =
                awaited_by_third_party(running, *next, third_parties_if_changed(context, status->revision()));
            if (!cause.empty() || force) return cause;
            return removed_sender_on_air(running, *next, std::bind_front(settings_of, std::cref(context)),
                                         context.time());
          }};
} catch (const PlantError& error) {
  return {now.status->revision(), error.what()};
}

Verdict judge(registry::Context& context, Drafts& drafts, const SalvoRequest& change, const Situation& now) {
  const Status& status = now.status;
  if (const auto* edition = std::get_if<ask::NewEdition>(&change.intent))
    return judge_edition(context, drafts, *edition, change.force, now);
  const auto& ids = status->plant().process_ids;
  const auto process = ids.find(std::get<ask::Drain>(change.intent).process);
  return process == ids.end() ? Verdict{status->revision()}
                              : judge_drain(context, process->second, status, now.links_up);
}

void rejudge(Registry& registry, Io& io, Drafts& drafts, LocalTime now, const SalvoRequest& change,
             const Done& done) {
  registry.read_status(
      now, [&registry, &context = registry.wake(now), &io, &drafts, change, done](auto status) {
        if (!status->confirmed()) return io.post([done](LocalTime) { done(std::nullopt); });
        const auto verdict = std::make_shared<Verdict>();
        io.aside(
            [&context, &drafts, change, verdict, seen = situation(registry, context, status)] {
              *verdict = judge(context, drafts, change, seen);
            },
            [&registry, verdict, done](LocalTime later) {
              registry.wake(later);
              done(std::move(*verdict));
            });
      });
}

}  // namespace

void rejudge_changes(Registry& registry, Io& io, Drafts& drafts, LocalTime now) {
  registry::Context& context = registry.wake(now);
  context.check_setting = std::bind_front(check_sender, std::cref(context));
  // The leader asks from inside the log's calls.
  context.rejudge = [&registry, &io, &drafts](const SalvoRequest& change, const Done& done) {
    io.post([&registry, &io, &drafts, change, done](LocalTime later) {
      rejudge(registry, io, drafts, later, change, done);
    });
  };
}

}  // namespace fabric::editions
