// The salvos whose entries this node holds, and whose frames the log has yet to give. It tells the replicas
// when it is ready for each, and holds the one pick that it takes. models/pick.pml has the rules.
#pragma once

#include <functional>
#include <vector>

#include "control/channel.h"
#include "node/agent/crosspoint.h"

namespace fabric {

class OpenSalvos {
 public:
  using Crosspoints = std::function<const Crosspoint&(DestinationId)>;

  struct Picked {
    DestinationId destination = 0;
    SalvoKey key = 0;
    PlantTime time;
  };

  OpenSalvos(const Plant* const& plant, const MediaAccess& media, Channel& channel, Crosspoints crosspoints)
      : plant_(plant), media_(media), channel_(channel), crosspoints_(std::move(crosspoints)) {}

  // Of a crosspoint whose timeline was at revision `had`, and has been replaced by a push of that term.
  void note(PlantTime now, const Crosspoint& crosspoint, Revision had, std::uint64_t term);
  void on_pick(const pb::Pick& pick);

  // The node has every timeline through `revision`. Returns how soon to call again.
  Nanos poll(PlantTime now, Revision revision);

  // For the crosspoints to hold. Call it after each of the three above.
  std::vector<Picked> take_picks() { return std::exchange(picks_, {}); }

  bool has(SalvoKey key) const { return std::ranges::count(salvos_, key, &Salvo::key) != 0; }
  void forget_removed(const Plant& next);
  void forget() { salvos_.clear(); }

 private:
  struct Salvo {
    SalvoKey key = 0;
    Revision entry = 0;
    PlantTime opens;
    bool alone = false;
    bool mute = false;  // an earlier run of this node may have spoken for it, or held a pick
    std::vector<DestinationId> destinations;
    std::size_t secured = 0;  // how many of those have their media
    PlantTime first_offer;    // if it is alone: the first instant that it could have picked
    pb::Ready word;
    PlantTime said_at;
    Nanos pause{0};  // from then until it says it again
  };

  void take_pick(const pb::Pick& pick);
  bool has_media(Salvo& salvo) const;
  std::optional<PlantTime> taken_until(const Salvo& salvo) const;
  bool is_whole(const Salvo& salvo, PlantTime time) const;
  void pick_alone(Salvo& salvo, PlantTime time);
  bool hold(Salvo& salvo, PlantTime time);
  bool is_ready(Salvo& salvo);

  const Plant* const& plant_;
  const MediaAccess& media_;
  Channel& channel_;
  Crosspoints crosspoints_;
  std::vector<Salvo> salvos_;
  std::vector<Picked> picks_;
};

}  // namespace fabric
