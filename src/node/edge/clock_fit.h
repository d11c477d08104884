// One estimate of the clock that captures a foreign stream, against the clock that stamps it.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/time/instant.h"

namespace fabric::pb {
class ClockFitHandOver;
}

namespace fabric::edge {

// A stream's frames or samples are counted, and its timestamps lead that count by its phase. This is a Kalman
// filter of the phase and its rate, with a bound. Timestamps that leave it, in whatever way, are a break: the
// content is in doubt, and a second filter starts afresh. That takes over once it has held for a while.
class ClockFit {
 public:
  // `tick` is the timestamps' unit. An error of theirs may last for `errors_last` of them.
  ClockFit(Nanos tick, Nanos phase, int errors_last);

  // Takes a timestamp's lead over its count. A fresh line takes over once it `holds` so long, and the size of
  // that step is returned.
  std::optional<Nanos> add(Nanos count, Nanos lead, Nanos holds);
  void shift(Nanos by);  // all timestamps have been given another origin
  void play(Nanos from, Nanos until) {
    next_ = {seconds(from), seconds(until)};
  }  // the counts of the next frame

  Nanos phase_at(Nanos count) const;
  double rate() const { return has_crept_ ? line_.rate * 1e-6 : 0; }

  // Even timestamps are taken at their word, so only noisy ones have a bound.
  bool is_noisy() const;
  Nanos bound() const;

  bool is_broken() const { return break_.has_value(); }
  bool doubts() const;  // a break lies in what is about to play
  Nanos leap() const;   // of the last timestamp, in a break

  void write_hand_over(pb::ClockFitHandOver& out) const;
  void inherit(const pb::ClockFitHandOver& old);

 private:
  // Counts are in seconds, phases in microseconds, and so rates in parts in a million.
  struct Line {
    double count = 0;
    double phase = 0;
    double rate = 0;
    double phase_variance = 0;
    double covariance = 0;
    double rate_variance = 0;

    double at(double then) const { return phase + rate * (then - count); }
    Line ahead(double then) const;
    void add(double then, double lead, double variance);
  };
  struct Point {
    double count = 0;
    double lead = 0;
  };
  struct Span {
    double from = 0;
    double until = 0;
  };
  struct Break {
    double began = 0;
    bool was_quiet = false;
    bool has_leapt = false;
    int points = 0;
    Line fresh;
    double fresh_from = 0;
    double misfits = 0;  // to the old line, of the fresh one's points
    int fresh_points = 0;
    double leap = 0;
  };

  static double seconds(Nanos time) { return std::chrono::duration<double>(time).count(); }

  void measure_scatter(double count, double lead);
  bool is_smooth() const;  // the last timestamps' changes show nothing but rounding
  double gate(const Line& line, double count) const;
  double variance() const;
  void follow(double count, double lead);
  std::optional<Nanos> follow_break(double count, double lead, double holds);

  double tick_;
  double errors_last_;
  double still_phase_;  // which is exact until it has crept
  bool has_crept_ = false;
  double off_still_ = 0;

  Line line_;
  double misfit_ = 0;  // the mean of the last few, and of the squares of more
  double squares_ = 0;
  double lag_ = 0;       // a longer mean, which no break clears
  int strayed_for_ = 0;  // timestamps in a row, by about a tick; negative if below it
  std::optional<Break> break_;
  Span next_;
  std::optional<Span> doubted_;  // by the last break that is over

  std::vector<Point> words_;  // the even timestamps that have yet to play
  std::optional<Point> last_;
  std::array<double, 15> changes_{};  // from each of the last timestamps to the next
  std::size_t changes_seen_ = 0;
  double scatter_ = 0;
  bool rests_on_noise_ = false;  // the line does, though that may be over
};

}  // namespace fabric::edge
