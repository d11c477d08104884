#include "clock/neighbour.h"

#include <bit>

#include "clock/outskirts.h"
#include "plant/timetable.h"
#include "plant/timing.h"

namespace fabric::clock {
namespace {

constexpr std::uint32_t kSyncToken = 0x10000;  // with the sequence number
constexpr std::uint32_t kFollowUpToken = 0x20000;
constexpr int kOutUses = 3;  // two Syncs may come for one of ours, and the second be followed up
constexpr unsigned kFurthestConfirmation = 8;  // in hops

// Several exchanges on a link that joins sources, so that noise and the odd loss do not count.
constexpr Nanos kSilence = 60ms;

// Likewise on a link that joins none, which is crossed a fifth as often.
constexpr Nanos kOuterSilence = 5 * kSilence;

constexpr Nanos kLateAnswer = 3ms;

// A shorter gap between Syncs is common on a busy host, and would often meet a lossy link's losses.
constexpr Nanos kPlainStall = 12ms;

// A link whose Syncs come on a slow beat has gaps of just the shortest blip, with no stall.
constexpr Nanos kLeastStall = kShortestBlip + 500us;

Nanos answer_time(const Plant& plant, const Link& link) {
  return kLateAnswer + beat_period(plant) + link.a_to_b.steady + link.b_to_a.steady;
}

// Whether the latest came so long after the one before that a blip could have passed unseen.
bool follows_gap(const ptp::Sync& answer) {
  return answer.received && answer.received_before &&
         answer.received->time - answer.received_before->time > kShortestBlip;
}

std::uint16_t syncs_skipped(const ptp::Sync& answer) {
  if (!answer.received || !answer.received_before) return 0;
  const auto advance =
      static_cast<std::uint16_t>(answer.received->sequence - answer.received_before->sequence);
  return advance > 0 ? advance - 1 : 0;
}

bool follows_lost_syncs(const ptp::Sync& answer) { return follows_gap(answer) && syncs_skipped(answer) > 0; }

// Whether its sender had a gap in the Syncs that came, around that reading of its oscillator.
bool heard_nothing_at(LocalTime time, const ptp::Sync& answer) {
  if (!answer.received || !answer.received_before) return false;
  if (time > answer.received->time) return answer.unheard;
  return time > answer.received_before->time &&
         answer.received->time - answer.received_before->time > kLeastStall;
}

}  // namespace

Duty duty_of(const Process& process) {
  if (process.role == Role::router) return Duty::router;
  return process.flows.empty() ? Duty::listener : Duty::source;
}

bool may_join_sources(const Plant& plant, const Ranking& ranking, ProcessId process) {
  return duty_of(plant.processes[process]) != Duty::listener && ranking.is_inner(process);
}

bool joins_sources(const Plant& plant, const Ranking& ranking, const Link& link) {
  return link.media && !link.removed && may_join_sources(plant, ranking, link.a) &&
         may_join_sources(plant, ranking, link.b);
}

Neighbour::Neighbour(const Plant& plant, const Assumptions& assumed, ProcessId self, PortId port, Io& io)
    : io_(io),
      self_(self),
      port_(port),
      peer_(plant.processes[self].ports[port].peer),
      peer_duty_(duty_of(plant.processes[peer_])),
      answers_(duty_of(plant.processes[self]) == Duty::router && !is_router()),
      captures_(duty_of(plant.processes[self]) == Duty::source),
      drift_(assumed.drift),
      patience_(200ms + 2 * assumed.longest_link),
      link_(plant, plant.links[plant.processes[self].ports[port].link], assumed),
      step_detector_(assumed),
      answer_time_(answer_time(plant, plant.links[plant.processes[self].ports[port].link])),
      sync_sequence_(static_cast<std::uint16_t>(io.random())),
      departures_(std::bit_ceil<std::size_t>(200 + (answer_time_ + kLongestLink) / 1ms)) {
  take_edition(plant);
  if (plant.links[plant.processes[self].ports[port].link].removed) close();
}

void Neighbour::take_edition(const Plant& plant) {
  const Link& link = plant.links[plant.processes[self_].ports[port_].link];
  if (link.removed) return;
  planes_ = link.media ? link.planes : PlaneSet{false, false};
  near_ = worst_delay(link.a_to_b) + worst_delay(link.b_to_a) < kSlotMargin;
  spread_ = stated_spread(link);
  needs_testimony_ = plant.processes[peer_].role != Role::registry && !plant.processes[peer_].remote;
  remote_ = plant.processes[peer_].remote;
  peer_duty_ = duty_of(plant.processes[peer_]);
}

void Neighbour::close() {
  closed_ = true;
  planes_ = {false, false};
  restart();
}

std::string_view Neighbour::why_not_to_measure(LocalTime now) const {
  if (!link_.ready() || link_.slipping() || abs(now - link_.agreed_at()) > kOuterSilence)
    return "the link is down, or its delay has not settled";
  if (link_.is_longer_than_stated())
    return "its round trip is longer than the plant file allows, as if it were queued: state its `latency`";
  return {};
}

std::optional<LinkFilter::Verdict> Neighbour::on_message(LocalTime now, const ptp::Message& message,
                                                         LocalTime arrived) {
  if (closed_) return std::nullopt;
  heard_ = now;
  if (const auto* follow_up = std::get_if<ptp::FollowUp>(&message.body)) {
    return measure(take_inward(now, {message.sequence, follow_up->sent}));
  }
  if (const Advert* advert = ptp::advert_of(message)) on_advert(*advert, arrived);
  return std::holds_alternative<ptp::Sync>(message.body) ? on_sync(now, message, arrived) : std::nullopt;
}

std::optional<LinkFilter::Verdict> Neighbour::on_sync(LocalTime now, const ptp::Message& message,
                                                      LocalTime arrived) {
  // The correction is in true time. Taking off the least that it can be in ours leaves the rest as delay.
  const Nanos correction = message.correction - to_nanos(drift_ * to_double(message.correction));
  next_sync_.received_before = std::exchange(next_sync_.received, {{message.sequence, arrived - correction}});
  arrivals_.put(*next_sync_.received);
  sync_ = {message.sequence, arrived};
  held_ = correction;
  const bool follows_loss = follows_lost_syncs(next_sync_);
  sync_heard_ = now;
  if (follows_gap(next_sync_)) gap_ = {next_sync_.received_before->time, arrived};
  if (follows_loss) deaf_until_ = arrived;
  if (answers_) send_sync(now);

  const auto& sync = std::get<ptp::Sync>(message.body);
  peer_watches_ = sync.watches;
  const bool watched = captures_ || (peer_watches_ && next_sync_.watches);
  unwatched_at_ = watched ? std::min(unwatched_at_, now) : now;
  // Media from that time may yet be repaired, and confirmation would then pass over the gap.
  if (sync.objects && follows_loss) step_detector_.on_objection(now);
  link_.hear_first_trip({.now = message.first_delay, .survey = sync.survey});
  // A source checks every crossing. One that has waited for this stamp goes with it, before the next replaces
  // it.
  const bool waited = out_uses_left_ == kOutUses && captures_;
  const std::optional<Crossing> in = sync.sent ? take_inward(now, *sync.sent) : std::nullopt;
  std::optional<LinkFilter::Verdict> verdict = waited ? measure(in) : std::nullopt;
  look_for_loss(sync, arrived);
  for (const auto& received : {sync.received_before, sync.received}) {
    if (received) on_receipt(now, *received);
  }
  if (!waited) verdict = measure(in);
  look_for_outage(now, sync, follows_loss);
  if (abs(now - unwatched_at_) > answer_time_ + 2 * kLongestGap) {
    look_beside_cut(now, sync, follows_loss);
    look_at_late_message(now, sync, follows_loss);
  }
  if (in && is_router() && !captures_ && peer_watches_)
    step_detector_.review_doubts(now, link_, unanswered_ ? LocalTime{} : resumed_);
  promptly_ = sync.awaits || !near_ || !link_.ready() || verdict != LinkFilter::Verdict::agreed;
  return verdict;
}

void Neighbour::on_advert(const Advert& advert, LocalTime arrived) {
  advert_ = advert;
  link_.hear_own_length(advert.own_length);
  if (advert.has_time) kept_objection_ = advert.objection;
  advert_arrived_ = arrived;
}

// The Sync that ends a loss counts too, since only what is sent after that is sure to arrive.
void Neighbour::look_for_loss(const ptp::Sync& sync, LocalTime arrived) {
  if (!sync.received) return;
  const std::optional<LocalTime> next_left = departures_.find(sync.received->sequence + 1);
  const auto sent_since = static_cast<std::uint16_t>(sync_sequence_ - sync.received->sequence);
  const auto is_overdue = [&](Nanos by) {
    return next_left ? arrived - *next_left > answer_time_ + 2 * growth() + by
                     : sent_since >= departures_.size();
  };
  const bool unanswered = is_overdue(0ns);
  if (std::exchange(unanswered_, unanswered) || unanswered || follows_lost_syncs(sync))
    lost_after_ = lost_after_.value_or(out_.here);
  if (is_overdue(2 * spread_) || follows_lost_syncs(sync)) loss_seen_ = arrived;
}

// A stall at the far end leaves a gap too, in which only what it was sent could have shown a blip. And a loss
// may leave just one message of a blip, which is late. Its stamp can come with the Sync after.
void Neighbour::look_for_outage(LocalTime now, const ptp::Sync& sync, bool follows_loss) {
  const bool beside_loss = std::exchange(followed_loss_, follows_loss) || follows_loss;
  const bool stalled = gap_.until != deaf_until_ && gap_.until - gap_.from > kPlainStall &&
                       abs(now - gap_.until) < answer_time_;
  const bool unseen = (sync.deaf && follows_loss) || (sync.lost && stalled);
  const bool glimpsed = beside_loss && is_router() && step_detector_.one_way_is_plainly_late(link_);
  if (unseen || glimpsed) note_outage(gap_.from, now);
}

// A blip makes one way early, which is plain, and the other late, as noise does. So while one way is cut, the
// other shows that there was none only by messages that are on time and close together.
void Neighbour::look_beside_cut(LocalTime now, const ptp::Sync& sync, bool follows_loss) {
  const auto within = [now](Nanos span, LocalTime time) { return abs(now - time) < span; };
  // After a stall of this end there was nothing to hear.
  const bool unheard = sync.unheard && (unanswered_ || !within(answer_time_ + kShortestBlip, resumed_));
  if (follows_lost_syncs(sync) || unheard) unheard_at_ = now;
  const Nanos gap = gap_.until - gap_.from;
  const bool lost_out = within(2 * kShortestBlip, unheard_at_);
  const bool cut_out = lost_out && (syncs_skipped(sync) > 1 || (unheard && unanswered_ && gap > kPlainStall));
  const bool cut_in = follows_loss && syncs_skipped(next_sync_) > 1;
  if ((cut_out && within(2 * kShortestBlip, gap_.until)) ||
      (cut_in && within(gap + answer_time_, resumed_))) {
    note_outage(gap_.from, now);
  }
}

// One late message is noise only if those the other way were crossing just then. A source stalls too often to
// be held to that, and asks often enough without it.
void Neighbour::look_at_late_message(LocalTime now, const ptp::Sync& sync, bool follows_loss) {
  const bool between_routers = is_router() && !captures_;
  const bool lost_out = abs(now - unheard_at_) < 2 * kShortestBlip;
  if ((lost_out || between_routers) && abs(now - late_.here) < kLongestGap &&
      heard_nothing_at(late_.there, sync))
    note_outage(late_.here - kShortestBlip, now);
  const bool came_late = step_detector_.is_plainly_late(StepDetector::outward, link_) &&
                         follows_gap(next_sync_) && !follows_loss;
  const bool stalled = gap_.until - gap_.from > kLeastStall && abs(now - gap_.until) < kLongestGap;
  if (between_routers && stalled && (sync.glimpsed || came_late)) note_outage(gap_.from, now);
}

void Neighbour::note_outage(LocalTime from, LocalTime now) {
  if (step_detector_.outage().from != from) step_detector_.on_outage({from, now});
}

// After a pause it passes on media that has waited, before the messages that would show the gap are read.
bool Neighbour::had_long_gap(LocalTime now) const {
  return step_detector_.had_long_gap(now, unwatched_at_) ||
         (asked_ > unwatched_at_ && now - asked_ > kLongestGap);
}

std::optional<std::pair<LocalTime, double>> Neighbour::take_late() {
  if (!std::exchange(late_is_news_, false)) return std::nullopt;
  return std::pair(late_.here, link_.excess_in(late_));
}

bool Neighbour::missed_both_ways(LocalTime now) const {
  const Nanos lately = answer_time_ + 3 * kShortestBlip;
  const bool gap = abs(now - step_detector_.gap_ended()) < lately ||
                   abs(now - step_detector_.on_time_at()) > 2 * kShortestBlip;
  return gap && abs(now - loss_seen_) < lately;
}

void Neighbour::on_receipt(LocalTime now, const ptp::Stamped& received) {
  const auto left = departures_.take(received.sequence);
  if (!left) return;
  out_ = {*left, received.time};
  out_uses_left_ = kOutUses;
  step_detector_.on_outward(now, link_, out_);
}

std::optional<Crossing> Neighbour::take_inward(LocalTime now, const ptp::Stamped& sent) {
  const auto arrived = arrivals_.take(sent.sequence);
  if (!arrived) return std::nullopt;
  const Crossing in{*arrived, sent.time};
  step_detector_.on_inward(now, link_, in);
  if (step_detector_.is_plainly_late(StepDetector::inward, link_)) {
    late_ = in;
    late_is_news_ = true;
  }
  return in;
}

std::optional<LinkFilter::Verdict> Neighbour::measure(const std::optional<Crossing>& in) {
  if (in && out_uses_left_ == 0) early_ = step_detector_.early(link_);
  if (!in || out_uses_left_ == 0) return std::nullopt;
  --out_uses_left_;
  latest_trip_ = (in->here - out_.here) - (in->there - out_.there);
  const LinkFilter::Verdict verdict = link_.add(*in, out_);
  exchange_ = {latest_trip_, in->here - in->there, held_,
               link_.ready() && verdict == LinkFilter::Verdict::agreed};
  return verdict;
}

void Neighbour::on_sent(std::uint32_t token, LocalTime left) {
  const ptp::Stamped sent{static_cast<std::uint16_t>(token), left};
  departures_.put(sent);
  next_sync_.sent = sent;
  if ((token & kFollowUpToken) != 0 || (answers_ && is_source() && std::exchange(promptly_, false)))
    send(sent.sequence, ptp::FollowUp{left}, 0);
}

void Neighbour::send_sync(LocalTime now, Haste haste) {
  const bool follow_up = haste == Haste::follow_up;
  next_sync_.awaits = haste == Haste::prompt_answer;
  next_sync_.objects = step_detector_.saw_a_step(now);
  next_sync_.lost = deaf_until_ - out_.here > kShortestBlip;
  next_sync_.unheard = abs(now - sync_heard_) > kLeastStall;
  next_sync_.deaf =
      next_sync_.lost || abs(now - sync_heard_) > kShortestBlip || step_detector_.has_plain_doubt();
  if (abs(now - asked_) > kShortestBlip) {
    paused_ = asked_;
    resumed_ = now;
  }
  next_sync_.glimpsed = resumed_ - paused_ > kLeastStall && late_.here > paused_ && late_.here < resumed_ &&
                        now - resumed_ < 2 * kShortestBlip;
  asked_ = now;
  followed_up_ = follow_up;
  ++sync_sequence_;
  next_sync_.survey = link_.first_trip().survey;
  send(sync_sequence_, next_sync_, kSyncToken | (follow_up ? kFollowUpToken : 0) | sync_sequence_);
  next_sync_.advert.reset();
}

void Neighbour::announce(Advert advert, Objection objection, bool urgent) {
  advert.objection = objection;
  advert.returned_objection = kept_objection_;
  advert.own_length = link_.own_length();
  next_sync_.advert = urgent ? std::nullopt : std::optional(advert);
  if (urgent) send(++announce_sequence_, advert, 0);
}

void Neighbour::testify(const Testimonies& testimonies) {
  if (needs_testimony_) send(0, testimonies, 0);
}

void Neighbour::send(std::uint16_t sequence, const decltype(ptp::Message::body)& body, std::uint32_t token) {
  if (closed_) return;
  ptp::Buffer buffer;
  const ptp::Message message{.sender = self_,
                             .port = port_ + 1,
                             .sequence = sequence,
                             .first_delay = link_.first_trip().to_tell(),
                             .body = body};
  const Bytes bytes = ptp::write(message, buffer);
  bytes_sent_ += bytes.size();
  io_.send_clock(port_, bytes, token);
}

void Neighbour::restart() {
  if (link_.ready()) former_ = link_.estimate(link_.confirmed());
  link_.restart();
  departures_.clear();
  arrivals_.clear();
  out_uses_left_ = 0;
}

bool Neighbour::agrees(LocalTime now) const { return abs(now - link_.agreed_at()) < kSilence; }

bool Neighbour::kept_step(LocalTime since, LocalTime now, Nanos margin) const {
  return former_ && former_->at <= since && link_.ready() &&
         abs(link_.estimate(now).value - former_->value_at(now)) < margin;
}

bool Neighbour::has_time(LocalTime now) const {
  return advert_.has_time && abs(now - advert_arrived_) < 2 * patience_;
}

std::pair<Grade, unsigned> Neighbour::best_known(LocalTime now) const {
  if (has_time(now)) return {kSound, 1};
  // Confirmation of a clock that has gone dies out as it goes round.
  const bool heard = abs(now - advert_arrived_) < 2 * patience_ && advert_.hops < kFurthestConfirmation;
  return {heard ? advert_.grade : kUngraded, advert_.hops + 1};
}

// A neighbour that has stepped takes far longer than `patience_` to advertise again, and by then its
// exchanges have stopped agreeing. So an advert for its new readings never meets a measurement of the old.
const Advert* Neighbour::advert(LocalTime now) const {
  if (!link_.ready() || !has_time(now) || now - link_.confirmed() > patience_ + 2 * growth()) return nullptr;
  const Nanos age = link_.estimate(now).value - advert_.timescale.base.at;
  return abs(age) < 4 * patience_ + growth() ? &advert_ : nullptr;
}

}  // namespace fabric::clock
