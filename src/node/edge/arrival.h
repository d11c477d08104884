// A packet of a foreign stream, and when it came.
#pragma once

#include <optional>
#include <vector>

#include "base/wire/rtp.h"
#include "node/edge/times.h"

namespace fabric::edge {

struct Arrival {
  PlantTime time;
  wire::RtpPacket packet;  // its timestamp is less the leg's offset from the epoch
  bool second_field = false;
  Nanos skew{0};       // how much sooner the faster leg would have brought it
  bool fills = false;  // a gap that the other leg has left behind
};

bool is_second_field(const Format& format, Bytes payload);

// A locked sender's declaration, checked as far as one packet allows.
struct LockCheck {
  Nanos age{0};  // of its timestamp
  bool impossible = false;
  bool doubtful = false;
};
LockCheck check_lock(const Flow& flow, const Arrival& arrival);

// A packet that changes nothing until the next agrees with it.
class HeldPacket {
 public:
  void hold(const Arrival& arrival) {
    arrival_ = arrival;
    payload_.assign(arrival.packet.payload.begin(), arrival.packet.payload.end());
  }
  void clear() { arrival_.reset(); }

  // If it is the one before that packet. Its payload lasts until another is held.
  std::optional<Arrival> before(const wire::RtpHeader& next) const {
    if (!arrival_ || wrapped_lead(next.sequence, arrival_->packet.header.sequence) != 1) return std::nullopt;
    Arrival held = *arrival_;
    held.packet.payload = payload_;
    return held;
  }

 private:
  std::optional<Arrival> arrival_;
  std::vector<std::uint8_t> payload_;
};

}  // namespace fabric::edge
