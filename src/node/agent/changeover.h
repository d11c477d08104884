// Puts a destination on a fallback when its route fails, and back when the route has stayed well.
//
// It lies over the crosspoint and changes no route, so it needs no word from the registry. Its fallbacks are
// always joined, and each change is a clean cut between two frames. journal/fallback.md has the reasons.
#pragma once

#include "control/observation.h"
#include "node/agent/crosspoint.h"
#include "plant/fallbacks.h"

namespace fabric {

class Changeover {
 public:
  Changeover(DestinationId id, const Destination& spec, MediaAccess& media);

  // Of an edition. One that is removed has no fallbacks, and so lets go of them all.
  void follow(const Destination& spec);
  void join();  // once the node has the time, and the edition's flows

  // In place of `routed`, which the crosspoint has just chosen for that frame.
  RouteChoice choose(const Crosspoint& crosspoint, RouteChoice routed, FrameNumber frame, bool last_chance);
  void played(const OutputFrame& frame);

  // While the node starts, it gives each source time to come unless the registry knows that to be dead.
  void list_awaited(const Route& route, pb::Report& report) const;
  void note_absence(const Route& route, FlowId flow, Nanos time);

  const Standin& standin() const { return standin_; }  // as of the last frame
  std::uint64_t times_taken() const { return times_taken_; }
  std::uint64_t frames_played() const { return frames_played_; }

  void write_hand_over(pb::OutputHandOver& out) const;
  void inherit(const pb::OutputHandOver& old);

 private:
  using Rank = std::uint8_t;  // 0 is the route, and the fallbacks follow

  // Of the one on air, and of those before it.
  struct Health {
    std::uint64_t lost = 0;  // a bit a frame, the latest lowest
    std::optional<FrameNumber> well_since;
    bool here = false;  // for the frame being chosen
  };
  enum class Failure : std::uint8_t { none, stopped, fitful };

  std::uint32_t watched(const auto& flows) const;
  bool is_here(const Crosspoint& crosspoint, const Route& route, Rank rank, FrameNumber frame) const;
  bool is_well(Rank rank, FrameNumber frame) const;
  Failure note(Rank rank, FrameNumber frame, bool lost);
  void change_to(Rank rank, const OutputFrame& frame);
  std::int64_t frames_in(Nanos time) const { return time / frame_period(rate_); }

  DestinationId id_;
  MediaAccess& media_;
  Rate rate_;
  Nanos link_offset_{0};
  SharedList<Route> fallbacks_;
  FallbackRule rule_;
  std::vector<FlowId> held_;
  bool joined_ = false;

  Standin standin_;
  Failure failure_ = Failure::none;  // of the one on air
  std::array<Health, kMaxFallbacks + 1> health_{};
  bool cuts_ = false;                       // a take does, on the frame being chosen
  std::optional<FrameNumber> judged_from_;  // a route takes a moment to come when the node starts
  std::bitset<kMaxFallbacks + 1> dead_;     // by rank: those that are not given that moment
  std::optional<FrameNumber> returned_;
  std::uint32_t relapses_ = 0;
  std::uint64_t times_taken_ = 0;
  std::uint64_t frames_played_ = 0;
};

}  // namespace fabric
