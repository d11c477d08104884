// The paths as they would be if the links that have only just gone down came back.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

class RecentPaths {
 public:
  // Whether some link has just gone down, and with those every flow would reach the destination.
  bool carried(Context& context, const Destination& destination, const Route& route);

 private:
  struct Basis {
    std::uint64_t edition = 0;
    std::uint64_t version = 0;
    std::vector<LinkId> just_down;

    bool operator==(const Basis&) const = default;
  };

  Basis basis_;
  std::optional<Paths> paths_;
};

}  // namespace fabric::registry
