#include "web/editions/auto_offsets.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "plant/link_offsets.h"
#include "registry/planning/context.h"
#include "web/editions/timing.h"

namespace fabric::editions {
namespace {

// One that falls two editions behind can no longer read what the registry sends.
bool is_any_behind(const StatusSnapshot& status) {
  const Plant& plant = status.plant();
  return std::ranges::any_of(present(plant.processes), [&](ProcessId id) {
    return plant.processes[id].role != Role::registry && status.process(id).alive &&
           status.contents().latest[id].edition < plant.edition.number();
  });
}

}  // namespace

std::optional<Nanos> OffsetGovernor::observe(SteadyTime now, Nanos offset, Nanos need, bool has_moved) {
  // Each move upsets whoever is timed to the output, so a small gain is not worth one.
  const Nanos worth_falling_to = has_moved ? offset * 3 / 4 : offset - 1ns;
  const Fit fit = need == 0ns                                   ? Fit::right
                  : std::min(need, kLongestLinkOffset) > offset ? Fit::too_short
                  : auto_offset_for(need) <= worth_falling_to   ? Fit::too_long
                                                                : Fit::right;
  if (std::exchange(fit_, fit) != fit) {
    since_ = now;
    most_needed_ = 0ns;
  }
  most_needed_ = std::max(most_needed_, need);
  const Nanos patience = fit == Fit::too_short ? timing::kRiseAfter
                         : has_moved           ? timing::kFallAfter
                                               : timing::kFirstFallAfter;
  if (fit == Fit::right || now - since_ < patience) return std::nullopt;
  fit_ = Fit::right;  // a move that is refused is not asked for again at once
  // The first figures for a new loss rest on a few packets, and may be several times too high.
  return auto_offset_for(fit == Fit::too_short ? need : most_needed_);
}

void AutoOffsets::take_edition(LocalTime now, const Plant& plant) {
  wanted_ = std::ranges::any_of(plant.destinations, &Destination::has_auto_offset);
  if (!looking_) look_later(now);
}

void AutoOffsets::look_later(LocalTime now) {
  looking_ = wanted_;
  if (wanted_)
    registry_.after(now, timing::kOffsetsLook, std::bind_front(&AutoOffsets::look, shared_from_this()));
}

void AutoOffsets::look(LocalTime now) {
  registry::Context& context = registry_.wake(now);
  if (!context.in_service() || !context.log->leading() || registry_.nodes_are_estranged()) {
    governors_.clear();
    return look_later(now);
  }
  registry_.read_status(now, [self = shared_from_this(), &context](const auto& status) {
    const auto move = std::make_shared<std::optional<Move>>();
    self->io_.aside(
        [self, move, seen = situation(self->registry_, context, status)] {
          if (seen.status->confirmed() && !is_any_behind(*seen.status)) *move = self->review(seen);
        },
        [self, move](LocalTime later) {
          self->look_later(later);
          if (const std::optional<Move>& found = *move)
            self->notice_.give(later, *found->next,
                               std::bind_front(&AutoOffsets::submit, self, found->request));
        });
  });
}

void AutoOffsets::submit(const SalvoRequest& request, LocalTime now) {
  registry_.submit(now, request, [](const auto& result) {
    if (result->outcome == Outcome::accepted) spdlog::info("{}", result->subject);
  });
}

std::optional<AutoOffsets::Move> AutoOffsets::review(const Situation& now) {
  const std::shared_ptr<const StatusSnapshot>& status = now.status;
  const Plant& plant = status->plant();
  OffsetNeeds needs(plant, status->contents().measured, status->contents().stalls);
  AskedOffsets moves;
  OffsetNeed greatest;
  for (const DestinationId id : present(plant.destinations)) {
    const Destination& destination = plant.destinations[id];
    if (!destination.has_auto_offset() || status->standing(destination.node) != registry::Standing::known)
      continue;
    const OffsetNeed need = needs.of_reach(destination);
    const auto offset = governors_[id].observe(status->contents().taken, destination.link_offset,
                                               need.link_offset, !destination.offset_changes.empty());
    if (offset) moves[id] = *offset;
    if (offset && need.link_offset > greatest.link_offset) greatest = need;
  }
  if (moves.empty()) return std::nullopt;

  const auto next = drafts_.of_file(plant, plant.edition.text, status->time(), moves);
  Proposal proposal = propose(now, *next, false, {});
  if (!proposal.objections.empty()) {
    spdlog::warn("cannot move the link offsets that are \"auto\": {}", proposal.objections.front());
    return std::nullopt;
  }
  SalvoRequest request{
      .id = fmt::format("auto-offset-{}", epoch_ns(status->time()) / 1'000'000),
      .who = "auto",
      .intent = ask::NewEdition{
          .summary = fmt::format("{}: {}", summarise(proposal.differences), describe(plant, greatest)),
          .catalog = std::move(proposal.catalog),
          .running = proposal.running_catalog,
          .judged = {status->revision()}}};
  return Move{next, std::move(request)};
}

}  // namespace fabric::editions
