// Writes a scenario's events from its seed. The plant is the one in scenario.cpp.
#pragma once

#include <fmt/format.h>

#include <utility>
#include <vector>

#include "host/faults/dice.h"

namespace fabric::lab {

using Words = std::vector<std::string_view>;

inline constexpr Nanos kBusy = 3s;  // salvos and faults start within this

// An event's time, `by` later. It comes no sooner than the salvo that it is timed from, if any.
std::string moved(const std::string& when, Nanos by);

class Pen {
 public:
  // The story's times count from `prelude` into the drill.
  explicit Pen(std::uint64_t seed, Nanos prelude = 0ns) : dice(seed, 3), prelude_(prelude) {}

  int roll(int low, int high) { return low + static_cast<int>(dice.below(high - low + 1)); }
  std::string_view one_of(const Words& words) { return dice.pick(words); }
  std::string any_time() { return fmt::format("at_us = {}", dice.between(0ns, kBusy - 500ms) / 1us); }
  std::string when();
  std::string during(int salvo, int within_us);

  // Give each call one draw at most: the order in which arguments are evaluated is not defined.
  template <class... Values>
  void add(fmt::format_string<Values...> format, Values&&... values) {
    line_ += (line_.empty() ? "" : ", ") + fmt::format(format, std::forward<Values>(values)...);
  }
  void begin(std::string_view kind, const std::string& when);
  void aim_at(const Words& targets) { add("target = \"{}\"", one_of(targets)); }
  void end() { events += fmt::format("  {{ {} }},\n", std::exchange(line_, "")); }
  void end_after(Nanos duration, Nanos lingering = 0ns);
  void end_after_a_while(Nanos lingering = 0ns);

  std::string routes(int fewest = 1);
  // What is asked then would go with the disks, or race a restore, so no feature may be aimed there.
  void keep_clear(Nanos from, Nanos until) { clear_.emplace_back(from, until); }
  bool is_kept_clear(const std::string& when) const;
  bool is_near_an_apply(const std::string& when) const;
  Nanos length() const { return prelude_ + kBusy + longest; }
  void add_salvo();

  Dice dice;
  int salvos = 0;          // so far: s1, s2 and so on
  Nanos longest = 1500ms;  // the drill lasts this long after kBusy
  std::string events;
  std::vector<std::string> turning_points;  // when each event comes that a salvo or a change could race

 private:
  void add_follow_up(std::string_view kind, int within_ms);

  std::vector<std::pair<Nanos, Nanos>> clear_;
  std::vector<Nanos> applies_;
  Nanos prelude_;
  std::string line_;
};

}  // namespace fabric::lab
