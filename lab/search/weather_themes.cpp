#include "lab/search/weather_themes.h"

#include "lab/search/phrases.h"

namespace fabric::lab {
namespace {

// One plane's long link, or all that passes between the sites. Returns how many planes share a line.
int begin_wan(Pen& pen) {
  pen.begin("wan", at_ms(pen.roll(0, 1500)));
  if (pen.dice.chance(0.25)) {
    pen.add(R"(target = "site:venue", shared = true)");
    return 2;
  }
  pen.add("{}", pen.one_of({R"(target = "red1", peer = "red2")", R"(target = "blue1", peer = "blue2")",
                            R"(target = "site:venue")"}));
  return 1;
}

void end_weather(Pen& pen) { pen.end_after(pen.roll(200, 3000) * 1ms, 4s); }

}  // namespace

void write_host_stalls(Pen& pen) {
  for (int count = pen.roll(1, 2); count > 0; --count) {
    pen.begin("host_stall", at_ms(pen.roll(0, 1500)));
    if (pen.dice.chance(0.6)) pen.aim_at({"out1", "out2", "in1", "red2", "role:node", "registry:leader"});
    const int longest_ms = pen.roll(10, pen.dice.chance(0.5) ? 50 : 300);
    pen.add("longest_ms = {}", longest_ms);
    // A route crosses four hosts. If each lost more, long stalls could leave it no frame for 2 s.
    if (pen.dice.chance(0.5)) {
      pen.add("share = {}", pen.roll(2, 15) / 100.0);
    } else {
      pen.add("shortest_ms = 5, every_ms = {}", longest_ms * pen.roll(3, 10));
    }
    end_weather(pen);
  }
}

void write_burst_loss(Pen& pen) {
  begin_wan(pen);
  pen.add("loss = {}", pen.roll(1, 200) / 1000.0);
  pen.add("burst_ms = {}", pen.roll(1, pen.dice.chance(0.5) ? 10 : 100));
  end_weather(pen);
}

// The four cameras take under 5 Mbit/s in each plane. Either the link has room for them and little else, or
// it has too little for a moment. The judge is not told, so it could not allow for a longer time or queue.
void write_narrow_link(Pen& pen) {
  const int planes = begin_wan(pen);
  const bool carries_all = pen.dice.chance(0.5);
  pen.add("mbit_per_s = {}", planes * (carries_all ? pen.roll(50, 100) : pen.roll(10, 50)) / 10.0);
  pen.add("queue_ms = {}", pen.roll(5, carries_all ? 200 : 20));
  pen.end_after(pen.roll(200, carries_all ? 3000 : 1200) * 1ms, 4s);
}

}  // namespace fabric::lab
