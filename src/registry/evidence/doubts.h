// The nodes, and the paths between sites, where a forecast of a take has lately been wrong, and the links
// where it may well be. A salvo that touches one is armed before its frame is named, and no other salvo pays
// for it.
#pragma once

#include <map>

#include "control/steady.h"
#include "plant/paths.h"
#include "registry/evidence/lateness.h"
#include "registry/evidence/margin.h"

namespace fabric::registry {

// A fetch needs a few packets in turn to cross, so from here on it fails more often than margins aim at.
inline constexpr double kDoubtfulLoss = kChanceOfMissing / 2;

class Doubts {
 public:
  explicit Doubts(const Plant& plant) : plant_(plant) {}

  // Of takes that missed, and of stalls and delays that are well past what forecasts allow that node.
  void hear(SteadyTime now, ProcessId from, const pb::Report& report, const Slowness& slowness);

  // Of links that lose packets or go down, or whose delay is changing.
  void follow(SteadyTime now, const Paths& paths);

  void blame_node(SteadyTime now, ProcessId node);
  void blame_path(SteadyTime now, ProcessId source, ProcessId node);

  bool any(SteadyTime now) const { return now < std::max(until_, links_until_); }
  bool any_link(SteadyTime now) const { return now < links_until_; }
  bool has_node(SteadyTime now, ProcessId node) const;
  bool has_path(SteadyTime now, ProcessId source, ProcessId node) const;
  bool has_link(SteadyTime now, LinkId link) const {
    return link < links_.size() && now < links_[link].until;
  }

  // Those that went down within timing::kPathPatience, and so may only have met a burst of loss.
  std::vector<LinkId> links_just_down(SteadyTime now) const;

 private:
  struct Doubt {
    std::optional<SteadyTime> began;  // its latest spell of trouble
    SteadyTime until;
  };
  struct Reports {
    std::uint64_t run = 0;
    std::array<std::uint64_t, 5> ages{};  // of the last second's, the newest first
    Doubt doubt;
  };
  struct OfLink {
    Nanos deviation{0};  // as it last settled
    SteadyTime settles;
    SteadyTime until;
  };
  using Sites = std::pair<std::string, std::string>;  // from, to

  void time_report(SteadyTime now, ProcessId node, const pb::Ticket& sent);
  void doubt_links_beside(SteadyTime now, LinkId losing);
  void blame(SteadyTime now, Doubt& doubt);
  void extend(Doubt& doubt, SteadyTime until);
  Sites sites_of(ProcessId source, ProcessId node) const;

  const Plant& plant_;
  std::map<ProcessId, Doubt> nodes_;
  std::map<ProcessId, Reports> reports_;
  std::map<Sites, Doubt> paths_;
  SteadyTime until_;  // the latest of those
  std::vector<OfLink> links_;
  SteadyTime links_until_;
  std::map<LinkId, SteadyTime> down_since_;
  std::uint64_t paths_version_ = 0;
};

}  // namespace fabric::registry
