// A destination with twins is off air only on the frames that both lack. See docs/twins.md.
#pragma once

#include <map>
#include <memory>

#include "control/control.pb.h"
#include "plant/plant.h"

namespace fabric::as_run {

// The part of a twin's run from that frame on, if it lost any.
std::optional<pb::Blemish> part_from(const pb::Blemish& run, std::int64_t frame);

class TwinRuns {
 public:
  using Run = std::shared_ptr<const pb::Blemish>;
  struct News {
    Run run;                           // none, if that twin has told the same before
    std::vector<pb::Blemish> of_both;  // the same whichever twin tells first, so every replica logs the same
  };

  News add(const Destination& output, ProcessId from, const pb::Blemish& run);

 private:
  // Most runs are only compared, so that reads nothing else.
  struct Kept {
    std::int64_t first = 0;
    std::int64_t last = 0;
    bool ended = false;
    Run run;
  };

  std::map<DestinationId, std::array<std::vector<Kept>, 2>> runs_;  // of `node` and `twin`, as they were told
};

}  // namespace fabric::as_run
