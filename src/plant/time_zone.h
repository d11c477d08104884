// Between plant time, which is TAI, and what the clock on the wall reads.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/time/rate.h"

namespace fabric {

struct TimeOfDay {
  std::int64_t second = 0;  // 3600 is 01:00:00
  std::int64_t frame = 0;   // how many have started earlier in that second

  bool operator==(const TimeOfDay&) const = default;
};

// HH:MM:SS:FF.
std::string timecode_text(TimeOfDay time);

// Cheap to copy, and safe on any thread.
class TimeZone {
 public:
  TimeZone() = default;  // UTC

  // By its IANA name, from the host's tzdata. Throws std::invalid_argument.
  explicit TimeZone(const std::string& name);

  std::string name() const;

  // As strftime does; %E3S is the second with its milliseconds.
  std::string format(std::string_view pattern, PlantTime time) const;

  // The reverse. Nothing unless the text fits the pattern, and is of the years 1970 to 2200.
  std::optional<PlantTime> parse(const std::string& pattern, const std::string& text) const;

  TimeOfDay time_of_day(FrameNumber frame, Rate rate) const;

  // The frame at which the clock next reads `time`. A reading of the last hour is that past frame, and not
  // tomorrow's. Nothing if the clocks are put forward over it.
  std::optional<FrameNumber> next_frame(TimeOfDay time, PlantTime now, Rate rate) const;

  // When the clock last read this long after 00:00:00, or was put forward over that.
  PlantTime last_time(Nanos of_day, PlantTime now) const;

  // The same, but the earlier of the two if the clocks went back and it was read twice.
  PlantTime first_time_of_last(Nanos of_day, PlantTime now) const;

  // When it next does so after `time`: the later of the two, if it will be read twice.
  PlantTime next_time(Nanos of_day, PlantTime time) const;

 private:
  struct Rules;
  const Rules& rules() const;

  std::shared_ptr<const Rules> rules_;
};

}  // namespace fabric
