#include "lab/search/pen.h"

#include <algorithm>
#include <bit>

namespace fabric::lab {

namespace {

Nanos time_in(const std::string& when) {
  const Nanos unit = when.find("at_ms") != std::string::npos ? 1ms : 1us;
  return std::stoll(when.substr(when.rfind(' '))) * unit;
}

}  // namespace

bool Pen::is_kept_clear(const std::string& when) const {
  const Nanos time = time_in(when);
  return std::ranges::any_of(clear_,
                             [&](const auto& each) { return each.first <= time && time <= each.second; });
}

bool Pen::is_near_an_apply(const std::string& when) const {
  return std::ranges::any_of(applies_, [&](Nanos at) { return abs(time_in(when) - at) < 300ms; });
}

std::string moved(const std::string& when, Nanos by) {
  const std::size_t at = when.rfind("at_");
  const Nanos time = time_in(when) + by;
  return fmt::format("{}at_us = {}", when.substr(0, at), (at == 0 ? time : std::max(time, 0ns)) / 1us);
}

void Pen::begin(std::string_view kind, const std::string& when) {
  static const Words kTurns = {"request", "cancel", "apply",     "kill",     "power_loss",
                               "restart", "pause",  "partition", "hand_over"};
  if (std::ranges::count(kTurns, kind) > 0) turning_points.push_back(when);
  if (kind == "apply") applies_.push_back(time_in(when));
  std::string time = when;
  if (prelude_ > 0ns && when.starts_with("at_")) time = moved(when, prelude_);
  add("kind = \"{}\", {}", kind, time.find("= -") == std::string::npos ? time : "at_us = 0");
}

// Half of all events fall in the few milliseconds in which some salvo is on its way.
std::string Pen::when() {
  if (salvos == 0 || dice.chance(0.5)) return any_time();
  const int salvo = roll(1, salvos);
  const auto anchor = one_of({"after_sent", "after_sent", "after_ack"});
  return fmt::format("{} = \"s{}\", at_us = {}", anchor, salvo, roll(0, dice.chance(0.7) ? 12'000 : 100'000));
}

std::string Pen::during(int salvo, int within_us) {
  return fmt::format("after_sent = \"s{}\", at_us = {}", salvo, roll(0, within_us));
}

std::string Pen::routes(int fewest) {
  std::vector<std::string> routes;
  unsigned mask = 0;
  while (std::popcount(mask) < fewest) mask = roll(1, 15);
  for (int destination = 1; mask != 0; mask >>= 1, ++destination) {
    if (mask % 2 == 0) continue;
    const auto level = one_of({"source", "source", "source", "source", "video", "audio"});
    routes.push_back(
        fmt::format(R"({{ destination = "mon{}", {} = "cam{}" }})", destination, level, roll(1, 4)));
  }
  return fmt::format("routes = [{}]", fmt::join(routes, ", "));
}

void Pen::add_salvo() {
  const bool scheduled = dice.chance(0.35);
  const int wait_ms = scheduled ? roll(30, 1500) : 30;
  begin("salvo", when());
  add("id = \"s{}\", {}", ++salvos, routes());
  if (scheduled) add("scheduled_in_ms = {}", wait_ms);
  if (dice.chance(0.1)) add("require = \"all\"");
  if (dice.chance(0.05)) add("force = true");
  if (dice.chance(0.2)) add("via = \"reg{}\"", roll(1, 3));
  end();
  if (dice.chance(scheduled ? 0.5 : 0.1)) add_follow_up("cancel", wait_ms);
  if (dice.chance(0.25)) add_follow_up("resend", dice.chance(0.5) ? 10 : 1500);
}

void Pen::add_follow_up(std::string_view kind, int within_ms) {
  begin(kind, during(salvos, within_ms * 1000));
  add("id = \"s{}\"", salvos);
  end();
}

// Mostly short. A few outlast a lease.
void Pen::end_after_a_while(Nanos lingering) {
  Nanos duration = dice.between(1ms, dice.chance(0.4) ? 300ms : 3s);
  if (dice.chance(0.01)) duration = 14s;
  end_after(duration, lingering);
}

void Pen::end_after(Nanos duration, Nanos lingering) {
  longest = std::max(longest, duration + lingering);
  add("duration_ms = {}", duration / 1ms);
  end();
}

}  // namespace fabric::lab
