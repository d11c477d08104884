// Tells the plant when a link that guards a site has fallen silent, since it could not then show that the
// whole site had stepped.
#pragma once

#include <span>
#include <vector>

#include "clock/neighbour.h"
#include "clock/slewed_clock.h"

namespace fabric::clock {

class Lookout {
 public:
  Lookout(ProcessId self, Io& io) : io_(io), self_(self) {}

  void take_edition(const Plant& plant, const Ranking& ranking);

  bool has_posts() const { return !posts_.empty(); }
  std::uint64_t ports() const;

  // The testimonies that are due. `gap` is the latest long one between this process's wake-ups.
  std::vector<Testimony> review(LocalTime now, const SlewedClock& slewed_clock,
                                std::span<const Neighbour> neighbours, std::pair<LocalTime, LocalTime> gap);

 private:
  struct Post {
    PortId port;
    Nanos patience;
    std::optional<Testimony> testimony;  // as last sent, while it is open
    Repeats repeats;
    LocalTime told_until;  // the end of the latest outage that it has told of
  };

  Testimony silence(const Post& post, PlantTime from);

  Io& io_;
  ProcessId self_;
  std::vector<Post> posts_;
};

}  // namespace fabric::clock
