// Whether there is evidence that a plane brings every packet of a flow.
#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <unordered_map>

#include "base/io/counters.h"
#include "node/core/leg.h"
#include "node/core/loss_spells.h"

namespace fabric {

namespace pb {
class HandOverState;
}

// A leg that has come whole for long enough is proven, and vouches for the links that it crosses, so that a
// take over the same links is protected from its first frame. Any other leg must first show itself.
class PlaneTrust {
 public:
  static constexpr Nanos kFirstProof = 200ms;  // twenty slots, which a loss of one in five seldom spares
  static constexpr Nanos kProof = 1s;          // after trouble, and before it vouches
  static constexpr Nanos kMemory = 10s;        // two losses this close make a plane lossy
  static constexpr Nanos kDoubt = 3s;          // until it has lost nothing for the span that `live` speaks of

  using Links = boost::container::small_vector<LinkId, 8>;

  struct Watch {
    Leg leg;
    Links links;            // of its path
    DropRecord drops = {};  // on that path
    PlantTime vouched_at;
    PlantTime joined_at;
    PacketNumber moved_by;  // packets up to here were on their way when the path last changed

    // A path that has grown much longer is far behind the plan at one look after another, and yet moves on.
    PlantTime looked_at;
    PacketNumber latest_then;
    bool was_behind = false;
    bool trails = false;
  };

  // One loss is an outage that is over, as when a router comes back. A second makes the plane lossy for every
  // flow from that node, since one flow has too few datagrams to show light loss soon.
  void charge(PlantTime now, ProcessId origin, Plane plane, Watch& watch, std::uint64_t packets);
  bool is_losing(PlantTime now, ProcessId origin, Plane plane);
  bool is_flapping(PlantTime now, ProcessId origin, Plane plane);  // for outages that keep coming back

  // Of its path, whichever flows it carried then.
  std::size_t loss_spells(PlantTime now, Plane plane, const Watch& watch);

  // Only of a leg that is delivering.
  bool is_proven(PlantTime now, Watch& watch, const Packing& packing, PacketNumber latest);

  // For a hand-over. The successor earns its own trust, but keeps the old process's doubt.
  void write_hand_over(pb::HandOverState& out) const;
  void inherit(const pb::HandOverState& old);

  void count(const CounterSink& sink) const;

 private:
  struct Standing {
    PlantTime vouched_at;
    bool suspect = false;  // a leg that crossed it lost packets, and none has vouched for it since
  };

  // What one plane has lost of one source node's flows.
  struct Losses {
    PlantTime lost_at;
    PlantTime lossy_at;
    Nanos doubt{0};                // from then
    PlantTime strayed_at;          // the latest loss that no change of path explains
    std::array<Nanos, 2> lulls{};  // the longest between such losses, and the next longest
    PlantTime failed_at;           // the latest outage that came after a doubt could have ended
    int outages = 0;               // such ones running
    PlantTime flapping_until;

    void note(PlantTime now, bool stray);
    void note_outage(PlantTime now);
    void doubt_for(PlantTime now, Nanos span);
  };

  std::unordered_map<LinkId, Standing> links_;
  // By source node, so that they outlive flows and paths.
  std::map<std::pair<ProcessId, Plane>, Losses> losses_;
  std::map<std::pair<Plane, Links>, LossSpells> spells_;  // by path, so that they outlast a take
  std::array<std::uint64_t, std::size(kPlanes)> lost_{};
};

}  // namespace fabric
