// A destination with twins is off air only on the frames that both lack. See docs/twins.md.
#pragma once

#include <deque>
#include <map>

#include "control/control.pb.h"
#include "plant/plant.h"

namespace fabric::as_run {

class TwinRuns {
 public:
  // Takes one twin's run, which it may have told of before. Returns the parts that the other lacked too. They
  // are the same whichever twin tells first, so every replica logs the same.
  std::vector<pb::Blemish> add(const Destination& output, ProcessId from, const pb::Blemish& run);

 private:
  std::map<std::pair<std::string, ProcessId>, std::deque<pb::Blemish>> runs_;  // by output and node, in order
};

}  // namespace fabric::as_run
