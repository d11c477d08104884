// Merges a foreign stream's legs into one sender's packets, before anything is timed.
#pragma once

#include <boost/container/static_vector.hpp>

#include "node/edge/counts.h"
#include "node/edge/leg.h"
#include "node/edge/troubles.h"
#include "node/edge/twins.h"

namespace fabric::pb {
class InputHandOver;
}

namespace fabric::edge {

// One leg leads. The other is used while it is the leader's twin: the first copy of each packet is passed on,
// numbered and stamped as the leader's, and the twin leads if the leader stops. Anything else is another
// sender, which never displaces what plays.
class Legs {
 public:
  Legs(const Flow& flow, const Binding& binding, Counts& counts);

  // What the stream has made of the packets so far.
  struct Playing {
    bool active = false;
    PlantTime last_taken;
  };

  struct Admitted {
    enum class As : std::uint8_t { nothing, own, newcomer };  // the last may start the stream afresh

    As as = As::nothing;
    std::size_t leg = 0;
    Arrival arrival;
    std::optional<Arrival> before;  // a newcomer's previous packet, which it needs while the stream is active
    std::optional<std::uint32_t> take_back_from;  // what was passed on from this timestamp was another's
  };
  Admitted admit(PlantTime now, std::size_t leg, Bytes bytes, EdgePeer from, Playing playing,
                 Troubles& troubles);

  // The stream has started on that newcomer's packet.
  void lead_with(std::size_t leg, const Arrival& first, EdgePeer from);

  // What to add to the timestamp of a report, if it is from a sender in use.
  std::optional<std::uint32_t> report_offset(std::size_t leg, std::uint32_t ssrc) const;

  // How far behind the other a leg may be, and still carry the stream alone.
  struct Room {
    Nanos usually{0};
    Nanos ever = Nanos::max();
  };
  void close_window(PlantTime now, Room room);
  void note_late(PlantTime now, std::size_t leg) { health_[leg].failed = now; }

  std::size_t size() const { return legs_.size(); }
  std::size_t leader() const { return leader_; }
  const Leg& leg(std::size_t index) const { return legs_[index]; }
  const std::optional<Identity>& sender(std::size_t leg) const { return legs_[leg].sender(); }
  bool unprotected(PlantTime now) const;
  InputTrouble trouble(PlantTime now, bool active) const;

  // For a hand-over. The second returns whether it was passing on the same sender's timestamps already.
  void write_hand_over(pb::InputHandOver& out) const;
  bool inherit(PlantTime now, const pb::InputHandOver& old);

 private:
  struct Health {
    std::optional<PlantTime> owing;  // since when only the other leg has delivered
    bool dead = false;               // that has gone on for longer than the input buffer
    PlantTime failed;                // when it last lost a packet, or brought one late
    Nanos behind{0};                 // the other leg, at least
    std::optional<Nanos> window;     // likewise, in the window still open

    // Whether it alone would not have carried the stream.
    bool weak(PlantTime now) const { return dead || abs(now - failed) < kTroubleLasts; }
  };

  std::size_t leg_on_shared_port(PlantTime now, const wire::RtpHeader& header, EdgePeer from) const;
  void follow(PlantTime now, std::size_t leg, const std::optional<Identity>& sender);
  void renumber(PlantTime now, std::size_t leg);
  bool merge(Admitted& admitted, std::int64_t number, Playing playing);
  void review_lead(std::size_t leg, bool agreed);
  bool can_lead(std::size_t leg) const;
  void swap_lead();
  void part(PlantTime now, Twins::Verdict verdict, Admitted& admitted);
  bool refills(const Arrival& arrival);
  void measure_skew(PlantTime now, std::size_t leg, Nanos later);
  void account(PlantTime now, std::size_t leg, Troubles& troubles);
  void offer(Admitted& admitted, EdgePeer from, Playing playing);
  bool first_leg_prevails(PlantTime now) const;
  bool has_another_sender() const;
  bool is_in_use(std::size_t leg) const { return has_led_ && (leg == leader_ || twins_.proven()); }
  Twins::Offset offset_of(std::size_t leg) const;

  const Flow* flow_;
  Counts* counts_;
  boost::container::static_vector<Leg, kMaxLegs> legs_;
  std::array<Health, kMaxLegs> health_;
  Twins twins_;
  Room room_;

  std::size_t leader_ = 0;
  bool has_led_ = false;
  Twins::Offset offset_;                      // added to the leader's: it may have taken over from another
  std::optional<std::int64_t> passed_to_;     // of the leader's numbers, by a twin that has since been parted
  std::optional<std::uint32_t> refill_to_;    // likewise of its timestamps, if the content was taken back
  std::optional<PlantTime> unmatched_since_;  // the other leg's sender
  bool outlasted_ = false;                    // the leader played on for long after that
  PlantTime led_since_;
  bool first_replaced_ = false;  // that leg's sender has changed while the second played
};

}  // namespace fabric::edge
