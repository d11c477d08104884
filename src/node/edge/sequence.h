// What a stream's sequence numbers say of its timestamps.
#pragma once

#include <optional>

#include "base/time/rate.h"

namespace fabric::edge {

// Where a packet says that it belongs. Ticks count from the stream's first timestamp.
struct Place {
  std::uint16_t sequence = 0;
  std::int64_t ticks = 0;
  std::int64_t next = 0;  // where the next packet of sound, or the next frame, should begin
  bool open = false;      // more of its frame may follow
  bool marker = false;
  double along = 0;  // the share of its picture that comes before it
  bool may_trail =
      false;  // some senders put such a packet after a marker: a further slice, or parameter sets
};

class Sequence {
 public:
  Sequence() = default;

  // `frame_ticks` is 0 for sound. Data is uneven: its frames have any number of packets. So is a compressed
  // picture, which may go from a few to its `most_packets` at a change of scene.
  Sequence(std::int64_t frame_ticks, bool uneven, std::size_t most_packets)
      : frame_ticks_(frame_ticks), most_packets_(static_cast<double>(most_packets)), uneven_(uneven) {}

  // How far a packet's timestamp is from where the leg had got to. It is 0 where the sequence number accounts
  // for that, as after loss, reordering or a repeat.
  std::int64_t jump(const Place& place) const;

  // After a gap, how many packets of sound, or pictures, its timestamp lies beyond where the sequence number
  // puts it. Nothing unless the sender's packets are regular enough to tell.
  std::optional<double> surplus(const Place& place) const;

  // Whether it is part of one frame, with the timestamp of another. A sender steps only between frames.
  bool belies(const Place& place) const;

  bool is_next(std::uint16_t sequence) const { return newest_ && lead(sequence) == 1; }

  // Whether it comes straight after a marker, with the same timestamp.
  bool trails(const Place& place) const {
    return is_next(place.sequence) && !newest_->open && place.ticks == newest_->ticks;
  }

  std::int64_t reached() const { return newest_ ? newest_->next : 0; }

  // Whether a packet of data would be filed with the frame that has just ended, and is no usual second field.
  bool reopens_frame(const Place& place) const;

  // How many samples more than usual the newest packet had, if it was the first for long to differ.
  std::int64_t odd_excess() const { return odd_excess_; }

  void add(const Place& place);

 private:
  int lead(std::uint16_t sequence) const {
    return wrapped_lead(sequence, static_cast<std::uint16_t>(number_));
  }
  bool accounts_for_rows(const Place& place) const;
  bool accounts_for(const Place& place) const;
  void count_picture(const Place& place, std::int64_t number);

  std::int64_t frame_ticks_ = 0;
  double most_packets_ = 0;
  std::optional<Place> newest_;
  std::optional<Place> before_leap_;  // if the newest of data left frames out
  std::int64_t number_ = 0;           // its sequence number, unwrapped

  // The pace is measured from here.
  std::int64_t first_number_ = 0;
  std::int64_t first_ticks_ = 0;
  double packets_per_tick_ = 0;
  bool uneven_ = false;
  bool has_fields_ = false;  // a frame has had two timestamps

  // Of sound.
  int of_one_size_ = 0;  // packets in a row
  std::int64_t odd_excess_ = 0;

  // Of pictures.
  struct Beginning {
    std::int64_t number = 0;
    std::int64_t next = 0;
    std::int64_t packets = 0;  // since the one before
  };
  Beginning beginning_;
  std::int64_t packets_per_picture_ = 0;  // once two in a row have agreed
  bool may_be_odd_ = false;  // the newest began a picture out of turn, and no other has borne it out
};

}  // namespace fabric::edge
