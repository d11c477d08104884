// One of the ways by which a foreign stream comes in (ST 2022-7): which sender it follows, and what it loses.
#pragma once

#include "base/io/io.h"
#include "node/edge/arrival.h"
#include "node/edge/coverage.h"
#include "node/edge/times.h"

namespace fabric::edge {

struct LegAddress {
  EdgePort port;
  std::uint8_t payload_type = 96;
  std::uint32_t epoch_timestamp = 0;
  Hosts senders;  // no other is heard
  Hosts barred;   // nor any of these

  bool operator==(const LegAddress&) const = default;
};

// Where a stream is heard.
using Binding = std::vector<LegAddress>;

// Two senders may have one SSRC (RFC 3550, 8.2).
struct Identity {
  std::uint32_t ssrc = 0;
  EdgePeer peer = 0;

  bool operator==(const Identity&) const = default;
};

// A sender is the same sender while its SSRC, numbering and time run on, whatever its address or port.
class Leg {
 public:
  Leg(const Flow& flow, LegAddress address) : flow_(&flow), address_(std::move(address)) {}

  struct Heard {
    bool own = false;
    std::int64_t number = 0;  // its sequence number, unwrapped
    bool renumbered = false;  // which says nothing of those before it
    bool repeated = false;    // the leg has just brought that number with that timestamp

    // What came from this timestamp on was taken for the sender at a new address, and was a second sender.
    std::optional<std::uint32_t> mistaken_from;
  };
  Heard hear(const Arrival& arrival, EdgePeer from);

  void follow(PlantTime now, const std::optional<Identity>& sender);

  // Holds a stranger's packet, and returns the one before it if that was the last to be held.
  std::optional<Arrival> hold_stranger(const Arrival& arrival, EdgePeer from);

  // How many packets have newly been given up.
  std::int64_t settle(PlantTime now);
  void forgive();  // the next gap is no loss

  const LegAddress& address() const { return address_; }
  const std::optional<Identity>& sender() const { return sender_; }
  PlantTime first_heard() const { return first_heard_; }
  PlantTime last_heard() const { return last_heard_; }
  bool is_silent(PlantTime now) const { return !sender_ || abs(now - last_heard_) > patience(*flow_); }

 private:
  struct Newest {
    std::int64_t number = 0;
    std::uint32_t timestamp = 0;
  };
  struct Stamp {
    std::uint32_t timestamp = 0;
    std::uint16_t sequence = 0;
    bool came = false;

    bool operator==(const Stamp&) const = default;
  };
  struct Move {
    PlantTime at;
    EdgePeer from = 0;
    std::uint32_t timestamp = 0;  // the first from the new address
  };

  bool is_own(const Arrival& arrival, EdgePeer from, Heard& heard);
  bool runs_on(const Arrival& arrival) const;
  bool is_renumbered(const Arrival& arrival) const;
  int lead(const Arrival& arrival) const;
  double packets_in(Nanos time) const { return pace_ * std::chrono::duration<double>(time).count(); }

  const Flow* flow_;
  LegAddress address_;

  std::optional<Identity> sender_;
  PlantTime first_heard_;
  PlantTime last_heard_;
  std::optional<Newest> newest_;
  std::optional<Move> move_;
  PlantTime contested_;  // when another address last used the sender's SSRC

  Identity stranger_;
  std::array<HeldPacket, 2> strangers_packets_;  // in turn, so that the last outlives the holding of the next
  std::size_t held_ = 0;

  double pace_ = 0;  // the most packets a second that the sender has kept up
  PlantTime settled_;
  Coverage heard_;
  std::optional<Extent> unsettled_;  // the numbers that the next settling judges
  std::array<Stamp, 128> recent_;    // by sequence number
};

}  // namespace fabric::edge
