// Starting, polling, and going in and out of service.
#include "registry/core/replica.h"

#include "control/catalog.h"
#include "control/timing.h"
#include "plant/record.h"
#include "plant/timing.h"

namespace fabric::registry {
namespace {

constexpr Nanos kSameMoment = 2ms;  // reads this close together share a snapshot
constexpr Nanos kStall = 500ms;

}  // namespace

Replica::Replica(const Plant& plant, ProcessId self, Io& io, const Clock& clock, const Paths& paths,
                 log::Storage& storage, LocalTime now)
    : own_plant(plant),
      context{.plant = own_plant,
              .shared_plant = &plant,
              .catalog = catalog_digest(make_catalog(plant)),
              .self = self,
              .io = io,
              .clock = clock,
              .channel{io, plant},
              .transit{own_plant, paths},
              .evidence{own_plant, io.random(), now},
              .state = State(),
              .reservations{own_plant, paths, context.state, context.evidence},
              .now = now},
      chronicle(own_plant, self, paths),
      heartbeat_(plant, self, io, now) {
  log::Options options{.self = number_of(self).value_or(0),
                       .replicas = static_cast<log::Replica>(plant.replicas.size())};
  options.round_trip = std::max(options.round_trip, context.transit.longest_round_trip());
  context.log = log::make_raft(options, io, storage, *this, [this](log::Replica to, std::string bytes) {
    pb::Control message;
    message.set_log(std::move(bytes));
    context.channel.send(context.plant.replicas[to], message);
  });
}

std::optional<log::Replica> Replica::number_of(ProcessId process) const {
  const std::vector<ProcessId>& replicas = context.plant.replicas;
  const auto found = std::ranges::find(replicas, process);
  return found == replicas.end() ? std::nullopt : std::optional<log::Replica>(found - replicas.begin());
}

void Replica::replant(const Plant& plant) {
  context.reservations.release_removed(plant);
  if (moves_flows(own_plant, plant)) planner_.expect_moves(extra_move_time(own_plant, plant));
  own_plant = plant;
  context.shared_plant = &plant;
  context.catalog = catalog_digest(make_catalog(plant));
  context.channel.replant(plant);
  context.evidence.replant();
  context.reservations.replant();
  chronicle.replant();
  heartbeat_.replant(plant);
  planner_.replant();
  courier_.replant();
  status_.reset();
  for (ProcessId id = 0; id < plant.processes.size(); ++id) courier_.offer_edition(id);
}

void Replica::wake(LocalTime now) {
  const bool stalled = now - context.now > kStall;
  context.advance(now);
  if (context.knows_time()) dated_ = context.earliest_time();
  if (stalled || !context.log->has_quorum(now, kStall)) context.evidence.note_deafness();
  follow_service();
}

LocalTime Replica::poll() {
  follow_edition();
  if (!behind_) leader_.store_catalog();
  leader_.poll();
  hand_over_if_unfit();
  heartbeat_.set_locked(context.knows_time());
  LocalTime next = heartbeat_.poll(context.now);
  const SteadyTime soonest =
      std::min({desk.poll(), mender_.poll(), poll_annex(), context.steady() + timing::kSettlePeriod});
  next = std::min({next, context.evidence.clock().local(soonest), context.log->poll(context.now)});
  follow_service();
  if (in_service_ && context.reservations.catch_up(context.time())) poll_again_ = true;
  if (context.knows_time()) {
    const bool informed = in_service_ && context.log->has_quorum(context.now, timing::kEvidenceAge);
    chronicle.poll(dated_, context.evidence, context.state, informed);
  }
  if (tidy_at_ && context.steady() >= *tidy_at_) {
    tidy_at_.reset();
    context.io.aside(tidy, {});
  }
  status_.reset();
  return std::exchange(poll_again_, false) ? context.now : next;
}

SteadyTime Replica::poll_annex() const {
  return context.annex != nullptr ? context.annex->poll() : SteadyTime::max();
}

// A quorum vouches for the log as it was when the read was `asked`. By now, a scheduled take that has since
// come due may have been cancelled.
std::shared_ptr<const StatusSnapshot> Replica::status(bool confirmed, PlantTime asked) {
  if (status_ && status_->confirmed() == confirmed && status_->revision() == context.state.revision() &&
      asked - status_->time() < kSameMoment)
    return status_;
  const auto leader =
      context.log->has_quorum(context.now, timing::kLease) ? context.log->leader() : std::nullopt;
  status_ = std::make_shared<const StatusSnapshot>(
      *context.shared_plant,
      StatusSnapshot::Contents{
          .timelines = context.same_plant() ? context.state.freeze_timelines() : Timelines{},
          .observations = context.evidence.freeze_observations(),
          .testimony = context.evidence.all(),
          .taken = context.steady(),
          .time = asked,
          .guesswork = std::max(context.clock.rough_bound(context.now) - clock::kGuess, 0ns),
          .era = context.era(),
          .revision = context.state.revision(),
          .self = context.self,
          .leader = leader ? std::optional(context.plant.replicas[*leader]) : std::nullopt,
          .confirmed = confirmed,
          .third_parties = context.annex != nullptr ? context.annex->freeze_destinations() : nullptr,
          .third_party_locks = context.state.third_party_locks(),
          .records = context.same_plant() ? context.state.freeze_records() : History::Records{},
          .overrides = context.state.freeze_overrides(),
          .library = context.state.library(),
          .drains = context.state.drains(),
          .takes = context.evidence.takes()});
  return status_;
}

// Not while it catches up, since an old entry may hold an edition that a restart has since done away with.
void Replica::follow_edition() {
  if (context.same_plant()) behind_ = false;
  if (context.same_plant() || !adopt || !context.log->serving()) return;
  const std::uint64_t stored = context.state.catalog_digest();
  if (std::exchange(catalog_tried_, stored) == stored && context.steady() < next_try_) return;
  next_try_ = context.steady() + timing::kHeartbeatPeriod;
  const auto is_behind = [&] {
    return follows(digests_in(context.state.catalog().edition()), own_plant.edition);
  };
  if (is_behind()) adopt(context.now, context.state.catalog().edition());
  behind_ = is_behind();
}

void Replica::leave_service() {
  in_service_ = false;
  status_.reset();
}

void Replica::follow_service() {
  if (std::exchange(in_service_, context.in_service()) || !in_service_) return;
  courier_.resume();
  context.reservations.touch_all();
  desk.on_leading();
}

// Only a replica that knows plant time can name a frame, and one that is drained is about to stop.
void Replica::hand_over_if_unfit() {
  const bool fit = context.knows_time() && !behind_ && !context.is_drained(context.self);
  if (!context.log->leading() || fit || context.steady() < next_hand_over_) return;
  for (log::Replica other = 0; other < context.plant.replicas.size(); ++other) {
    const ProcessId process = context.plant.replicas[other];
    if (!context.evidence.of(process).locked || context.evidence.age(process) > timing::kEvidenceAge)
      continue;
    if (context.knows_time() && context.is_drained(process)) continue;
    context.log->transfer(context.now, other);
    next_hand_over_ = context.steady() + timing::kHeartbeatPeriod;
    return;
  }
}

}  // namespace fabric::registry
