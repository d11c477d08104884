#include "replant/rejudge.h"

#include "diagnosis/change.h"
#include "plant/change.h"
#include "registry/context.h"

namespace fabric::replant {
namespace {

using Done = std::function<void(std::optional<Intent>)>;

// Takes wait for the verdict, which on a large plant costs far more than building the edition.
bool may_harm_routes(const Plant& running, const Plant& next) {
  const auto is_routed = [](const Destination& added) {
    return std::ranges::any_of(added.first_route, is_flow);
  };
  return !delta(running.links, next.links).empty() ||
         std::ranges::any_of(std::span(next.destinations).subspan(running.destinations.size()), is_routed);
}

void judge(Intent& change, const StatusSnapshot& status, std::span<const std::int64_t> links_up) {
  change.judged_at = status.revision();
  try {
    pb::Catalog catalog;
    catalog.ParseFromString(change.routes);
    const Plant& running = status.plant();
    const auto next = read_record(catalog.edition(), running.edition.seed);
    if (may_harm_routes(running, *next))
      change.note = diagnosis::judge_change(running, *next, status, links_up).objection;
  } catch (const PlantError& error) {
    change.note = error.what();
  }
  if (!change.note.empty()) change.routes.clear();
}

void rejudge(Registry& registry, Io& io, LocalTime now, const Intent& asked, const Done& done) {
  registry.read_status(now, [&registry, &io, change = std::make_shared<Intent>(asked), done](auto status) {
    if (!status->confirmed()) return io.post([done](LocalTime) { done(std::nullopt); });
    io.aside(
        [change, status, links_up = registry.annals().values_at(registry::Topic::link, PlantTime::max())] {
          judge(*change, *status, links_up);
        },
        [&registry, change, done](LocalTime later) {
          registry.wake(later);
          done(std::move(*change));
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

}  // namespace fabric::replant
