// A destination with twins is off air only on the frames that both lack. See docs/twins.md.
#pragma once

#include <map>
#include <memory>

#include "control/control.pb.h"
#include "plant/plant.h"

namespace fabric::as_run {

class TwinRuns {
 public:
  using Run = std::shared_ptr<const pb::Blemish>;
  struct News {
    Run run;                          // none, if that twin has told the same before
    std::vector<pb::Blemish> of_both;  // the same whichever twin tells first, so every replica logs the same
  };

  News add(const Destination& output, ProcessId from, const pb::Blemish& run);

 private:
  // Most runs are only compared, so that reads nothing else.
  struct Kept {
    std::int64_t first = 0;
    std::int64_t last = 0;
    bool cleared = false;
    Run run;
  };

  std::map<DestinationId, std::array<std::vector<Kept>, 2>> runs_;  // of `node` and `twin`, as they were told
};

}  // namespace fabric::as_run
