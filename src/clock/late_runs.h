// Finds the times for which a link's messages were all late one way, and so could have hidden a step.
#pragma once

#include <array>
#include <optional>

#include "clock/link_filter.h"

namespace fabric::clock {

// A path that grows by just a step keeps one way on time, and makes the other late. So messages that are on
// time the other way clear nothing. Only a reroute does, which makes both ways as late for the same time.
class LateRuns {
 public:
  struct Message {
    LocalTime left;  // by this oscillator, whichever end sent it
    double excess = 0;
    bool late = false;     // by enough to hide a step that matters
    bool held_up = false;  // behind the one before, so that it says nothing new
    bool level = false;    // with the one before
  };

  explicit LateRuns(LocalTime now = {}) : runs_{Run{now}, Run{now}} {}

  // The ways are 0 and 1. Returns when the run began, if this message shows that one could have hidden a
  // blip.
  std::optional<LocalTime> add(std::size_t way, const Message& message, const LinkFilter& link);

  // Whether a run is going on that is neither noise nor a reroute.
  bool is_unexplained(const LinkFilter& link) const {
    return is_unexplained(0, link) || is_unexplained(1, link);
  }

  // Its least lateness, once it is long enough to hide a blip. No step that met all of it was larger.
  std::optional<Nanos> hiding(const LinkFilter& link) const;

 private:
  struct Run {
    LocalTime on_time;  // when the message before it left
    LocalTime latest = on_time;
    int in_a_row = 0;  // with no stall between them
    int equals = 0;    // that were as late as one before
    bool stalled = false;
    bool more_than_noise = false;
    double least = 0;
    double level = 0;  // the latest lateness that two in a row have had
    LocalTime level_since{};

    void add(const Message& message, double tolerance);
    bool could_hide_a_blip(LocalTime until) const;
    bool is_reroute_with(const Run& other, const LinkFilter& link) const;
  };

  bool is_unexplained(std::size_t way, const LinkFilter& link) const;

  std::array<Run, 2> runs_;

  // For each way, the other's run that has ended, and was taken for a reroute with this way's.
  std::array<std::optional<Run>, 2> excused_;
};

}  // namespace fabric::clock
