// Which neighbours run this plant, by this protocol. Streams, links and clocks go by number, so nothing is
// taken from the others.
#pragma once

#include "base/wire/protocol.h"
#include "base/wire/trunk.pb.h"
#include "mesh/streams.h"
#include "plant/pedigree.h"

namespace fabric {

class Kinship {
 public:
  static constexpr std::size_t kBytes = 30;  // the most that `sign` adds

  explicit Kinship(const Edition& edition) : pedigree_(edition, ports_tag(edition)) {}
  void take_edition(const Edition& edition) { pedigree_.take_edition(edition); }

  void sign(PortId port, wire::TrunkMessage& message) const {
    message.set_protocol(wire::kProtocol);
    message.set_first_edition(pedigree_.of(0));
    message.set_shunned((shunned_ & port_bit(port)) != 0);
    message.set_edition(pedigree_.number());
    if (pedigree_.number() > 0) message.set_latest_edition(pedigree_.latest());
  }

  // Returns whether its sender runs this plant. Only the end with the later edition can tell that their
  // editions have parted, so it says so.
  bool hear(PortId port, const wire::TrunkMessage& message) {
    const bool parted = message.edition() > 0 && message.edition() <= pedigree_.number() &&
                        message.latest_edition() != pedigree_.of(message.edition());
    const bool foreign =
        parted || message.protocol() != wire::kProtocol || message.first_edition() != pedigree_.of(0);
    const bool kin = !foreign && !(message.shunned() && message.edition() > pedigree_.number());
    const auto set = [port](PortMask& mask, bool on) {
      mask = on ? mask | port_bit(port) : mask & ~port_bit(port);
    };
    set(shunned_, foreign);
    set(kin_, kin);
    set(strangers_, !kin);
    return kin;
  }

  // For a neighbour in another region, whose editions are its own.
  bool hear_across_tie(PortId port, const wire::TrunkMessage& message) {
    const bool kin = message.has_tie() && message.protocol() == wire::kProtocol;
    (kin ? kin_ : strangers_) |= port_bit(port);
    (kin ? strangers_ : kin_) &= ~port_bit(port);
    return kin;
  }

  // A neighbour is neither until it has spoken.
  bool is_kin(PortId port) const { return (kin_ & port_bit(port)) != 0; }
  bool is_stranger(PortId port) const { return (strangers_ & port_bit(port)) != 0; }

  void vouch_for(PortId port) { kin_ |= port_bit(port); }  // on a predecessor's word

 private:
  Pedigree pedigree_;
  PortMask kin_ = 0;
  PortMask strangers_ = 0;
  PortMask shunned_ = 0;  // those of them that this end has found out
};

}  // namespace fabric
