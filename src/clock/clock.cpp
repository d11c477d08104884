#include "clock/clock.h"

#include <bit>
#include <utility>

#include "base/io/sabotage.h"
#include "clock/outskirts.h"
#include "plant/timetable.h"

namespace fabric {

using namespace clock;

namespace {

constexpr Nanos kUpdatePeriod = kBeatPeriod / 2;
constexpr Nanos kAnnouncePeriod = 1s;

// Later than a founder's move to the most central router, and than any rival founder's defeat, as a rule.
constexpr Nanos kSettling = 300ms;

// Media from one clock plays on through a smaller step back than this.
constexpr Nanos kPlainStep = 1ms;

// A longer gap than this is not gone by until a link has explained it.
constexpr Nanos kLongStall = 250ms;

// A step forward takes as much from the time that testimony has, of which a tight link offset can spare this.
constexpr Nanos kBriskGap = 2ms;

// After a leap, links take about half a second to measure. A clock that has none waits as long as it leapt,
// which is what it would cost to take a step for a stall.
constexpr Nanos kLeap = 3s;

// A long link that has slipped objects for up to this long. Meanwhile thin confirmation in the other plane
// mutes.
constexpr Nanos kMending = 3s;

}  // namespace

Clock::Clock(const Plant& plant, ProcessId self, Io& io, LocalTime now)
    : self_(self),
      io_(io),
      tick_(beat_period(plant)),
      outputs_(!plant.processes[self].destinations.empty()),
      hosted_sources_(has_only_hosted_sources(plant)),
      assumed_(plant),
      round_trip_file_(self, neighbours_),
      follower_(plant, self, assumed_, io),
      asker_(plant, self, follower_.ranking(), assumed_),
      witness_(self, assumed_, io),
      lookout_(self, io),
      partitions_(plant, self, follower_.ranking()),
      pass_(static_cast<unsigned>(io.random())),
      custody_(static_cast<std::uint8_t>(pass_)),
      recent_bounds_(assumed_.longest_lag + 2 * kUpdatePeriod),
      latest_(now) {
  neighbours_.reserve(plant.processes[self].ports.size());
  for (PortId port = 0; port < plant.processes[self].ports.size(); ++port) {
    neighbours_.emplace_back(plant, assumed_, self, port, io);
  }
  look_around(plant);
}

void Clock::look_around(const Plant& plant) {
  beside_ = outputs_ ? sources_beside(plant, follower_.ranking(), self_)
                     : std::vector<bool>(plant.processes.size());
  showing_around_ = showing_around(plant, follower_.ranking(), assumed_, self_);
  log_.take_edition(plant, self_);
  lookout_.take_edition(plant, follower_.ranking());
}

// No later edition may have worse oscillators, which the links' measurements so far would not allow for.
void Clock::take_edition(const Plant& plant) {
  const Assumptions next(plant);
  assumed_.longest_link = std::max(assumed_.longest_link, next.longest_link);
  assumed_.longest_lag = std::max(assumed_.longest_lag, next.longest_lag);
  assumed_.frame_life = std::max(assumed_.frame_life, next.frame_life);
  hosted_sources_ = has_only_hosted_sources(plant);
  assumed_.loosest_host = next.loosest_host;
  outputs_ = !plant.processes[self_].destinations.empty();
  recent_bounds_.set_span(assumed_.longest_lag + 2 * kUpdatePeriod);
  follower_.take_edition(plant);
  std::uint64_t removed = 0;
  for (PortId port = 0; port < neighbours_.size(); ++port)
    removed |= std::uint64_t{plant.links[plant.processes[self_].ports[port].link].removed} << port;
  const Asker before = std::exchange(asker_, Asker(plant, self_, follower_.ranking(), assumed_));
  asker_.carry_on(before, removed);
  partitions_.take_edition(plant);
  look_around(plant);
  while (neighbours_.size() < plant.processes[self_].ports.size())
    neighbours_.emplace_back(plant, assumed_, self_, neighbours_.size(), io_);
  for (Neighbour& neighbour : neighbours_) neighbour.take_edition(plant);
  round_trip_file_.take_edition(plant);
}

void Clock::close(PortId port) {
  if (neighbours_.at(port).closed()) return;
  neighbours_[port].close();
  asker_.close(port);
}

void Clock::on_message(LocalTime now, PortId port, Bytes message, LocalTime arrived) {
  Neighbour& neighbour = neighbours_.at(port);
  const std::optional<ptp::Message> parsed = ptp::parse(message);
  if (!parsed || (parsed->sender != neighbour.peer() && !neighbour.is_remote())) {
    ++malformed_;
    return;
  }
  watch(now);
  // One that was stamped before a step back would spoil the new measurement.
  if (arrived > now + tick_) return;
  if (const Advert* advert = ptp::advert_of(*parsed)) news_ = news_ || is_news(*advert);
  const auto* heard = std::get_if<Testimonies>(&parsed->body);
  if (heard != nullptr && !partitions_.is_stale(now - arrived)) {
    for (const Testimony& testimony : std::span(heard->held).first(heard->count))
      partitions_.hear(now, plant_time(now), testimony, port);
  }
  if (const auto verdict = neighbour.on_message(now, *parsed, arrived)) {
    on_exchange(now, port, *verdict);
  } else {
    // No exchange is completed while the way out is cut.
    note_lateness(now, port);
    if (const auto early = neighbour.take_early(); early && judges_lateness(neighbour))
      note_slip(now, port, *early);
  }
  if (const auto waver = neighbour.take_waver(); waver && judges_lateness(neighbour)) {
    note_slip(now, port, *waver);
    witness_.allow_no_excuse(port);
  }
  if (const auto late = neighbour.take_late(); late && asker_.duty() == Duty::source) {
    const auto [came, excess] = *late;
    if (const auto other = stalls_.on_late({port, came, excess}, neighbour.link().tolerance())) {
      for (const PortId each : {port, *other})
        neighbours_[each].note_outage(came - kShortestBlip - to_nanos(excess), now);
    }
  }
  // It may have been excused for looking like a reroute at first.
  if (const auto run = neighbour.take_late_run(); run && judges_lateness(neighbour) && locked())
    witness_.on_slip(now, port, plant_time(run->from), run->lateness, false);
}

// The rest waits for the next update.
bool Clock::is_news(const Advert& advert) const {
  const Timescale& own = follower_.timescale();
  return !follower_.trusted() || !advert.has_time || !advert.timescale.tenure.same(own.tenure) ||
         advert.timescale.beat > own.beat || advert.timescale.doubt > own.doubt;
}

void Clock::on_exchange(LocalTime now, PortId port, LinkFilter::Verdict verdict) {
  using enum LinkFilter::Verdict;
  Neighbour& neighbour = neighbours_[port];
  const LinkFilter& link = neighbour.link();
  ++exchanges_;
  leaps_.on_exchange();
  if (verdict == agreed) {
    // Media that was captured while the oscillator was out may still be unsent.
    if (!custody_.extend(link, neighbours_)) recent_bounds_.add(now, kUnknown);
    if (const auto blip = blips_.on_agreement(port, link.checked())) {
      for (PortId each = 0; each < neighbours_.size(); ++each)
        witness_.on_slip(now, each, blip->from, blip->size);
    }
    return;
  }
  ++discarded_;
  if (verdict == slipped && asker_.duty() == Duty::source && locked() && !on_hosts()) {
    blips_.on_slip(now, port, link.checked(), {plant_time(neighbour.in_step_until()), link.slip()});
  } else if (verdict != discarded) {
    blips_.forget(port);
  }
  if (verdict == slipped || verdict == stepped) note_slip(now, port, link.slip());
  if (verdict == slipped && !on_hosts() && neighbour.step_detector().opposed(link))
    witness_.allow_no_excuse(port);
  if (verdict == discarded && judges_lateness(neighbour)) {
    note_lateness(now, port);
    if (neighbour.step_detector().alike(link) && !neighbour.step_detector().runs_late(link))
      witness_.excuse(port, link, false);
  }
  if (verdict == shifted || (verdict == rerouted && on_hosts()))
    witness_.excuse(port, link, verdict == rerouted);
  if (verdict != stepped && verdict != rerouted) return;
  ++jumps_;
  // A line that was drawn through noise can itself be out by a little more than the link's blind spot.
  const bool plain = verdict == stepped && link.slipping() &&
                     to_double(link.slip()) > 2 * link.blind_spot() + link.estimate(now).error;
  if (plain) witness_.on_step(port);
  if (!Custody::cleared(link, neighbours_)) on_own_step(plain);
  neighbour.restart_after_jump(now);
}

bool Clock::judges_lateness(const Neighbour& neighbour) const {
  return neighbour.is_router() && asker_.duty() == Duty::router && !on_hosts();
}

void Clock::note_lateness(LocalTime now, PortId port) {
  const Neighbour& neighbour = neighbours_[port];
  if (!judges_lateness(neighbour) || !neighbour.link().ready()) return;
  const bool dense = (asker_.watched() >> port & 1) != 0;
  if (const auto late = neighbour.step_detector().steadily_late(neighbour.link(), dense))
    note_slip(now, port, *late, false);
}

void Clock::note_slip(LocalTime now, PortId port, Nanos size, bool plain) {
  const Neighbour& neighbour = neighbours_[port];
  if (!locked() || neighbour.only_listens() || asker_.duty() == Duty::listener) return;
  // No proof rests on such a link, and its noise would fill the plant with testimony.
  if (!on_hosts() && !neighbour.link().sharp()) return;
  // The link's readings say nothing of the time before it was last measured afresh.
  const LocalTime from = neighbour.link().ready() ? neighbour.in_step_until() : now - kLinkTimeout;
  witness_.on_slip(now, port, plant_time(from), size, plain);
}

// Nodes that only listen pass nothing on: each is a neighbour of a router in every plane that it uses.
void Clock::testify(LocalTime now) {
  if (asker_.duty() == Duty::listener) return;
  if (locked() && !gates_nothing()) {
    // If other links are silent already, its own stall is no reason to wait.
    const auto gap = partitions_.hears_of_silence() ? decltype(gap_){} : gap_;
    for (const Testimony& silence : lookout_.review(now, slewed_clock_, neighbours_, gap))
      partitions_.hear(now, plant_time(now), silence, std::nullopt);
  }
  if (partitions_.empty() && !witness_.busy()) return;
  const PlantTime time = plant_time(now);
  const std::optional<Nanos> slip = partitions_.least_open(now);
  const Witness::Charge charge{.watched = asker_.watched(),
                               .borders = lookout_.ports(),
                               .asked = slip.has_value(),
                               .unproved = partitions_.least_slip_heard(now - kMending) ? std::nullopt : slip,
                               .gross_only = on_hosts()};
  if (const auto testimony = witness_.review(now, time, neighbours_, charge)) {
    ++testimonies_;
    partitions_.hear(now, time, *testimony, std::nullopt);
  }
  alarm_ = partitions_.relay(now, neighbours_) || alarm_;
}

void Clock::on_sent(PortId port, std::uint32_t token, LocalTime left) {
  neighbours_.at(port).on_sent(token, left);
}

void Clock::set_rank(LocalTime /*now*/, std::uint8_t priority, bool insist) {
  follower_.election().set_rank(priority, insist);
}

void Clock::poll(LocalTime now) {
  watch(now);
  if (follower_.watch_host(now)) news_ = true;
  if (measured_) leaps_.explain(custody_.through());
  const bool due = abs(now - updated_) >= kUpdatePeriod;
  if (due || news_) update(now, due);
  asker_.ask(now, plant_time(now), neighbours_, leap(now) > 0ns || asks_often_);
  testify(now);
}

void Clock::update(LocalTime now, bool due) {
  news_ = false;
  if (due) check_links(now);
  if (due) round_trip_file_.poll(now);
  follower_.update(now, neighbours_, neighbours_.empty() ? now : custody_.through(), grade(now));
  unchecked_ = follower_.awaits_check(now, neighbours_);
  if (due) turn_dial(now);
  if (due) compare_times(now);
  if (due) log_.review(now, follower_, neighbours_);
  announce(now);
}

std::optional<Nanos> Clock::until_due(LocalTime now, PlantTime time) const {
  return asker_.watched() != 0 || keeps_beat(now) ? std::optional(asker_.until_beat(time)) : std::nullopt;
}

bool Clock::keeps_beat(LocalTime now) const {
  if (asker_.duty() == Duty::source || !locked() || !measured_ || leap(now) > 0ns || asks_often_) return true;
  return std::ranges::any_of(neighbours_, [](const Neighbour& neighbour) {
    return neighbour.is_source() || neighbour.link().slipping() ||
           (neighbour.link().measuring() && !neighbour.link().ready());
  });
}

// An oscillator that goes back has stepped, and no exchange is needed to show it.
void Clock::watch(LocalTime now) {
  set_back_ = is_set_back(now);
  const LocalTime before = std::exchange(latest_, now);
  leaps_.on_wake(now, now - before);
  if (now - before > (asker_.has_brisk_link() ? leaps_.planned() + kBriskGap : leaps_.usual()))
    gap_ = {before, now};
  stalls_.on_wake(before, now, tick_);
  if (now < before - tick_) on_own_step(true);
  if (now < before - kPlainStep) ++pass_;
  if (now > before + kLeap) leapt_ = {now, now - before};
}

// Noise, or a change in every path, costs the time as a step does, but is not counted as one.
void Clock::on_own_step(bool certain) {
  own_steps_ += certain && !stepped_ ? 1 : 0;
  leapt_short_ = may_be_far_ahead();
  stepped_ = true;
  end_run();
  for (Neighbour& neighbour : neighbours_) neighbour.restart_after_jump(latest_);
}

void Clock::end_run() {
  custody_.end_run();
  measured_ = false;
  follower_.distrust(latest_);
  news_ = true;
}

void Clock::check_links(LocalTime now) {
  updated_ = now;
  // A node's media waits until a gap is explained, which links that are still measured can do at once.
  const Nanos gap = outputs_ || asker_.duty() == Duty::source ? leaps_.longest(now) : 0ns;
  const Nanos timeout = kLinkTimeout + 2 * assumed_.longest_link + (gap <= kLeap ? gap : 0ns);
  for (Neighbour& neighbour : neighbours_) {
    const Nanos unconfirmed = abs(now - neighbour.link().confirmed());
    if (neighbour.link().measuring() && unconfirmed > timeout + 3 * neighbour.latest_growth())
      neighbour.restart();
  }
  partitions_.expire(now, plant_time(now));
  heed_testimony(now);
  custody_.survey(neighbours_);
  if (custody_.running() && !custody_.continues(neighbours_)) end_run();
}

// Its neighbours that stepped too would vouch for the root, whose time would then carry the whole plant off.
void Clock::heed_testimony(LocalTime now) {
  const auto has_stepped = [&](ProcessId clock) {
    return partitions_.has_stepped(clock, plant_time(follower_.trusted_since()), plant_time(now));
  };
  const bool astray = !on_hosts() && has_stepped(self_);
  follower_.set_astray(astray);
  if (!astray || !follower_.trusted() || follower_.stands_down(now)) return;
  const std::optional<ProcessId> root = follower_.ranking().find(follower_.timescale().tenure.root);
  if (!root || !has_stepped(*root)) return;
  follower_.stand_down(now);
  on_own_step(false);
}

void Clock::turn_dial(LocalTime now) {
  if (!follower_.has_time()) return;
  const Timescale& timescale = follower_.timescale();
  if (!locked() && timescale.base.value_at(now) - timescale.tenure.founded < kSettling) return;
  if (follower_.trusted() && !measured_) {
    measured_ = true;
    stepped_ = set_back_ = leapt_short_ = false;
    leaps_.start_again(neighbours_.empty() ? now : custody_.through(), now);
  }
  if (leapt_ && (follower_.fresh(now) || abs(now - leapt_->first) > leapt_->second)) leapt_.reset();
  founded_ = PlantTime{timescale.tenure.founded.time_since_epoch()};
  const Estimate<PlantTime> aim = safe_aim(now);
  const double noise = aim.error - timescale.error_of_length;
  if (slewed_clock_.turn_to(aim, asker_.duty() == Duty::source ? std::optional(noise) : std::nullopt)) {
    ++pass_;
    custody_.renumber();
  }
  recent_bounds_.add(now, follower_.trusted() ? to_double(bound(now)) : kUnknown);
}

Bearing Clock::bearing(LocalTime now) const {
  return {follower_.aim(now).value.time_since_epoch() - now.time_since_epoch(), follower_.trusted()};
}

Estimate<PlantTime> Clock::safe_aim(LocalTime now) {
  Estimate<PlantTime> aim = follower_.aim(now);
  const auto [ahead, behind] = follower_.guesswork(now);
  const bool captures = asker_.duty() == Duty::source;
  const Nanos lean = captures ? -ahead : outputs_ ? behind : 0ns;
  aim.value += lean;
  aim.error += to_double(abs(lean));
  output_lead_ = captures ? ahead + behind : 0ns;
  return aim;
}

// A change of root floods out at once, and its beats ride with Syncs. The timer covers for losses, and for a
// root that has gone.
void Clock::announce(LocalTime now) {
  const Timescale& timescale = follower_.timescale();
  const bool trusted = follower_.trusted();
  const bool changed =
      trusted != announced_.has_time || (trusted && !timescale.tenure.same(announced_.timescale.tenure));
  const bool moved_on = trusted && timescale.beat > announced_.timescale.beat;
  if (!changed && !moved_on && abs(now - announced_at_) < 3 * kBeatPeriod / 2) return;
  const bool urgent = changed || !trusted || abs(now - proclaimed_at_) >= kAnnouncePeriod;
  announced_ = follower_.advert(now, neighbours_);
  announced_at_ = now;
  if (urgent) proclaimed_at_ = now;
  for (PortId port = 0; port < neighbours_.size(); ++port)
    neighbours_[port].announce(announced_, follower_.disputes().objection_to(port), urgent);
}

Grade Clock::grade(LocalTime now) const {
  if (set_back_) return kSetBack;
  const Grade by_gap =
      kSound + std::bit_width(static_cast<std::uint64_t>(leaps_.longest(now) / Leaps::kLeast));
  if (by_gap < kBareOscillator) return by_gap;
  // A gap that moved nothing against a neighbour was a stall, unless both oscillators stepped as one.
  const bool stalled = std::ranges::any_of(neighbours_, [&](const Neighbour& neighbour) {
    return neighbour.kept_step(leaps_.began() + Leaps::kLeast, now, Leaps::kLeast);
  });
  return stalled ? kBareOscillator - 1 : by_gap;
}

bool Clock::is_set_back(LocalTime now) const {
  return set_back_ || now < latest_ - std::max(tick_, kPlainStep);
}

Nanos Clock::leap(LocalTime at) const {
  if (!leaps_.in_touch()) return 0ns;
  return std::max(leaps_.longest(at), at - latest_ > leaps_.usual() ? at - latest_ : 0ns);
}

bool Clock::may_be_far_ahead() const {
  const Nanos gap = leap(latest_);
  if (leapt_ || gap > kLongStall) return true;
  const auto shows_step = [](const Neighbour& neighbour) {
    return neighbour.link().slipping() && neighbour.link().slip() > Leaps::kLeast / 2;
  };
  return gap > 0ns && (leapt_short_ || std::ranges::any_of(neighbours_, shows_step));
}

// What is most overdue after a stall goes at once, and the rest has that much longer to wait.
LocalTime Clock::surely_passed(LocalTime now) const { return now - std::max(leap(now) - Leaps::kLeast, 0ns); }

// A link shows a step at only one of its ends, which may be the far one.
PlantTime Clock::told_by(ProcessId a, ProcessId b, PlantTime end, Nanos to_show) const {
  const Nanos way = std::max(partitions_.way_from(a), partitions_.way_from(b));
  const Nanos showing = to_show + std::min(way, assumed_.longest_link);
  return end + way + (beside_[a] && beside_[b] ? std::max(showing, showing_around_) : showing);
}

// A path that grows by just a step lets its first frame be confirmed. The other plane would not have.
bool Clock::awaits_testimony(ProcessId a, ProcessId b, PlantTime end, bool doubly) const {
  const Nanos showing = doubly || gates_nothing() ? assumed_.showing_after_frame() : kUsualShowing;
  return plant_time(latest_) < told_by(a, b, end, showing) ||
         partitions_.heard_lately(latest_ - assumed_.showing() - assumed_.longest_link, end);
}

bool Clock::has_lost_time(LocalTime now) const {
  return is_set_back(now) || leap(now) > (stepped_ ? 0ns : kLongStall);
}

Nanos Clock::bound(LocalTime now) const {
  return !locked() || stepped_ ? to_nanos(kUnknown) : held_bound(now);
}

Nanos Clock::rough_bound(LocalTime now) const {
  if (!locked() || has_lost_time(now)) return to_nanos(kUnknown);
  return held_bound(now) + (stepped_ ? Leaps::kLeast : 0ns);
}

// If the oscillator has not stepped.
Nanos Clock::held_bound(LocalTime now) const {
  const Estimate<PlantTime> target = follower_.target(now);
  return to_nanos(std::min(target.error + to_double(abs(target.value - plant_time(now))), kUnknown));
}

bool Clock::confirmed(LocalTime now) const {
  return custody_.running() && abs(now - custody_.through()) < kLinkTimeout;
}

// A host's stated bound covers the small steps that noisy links would hide.
Nanos Clock::stamped_bound(LocalTime now) const {
  if (!confirmed(now) || !follower_.trusted() || unchecked_) return to_nanos(kUnknown);
  const double blindness = follower_.on_host() ? 0 : custody_.extra_blindness();
  return to_nanos(std::max(to_double(bound(now)), recent_bounds_.peak()) + blindness + follower_.lurch());
}

ClockStamp Clock::stamp(LocalTime now) const {
  const Timescale& timescale = follower_.timescale();
  return ClockStamp::of({.pass = pass_,
                         .run = custody_.run(),
                         .tenure = timescale.tenure.id,
                         .previous_tenure = timescale.tenure.previous,
                         .bound = stamped_bound(now),
                         .bridge = to_nanos(std::min(follower_.bridge(now), kUnknown)),
                         .confirmed = confirmed_through(now)});
}

PlantTime Clock::confirmed_through(LocalTime now) const {
  if (!confirmed(now) || !follower_.trusted()) return plant_time(now);
  return plant_time(SABOTAGED("clock-skips-confirmation") ? now + 1s : custody_.through());
}

ClockState Clock::state(LocalTime now) const {
  if (!locked()) return {};
  const Timescale& timescale = follower_.timescale();
  const Slew& slew = timescale.slew;
  const auto id_of = [&](std::uint32_t number) { return follower_.ranking().find(number).value_or(number); };
  ClockState state{.locked = true,
                   .leader = id_of(follower_.election().leader().process),
                   .root = id_of(timescale.tenure.root),
                   .bound = bound(now),
                   .holdover = !follower_.fresh(now),
                   .confirmed = confirmed(now),
                   .host_unused = follower_.host().in_use() && !follower_.on_host(),
                   .slew_ppm = (slew.rate_after - slew.rate_at(timescale.base.value_at(now))) * 1e6};
  for (const std::optional<PortId> port : {follower_.parent(), follower_.checker()}) {
    if (port) state.parents.push_back(neighbours_[*port].peer());
  }
  return state;
}

void Clock::count(const CounterSink& sink) const {
  sink("clock_messages_malformed", malformed_);
  sink("clock_exchanges", exchanges_);
  sink("clock_exchanges_discarded", discarded_);
  sink("clock_link_jumps", jumps_);
  sink("clock_testimonies", testimonies_);
  sink("clock_oscillator_steps", own_steps_);
  sink("clock_time_steps", slewed_clock_.steps());
  if (asker_.duty() == Duty::source)
    sink("clock_margin_ns", std::max(ClockStamp::budget() - stamped_bound(latest_), 0ns).count());
  const HostWatch& host = follower_.host();
  sink("clock_host_unused", host.in_use() && !follower_.on_host() ? 1 : 0);
  if (!host.in_use()) return;
  sink("clock_host_disciplined", host.disciplined() ? 1 : 0);
  sink("clock_host_steps", host.steps());
  sink("clock_host_refusals", follower_.host_refusals());
}

}  // namespace fabric
