#include "host/runtime/control_detour.h"

#include <algorithm>
#include <utility>

#include "host/runtime/tenure.h"
#include "host/runtime/timing.h"
#include "host/runtime/true_clock.h"
#include "plant/networks.h"

namespace fabric::runtime {
namespace {

constexpr std::size_t kLongestFlight = 16 << 10;  // of a handshake, with its certificates

}  // namespace

ControlDetour::ControlDetour(const Plant& plant, ProcessId self, security::Tls tls, Mailbox& mailbox,
                             Elsewhere elsewhere, TrueTime seeks_from)
    : plant_(&plant),
      self_(self),
      tls_(std::move(tls)),
      mailbox_(mailbox),
      elsewhere_(std::move(elsewhere)),
      envelopes_(self),
      seeks_from_(seeks_from) {}

bool ControlDetour::is_enveloped(ProcessId peer) const {
  return tls_ && has_direct_way(*plant_, self_, peer);
}

void ControlDetour::send(ProcessId to, Delivery delivery, std::string_view message) {
  if (detour_ == nullptr || !tenure::on_air() || !detour_->reaches(to)) return;
  if (!is_enveloped(to)) return detour_->carry(to, delivery, std::string(message));
  if (std::string bytes{static_cast<char>(Kind::envelope)}; envelopes_.close(to, delivery, message, bytes)) {
    detour_->carry(to, delivery, std::move(bytes));
  } else if (delivery == Delivery::reliable) {
    seek_key(to);
  }
}

void ControlDetour::send_soon(ProcessId to, std::string message) {
  mailbox_.post(
      [this, to, message = std::move(message)](LocalTime) { send(to, Delivery::reliable, message); });
}

std::optional<std::string> ControlDetour::receive(ProcessId from, Delivery delivery, std::string_view bytes) {
  if (detour_ == nullptr || bytes.empty()) return std::nullopt;
  std::optional<std::string> message =
      is_enveloped(from) ? unwrap(from, delivery, bytes) : std::string(bytes);
  if (message && delivery == Delivery::reliable) detour_->note_way(from, true);
  return message;
}

std::optional<std::string> ControlDetour::unwrap(ProcessId from, Delivery delivery, std::string_view bytes) {
  const auto kind = static_cast<Kind>(bytes.front());
  bytes.remove_prefix(1);
  if (kind == Kind::envelope) return open(from, delivery, bytes);
  const bool begins = kind == Kind::first_of_handshake && connects_to(*plant_, from, self_);
  if (kind == Kind::unknown_key) {
    seek_key(from);
  } else if (bytes.size() <= kLongestFlight &&
             (begins ? has_time_for_handshake() : kind == Kind::handshake)) {
    elsewhere_([this, from, begins, received = std::string(bytes)] {
      if (begins) handshakes_.insert_or_assign(from, security::Handshake(tls_, std::nullopt));
      shake(from, Kind::handshake, received);
    });
  } else {
    ++refused_;
  }
  return std::nullopt;
}

std::optional<std::string> ControlDetour::open(ProcessId from, Delivery delivery, std::string_view envelope) {
  using Verdict = security::Envelopes::Verdict;
  std::string message;
  const Verdict verdict = envelopes_.open(from, delivery, envelope, message);
  if (verdict == Verdict::fresh && !message.empty()) return message;
  if (verdict == Verdict::forged) ++refused_;
  if (verdict != Verdict::unknown_key || delivery == Delivery::urgent) return std::nullopt;
  if (connects_to(*plant_, from, self_))
    detour_->carry(from, delivery, {static_cast<char>(Kind::unknown_key)});
  seek_key(from);
  return std::nullopt;
}

// The end that would dial begins the handshake, once its first dial has had time to bring keys.
void ControlDetour::seek_key(ProcessId peer) {
  const TrueTime now = true_now();
  if (!connects_to(*plant_, self_, peer) || now < std::max(seeks_from_, seeks_again_at_[peer])) return;
  seeks_again_at_[peer] = now + timing::kGreetingTime;
  elsewhere_([this, peer, address = plant_->processes[peer].address] {
    handshakes_.insert_or_assign(peer, security::Handshake(tls_, address));
    shake(peer, Kind::first_of_handshake, {});
  });
}

bool ControlDetour::has_time_for_handshake() {
  const TrueTime now = true_now();
  if (handshakes_paid_to_ > now + timing::kHandshakesAtOnce * timing::kBetweenHandshakes) return false;
  handshakes_paid_to_ = std::max(handshakes_paid_to_, now) + timing::kBetweenHandshakes;
  return true;
}

// The client ends first, and does not yet know that its certificate was accepted. The server, which then has
// nothing left to say, tells it by an empty message under the new keys.
void ControlDetour::shake(ProcessId peer, Kind kind, std::string_view received) {
  using State = security::Handshake::State;
  const auto found = handshakes_.find(peer);
  if (found == handshakes_.end()) return;
  security::Handshake& handshake = found->second;
  const std::string reply = handshake.step(received);
  if (handshake.state() == State::done) {
    envelopes_.admit(peer, handshake.session(), reply.empty());
    ++keys_agreed_;
    if (reply.empty()) send_soon(peer, {});
  }
  if (handshake.state() == State::failed) ++refused_;
  if (handshake.state() != State::under_way) handshakes_.erase(found);
  if (reply.empty()) return;
  mailbox_.post([this, peer, bytes = static_cast<char>(kind) + reply](LocalTime) {
    if (detour_ != nullptr) detour_->carry(peer, Delivery::reliable, bytes);
  });
}

void ControlDetour::count(const CounterSink& sink) const {
  sink("control_detour_handshakes", keys_agreed_);
  sink("control_detours_refused", refused_);
}

}  // namespace fabric::runtime
