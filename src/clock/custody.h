// Tracks the time through which this process's oscillator is known not to have stepped.
#pragma once

#include <span>

#include "clock/neighbour.h"

namespace fabric::clock {

// A run is an unbroken stretch of confirmation. Nothing confirmed in one run speaks for another.
class Custody {
 public:
  explicit Custody(std::uint8_t first_run) : run_(first_run) {}

  // Finds the sharpest of the links in use. A link that is much noisier confirms nothing beside it.
  void survey(std::span<const Neighbour> neighbours);

  // After each exchange that agreed. Returns false if the oscillator was out meanwhile, for all that any link
  // shows, and has come back. That starts a new run.
  bool extend(const LinkFilter& link, std::span<const Neighbour> neighbours);

  // Whether another link shows that it was not this oscillator that made `jumped` disagree.
  static bool cleared(const LinkFilter& jumped, std::span<const Neighbour> neighbours);

  // Whether any link that is still measuring reaches back into this run.
  bool continues(std::span<const Neighbour> neighbours) const;

  void end_run();

  // Plant time has jumped, so the times that were confirmed before name other instants now.
  void renumber() { ++run_; }
  void number_run(std::uint8_t run) { run_ = run; }

  bool running() const { return running_; }
  std::uint8_t run() const { return run_; }
  LocalTime through() const { return through_; }

  // How much more than kUndetectableStep can hide in the confirming links' noise.
  double extra_blindness() const { return blind_spot_ - to_double(kUndetectableStep); }

 private:
  bool running_ = false;
  std::uint8_t run_;
  LocalTime through_;
  double blind_spot_ = to_double(kUndetectableStep);
};

}  // namespace fabric::clock
