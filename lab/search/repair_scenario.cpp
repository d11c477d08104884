#include "lab/search/repair_scenario.h"

#include "lab/drawn/link_kind.h"
#include "lab/search/phrases.h"

namespace fabric::lab {
namespace {

constexpr std::string_view kOnePlane = R"(house_rate = {rate}
allow_faults = true
formats.small = {{ width = 32, height = 18, packets_per_frame = 2 }}
formats.big = {{ width = 160, height = 90, packets_per_frame = {packets} }}
defaults.destination = {{ node = "gallery", link_offset = "{offset}ms", plane = "red" }}
defaults.link = {{ a = "hub", plane = "red" }}
registry = [{{ name = "registry" }}]
router = [{{ name = "hub" }}]
node = [{{ name = "{{studio,remote,gallery}}" }}]
link = [{{ b = ["registry", "studio", "gallery"] }}, {{ b = "remote", {delay}, loss = {loss} }}]
source = [
  {{ name = "big", node = "studio", video = "big" }},
  {{ name = "cam{{1..2}}", node = "remote", video = "small", audio = true }},
]
destination = [
  {{ name = "wall", video = "big", route = "big" }},
  {{ name = "mon", video = "small", audio = true, route = "cam1" }},
]
)";

constexpr std::string_view kWithoutASource = R"(# Theme: absent-and-lossy
plant = "plants/{}.toml"
seed = {}
warm_up_ms = 200
seconds = 6
event = [
{}]
)";

}  // namespace

// The link offset leaves time to ask for each packet many times, so `mon` must stay live.
Scenario make_repair_scenario(std::uint64_t seed) {
  Pen pen(seed);
  const std::string name = fmt::format("seed-{}", seed);
  const auto rate = pen.one_of({"25", "50"});
  const int packets = 90 * pen.roll(2, 5);
  const int offset = pen.roll(150, 400);
  const int delay = pen.roll(200, 4000);
  const double loss = pen.roll(5, 30) / 1000.0;
  const bool dies = pen.dice.chance(0.7);
  pen.begin(dies ? pen.one_of({"kill", "pause"}) : "essence_loss", at_ms(pen.roll(0, 500)));
  pen.aim_at({dies ? "studio" : "big"});
  pen.end_after(5500ms);
  pen.begin("salvo", at_ms(pen.roll(500, 2000)));
  pen.add(R"(id = "s1", routes = [{{ destination = "mon", source = "cam2" }}], expect = "accepted")");
  pen.end();
  for (int at = 3500; at < 6000; at += 1000) {
    pen.begin("expect", at_ms(at));
    pen.add(R"(target = "mon", status = "live", active = "cam2")");
    pen.end();
  }
  return {
      name,
      fmt::format(kOnePlane, fmt::arg("rate", rate), fmt::arg("packets", packets), fmt::arg("offset", offset),
                  fmt::arg("delay", delay_keys(draw_link_kind(seed), delay * 1us)), fmt::arg("loss", loss)),
      fmt::format(kWithoutASource, name, seed, pen.events)};
}

}  // namespace fabric::lab
