#include "app/roles/hand_over.h"
#include "app/roles/timing.h"

namespace fabric {
namespace {

// The node is silent while an offer stands. The first is short beside any slot or write-ahead. Later ones
// allow for a successor with thousands of destinations to read.
constexpr std::array<Nanos, 8> kOfferLives{2ms, 2ms, 2ms, 3ms, 3ms, 3ms, 4ms, 4ms};

Bytes bytes_of_text(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

}  // namespace

Predecessor::Predecessor(NodeRole& node, Relay relay, HandOverHooks hooks, LocalTime now)
    : NodeFront(node, relay, std::move(hooks)), kept_up_(node.strain() < Strain::overloaded), began_(now) {}

// Big pictures are copied by the threads that bring them, whose jobs have ended by the next poll.
bool Predecessor::copy(const Relay::Record& record, Bytes bytes) {
  if (heard_ && step_ <= Step::lingering && cause_.empty()) {
    std::uint8_t* const room = relay_.add(record, bytes.size());
    if (room == nullptr) {
      cause_ = "the successor could not keep up";
    } else if (step_ == Step::copying && record.kind == Relay::Kind::trunk && wire::is_big(bytes)) {
      Copies copies(1);
      copies.add(room, bytes);
      hooks_.hand_off([copies = std::move(copies)] { copies.make(); });
      copies_by_jobs_ = true;
    } else {
      std::ranges::copy(bytes, room);
    }
    const bool between_polls = record.kind == Relay::Kind::trunk || record.kind == Relay::Kind::edge;
    if (!copies_by_jobs_ || step_ != Step::copying || !between_polls) relay_.publish();
  }
  return step_ != Step::lingering && step_ != Step::gone;
}

// A picture's packets may go straight into the ring, which is the successor's from the moment that it takes
// the baton.
void Predecessor::on_trunk(LocalTime now, PortId port, Datagrams datagrams, const BufferHold& hold) {
  if (!copy({.kind = Relay::Kind::trunk, .now = now, .from = port, .number = datagrams.segment},
            datagrams.bytes))
    return;
  step_ == Step::offering ? set_aside_.push_back({port, datagrams, hold})
                          : node_.on_trunk(now, port, datagrams, hold);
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
  if (step_ == Step::offering) return now + timing::kAnswerLook;
  if (step_ == Step::copying) return play(now);
  if (step_ == Step::failed) return node_.poll(now);
  if (step_ == Step::lingering && abs(now - stepped_) >= timing::kLingering) {
    step_ = Step::gone;
    relay_.close();
    hooks_.on_done();
  }
  return now + timing::kBriefingPeriod;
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
    node_.fall_silent();
    hooks_.set_on_air(false);
    step_ = Step::offering;
    stepped_ = now;
    named_.reset();
    relay_.offer(++offers_);
    send_state(now, Relay::Kind::offer);
    return now + timing::kAnswerLook;
  } else if (heard_ && node_.clock().locked() && abs(now - briefed_) >= timing::kBriefingPeriod) {
    send_state(now, Relay::Kind::briefing);
  } else if (heard_ && abs(now - dialled_) >= timing::kClockCopyPeriod) {
    dialled_ = now;
    handed_.Clear();
    node_.write_clock_hand_over(now, *handed_.mutable_clock());
    copy({.kind = Relay::Kind::slewed_clock, .now = now}, bytes_of_text(handed_.clock().SerializeAsString()));
  }
  return copies_by_jobs_ && named_ ? std::min(wake, now + timing::kPollBeforeOffer) : wake;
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
  } else if (copies_by_jobs_ && kept_up_ && node_.strain() >= Strain::overloaded) {
    cause_ = "the node fell behind while it copied its pictures: the host has too little CPU to spare";
  } else if (offers_ == kOfferLives.size()) {
    cause_ = "the successor took none of eight offers within a few milliseconds: the host may be too busy";
  } else if (abs(now - began_) > timing::kLongestHandOver) {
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
  return frame > *named_ || (frame == *named_ && wake - now >= timing::kQuietEnough);
}

void Predecessor::await_answer(LocalTime now) {
  if (!cause_.empty() || abs(now - stepped_) >= kOfferLives.at(offers_ - 1)) relay_.put_down(offers_);
  // Read in this order, since only an offer that still stands can be taken.
  const bool stands = relay_.is_offered();
  if (relay_.is_taken()) {
    step_ = Step::lingering;
    set_aside_.clear();
    hooks_.on_passed(frame_now(stepped_));
  } else if (!stands) {
    step_ = Step::copying;
    hooks_.set_on_air(true);
    node_.play_on();
    for (const Batch& each : std::exchange(set_aside_, {}))
      node_.on_trunk(now, each.port, each.datagrams, each.hold);
  }
}

}  // namespace fabric
