#include "replant/rejudge.h"

#include "diagnosis/change.h"
#include "plant/record.h"
#include "registry/context.h"

namespace fabric::replant {
namespace {

using Done = std::function<void(std::optional<Intent>)>;

void judge(Intent& change, const StatusSnapshot& status, std::span<const std::int64_t> links_up) {
  change.judged_at = status.revision();
  try {
    pb::Catalog catalog;
    catalog.ParseFromString(change.routes);
    const Plant& running = status.plant();
    const auto next = read_record(catalog.edition(), running.edition.seed);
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
