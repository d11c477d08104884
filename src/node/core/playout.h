// Outputs each destination's frames at its link offset: whole, aligned, or marked with the reason.
#pragma once

#include <functional>

#include "control/switching.h"
#include "node/core/big_slots.h"
#include "node/core/feeds.h"
#include "node/core/punctuality.h"
#include "node/core/ring_writer.h"
#include "node/core/write_ahead.h"
#include "plant/strain.h"

namespace fabric {

using FrameSink = std::function<void(const OutputFrame&)>;

class Playout {
 public:
  // `sent_out` is given the frames of destinations that also have plain RTP outputs.
  Playout(const Plant& plant, ProcessId self, Io& io, const Clock& clock, Feeds& feeds, FrameSink sent_out);

  void take_edition(const Plant& plant, ProcessId self);

  // Writes what is ready. Returns when to try again, given a wake-up that comes `anyway`.
  LocalTime poll(LocalTime now, LocalTime anyway, Switcher& switcher);

  // How long after a frame's end all of that destination's media should have come.
  void expect_after(DestinationId destination, Nanos time) {
    outputs_[index_of_[destination]].comes_after = time;
  }

  void set_strain(Strain strain) { strain_ = strain; }

  WriteAhead& write_ahead() { return write_ahead_; }
  const WriteAhead& write_ahead() const { return write_ahead_; }

  FrameNumber next_frame(LocalTime now, DestinationId destination) const;
  Carriages punctuality(LocalTime now, DestinationId destination, FlowId flow) const {
    return punctuality_.of(clock_.plant_time(now) + clock_.output_lead(), index_of_[destination], flow);
  }
  void count(const CounterSink& sink) const;

  // For a hand-over: give every destination its frame, and then resume. Rings are opened anew once on air.
  void set_next_frame(DestinationId destination, FrameNumber next) {
    outputs_[index_of_[destination]].next = next;
  }
  void resume();
  void reopen_rings(const Plant& plant, ProcessId self);

 private:
  struct Output {
    DestinationId id;
    std::uint32_t group;
    bool sent_out;
    FrameNumber next;
    Nanos comes_after{0};
    Nanos told_after{0};                       // and testimony about its clocks, as of its last try
    bool was_whole = false;                    // its last frame
    std::optional<FrameNumber> found_in_ring;  // the last dated one, when this process first wrote
  };

  // Destinations with the same formats and link offset, whose frames fall due together.
  struct Group {
    Rate rate;
    Nanos link_offset;
    std::vector<Format> formats;  // by level
    bool big = false;             // its first level is
    std::vector<std::size_t> members;
    std::vector<std::size_t> waiting;  // have not yet had `frame`
    FrameNumber frame;
    PlantTime start;  // of its capture
    PlantTime end;
    PlantTime due;
    FrameNumber tried;
    PlantTime no_use_before;  // in waking for it
    PlantTime rescue_until;   // of cuts that lack their media or their entry
    bool rescues = false;
    PlantTime next_try;
    std::vector<std::pair<const Packing*, FrameParts>> parts;  // by level, for the packing last seen there
  };

  // A destination whose route for the frame is settled.
  struct Settled {
    std::size_t index;
    const Route* route;
    std::array<FlowId, kMaxLevels> flows;
  };

  // One level of the frame being put together.
  struct Part {
    const Feed* feed;
    FrameParts packets;
    StampSpan stamps;
  };

  void begin_frame(Group& group, FrameNumber frame) const;
  Nanos time_to_share(Nanos in_hand) const;
  PlantTime worth_trying_at(const Group& group) const;
  PlantTime shared_wake(PlantTime anyway) const;
  bool awaits_date(LocalTime now);
  FrameNumber number_in_ring(std::size_t index, const Group& group);
  FrameNumber frame_to_resume_at(const Group& group, PlantTime time) const;
  static const FrameParts& parts_of(Group& group, std::size_t level, const Feed& feed);
  void output_ready(LocalTime now, Switcher& switcher, Group& group, bool last_chance);
  void look_up_routes();
  void draw_ahead(Group& group, std::span<const Settled> some, bool last_chance);
  void prefetch_for(Group& group, const Settled& settled) const;
  bool try_output(LocalTime now, Switcher& switcher, Group& group, const Settled& settled, bool last_chance);
  bool gather(LocalTime now, const Switcher& switcher, Group& group, const Settled& settled,
              bool last_chance);
  Alignment align(const Group& group, bool last_chance);
  bool are_in_step(std::size_t earlier, std::size_t later) const;  // two levels, as far as their inputs go
  Agreement judge(const Group& group, const StampSpan& a, const StampSpan& b, bool last_chance) const;
  void note_needs(PlantTime now, std::size_t index, const Group& group);
  void write(std::size_t index, const Group& group, const OutputFrame& frame);

  const Plant* plant_ = nullptr;
  Io& io_;
  const Clock& clock_;
  Feeds& feeds_;
  FrameSink sent_out_;
  RingWriter ring_;
  BigSlots big_slots_{io_, feeds_, ring_};
  Punctuality punctuality_{feeds_};
  WriteAhead write_ahead_;
  Strain strain_ = Strain::none;
  std::vector<Output> outputs_;
  std::vector<std::uint32_t> index_of_;  // by destination
  std::vector<Group> groups_;
  std::vector<Settled> settled_;
  std::array<OutputLevel, kMaxLevels> levels_;
  std::array<Part, kMaxLevels> parts_{};
  PlantTime founded_;         // the time that the groups go by
  bool shares_time_ = false;  // with the registry
  std::optional<LocalTime> timed_since_;
  mutable PlantTime told_by_;  // the frame being put together waits for testimony until then
  std::uint64_t frames_written_ = 0;
  std::uint64_t frames_marked_ = 0;
  std::uint64_t frames_skipped_ = 0;
};

}  // namespace fabric
