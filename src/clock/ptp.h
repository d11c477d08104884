// The PTPv2 messages that clocks exchange (IEEE 1588-2008, clauses 13 and 14).
#pragma once

#include <array>
#include <optional>
#include <variant>

#include "base/io/bytes.h"
#include "clock/advert.h"
#include "clock/testimony.h"

namespace fabric::clock::ptp {

// When the Sync with this sequence number left or arrived.
struct Stamped {
  std::uint16_t sequence = 0;
  LocalTime time;
};

// Both ends of a link send two-step Syncs, and each is the other's delay request. A TLV carries the stamps.
struct Sync {
  std::optional<Stamped> sent;             // the sender's latest Sync before this
  std::optional<Stamped> received;         // the latest that it had from the other end
  std::optional<Stamped> received_before;  // in case two came between its own
  bool watches = false;                    // the sender asks as often as a link that joins sources needs
  bool objects = false;     // the receiver's messages have lately come as a step would make them
  bool awaits = false;      // it wants the answer followed up
  bool deaf = false;        // the receiver's messages were lost or late, since the last of these that it had
  bool lost = false;        // likewise, but only if they were lost
  bool unheard = false;     // none of them has come for as long as a blip
  bool glimpsed = false;    // one of them came late during a stall of the sender, which has just ended
  std::uint8_t survey = 0;  // of the message's first_delay: see first_trip.h

  // Saves an Announce. A Sync is as long without one, since a longer message is slower across a switch.
  std::optional<Advert> advert;
};

// Saves waiting for the next Sync, on the links of source nodes.
struct FollowUp {
  LocalTime sent;
};

struct Message {
  ProcessId sender = 0;
  PortId port = 0;
  std::uint16_t sequence = 0;
  Nanos correction{0};
  std::optional<RoundTrip> first_delay;                    // of this link
  std::variant<Sync, FollowUp, Advert, Testimonies> body;  // the last two travel as Announce and Signaling
};

inline const Advert* advert_of(const Message& message) {
  const auto* sync = std::get_if<Sync>(&message.body);
  return sync != nullptr && sync->advert ? &*sync->advert : std::get_if<Advert>(&message.body);
}

using Buffer = std::array<std::uint8_t, 304>;

Bytes write(const Message& message, Buffer& buffer);

// None for anything else, or for values that no clock can have.
std::optional<Message> parse(Bytes bytes);

}  // namespace fabric::clock::ptp
