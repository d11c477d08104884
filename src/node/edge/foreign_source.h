// Keeps foreign streams in step with each other and with the node's clock: those of one source, or spare
// inputs that are played together.
#pragma once

#include "node/edge/lip_sync.h"

namespace fabric::edge {

// How a stream stands to the one that leads it.
enum class Standing : std::uint8_t {
  shown,       // in step, by timestamps or reports
  by_arrival,  // perhaps in step
  astray,      // too far from it for the buffer, or in doubt after a step
};

// The first active stream leads: the video, where there is one. The others are placed against it. When the
// sender's clock has drifted far enough, all of them move by whole frames, as in a frame synchroniser, so
// lip sync is kept. Sound is resampled only where its rate is not its picture's.
class ForeignSource {
 public:
  void add(ForeignStream& stream, bool leads = false);  // in the order of the source's levels
  void remove(const ForeignStream& stream);

  // Others play the stream without its leader. If the two are too far apart, the
  // leader is given up, unless others play that without the stream.
  void shield(const ForeignStream& stream, bool shielded, bool leader_too);

  bool empty() const { return members_.empty(); }

  // Returns whether it has looked at the streams' places, as on_rtcp always does.
  bool on_rtp(PlantTime arrived, ForeignStream& stream, std::size_t leg, Bytes packet, EdgePeer from);
  void on_rtcp(PlantTime arrived, ForeignStream& stream, std::size_t leg, Bytes packet);

  struct Placed {
    const ForeignStream* leader = nullptr;  // against which it is placed, or itself
    Standing standing = Standing::shown;
  };
  Placed place_of(PlantTime now, const ForeignStream& stream) const;

  // For the streams of one source, which are compared with no others.
  void name_cohorts(PlantTime now);

  void write_hand_over(const ForeignStream& stream, pb::InputHandOver& out) const;
  void inherit(PlantTime now, const ForeignStream& stream, const pb::InputHandOver& old);

 private:
  struct Member {
    ForeignStream* stream = nullptr;
    LipSync sync;
    bool placed = false;  // against a leader
    bool shielded = false;
    bool leader_too = false;
    bool given_up = false;   // it was too far from its leader before it was shielded, and still is
    bool restarted = false;  // it or its leader, since it was placed

    // The buffer cannot hold it where it belongs, which is so long after its leader's first frame. It is left
    // where it was and keeps time by itself, so that it still plays alone.
    std::optional<Nanos> apart;

    bool in_doubt = false;  // its bound is wider than its evidence allows
  };

  ForeignStream* leader(PlantTime now) const;
  void align(PlantTime now, const ForeignStream* started);
  void place(PlantTime now, Member& member, ForeignStream& leader);
  void lead_sound(PlantTime now, ForeignStream& sound) const;
  bool stays_apart(PlantTime now, Member& member, ForeignStream& leader, PlantTime target);
  void follow_drift(PlantTime now);
  void follow_drift(PlantTime now, const ForeignStream& leader, std::span<ForeignStream* const> streams);

  std::vector<Member> members_;
  PlantTime window_began_;
  bool has_newcomer_ = false;
};

}  // namespace fabric::edge
