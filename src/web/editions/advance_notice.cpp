#include "web/editions/advance_notice.h"

#include <spdlog/spdlog.h>

#include "control/digest.h"
#include "registry/planning/context.h"
#include "web/editions/timing.h"

namespace fabric::editions {
namespace {

constexpr std::size_t kQuickToBuild = 1000;  // sources and destinations, in less time than a notice takes

}  // namespace

void AdvanceNotice::give(LocalTime now, const Plant& next, Then then) {
  if (next.sources.size() + next.destinations.size() <= kQuickToBuild) return then(now);
  registry::Context& context = registry_.wake(now);
  if (const std::uint64_t given = digest(next.edition.record); std::exchange(given_, given) != given) {
    stop_waiting(now);
    pb::Control message;
    message.set_coming_edition(next.edition.record);
    for (const ProcessId replica : context.plant.replicas) {
      if (replica == context.self) continue;
      context.channel.send(replica, message);
      if (context.evidence.age(replica) <= timing::kEvidenceAge) awaited_.insert(replica);
    }
    registry_.after(now, timing::kTimeToBuild, [this, given](LocalTime later) {
      if (given_ == given) stop_waiting(later);
    });
    forget_later(now, next.edition.record);
  }
  awaited_.empty() ? then(now) : waiting_.push_back(std::move(then));
}

void AdvanceNotice::on_message(LocalTime now, ProcessId from, const pb::Control& message) {
  if (message.has_coming_edition()) return build(now, from, message.coming_edition());
  if (message.edition_built() == given_ && awaited_.erase(from) != 0 && awaited_.empty()) stop_waiting(now);
}

void AdvanceNotice::build(LocalTime now, ProcessId from, const std::string& record) {
  forget_later(now, record);
  io_.aside(
      [this, record, seed = registry_.wake(now).plant.edition.seed] {
        try {
          drafts_.of_record(record, seed);
        } catch (const PlantError& error) {
          spdlog::warn("could not take up the change that is being proposed: {}", error.what());
        }
      },
      [this, from, built = digest(record)](LocalTime later) {
        pb::Control answer;
        answer.set_edition_built(built);
        registry_.wake(later).channel.send(from, answer);
      });
}

void AdvanceNotice::stop_waiting(LocalTime now) {
  awaited_.clear();
  for (const Then& then : std::exchange(waiting_, {})) then(now);
}

void AdvanceNotice::forget_later(LocalTime now, const std::string& record) {
  registry_.after(now, timing::kDraftLife,
                  [this, record](LocalTime) { io_.aside([this, record] { drafts_.forget(record); }, {}); });
}

}  // namespace fabric::editions
