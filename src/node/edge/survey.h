// Works out from a stream's packets what format its sender really has.
#pragma once

#include "base/wire/rtp.h"
#include "base/wire/video.h"
#include "node/edge/troubles.h"

namespace fabric::edge {

class Survey {
 public:
  // Data that is expected to be interlaced may have a timestamp for each field, and not say so.
  explicit Survey(const Format& expected) : expected_(expected) {}

  // Takes each packet of the right payload type, and notes a format that is not the level's. Returns false
  // for what would otherwise play wrongly: sound of another width or rate, and pictures or data of another
  // rate.
  bool check(PlantTime now, const wire::RtpPacket& packet, Troubles& troubles);

  // Whether it has lately sent a frame that a decoder cannot start on. Its other frames do not play either.
  bool has_sibling_rate() const;  // as 60 for 59.94, which a slew of its sender's clock can pass for
  bool is_dependent() const { return frames_to_prove_ > 0; }

  // What that packet showed of the width of the one before it.
  enum class Width : std::uint8_t { unknown, right, wrong };
  Width last_width() const { return last_width_; }
  bool may_have_stepped() const { return last_width_ == Width::wrong && same_size_; }

 private:
  // How many times in a row one value has been seen.
  struct Streak {
    std::int64_t value = 0;
    int length = 0;

    int add(std::int64_t next, std::int64_t tolerance = 0) {
      if (std::abs(next - value) > tolerance) *this = {next};
      return length = std::min(length + 1, 1000);
    }
  };

  // Of the picture that is coming in.
  struct Extent {
    std::uint32_t rows = 0;
    bool second_field = false;
    std::uint16_t last_pixel = 0;  // of the segment that begins furthest along a row
    std::uint16_t last_length = 0;
    std::uint32_t group_bytes = 0;  // once a segment has shown it
    bool other_sampling = false;
    std::optional<wire::RowHeader> previous;  // if nothing has been lost since
  };

  // Of pictures in a row.
  struct Timed {
    int count = 0;
    std::int64_t ticks = 0;
  };

  bool check_coded(PlantTime now, const wire::RtpPacket& packet, Troubles& troubles);
  void check_sound(const wire::RtpPacket& packet);
  void time_sound(PlantTime now, std::uint32_t timestamp);
  void time_data(const wire::RtpPacket& packet);
  void time_picture(std::uint32_t timestamp);
  void forget_old_periods(std::int64_t period);
  void tell_from_sibling(Timed timed);
  void measure_rows(Bytes payload);
  void end_picture(PlantTime now, std::uint32_t timestamp, Troubles& troubles);
  SentPicture picture() const;

  Format expected_;
  wire::RtpHeader last_;
  std::size_t last_bytes_ = 0;
  std::int64_t instant_bytes_ = 0;  // of sound, once it is sure
  Width last_width_ = Width::unknown;
  bool same_size_ = false;  // as the one before
  Streak shapes_;
  Streak rates_;
  Streak even_;                  // periods that are the same but for a tick
  std::int64_t wrong_rate_ = 0;  // once it is sure: a picture's period in ticks, or sound's rate in Hz
  double mean_rate_ = 0;
  PlantTime timed_since_;
  std::uint32_t timed_from_ = 0;  // the timestamp then
  std::int64_t unevenness_ = 0;   // of pictures' periods since
  Timed steady_;                  // for longer than `rates_`
  std::int64_t steady_unevenness_ = 0;
  int frames_to_prove_ = 0;
  Extent extent_;
  std::uint32_t began_ = 0;  // the timestamp of that picture
};

}  // namespace fabric::edge
