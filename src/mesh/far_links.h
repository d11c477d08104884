// Which of other regions' links are down, from what this region's border routers say.
#pragma once

#include <functional>
#include <span>

#include "plant/paths.h"

namespace fabric {

class FarLinks {
 public:
  // By one router, so that its state fits a datagram. Any more count as up, as all would if none were told.
  static constexpr std::size_t kMostTold = 128;

  using Said = std::function<std::span<const LinkId>(ProcessId border)>;  // sorted

  explicit FarLinks(const Plant& plant) { take_edition(plant); }
  void take_edition(const Plant& plant);

  // A router that is cut off has old news, which must stop no media. So a link is down only if all the
  // routers that are in touch with its region say so.
  void judge(Paths& paths, const Said& said);

 private:
  struct End {
    ProcessId border = 0;
    LinkId line = 0;
    std::uint16_t region = 0;
  };

  bool is_in_touch(const Paths& paths, const End& end) const;

  const Plant* plant_ = nullptr;
  std::vector<End> ends_;
  std::vector<LinkId> down_;
};

}  // namespace fabric
