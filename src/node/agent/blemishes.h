// Runs of marked frames. A report shows only each destination's latest frame, so a short run would go unseen.
#pragma once

#include <map>

#include "control/control.pb.h"
#include "control/observation.h"

namespace fabric {

namespace pb {
class Legacy;
}

class Blemishes {
 public:
  explicit Blemishes(const Plant& plant) : plant_(&plant) {}

  void take_edition(const Plant& plant) { plant_ = &plant; }

  void note(DestinationId destination, FrameNumber frame, const Route& route, Mark mark, std::uint8_t level);

  // Adds the runs that have just ended. Each is repeated for a second, in case a report is lost.
  void report(PlantTime now, pb::Report& report);

  void bequeath(pb::Legacy& out) const;
  void inherit(const pb::Legacy& old);

 private:
  const Plant* plant_;
  std::map<DestinationId, pb::Blemish> latest_;
};

}  // namespace fabric
