#include "lab/search/pen.h"

namespace fabric::lab {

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

std::string Pen::routes() {
  std::vector<std::string> routes;
  for (int mask = roll(1, 15), destination = 1; mask != 0; mask >>= 1, ++destination) {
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
