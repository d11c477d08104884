#include "lab/search/spare_scenario.h"

#include "lab/search/phrases.h"

namespace fabric::lab {
namespace {

// Routers and links are tables, so that one insertion can add both.
constexpr std::string_view kPlantWithoutSpare = R"(house_rate = "{rate}"
allow_faults = true
formats.small = {{ width = 32, height = 2 }}
formats.mono = {{ channels = 1, encoding = "L16", packet_time = "4ms" }}
defaults.source = {{ video = "small", audio = "mono" }}
defaults.destination = {{ video = "small", audio = "mono", link_offset = "80ms" }}
defaults.process.clock = {{ max_offset = "5ms", max_drift_ppm = 20, max_wander_ppb_per_s = 10 }}
defaults.link = {{ max_asymmetry = "1us", asymmetry = "random" }}
lists.plane = [{planes}]
registry = [{{ name = "reg" }}]
node = [{{ name = ["in{{1..3}}", "out"] }}]
source = [{{ name = "split", node = "in1", audio.node = "in2" }}{far_source}]
destination = [{{ name = "mon", node = "out", route = "split" }}]
# A spare may follow.
[[router]]
each = "plane"
name = "{{core,venue,far}}-{{plane}}"
[[link]]
each = "plane"
a = "core-{{plane}}"
b = ["out", "reg"]
plane = "{{plane}}"
[[link]]
each = "plane"
a = "core-{{plane}}"
b = "{{venue,far}}-{{plane}}"
plane = "{{plane}}"
delay = "{delay}us"
[[link]]
each = "plane"
a = "venue-{{plane}}"
b = "in{{1..2}}"
plane = "{{plane}}"
[[link]]
each = "plane"
a = "far-{{plane}}"
b = "in3"
plane = "{{plane}}"
)";

// With this the clocks' root is in the core, and without it in the venue.
constexpr std::string_view kFarSource = R"(, { name = "far", node = "in3" })";

constexpr std::string_view kCoreLink = R"([[link]]
a = "core-red"
b = "core-blue"
media = false
)";

constexpr std::string_view kSpare =
    R"([[router]]\nname = 'spare'\n[[link]]\na = 'spare'\nb = 'in{{1..2}}'\nplane = 'red'\n)"
    R"([[link]]\na = 'spare'\nb = 'core-red'\nplane = 'red'\ndelay = '{}us'\nasymmetry = '{}us'\n)";

constexpr std::string_view kSpareDrill = R"(# Theme: passing-router
plant = "plants/{0}.toml"
seed = {1}
seconds = {2}
settle_s = 1
event = [
{3}  {{ kind = "expect", at_s = {4}, status = "live", alignment = "proven" }},
]
)";

// Each may leave the nodes with parents that disagree, or with only their memory of it.
void trouble_the_spare(Pen& pen, int removed) {
  if (pen.dice.chance(0.4)) {
    pen.begin("clock_step", at_ms(removed + pen.roll(-200, 1500)));
    pen.aim_at({"spare", "spare", "venue-red"});
    pen.add("amount_us = {}", pen.roll(-900, 900));
    pen.end();
  }
  if (pen.dice.chance(0.4)) {
    pen.begin("kill", at_ms(std::max(0, removed + pen.roll(-2000, 1500))));
    pen.aim_at({"in1", "in2"});
    pen.end_after(pen.roll(1, 1500) * 1ms);
  }
}

}  // namespace

// Whatever time the spare offered, sound must play once it has gone. Its uplink may be more lopsided than it
// declares, or be removed before it has been measured.
Scenario make_spare_scenario(std::uint64_t seed) {
  constexpr int kAdded = 200;
  Pen pen(seed);
  const std::string_view rate = pen.one_of({"25", "50", "29.97", "59.94"});
  const int delay_us = pen.roll(200, 12'000);
  const bool both = pen.dice.chance(0.7);
  const std::string_view far_source = pen.one_of({kFarSource, ""});
  std::string plant =
      fmt::format(kPlantWithoutSpare, fmt::arg("rate", rate), fmt::arg("far_source", far_source),
                  fmt::arg("delay", delay_us), fmt::arg("planes", both ? R"("red", "blue")" : R"("red")"));
  if (both) plant += kCoreLink;

  const bool lopsided = pen.dice.chance(0.5);
  const std::string spare = fmt::format(kSpare, delay_us, lopsided ? pen.roll(-900, 900) : 0);
  const int removed = kAdded + pen.roll(200, pen.dice.chance(0.5) ? 900 : 5000);
  pen.begin("apply", at_ms(kAdded));
  pen.add(R"(id = "add", after = "may follow.\n", insert = "{}")", spare);
  pen.end();
  pen.begin("apply", at_ms(removed));
  pen.add(R"(id = "remove", erase = "{}")", spare);
  pen.end();
  trouble_the_spare(pen, removed);

  const std::string name = fmt::format("seed-{}", seed);
  const int seconds = removed / 1000 + 10;
  return {name, plant, fmt::format(kSpareDrill, name, seed, seconds, pen.events, seconds - 1)};
}

}  // namespace fabric::lab
