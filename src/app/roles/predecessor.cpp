#include "app/roles/hand_over.h"

namespace fabric {
namespace {

// The successor's slewed clock cannot stray from this one by more than 2 us in that time.
constexpr Nanos kDialPeriod = 4ms;
constexpr Nanos kBriefingPeriod = 100ms;
constexpr Nanos kLongestHandOver = 20s;

// The node is silent while an offer stands. The first is short beside any slot or write-ahead. Later ones
// allow for a successor with thousands of destinations to read.
constexpr std::array<Nanos, 8> kOfferLives{2ms, 2ms, 2ms, 3ms, 3ms, 3ms, 4ms, 4ms};
constexpr Nanos kAnswerLook = 100us;
constexpr Nanos kQuietEnough = 1500us;

// Replicas write to this process until the successor's connections have replaced its own.
constexpr Nanos kLingering = 500ms;

Bytes bytes_of_text(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

}  // namespace

Predecessor::Predecessor(NodeRole& node, Relay relay, HandOverHooks hooks, LocalTime now)
    : NodeFront(node, relay, std::move(hooks)), began_(now) {}

bool Predecessor::copy(const Relay::Record& record, Bytes bytes) {
  const bool copies = heard_ && step_ <= Step::lingering && cause_.empty();
  if (copies && !relay_.put(record, bytes)) cause_ = "the successor could not keep up";
  return step_ != Step::lingering && step_ != Step::gone;
}

void Predecessor::on_trunk(LocalTime now, PortId port, Datagrams datagrams, const BufferHold& hold) {
  if (copy({.kind = Relay::Kind::trunk, .now = now, .from = port, .number = datagrams.segment},
           datagrams.bytes))
    node_.on_trunk(now, port, datagrams, hold);
}

void Predecessor::on_clock(LocalTime now, PortId port, Bytes message, LocalTime arrived) {
  if (copy({.kind = Relay::Kind::clock, .now = now, .stamp = arrived, .from = port}, message))
    node_.on_clock(now, port, message, arrived);
}

void Predecessor::on_clock_sent(PortId port, std::uint32_t token, LocalTime left) {
  if (copy({.kind = Relay::Kind::clock_sent, .stamp = left, .from = port, .number = token}))
    node_.on_clock_sent(port, token, left);
}

void Predecessor::on_control(LocalTime now, ProcessId from, std::string_view message) {
  if (copy({.kind = Relay::Kind::control, .now = now, .from = from}, bytes_of_text(message)))
    node_.on_control(now, from, message);
}

void Predecessor::on_edge(LocalTime arrived, EdgeSocket socket, Bytes packet, EdgePeer from) {
  if (copy({.kind = Relay::Kind::edge, .stamp = arrived, .from = hooks_.name_of(socket), .number = from},
           packet))
    node_.on_edge(arrived, socket, packet, from);
}

LocalTime Predecessor::poll(LocalTime now) {
  if (step_ == Step::offering) await_answer(now);
  if (step_ == Step::offering) return now + kAnswerLook;
  if (step_ == Step::copying) return play(now);
  if (step_ == Step::failed) return node_.poll(now);
  if (step_ == Step::lingering && abs(now - stepped_) >= kLingering) {
    step_ = Step::gone;
    relay_.close();
    hooks_.on_done();
  }
  return now + kBriefingPeriod;
}

LocalTime Predecessor::play(LocalTime now) {
  const LocalTime wake = node_.poll(now);
  copy({.kind = Relay::Kind::polled, .now = now});
  heard_ = relay_.successor() != Relay::Successor::starting;
  look_for_failure(now);
  node_.ask_often(heard_ && cause_.empty());
  if (!cause_.empty()) {
    step_ = Step::failed;
    relay_.close();
    hooks_.on_failed(cause_);
    hooks_.on_done();
  } else if (is_time_to_offer(now, wake)) {
    node_.send_what_waits();
    hooks_.set_on_air(false);
    step_ = Step::offering;
    stepped_ = now;
    named_.reset();
    relay_.offer(++offers_);
    send_state(now, Relay::Kind::offer);
    return now + kAnswerLook;
  } else if (heard_ && node_.clock().locked() && abs(now - briefed_) >= kBriefingPeriod) {
    send_state(now, Relay::Kind::briefing);
  } else if (heard_ && abs(now - dialled_) >= kDialPeriod) {
    dialled_ = now;
    handed_.Clear();
    node_.write_clock_hand_over(now, *handed_.mutable_clock());
    copy({.kind = Relay::Kind::slewed_clock, .now = now}, bytes_of_text(handed_.clock().SerializeAsString()));
  }
  return wake;
}

void Predecessor::send_state(LocalTime now, Relay::Kind kind) {
  briefed_ = dialled_ = now;
  handed_.Clear();
  // Thousands of settings would outlast an offer, and a successor that is ready has had them.
  const bool has_settings =
      relay_.successor() == Relay::Successor::ready && briefed_era_ == node_.agent().era();
  node_.write_hand_over(now, handed_, has_settings ? briefed_settings_ : 0);
  if (!has_settings) {
    briefed_era_ = node_.agent().era();
    briefed_settings_ = 0;
    for (const pb::Setting& each : handed_.settings())
      briefed_settings_ = std::max(briefed_settings_, each.revision());
  }
  handed_.set_runtime(hooks_.write_hand_over());
  copy({.kind = kind, .now = now, .number = offers_}, bytes_of_text(handed_.SerializeAsString()));
}

void Predecessor::look_for_failure(LocalTime now) {
  if (relay_.successor() == Relay::Successor::failed) {
    cause_ = relay_.obstacle();
  } else if (offers_ == kOfferLives.size()) {
    cause_ = "the successor took none of eight offers within a few milliseconds: the host may be too busy";
  } else if (abs(now - began_) > kLongestHandOver) {
    const std::string obstacle = heard_ ? relay_.obstacle() : "it has not started";
    cause_ = "the successor was not ready in 20 s" + (obstacle.empty() ? "" : ": " + obstacle);
  }
}

// In the named frame, at a moment when the node would sleep anyway, if there is one. A request that came by
// this process's own API must be answered by it.
bool Predecessor::is_time_to_offer(LocalTime now, LocalTime wake) {
  if (relay_.successor() != Relay::Successor::ready || node_.agent().awaits_answers() ||
      !node_.captures_steadily(now)) {
    named_.reset();
    return false;
  }
  const FrameNumber frame = frame_now(now);
  if (!named_) named_ = frame + 1;
  return frame > *named_ || (frame == *named_ && wake - now >= kQuietEnough);
}

void Predecessor::await_answer(LocalTime now) {
  if (!cause_.empty() || abs(now - stepped_) >= kOfferLives.at(offers_ - 1)) relay_.put_down(offers_);
  // Read in this order, since only an offer that still stands can be taken.
  const bool stands = relay_.is_offered();
  if (relay_.is_taken()) {
    step_ = Step::lingering;
    hooks_.on_passed(frame_now(stepped_));
  } else if (!stands) {
    step_ = Step::copying;
    hooks_.set_on_air(true);
  }
}

}  // namespace fabric
