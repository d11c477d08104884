// Outputs each destination's frames at its link offset: whole, aligned, or marked with the reason.
#pragma once

#include <functional>

#include "control/switching.h"
#include "node/core/big_slots.h"
#include "node/core/feeds.h"
#include "node/core/punctuality.h"
#include "node/core/respite.h"
#include "node/core/ring_writer.h"
#include "node/core/write_ahead.h"
#include "plant/strain.h"

namespace fabric {

using FrameSink = std::function<void(const OutputFrame&)>;

class Playout {
 public:
  static constexpr FrameNumber kShedForNow{std::numeric_limits<std::int64_t>::max()};

  // `sent_out` is given the frames of destinations that also have plain RTP outputs.
  Playout(const Plant& plant, ProcessId self, Io& io, const Clock& clock, Feeds& feeds, FrameSink sent_out);

  void take_edition(const Plant& plant, ProcessId self);

  // Writes what is ready, in a turn that began so `late`. Returns when to try again, given a wake-up that
  // comes `anyway`.
  LocalTime poll(LocalTime now, Nanos late, LocalTime anyway, Switcher& switcher);

  // How long after a frame's end all of that destination's media should have come.
  void expect_after(DestinationId destination, Nanos time) {
    outputs_[index_of_[destination]].comes_after = time;
  }

  void set_strain(Strain strain) { strain_ = strain; }

  // Its frames before that one are written as shed, and need no media.
  void shed_until(DestinationId destination, FrameNumber frame) {
    outputs_[index_of_[destination]].shed_until = frame;
  }
  bool is_shed(DestinationId destination, FrameNumber frame) const {
    return frame < outputs_[index_of_[destination]].shed_until;
  }

  // Of the frames that were to play since the last call: those that were skipped or late, or whose media was.
  double take_share_lost();

  WriteAhead& write_ahead() { return write_ahead_; }
  const WriteAhead& write_ahead() const { return write_ahead_; }

  FrameNumber next_frame(LocalTime now, DestinationId destination) const;
  FrameNumber unwritten_from(LocalTime now, DestinationId destination) const;
  Timeliness punctuality(LocalTime now, DestinationId destination, FlowId flow) const {
    return punctuality_.of(clock_.plant_time(now) + clock_.output_lead(), index_of_[destination], flow);
  }
  void count(const CounterSink& sink) const;

  // For a hand-over: give every destination its frame, and then resume. Rings are opened anew once on air.
  void set_next_frame(DestinationId destination, FrameNumber next) {
    outputs_[index_of_[destination]].next = next;
    outputs_[index_of_[destination]].skipped = 0;
  }
  void rehearse() { rehearsing_ = true; }
  void resume();
  void reopen_rings(const Plant& plant, ProcessId self);

 private:
  // A cut whose media or entry is a moment late is better written that late than missed. No margin counts
  // on this, and it ends well inside the 5 ms within which a frame is on time.
  static constexpr Nanos kRescue = 3ms;

  struct Output {
    DestinationId id;
    std::uint32_t group;
    bool sent_out;
    FrameNumber next;
    Nanos comes_after{0};
    Nanos told_after{0};                       // and testimony about its clocks, as of its last try
    bool was_whole = false;                    // its last frame
    bool lags = false;                         // it has left its group, for one of its own
    std::int64_t skipped = 0;                  // frames since its last
    std::optional<FrameNumber> found_in_ring;  // the last dated one, when this process first wrote
    SharedList<Level> levels = {};
    bool maps = false;  // one of those has a `pick` or an `into`
    Nanos tolerance{0};
    std::uint32_t unaligned_levels = 0;  // as in Destination
    FrameNumber shed_until = {};
    std::uint32_t blank_slots = 0;  // written in a row as shed, up to all that its ring has
  };

  // A level of a published slot, which others of its group may name in place of a copy.
  struct Original {
    std::uint32_t offset;
    Bytes bytes;
  };

  // Destinations with the same formats and link offset, whose frames fall due together.
  struct Group {
    Rate rate;
    Nanos link_offset;  // as in Destination, like the next
    SharedList<OffsetChange> offset_changes;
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
    bool awaits_routers = false;  // a stall has made the frame late, and it need not be black too
    bool has_respite = false;     // so its cuts wait longer for their media
    bool lags = false;            // it is one output's own
    PlantTime next_try;
    std::vector<std::pair<const Packing*, FrameParts>> parts;  // by level, for the packing last seen there
    boost::container::flat_map<std::pair<FlowId, std::size_t>, Original>
        originals;  // of `frame`, by flow and level

    OutputTimes times() const { return {rate, link_offset, offset_changes}; }
  };

  // A destination whose route for the frame is settled.
  struct Settled {
    std::size_t index;
    const Route* route;
    std::uint8_t fallback;
    std::array<FlowId, kMaxLevels> flows;
  };

  // One level of the frame being put together.
  struct Part {
    const Feed* feed;
    FrameParts packets;
    StampSpan stamps;
    ChannelRange channels;  // if it is mapped
    bool unaligned;         // so it is compared with no other
  };

  std::uint32_t group_for(const Destination& destination, std::size_t first);
  void regroup(const Plant& plant);
  void begin_frame(Group& group, FrameNumber frame) const;
  void skip_to(Group& group, FrameNumber frame);
  void advance(LocalTime now, PlantTime time, Switcher& switcher, Group& group, FrameNumber end);
  Nanos time_to_share(Nanos in_hand) const;
  PlantTime worth_trying_at(const Group& group) const;
  PlantTime shared_wake(PlantTime anyway) const;
  bool awaits_date(LocalTime now);
  FrameNumber number_in_ring(std::size_t index, const Group& group);
  FrameNumber frame_to_resume_at(const Group& group, PlantTime time) const;
  static const FrameParts& parts_of(Group& group, std::size_t level, const Feed& feed);
  void output_ready(LocalTime now, Switcher& switcher, Group& group, bool last_chance);
  bool needs_picture(std::size_t index) const { return !rehearsing_ || outputs_[index].sent_out; }
  void look_up_routes();
  void draw_ahead(Group& group, std::span<const Settled> some, bool last_chance);
  void prefetch_for(Group& group, const Settled& settled) const;
  bool try_output(LocalTime now, Switcher& switcher, Group& group, const Settled& settled, bool last_chance);
  bool gather(LocalTime now, const Switcher& switcher, Group& group, const Settled& settled,
              bool last_chance);
  bool map_channels(const Output& output, const Group& group, std::size_t level);
  Alignment align(const Group& group, Nanos tolerance, bool last_chance);
  bool are_in_step(std::size_t earlier, std::size_t later) const;  // two levels, as far as their inputs go
  Nanos bound_met(const Group& group, Nanos tolerance) const;
  Agreement judge(const Group& group, std::size_t earlier, std::size_t later, Nanos tolerance,
                  bool last_chance) const;
  void note_needs(PlantTime now, std::size_t index, const Group& group);
  void note_fate(PlantTime now, const Output& output, const Group& group);
  bool is_shareable(std::size_t index, const Group& group, std::size_t level) const;
  const Original* original_for(std::size_t index, const Group& group, std::size_t level, FlowId flow) const;
  void write(std::size_t index, Group& group, const OutputFrame& frame);
  std::size_t copy_level(const Output& output, const Group& group, std::size_t level, MutableBytes out);
  void lay_inserts(const Output& output, const Group& group, MutableBytes slot);

  // In playout_laggards.cpp.
  bool has_respite(const Group& group, PlantTime time) const;
  void fall_behind(const Group& home, std::size_t index);
  void skip_to_media(Switcher& switcher, Group& laggard);
  void advance_laggards(LocalTime now, PlantTime time, Switcher& switcher);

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
  std::vector<Group> laggards_;
  Respite respite_;
  std::vector<Settled> settled_;
  std::array<OutputLevel, kMaxLevels> levels_;
  std::array<Part, kMaxLevels> parts_{};
  std::vector<std::uint8_t> unmapped_;  // a frame of sound, with all its flow's channels
  PlantTime founded_;                   // the time that the groups go by
  bool shares_time_ = false;            // with the registry
  bool rehearsing_ =
      false;  // in stand-ins for its rings, which only RTP outputs read and which will not last
  std::optional<LocalTime> timed_since_;
  mutable PlantTime told_by_;    // the frame being put together waits for testimony until then
  std::int64_t frames_due_ = 0;  // since take_share_lost(), like the next
  std::int64_t frames_lost_ = 0;
  std::uint64_t frames_written_ = 0;
  std::uint64_t frames_marked_ = 0;
  std::uint64_t frames_skipped_ = 0;
};

}  // namespace fabric
