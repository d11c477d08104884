#include "lab/search/offset_themes.h"

#include "lab/search/phrases.h"

namespace fabric::lab {

void add_offset_change(Pen& pen, const std::string& when, int number, int least_ms) {
  const int first = pen.roll(1, 4);
  std::string offsets;
  for (int monitor = pen.roll(first, 4); monitor >= first; --monitor) {
    offsets +=
        fmt::format(R"({}mon{} = "{}ms")", offsets.empty() ? "" : ", ", monitor, least_ms + pen.roll(0, 170));
  }
  post(pen, when, "admin/plant/link-offsets",
       fmt::format(R"(id = "offset{}", link_offsets = {{ {} }})", number, offsets));
}

// Offsets rise and fall, and one change may cut another short. Takes and cues fall before, during and after
// the slews, beside a lock, a hand-over or a lost process. The plant's own offset is 80 ms at most.
void write_offset_changes(Pen& pen) {
  constexpr int kLast = 8000;
  int at = pen.roll(100, 600);
  for (int count = pen.roll(1, 3); count > 0; --count, at += pen.roll(300, 2000))
    add_offset_change(pen, at_ms(at), count, 80);
  for (int count = pen.roll(4, 12); count > 0; --count) {
    const int sent = pen.roll(0, kLast - 500);
    pen.begin("salvo", at_ms(sent));
    pen.add("id = \"s{}\", {}", ++pen.salvos, pen.routes());
    if (pen.dice.chance(0.4)) pen.add("scheduled_in_ms = {}", pen.roll(400, kLast - sent));
    pen.end();
  }
  if (pen.dice.chance(0.3)) {
    const std::string when = at_ms(pen.roll(0, kLast));
    add_lock(pen, when, "lock", pen.roll(1, 4));
  }
  if (pen.dice.chance(0.3)) {
    pen.begin("hand_over", at_ms(pen.roll(0, 5000)));
    pen.aim_at({"out1", "out2"});
    pen.end();
  } else if (pen.dice.chance(0.7)) {
    const std::string when = at_ms(pen.roll(0, 6000));
    pen.begin(pen.one_of({"kill", "power_loss"}), when);
    pen.aim_at({"registry:leader", "registry:leader", "role:registry", "out1", "out2", "red2"});
    pen.end_after(pen.roll(1, 1000) * 1ms);
  }
  pen.longest = kLast * 1ms;
}

}  // namespace fabric::lab
