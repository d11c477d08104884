// Judges the frames of one destination, one slot at a time.
#pragma once

#include <array>
#include <atomic>
#include <boost/container/small_vector.hpp>

#include "base/media/ring_layout.h"
#include "lab/judge/decode.h"
#include "lab/judge/tape.h"

namespace fabric::lab {

// When the judge first saw a frame in the ring, and when it had last looked before that.
struct Sighting {
  TrueTime seen;
  TrueTime looked_before;
};

// Whether all the levels of a route are captured by one clock.
bool on_one_clock(const Plant& plant, std::span<const FlowId> route);

class Inspector {
 public:
  // `true_lead` is how far true time is ahead of plant time, as last decoded at any destination.
  Inspector(const Plant& plant, const Destination& destination, Grid grid, std::atomic<Nanos>& true_lead);

  // The slot may be overwritten meanwhile: that gives a wrong finding, but no read outside it.
  // `holders` has, by level, the slot with its bytes, if any is not in this one.
  Finding inspect(Bytes slot, Sighting sighting, std::span<const Bytes> holders = {});

  // The flows in the frame last inspected.
  std::span<const FlowId> route() const { return {route_.data(), route_.size()}; }

 private:
  struct Frame;

  // All that a frame needs is held in place, since each pointer followed is a cache miss.
  struct LevelState {
    Essence essence = Essence::video;
    std::uint32_t unit_bytes = 0;  // of a picture, or of one instant of audio
    bool compressed = false;
    std::uint32_t identity = ~0U;  // the last that was decoded, and the next two are what it means
    FlowId flow = kUnknownFlow;
    ProcessId clock = 0;
    std::pair<SourceId, FlowId> labelled{~0U, kUnknownFlow};
    SampleDecoder samples;
    bool picks = false;          // by the plant file
    std::uint64_t replaced = 0;  // its channels that inserts cover in this frame
  };
  template <class T>
  using ByLevel = boost::container::small_vector<T, 3>;

  bool recognise(LevelState& level, std::uint32_t identity) const;
  void inspect_marked(Frame& frame, std::size_t level, const SlotLevel& label, Bytes bytes);
  void inspect_playing(Frame& frame, std::size_t level, const SlotLevel& label, Bytes bytes);
  std::optional<Reading> decode(const Frame& frame, std::size_t level, Bytes bytes);
  bool is_mapped(std::size_t level, const SlotLevel& label) const;
  std::optional<Reading> decode_map(const Frame& frame, std::size_t level, const SlotLevel& label,
                                    Bytes bytes) const;
  void inspect_inserts(Frame& frame, Bytes slot);
  FlowId labelled_flow(std::size_t level, const SlotLevel& label);
  void judge_timing(Frame& frame, Sighting sighting);

  const Plant& plant_;
  const Destination& destination_;
  Grid grid_;
  std::atomic<Nanos>* true_lead_;
  bool has_inserts_ = false;
  ByLevel<FlowId> route_;
  ByLevel<LevelState> levels_;
};

}  // namespace fabric::lab
