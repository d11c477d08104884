#include "web/editions/rejudge.h"

#include "plant/change.h"
#include "registry/diagnosis/change.h"
#include "registry/planning/context.h"

namespace fabric::editions {
namespace {

using registry::Verdict;
using Done = std::function<void(std::optional<Verdict>)>;

// On a large plant, judging them costs far more than building the edition.
bool may_harm_routes(const Plant& running, const Plant& next) {
  const auto is_routed = [](const Destination& added) {
    return std::ranges::any_of(added.first_route, is_flow);
  };
  return !delta(running.links, next.links).empty() ||
         std::any_of(std::next(next.destinations.begin(), std::ssize(running.destinations)),
                     next.destinations.end(), is_routed);
}

Verdict judge(const Intent& change, const std::shared_ptr<const StatusSnapshot>& status,
              std::span<const std::int64_t> links_up) try {
  const Plant& running = status->plant();
  diagnosis::Harm harm;
  std::shared_ptr<const Plant> next;
  if (const auto* edition = std::get_if<ask::NewEdition>(&change)) {
    pb::Catalog catalog;
    catalog.ParseFromString(edition->catalog);
    next = read_record(catalog.edition(), running.edition.seed);
    if (may_harm_routes(running, *next)) harm = diagnosis::judge_change(running, *next, *status, links_up);
  } else if (const auto process = running.process_ids.find(std::get<ask::Drain>(change).process);
             process != running.process_ids.end()) {
    harm = diagnosis::judge_drain(running, *status, links_up, process->second);
  }
  if (!harm.objection.empty() || !harm.judge_later) return {status->revision(), harm.objection};
  return {status->revision(), "",
          [status, next, later = std::move(harm.judge_later)](DestinationId id, const Timeline& timeline) {
            return later(id, timeline);
          }};
} catch (const PlantError& error) {
  return {status->revision(), error.what()};
}

void rejudge(Registry& registry, Io& io, LocalTime now, const Intent& change, const Done& done) {
  registry.read_status(now, [&registry, &io, change, done](auto status) {
    if (!status->confirmed()) return io.post([done](LocalTime) { done(std::nullopt); });
    const auto verdict = std::make_shared<Verdict>();
    io.aside([change, status, verdict,
              links_up = registry.annals().values_at(
                  registry::Topic::link, PlantTime::max())] { *verdict = judge(change, status, links_up); },
             [&registry, verdict, done](LocalTime later) {
               registry.wake(later);
               done(std::move(*verdict));
             });
  });
}

}  // namespace

void rejudge_changes(Registry& registry, Io& io, LocalTime now) {
  // The leader asks from inside the log's calls.
  registry.wake(now).rejudge = [&registry, &io](const Intent& change, const Done& done) {
    io.post([&registry, &io, change, done](LocalTime later) { rejudge(registry, io, later, change, done); });
  };
}

}  // namespace fabric::editions
