#include "clock/election.h"

#include "base/io/sabotage.h"

namespace fabric::clock {
namespace {

// Slews take effect late, so an offset is closed over several of them.
constexpr double kClosingTime = 6e9;

Estimate<PlantTime> raw_oscillator(LocalTime now) { return {now, PlantTime{now.time_since_epoch()}}; }

}  // namespace

Election::Election(const Plant& plant, ProcessId self, const Ranking& ranking, const Assumptions& assumed)
    : ranking_(ranking),
      self_(ranking.number_of(self)),
      timeout_(1s + assumed.root_timeout()),
      priority_(plant.processes[self].clock.priority),
      leader_{.process = self_, .priority = priority_} {}

void Election::take_edition(const Assumptions& assumed) { timeout_ = 1s + assumed.root_timeout(); }

void Election::set_rank(std::uint8_t priority, bool insist) {
  if (insist_ && !insist) own_time_.reset();
  priority_ = priority;
  insist_ = insist;
}

void Election::on_founded(LocalTime now) { own_time_ = raw_oscillator(now); }

bool Election::beats(const Bid& a, const Bid& b) const {
  return std::tuple(!a.on_host, a.priority, ranking_.as_leader(a.process)) <
         std::tuple(!b.on_host, b.priority, ranking_.as_leader(b.process));
}

void Election::hear(const Bid& bid, BaseTime now) {
  if (bid.process == self_ || !ranking_.is_known(bid.process) || !fresh(bid, now)) return;
  if (bid.process == leader_.process ? bid.at > leader_.at : beats(bid, leader_) || !fresh(leader_, now)) {
    leader_ = bid;
  }
}

void Election::update(LocalTime now, const Timescale& timescale, bool on_host) {
  const Bid own{
      .process = self_, .priority = priority_, .on_host = on_host, .at = timescale.base.value_at(now)};
  const bool leading = leader_.process == self_ || !fresh(leader_, own.at) || beats(own, leader_);
  if (leading && !leading_) leading_since_ = now;
  leading_ = leading;
  // No slew moves the hosts' tenure, and whoever leads when it ends continues it.
  if (!leading || timescale.tenure.of_hosts()) own_time_.reset();
  if (!leading) return;
  leader_ = own;
  // Every clock leads for a moment when a leader is lost, until it hears of a better one.
  if (!timescale.tenure.of_hosts() && abs(now - leading_since_) > timeout_) steer(now, timescale);
}

void Election::steer(LocalTime now, const Timescale& timescale) {
  if (insist_) own_time_ = raw_oscillator(now);
  if (!own_time_) {
    own_time_ = {now, timescale.slew.apply(leader_.at),
                 timescale.base.rate + timescale.slew.rate_at(leader_.at)};
  }
  leader_.steers = true;
  leader_.offset = own_time_->value_at(now).time_since_epoch() - leader_.at.time_since_epoch();
  leader_.rate = (own_time_->rate - timescale.base.rate) / (1 + timescale.base.rate);
}

std::optional<Slew> Election::next_slew(const Timescale& timescale, BaseTime now) const {
  const Slew& last = timescale.slew;
  // A bid from before this tenure has spread is measured against the previous one.
  const bool steered =
      leader_.steers && fresh(leader_, now) && leader_.at > timescale.tenure.began + timeout_;
  if (!steered || now < last.from + timeout_ / 4) return std::nullopt;

  const BaseTime from = now + kSlewNotice;
  const Nanos offset = last.offset_at(from);
  const double behind = to_double(leader_.offset - offset) + leader_.rate * to_double(from - leader_.at);
  if (SABOTAGED("clock-handover-jumps"))
    return Slew{now, offset + to_nanos(behind), leader_.rate, leader_.rate};
  const double wanted = leader_.rate + std::clamp(behind / kClosingTime, -kMaxSlew, kMaxSlew);
  return Slew{from, offset, last.rate_after,
              std::clamp(wanted, last.rate_after - kMaxSlew, last.rate_after + kMaxSlew)};
}

}  // namespace fabric::clock
