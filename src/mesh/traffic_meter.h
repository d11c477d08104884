// What a link's own media shows of it. Each hello says how many datagrams went ahead of it, and this end
// counts those that came. That shows light loss far sooner than the Syncs can, and how much a full link
// carries.
#pragma once

#include <array>

#include "mesh/loss_meter.h"
#include "mesh/spans.h"

namespace fabric {

class TrafficMeter {
 public:
  struct Tally {
    std::uint32_t live_datagrams = 0;  // as in the hello
    std::uint64_t bytes = 0;           // of every kind
    SpansHeard big;
  };
  Tally& tally() { return tally_; }

  void on_hello(LocalTime now, std::uint32_t datagrams_sent);

  // Call it often. A hello leaves right behind a slot's media, so a full link may drop every one. The Syncs'
  // loss, or the gaps in big streams, then stand in for the hellos' counts.
  void judge_rate(LocalTime now, bool queued, std::int32_t sync_loss_ppm);

  const LossFigure& loss() const { return loss_; }
  std::int64_t rate() const { return rate_; }  // as in WayFigures

 private:
  struct Mark {
    LocalTime at;
    std::int64_t sent = 0;
    std::int64_t missing = 0;
    std::uint64_t bytes = 0;
  };

  bool drops_since_hello(std::int32_t sync_loss_ppm) const;

  Tally tally_;
  std::uint32_t said_ = 0;  // by the latest hello
  std::uint32_t come_ = 0;  // by then
  bool leapt_ = false;
  LocalTime greeted_;
  LocalTime busy_at_;
  std::int64_t sent_ = 0;
  std::array<std::int64_t, 3> missing_{};  // at the latest hellos, the newest first
  std::int64_t lost_ = 0;
  LossFigure loss_;

  Mark window_;          // its start
  bool queued_ = false;  // all through it
  std::int64_t rate_ = 0;
  LocalTime full_at_;
};

}  // namespace fabric
