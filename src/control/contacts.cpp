#include "control/contacts.h"

#include "base/io/sabotage.h"
#include "control/timing.h"

namespace fabric {
namespace {

// A report repeats all that its replica has not acknowledged, so hurrying more of them to one that takes
// longer than this only buries it.
constexpr Nanos kPromptAnswer = 50ms;

// Cuts that come closer together than this share a report. It is a quarter of a frame at 60 a second.
constexpr Nanos kBetweenCutReports = 4ms;

// What `live` has to spare of its 3 s.
constexpr Nanos kHarmlessLoss = 250ms;

}  // namespace

Contacts::Contacts(const Plant& plant, ProcessId self, std::uint64_t run, Nanos period, LocalTime now)
    : clock_(run, now), self_(self), period_(period) {
  take_edition(plant);
}

void Contacts::take_edition(const Plant& plant) {
  edition_ = plant.edition.number();
  std::erase_if(replicas_, [&](const Replica& replica) { return plant.processes[replica.id].removed; });
  for (ProcessId id : plant.replicas) {
    if (id != self_ && std::ranges::count(replicas_, id, &Replica::id) == 0) replicas_.push_back({.id = id});
  }
  report_by({});
}

// The last ticket was issued after the report that it answered was sent.
bool Contacts::shows_lost_time(LocalTime now, ProcessId from, const pb::Grant& grant) const {
  const auto replica = std::ranges::find(replicas_, from, &Replica::id);
  if (replica == replicas_.end() || replica->ticket.run() != grant.sent().run()) return false;
  const double passed =
      static_cast<double>(grant.sent().time()) - static_cast<double>(replica->ticket.time());
  return passed > static_cast<double>((clock_.at(now) - replica->answered + kHarmlessLoss).count());
}

// The grant was made at some time since the report that it answers.
bool Contacts::is_of_one_date(LocalTime now, const pb::Grant& grant, PlantTime own) const {
  constexpr Nanos kNear = 1s;
  const auto asked = clock_.redeem(grant.echo());
  const PlantTime theirs{Nanos{grant.time()}};
  return asked && theirs <= own + kNear && theirs >= own - (clock_.at(now) - *asked) - kNear;
}

void Contacts::on_grant(LocalTime now, ProcessId from, const pb::Grant& grant) {
  const SteadyTime steady = clock_.advance(now);
  const auto replica = std::ranges::find(replicas_, from, &Replica::id);
  const auto asked = clock_.redeem(grant.echo());
  if (replica == replicas_.end() || !asked || *asked < replica->answered) return;

  // The replica has no proof of contact until this ticket comes back, so don't keep it waiting.
  const bool first_contact =
      replica->ticket.run() != grant.sent().run() || steady - replica->heard > 2 * period_;
  if (first_contact) replica->next_report = steady;

  const bool is_back = is_unanswering(*replica);
  replica->ticket = grant.sent();
  replica->report_number = grant.number();
  // A second answer to one report is a copy, and says nothing of how long the way is.
  if (std::exchange(replica->answered, *asked) != *asked) replica->round_trip = steady - *asked;
  replica->heard = steady;
  replica->wants_cuts = grant.wants_cuts();
  if (grant.lease()) replica->lease_ends = *asked + (SABOTAGED("endless-lease") ? 1h : timing::kLease);
  if (grant.lease()) users_->offer(grant.users());
  if (is_back) report_by(steady);
}

bool Contacts::is_unanswering(const Replica& replica) const {
  return replica.awaited_since > replica.heard && clock_.now() - replica.awaited_since > timing::kLease;
}

void Contacts::add_unanswering(pb::Report& report) const {
  for (const Replica& replica : replicas_) {
    if (is_unanswering(replica)) report.add_unanswering(replica.id);
  }
}

void Contacts::add_lateness(LocalTime now, const Replica& replica, pb::Report& report) const {
  report.set_round_trip(replica.round_trip.count());
  if (stalls_ == nullptr) return;
  for (const Nanos stall : stalls_->longest(now)) report.add_stalls_us(stall / 1us);
}

void Contacts::report_by(SteadyTime time) {
  for (Replica& replica : replicas_) {
    const Nanos silence = replica.awaited_since > replica.heard ? clock_.now() - replica.awaited_since : 0ns;
    const Nanos behind = std::max(std::max(replica.round_trip, silence) - kPromptAnswer, 0ns);
    replica.next_report = std::min(replica.next_report, std::max(time, replica.reported + behind));
  }
}

// A far replica gets it as promptly as a near one, but one whose answer is overdue gets fewer.
void Contacts::report_cut_by(SteadyTime time) {
  for (Replica& replica : replicas_) {
    const bool overdue = replica.awaited_since > replica.heard &&
                         clock_.now() - replica.awaited_since > replica.round_trip + kPromptAnswer;
    if (!replica.wants_cuts || is_unanswering(replica) || replica.round_trip > timing::kLease) continue;
    replica.next_report =
        std::min(replica.next_report,
                 std::max(time, replica.reported + (overdue ? kPromptAnswer : kBetweenCutReports)));
  }
}

void Contacts::set_life(LocalTime now, ProcessId to, Nanos life, pb::Request& request) const {
  const auto replica = std::ranges::find(replicas_, to, &Replica::id);
  if (replica == replicas_.end()) return;
  *request.mutable_echo() = replica->ticket;
  request.set_life((clock_.at(now) - replica->heard + life).count());
}

// The run before this one may have passed some on.
Nanos Contacts::open_for(const Io& io, std::optional<SteadyTime> oldest) const {
  if (clock_.uptime() < timing::kRequestLife || io.holds_requests()) return timing::kRequestLife;
  return clock_.now() - oldest.value_or(clock_.now());
}

std::optional<SteadyTime> end_of_life(const SteadyClock& clock, const pb::Request& request) {
  const auto issued = clock.redeem(request.echo());
  if (!issued) return std::nullopt;
  return *issued + std::clamp(Nanos{request.life()}, 0ns, clock.now() - *issued + timing::kRequestLife);
}

const Contacts::Replica* Contacts::lessor(LocalTime now) const {
  const SteadyTime steady = clock_.at(now);
  const auto rank = [&](const Replica& replica) {
    const Nanos since_lease = steady - (replica.lease_ends - timing::kLease);
    return std::tuple(steady >= replica.lease_ends, since_lease > period_ + 2 * replica.round_trip,
                      replica.round_trip);
  };
  const auto best = std::ranges::min_element(replicas_, {}, rank);
  if (best == replicas_.end() || steady >= best->lease_ends) return nullptr;
  return &*best;
}

}  // namespace fabric
