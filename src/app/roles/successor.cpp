#include "app/roles/hand_over.h"
#include "app/roles/timing.h"
#include "plant/timing.h"

namespace fabric {

Successor::Successor(NodeRole& node, Relay relay, HandOverHooks hooks, LocalTime now)
    : NodeFront(node, relay, std::move(hooks)), began_(now), clock_differed_(now), output_differed_(now) {
  // If the plant changes meanwhile, the hand-over fails. Replicas offer an edition until it is taken up.
  on_edition_ = std::exchange(node_.agent().on_edition, nullptr);
  node_.rehearse();
  relay_.set_successor(Relay::Successor::rehearsing);
}

// While it rehearses, the node lives in the old process's time, so it is never ahead of what it has been
// given.
LocalTime Successor::poll(LocalTime now) {
  const bool last = relay_.closed() || abs(now - began_) > timing::kLongestCopying;
  while (step_ <= Step::playing) {
    const auto next = relay_.peek();
    if (!next) break;
    const auto& [record, bytes] = *next;
    if (step_ == Step::rehearsing && record.now != LocalTime{}) catch_up(record.now);
    replay(now, record, bytes);
    relay_.pop(record);
  }
  if (last && step_ == Step::rehearsing) fail("the running node has called the hand-over off");
  if (last && step_ == Step::playing) {
    step_ = Step::alone;
    node_.leave_rehearsal();
    hooks_.on_done();
  }
  if (step_ == Step::alone) return node_.poll(now);
  if (step_ == Step::playing) return std::min(node_.poll(now), now + timing::kPlayingLook);
  return now + (relay_.successor() == Relay::Successor::ready ? timing::kReadyLook : timing::kRehearsalLook);
}

// A longer gap is a stall or a step, which the old process saw as one too.
void Successor::catch_up(LocalTime then) {
  while (wake_ < then - timing::kSameWakeUp && then - wake_ < kHelloInterval)
    wake_ = std::max(node_.poll(wake_), wake_ + timing::kReadyLook);
}

void Successor::replay(LocalTime now, const Relay::Record& record, Bytes bytes) {
  const bool rehearsing = step_ == Step::rehearsing;
  const LocalTime then = rehearsing ? record.now : now;
  const auto from = static_cast<std::uint32_t>(record.from);
  const int size = static_cast<int>(bytes.size());
  switch (record.kind) {
    case Relay::Kind::trunk:
      return node_.on_trunk(then, from, {bytes, record.number}, {});
    case Relay::Kind::clock:
      return node_.on_clock(then, from, bytes, record.stamp);
    case Relay::Kind::clock_sent:
      return node_.on_clock_sent(from, record.number, record.stamp);
    case Relay::Kind::control:
      return node_.on_control(then, from, {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
    case Relay::Kind::edge:
      if (const auto socket = hooks_.socket_named(record.from))
        node_.on_edge(record.stamp, *socket, bytes, record.number);
      return;
    case Relay::Kind::polled:
      if (rehearsing) wake_ = node_.poll(then);
      return;
    case Relay::Kind::slewed_clock:
      if (handed_.mutable_clock()->ParseFromArray(bytes.data(), size)) follow_clock(then, handed_.clock());
      return;
    case Relay::Kind::briefing:
    case Relay::Kind::offer:
      if (!handed_.ParseFromArray(bytes.data(), size)) return fail("the running node's state cannot be read");
      if (record.kind == Relay::Kind::offer) return answer(now, record);
      study(then);
      return;
    case Relay::Kind::wrap:
      return;
  }
}

void Successor::follow_clock(LocalTime then, const pb::ClockHandOver& old) {
  if (!node_.inherit_clock(then, old) || !node_.captures_steadily(then)) clock_differed_ = then;
}

// Returns whether it could take over now.
bool Successor::study(LocalTime then) {
  const std::string unusable = node_.has_edition_of(handed_)
                                   ? hooks_.inherit(handed_.runtime())
                                   : "the successor has another edition of the plant than the running node";
  if (!unusable.empty()) {
    fail(unusable);
    return false;
  }
  follow_clock(then, handed_.clock());
  const std::string worse = node_.shortfall(handed_);
  const std::string mended =
      node_.clock().locked() ? node_.inherit(then, handed_) : "its clock has not locked";
  if (!worse.empty() || !mended.empty()) {
    output_differed_ = then;
    shortfall_ = worse.empty() ? mended : worse;
  }
  const std::string in_the_way = obstacle(then);
  relay_.set_obstacle(in_the_way);
  relay_.set_successor(in_the_way.empty() ? Relay::Successor::ready : Relay::Successor::rehearsing);
  return in_the_way.empty();
}

std::string Successor::obstacle(LocalTime then) {
  const Nanos trial = timing::kSuccessorTrial + backlog_time(node_.plant());
  if (abs(then - clock_differed_) < trial) return "its clock does not keep step with the running node's";
  if (abs(then - output_differed_) < trial) return shortfall_.empty() ? "it has only just begun" : shortfall_;
  const std::optional<Nanos> bound = node_.clock().handed(then).bound;
  const bool wider =
      handed_.clock().has_bound() && bound > Nanos{handed_.clock().bound()} + timing::kAsNarrow;
  return wider && node_.has_sources() && abs(then - began_) < timing::kTimeToNarrow
             ? "its clock is still settling"
             : "";
}

void Successor::answer(LocalTime now, const Relay::Record& offer) {
  if (!study(offer.now) || !node_.take_up_sending(offer.now, handed_))
    return void(relay_.put_down(offer.number));
  if (!relay_.take(offer.number)) return;
  step_ = Step::playing;
  began_ = now;
  hooks_.set_on_air(true);
  node_.take_over();
  node_.agent().on_edition = std::move(on_edition_);
  hooks_.on_passed(frame_now(offer.now));
}

void Successor::fail(const std::string& cause) {
  step_ = Step::failed;
  relay_.set_obstacle(cause);
  relay_.set_successor(Relay::Successor::failed);
  hooks_.on_failed(cause);
  hooks_.on_done();
}

}  // namespace fabric
