// Which flow each source has on each level. The plant's rows say the same, but their cache misses would add
// a millisecond to a big salvo.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/io/ids.h"

namespace fabric {

struct Plant;

class SourceLevels {
 public:
  SourceLevels() = default;
  explicit SourceLevels(const Plant& plant);

  // These two are in the same order.
  const std::vector<std::string>& names(SourceId source) const { return lists_[sources_[source].list]; }
  std::span<const FlowId> flows(SourceId source) const {
    return std::span(flows_).subspan(sources_[source].first_flow, names(source).size());
  }

 private:
  struct Place {
    std::uint32_t list = 0;
    std::uint32_t first_flow = 0;
  };

  std::vector<std::vector<std::string>> lists_;  // each different
  std::vector<Place> sources_;
  std::vector<FlowId> flows_;
};

// The source's flow on the level of that name, or kNoFlow.
FlowId flow_on_level(const Plant& plant, SourceId source, std::string_view level);

// What naming a source for one level means: that flow, or else its only audio.
FlowId flow_for_level(const Plant& plant, SourceId source, std::string_view level);

}  // namespace fabric
