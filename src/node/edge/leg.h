// One of the ways by which a foreign stream comes in (ST 2022-7), and how well it delivers.
#pragma once

#include <vector>

#include "base/io/io.h"
#include "node/edge/sequence.h"
#include "node/edge/troubles.h"

namespace fabric::edge {

struct LegAddress {
  EdgePort port;
  std::uint8_t payload_type = 96;
  std::uint32_t epoch_timestamp = 0;
  Hosts senders;  // no other is heard

  bool operator==(const LegAddress&) const = default;
};

// Where a stream is heard. Its legs all feed one buffer, which keeps the first copy of everything.
using Binding = std::vector<LegAddress>;

// Two senders may have one SSRC (RFC 3550, 8.2).
struct Identity {
  std::uint32_t ssrc = 0;
  EdgePeer peer = 0;

  bool operator==(const Identity&) const = default;
};

struct Leg {
  LegAddress address;

  std::optional<Identity> sender;
  std::uint32_t first_timestamp =
      0;                    // the stream's, and `apart`, unless the other has stepped and this has not
  std::uint32_t apart = 0;  // from the stream's timestamps, by earlier steps that only one leg made
  Sequence sequence;

  // Where arrival puts the last packet whose timestamp may not have followed on. One that proves to be a step
  // of known size leaves no doubt, so the break before it counts again.
  std::optional<std::int64_t> broke_at;
  std::optional<std::int64_t> broke_before;
  bool passed_step = false;  // it ran on evenly where the other leg last stepped

  // Of its pictures: the last that was on the stream's grid, and the first since then.
  std::optional<std::int64_t> on_grid_at;
  std::optional<std::int64_t> off_grid_from;
  PlantTime on_grid_origin;   // its `origin` at the former
  PlantTime off_grid_origin;  // the least that would make a packet punctual, from the latter on

  // A packet that changes nothing until the next agrees with it.
  struct Stray {
    std::vector<std::uint8_t> bytes;  // empty for none
    PlantTime arrived;
    EdgePeer from = 0;

    void hold(PlantTime time, Bytes packet, EdgePeer peer) {
      bytes.assign(packet.begin(), packet.end());
      arrived = time;
      from = peer;
    }
  };
  Stray stray;     // its sender's last, if that did not belong
  Stray stranger;  // any other's last

  // The origin that would make its packets punctual at best: in the last window, and in the one still open.
  std::optional<PlantTime> origin;
  PlantTime window = PlantTime::max();
  Nanos behind{0};  // the other leg, when both last delivered

  PlantTime heard;
  PlantTime used;                  // when it last brought the first copy of something
  std::optional<PlantTime> owing;  // since when only the other leg has delivered
  bool dead = false;               // that has gone on for longer than the input buffer
  PlantTime failed;                // when it last lost a packet, or brought one late
  PlantTime settled;               // when its losses were last counted

  bool has_ssrc(std::uint32_t ssrc) const { return sender && sender->ssrc == ssrc; }
  Stray& stray_of(const Identity& who) { return sender == who ? stray : stranger; }

  // Whether it alone would not have carried the stream.
  bool weak(PlantTime now) const { return dead || abs(now - failed) < kTroubleLasts; }
};

}  // namespace fabric::edge
