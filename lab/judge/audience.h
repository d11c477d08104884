// When each flow was showing, on each node.
#pragma once

#include <span>

#include "lab/judge/tape.h"
#include "lab/judge/window.h"

namespace fabric::lab {

class Audience {
 public:
  Audience(const Plant& plant, std::span<const Tape> tapes);

  // Anywhere, or in the given site.
  bool shows(FlowId flow, TrueTime time, const std::string* site = nullptr) const;

  std::vector<ProcessId> nodes_showing(FlowId flow, TrueTime time) const;

 private:
  struct Viewings {
    ProcessId node = 0;
    std::vector<Window> windows;  // in order, and apart
  };

  const Plant& plant_;
  std::vector<std::vector<Viewings>> viewings_;  // by flow
};

}  // namespace fabric::lab
