#include "clock/clock.h"

#include <utility>

#include "clock/asker.h"
#include "clock/custody.h"
#include "clock/dial.h"
#include "clock/follower.h"
#include "faults/sabotage.h"

namespace fabric {

using namespace clock;

namespace {

constexpr Nanos kUpdatePeriod = kBeatPeriod / 2;

// Later than a founder's move to the most central router, and than any rival founder's defeat, as a rule.
constexpr Nanos kSettling = 300ms;

// The largest value of the last one to two spans.
class PeakHold {
 public:
  explicit PeakHold(Nanos span) : span_(span) {}

  void add(LocalTime now, double value) {
    if (abs(now - began_) >= span_) {
      before_ = std::exchange(current_, 0);
      began_ = now;
    }
    current_ = std::max(current_, value);
  }
  double peak() const { return std::max(before_, current_); }

 private:
  Nanos span_;
  LocalTime began_;
  double before_ = 0;
  double current_ = 0;
};

}  // namespace

class Clock::Parts {
 public:
  Parts(const Plant& plant, ProcessId self, Io& io, LocalTime now)
      : self(self),
        tick(plant.tick),
        assumed(plant),
        asker(plant, self),
        follower(plant, self, assumed, io),
        custody(static_cast<std::uint8_t>(io.random())),
        recent_bounds(assumed.longest_lag + 2 * kUpdatePeriod),
        latest(now) {
    neighbours.reserve(plant.processes[self].ports.size());
    for (PortId port = 0; port < plant.processes[self].ports.size(); ++port) {
      neighbours.emplace_back(plant, assumed, self, port, io);
    }
  }

  void on_message(LocalTime now, Neighbour& neighbour, const ptp::Message& message, LocalTime arrived) {
    watch(now);
    news = news || std::holds_alternative<Advert>(message.body);
    const auto verdict = neighbour.on_message(now, message, arrived);
    if (!verdict) return;
    ++exchanges;
    if (verdict == LinkFilter::Verdict::agreed) return custody.extend(neighbour.link(), neighbours);
    ++discarded;
    if (verdict != LinkFilter::Verdict::jumped) return;
    ++jumps;
    if (!Custody::cleared(neighbour.link(), neighbours)) on_own_step();
    neighbour.restart();
  }

  void poll(LocalTime now) {
    watch(now);
    asker.ask(now, neighbours);
    const bool due = abs(now - updated) >= kUpdatePeriod;
    if (!due && !news) return;
    news = false;
    if (due) check_links(now);
    follower.update(now, neighbours, neighbours.empty() ? now : custody.through());
    if (due) turn_dial(now);
    announce(now);
  }

  double bound(LocalTime now) const {
    if (!dial.set() || stepped) return kUnknown;
    const Estimate<PlantTime> target = follower.target(now);
    return std::min(target.error + to_double(abs(target.value - dial.plant_time(now))), kUnknown);
  }

  bool confirmed(LocalTime now) const {
    return custody.running() && abs(now - custody.through()) < kLinkTimeout;
  }

  ProcessId self;
  Nanos tick;
  Assumptions assumed;
  std::vector<Neighbour> neighbours;
  Asker asker;
  Follower follower;
  Custody custody;
  Dial dial;
  PeakHold recent_bounds;  // packets carry media that was captured a while ago
  bool stepped = false;    // and the time has not been measured since

  std::uint64_t malformed = 0;
  std::uint64_t exchanges = 0;
  std::uint64_t discarded = 0;
  std::uint64_t jumps = 0;
  std::uint64_t own_steps = 0;

 private:
  // An oscillator that goes back has stepped, and no exchange is needed to show it.
  void watch(LocalTime now) {
    if (now < latest - tick) on_own_step();
    latest = now;
  }

  void on_own_step() {
    own_steps += stepped ? 0 : 1;
    stepped = true;
    end_run();
    for (Neighbour& neighbour : neighbours) neighbour.restart();
  }

  void end_run() {
    custody.end_run();
    follower.distrust();
    news = true;
  }

  void check_links(LocalTime now) {
    updated = now;
    for (Neighbour& neighbour : neighbours) {
      const LinkFilter& link = neighbour.link();
      if (link.measuring() && abs(now - link.confirmed()) > kLinkTimeout + 2 * assumed.longest_link) {
        neighbour.restart();
      }
    }
    custody.survey(neighbours);
    if (custody.running() && !custody.continues(neighbours)) end_run();
  }

  void turn_dial(LocalTime now) {
    if (!follower.has_time()) return;
    const Timescale& timescale = follower.timescale();
    if (!dial.set() && timescale.base.value_at(now) - timescale.era.founded < kSettling) return;
    if (follower.trusted()) stepped = false;
    dial.turn_to(follower.target(now));
    recent_bounds.add(now, follower.trusted() ? bound(now) : kUnknown);
  }

  // News of the root floods out at once. The timer covers for losses, and for a root that has gone.
  void announce(LocalTime now) {
    const Timescale& timescale = follower.timescale();
    const bool changed = follower.trusted() != announced.has_time ||
                         (follower.trusted() && (!timescale.era.same(announced.timescale.era) ||
                                                 timescale.beat > announced.timescale.beat));
    if (!changed && abs(now - announced_at) < 3 * kBeatPeriod / 2) return;
    announced = follower.advert(now);
    announced_at = now;
    for (Neighbour& neighbour : neighbours) neighbour.announce(announced);
  }

  LocalTime latest;
  LocalTime updated;
  bool news = false;
  Advert announced;
  LocalTime announced_at;
};

Clock::Clock(const Plant& plant, ProcessId self, Io& io, LocalTime now)
    : parts_(std::make_unique<Parts>(plant, self, io, now)) {}

Clock::~Clock() = default;

void Clock::on_message(LocalTime now, PortId port, Bytes message, LocalTime arrived) {
  Neighbour& neighbour = parts_->neighbours.at(port);
  const std::optional<ptp::Message> parsed = ptp::parse(message);
  if (!parsed || parsed->sender != neighbour.peer()) {
    ++parts_->malformed;
    return;
  }
  parts_->on_message(now, neighbour, *parsed, arrived);
}

void Clock::on_sent(PortId port, std::uint32_t token, LocalTime left) {
  parts_->neighbours.at(port).on_sent(token, left);
}

void Clock::set_rank(LocalTime /*now*/, std::uint8_t priority, bool insist) {
  parts_->follower.election().set_rank(priority, insist);
}

void Clock::poll(LocalTime now) { parts_->poll(now); }

bool Clock::locked() const { return parts_->dial.set(); }
PlantTime Clock::plant_time(LocalTime local) const { return parts_->dial.plant_time(local); }
LocalTime Clock::local_time(PlantTime time) const { return parts_->dial.local_time(time); }
Nanos Clock::bound(LocalTime now) const { return to_nanos(parts_->bound(now)); }

ClockStamp Clock::stamp(LocalTime now) const {
  const Parts& parts = *parts_;
  const Timescale& timescale = parts.follower.timescale();
  const bool proving = parts.confirmed(now) && parts.follower.trusted();
  const double bound =
      std::max(parts.bound(now), parts.recent_bounds.peak()) + parts.custody.extra_blindness();
  const double bridge = parts.follower.fresh(now) ? std::min(timescale.bridge, kUnknown) : kUnknown;
  const LocalTime through = SABOTAGED("clock-skips-confirmation") ? now + 1s : parts.custody.through();
  return ClockStamp::of({.clock = parts.self,
                         .run = parts.custody.run(),
                         .era = timescale.era.id,
                         .previous_era = timescale.era.previous,
                         .bound = to_nanos(proving ? bound : kUnknown),
                         .bridge = to_nanos(bridge),
                         .confirmed = plant_time(proving ? through : now)});
}

ClockState Clock::state(LocalTime now) const {
  if (!locked()) return {};
  const Follower& follower = parts_->follower;
  const Timescale& timescale = follower.timescale();
  const Slew& slew = timescale.slew;
  ClockState state{.locked = true,
                   .leader = follower.election().leader().process,
                   .root = timescale.era.root,
                   .bound = bound(now),
                   .holdover = !follower.fresh(now),
                   .confirmed = parts_->confirmed(now),
                   .slew_ppm = (slew.rate_after - slew.rate_at(timescale.base.value_at(now))) * 1e6};
  for (const std::optional<PortId> port : {follower.parent(), follower.checker()}) {
    if (port) state.parents.push_back(parts_->neighbours[*port].peer());
  }
  return state;
}

void Clock::count(const CounterSink& sink) const {
  sink("clock_messages_malformed", parts_->malformed);
  sink("clock_exchanges", parts_->exchanges);
  sink("clock_exchanges_discarded", parts_->discarded);
  sink("clock_link_jumps", parts_->jumps);
  sink("clock_oscillator_steps", parts_->own_steps);
  sink("clock_time_steps", parts_->dial.steps());
}

}  // namespace fabric
