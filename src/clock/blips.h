// Tells a source when a slip that one parent saw, and that has come back, may have been its own oscillator's.
//
// Parents take turns, so a short step can fall wholly between another's exchanges. That one clears this clock
// only by agreeing while the first was still out.
#pragma once

#include <map>
#include <optional>

#include "base/io/ids.h"
#include "base/time/instant.h"

namespace fabric::clock {

class Blips {
 public:
  struct Blip {
    PlantTime from;
    Nanos size{0};
  };

  // Each `at` is the earlier stamp of the exchange.
  void on_slip(LocalTime now, PortId port, LocalTime at, Blip blip) {
    Doubt& doubt = doubts_.try_emplace(port, Doubt{blip, now}).first->second;
    doubt.last_slip = at;
  }

  // Returns the blip that this exchange ends, if nothing has cleared this clock of it.
  std::optional<Blip> on_agreement(PortId port, LocalTime at) {
    for (auto& [other, doubt] : doubts_) {
      if (other != port && at + kTogether >= doubt.seen && !doubt.other_agreed) doubt.other_agreed = at;
    }
    const auto ended = doubts_.extract(port);
    if (ended.empty()) return std::nullopt;
    const Doubt& doubt = ended.mapped();
    const bool cleared = doubt.other_agreed && *doubt.other_agreed <= doubt.last_slip + kTogether;
    return cleared ? std::nullopt : std::optional(doubt.blip);
  }

  void forget(PortId port) { doubts_.erase(port); }

 private:
  static constexpr Nanos kTogether = 500us;  // exchanges that one wake-up began

  struct Doubt {
    Blip blip;
    LocalTime seen;
    LocalTime last_slip;
    std::optional<LocalTime> other_agreed;
  };

  std::map<PortId, Doubt> doubts_;
};

}  // namespace fabric::clock
