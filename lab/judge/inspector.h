// Judges the frames of one destination, one slot at a time.
#pragma once

#include <array>
#include <atomic>

#include "lab/judge/decode.h"
#include "lab/judge/tape.h"
#include "media/ring_layout.h"

namespace fabric::lab {

// When the judge first saw a frame in the ring, and when it had last looked before that.
struct Sighting {
  TrueTime seen;
  TrueTime looked_before;
};

// Whether the unmarked levels of a route, or all of them, are captured by one clock.
bool on_one_clock(const Plant& plant, std::span<const FlowId> route, std::uint32_t marked_levels = 0);

class Inspector {
 public:
  // `true_lead` is how far true time is ahead of plant time, as last decoded at any destination.
  Inspector(const Plant& plant, const Destination& destination, std::atomic<Nanos>& true_lead);

  // The slot may be overwritten meanwhile: that gives a wrong finding, but no read outside it.
  Finding inspect(Bytes slot, Sighting sighting);

  // The flows in the frame last inspected.
  std::span<const FlowId> route() const { return route_; }

 private:
  struct Frame;

  void inspect_marked(Frame& frame, std::size_t level, const SlotLevel& label, Bytes bytes);
  void inspect_playing(Frame& frame, std::size_t level, const SlotLevel& label, Bytes bytes);
  std::optional<Reading> decode(const Frame& frame, std::size_t level, Bytes bytes);
  FlowId labelled_flow(std::size_t level, const SlotLevel& label) const;
  void judge_timing(Frame& frame, Sighting sighting);

  const Plant& plant_;
  const Destination& destination_;
  Grid grid_;
  std::atomic<Nanos>* true_lead_;
  Route route_;
  std::vector<SampleDecoder> sample_decoders_;
};

}  // namespace fabric::lab
