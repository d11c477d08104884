#include "lab/search/clock_scenario.h"

#include <fmt/ranges.h>

#include <array>
#include <cmath>
#include <vector>

#include "host/faults/dice.h"

namespace fabric::lab {
namespace {

constexpr std::string_view kVenuesPlant = R"(house_rate = "{rate}"
allow_faults = true
formats.small = {{ width = 32, height = 2 }}
formats.mono = {{ channels = 1, encoding = "L16", packet_time = "4ms" }}
defaults.source = {{ video = "small", audio = "mono" }}
defaults.destination = {{ video = "small", audio = "mono", link_offset = "{offset}ms" }}
defaults.process.clock = {{ max_offset = "5ms", max_drift_ppm = 20, max_wander_ppb_per_s = 10 }}
defaults.link = {{ max_asymmetry = "1us", asymmetry = "random" }}
lists.plane = [{{ name = "red", extra = "0us" }}, {{ name = "blue", extra = "{blue}us" }}]
registry = [{{ name = "reg" }}]
router = [{{ name = "{{core,east,west}}-{{red,blue}}" }}]
node = [{{ name = ["east{{1..2}}", "west1", "out"] }}]
link = [
  {{ each = "plane", a = "east-{{plane}}", b = "east{{1..2}}", plane = "{{plane}}" }},
  {{ each = "plane", a = "west-{{plane}}", b = "west1", plane = "{{plane}}" }},
  {{ each = "plane", a = "core-{{plane}}", b = ["out", "reg"], plane = "{{plane}}" }},
  {{ each = "plane", a = "core-{{plane}}", b = "east-{{plane}}", plane = "{{plane}}", delay = "{east}us + {{plane.extra}}", {east_noise} }},
  {{ each = "plane", a = "core-{{plane}}", b = "west-{{plane}}", plane = "{{plane}}", delay = "{west}us + {{plane.extra}}", jitter = "{jitter}us" }},
  {{ a = "core-red", b = "core-blue", media = false }},
]
source = [
  {{ name = "split", node = "east1", audio.node = "east2" }},
  {{ name = "across", node = "east1", audio.node = "west1" }},
  {{ name = "back", node = "west1", audio.node = "east2" }},
]
destination = [{{ name = "mon{{1..3}}", node = "out", route = ["split", "across", "back"] }}{more}]
)";

// A venue plays sound from the other one, so its own step parts the two.
constexpr std::string_view kInVenue = R"(, { name = "near", node = "east2", route = "across" })";

// Everything must play again by the end.
constexpr std::string_view kVenuesDrill = R"(plant = "plants/{}.toml"
seed = {}
warm_up_ms = {}
poll_ms = 200
seconds = {}
settle_s = 1
event = [
{}  {{ kind = "expect", at_s = {}, status = "live", alignment = "proven" }},
]
)";

// The journal cites lower seeds, so those draw neither masked blips nor changing paths.
constexpr std::uint64_t kFirstWideSeed = 30'000'000'000;

class ClockAuthor {
 public:
  explicit ClockAuthor(std::uint64_t seed) : seed_(seed), dice_(seed, 4) {}

  Scenario write() {
    const std::string name = fmt::format("seed-{}", seed_);
    const std::uint64_t story = Dice(seed_, 6).below(10);
    const bool masked = story == 4 && seed_ >= kFirstWideSeed;
    changes_paths_ = (story == 5 || story == 6) && seed_ >= kFirstWideSeed;
    hides_blip_ = story < 3 || masked;
    const std::string plant = write_plant(masked);
    int seconds = 14 + longest_us_ / 30'000;
    if (hides_blip_) {
      masked ? add_masked_blip() : add_hidden_blip();
    } else if (changes_paths_) {
      seconds += add_changes_of_path();
    } else {
      story == 3 ? add_site_restart() : add_mixed_faults();
    }
    return {name, plant,
            fmt::format(kVenuesDrill, name, seed_, 200 + longest_us_ / 100, seconds, events_, seconds - 1)};
  }

 private:
  using Names = std::vector<std::string_view>;

  int between(int low, int high) { return low + static_cast<int>(dice_.below(high - low + 1)); }

  // As likely in one decade as in another.
  int magnitude(double low, double high) {
    return static_cast<int>(low * std::pow(high / low, dice_.fraction()));
  }

  std::string write_plant(bool masked) {
    const std::string_view rate = dice_.pick(Names{"25", "50", "29.97", "59.94"});
    const int east = dice_.chance(0.3) ? between(50'000, 297'000) : between(200, 12'000);
    const int west = between(200, 12'000);
    const int blue = between(0, 3000);
    const int jitter = between(0, 500);
    longest_us_ = std::max(east, west) + blue;
    int offset = longest_us_ / 1000 + (dice_.chance(0.5) ? between(12, 30) : between(30, 80));
    // With time to fetch again what a cut has lost.
    if (hides_blip_) offset += (west + blue) / 1000 + between(10, 300);
    // And for the testimony of late messages, as docs/guarantees.md assumes.
    if (masked) offset += 32;
    if (changes_paths_) offset += 15;
    const std::string noise =
        changes_paths_ ? "ptp_aware = false" : fmt::format(R"(jitter = "{}us")", jitter);
    return fmt::format(kVenuesPlant, fmt::arg("east_noise", noise), fmt::arg("rate", rate),
                       fmt::arg("offset", offset), fmt::arg("east", east), fmt::arg("west", west),
                       fmt::arg("blue", blue), fmt::arg("jitter", jitter),
                       fmt::arg("more", hides_blip_ ? kInVenue : ""));
  }

  void add_mixed_faults() {
    together_ = Dice(seed_, 5).chance(0.4);
    for (int count = between(1, 2); count > 0; --count) dice_.chance(0.75) ? add_step() : add_reroute();
    if (dice_.chance(together_ ? 0.7 : 0.3)) add_outage();
  }

  // A whole venue steps and comes back, all while both of its uplinks are cut, paused or rerouted. One may
  // instead be just back from a long cut, and not yet measured.
  void add_hidden_blip() {
    const bool east = dice_.chance(0.7);
    const std::string_view venue = east ? "east" : "west";
    const int size = magnitude(25, 4000);
    const int amount = dice_.chance(0.5) ? size : -size;
    const int from_us = between(2'500'000, 3'500'000);
    const int length_us = between(40'000, 200'000);
    add_at(from_us,
           fmt::format(
               R"(kind = "clock_step", target = [{}, "{}-red", "{}-blue"], amount_us = {}, duration_us = {})",
               east ? R"("east1", "east2")" : R"("west1")", venue, venue, amount, length_us));
    const auto cover = [&](const std::string& event) {
      const int before = between(0, 20'000);
      add_at(from_us - before,
             fmt::format("{}, duration_us = {}", event, before + length_us + between(0, 20'000)));
    };
    const std::string_view returning = dice_.pick(Names{"red", "blue", "", "", "", "", "", ""});
    for (const std::string_view plane : {"red", "blue"}) {
      std::array ends{fmt::format("{}-{}", venue, plane), fmt::format("core-{}", plane)};
      if (dice_.chance(0.5)) std::swap(ends[0], ends[1]);
      const std::string link = fmt::format(R"(target = "{}", peer = "{}")", ends[0], ends[1]);
      if (plane == returning) {
        const int back_us = from_us - between(50'000, 600'000);
        add_at(back_us - 1'700'000, fmt::format(R"(kind = "link_cut", {}, duration_ms = 1700)", link));
        continue;
      }
      const int choice = between(1, 5);
      if (choice <= 3) cover(fmt::format(R"(kind = "link_cut", {}, one_way = {})", link, choice == 3));
      const bool paused = choice == 5 || dice_.chance(0.4);
      // A reroute by just the step keeps one way on time.
      const int delay = dice_.chance(0.5) ? size : magnitude(20, 5000);
      if (choice == 4) cover(fmt::format(R"(kind = "link_impair", {}, delay_us = {})", link, delay));
      if (paused) cover(fmt::format(R"(kind = "pause", target = "{}")", ends[0]));
    }
  }

  // Some clocks step and come back, while one of their two links to the rest is longer by just the step. So
  // one way stays on time. The other link is cut, or grows too, or is sound.
  void add_masked_blip() {
    const std::string_view plane = dice_.pick(Names{"red", "blue"});
    const std::string_view other = plane == "red" ? "blue" : "red";
    const int routers = between(0, 2);  // that step with the source
    const int size = magnitude(22, 4000);
    const bool forward = dice_.chance(0.5);
    const int from_us = between(2'500'000, 3'500'000);
    const int length_us = magnitude(24'000, 200'000);
    const int margin_us = dice_.chance(0.5) ? 1000 : 20'000;
    const std::string growth =
        fmt::format(R"(kind = "link_impair", delay_us = {}, one_way = {})", size, dice_.chance(0.3));
    std::vector<std::string> clocks{"west1"};
    const auto cover = [&](std::string_view event, std::string_view in, bool router_steps) {
      std::array ends{std::string("west1"), fmt::format("west-{}", in)};
      if (router_steps) ends = {clocks.emplace_back(ends[1]), fmt::format("core-{}", in)};
      if (event.empty()) return;
      if (!forward) std::swap(ends[0], ends[1]);
      const int before = between(0, margin_us);
      add_at(from_us - before, fmt::format(R"({}, target = "{}", peer = "{}", duration_us = {})", event,
                                           ends[0], ends[1], before + length_us + between(0, margin_us)));
    };
    cover(growth, plane, routers > 0);
    cover(dice_.chance(0.6) ? R"(kind = "link_cut")" : dice_.pick(Names{growth, ""}), other, routers > 1);
    add_at(from_us, fmt::format(R"(kind = "clock_step", target = ["{}"], amount_us = {}, duration_us = {})",
                                fmt::join(clocks, "\", \""), forward ? size : -size, length_us));
  }

  // One fault after another on a venue's uplinks, whose jitter PTP is not told of. Each leaves them as long
  // one way as the other. Returns the seconds that they take.
  int add_changes_of_path() {
    const bool both = dice_.chance(0.7);
    std::array<std::string_view, 2> ends{both ? R"(["core-red", "core-blue"])" : R"("core-red")",
                                         R"(["east-red", "east-blue"])"};
    const auto impair = [&](int at_ms, const std::string& how) {
      add_at(1000 * at_ms,
             fmt::format(R"(kind = "link_impair", target = {}, peer = {}, {})", ends[0], ends[1], how));
    };
    int at_ms = between(500, 2000);
    const int size = magnitude(45, 2000);  // the same throughout, so that round trips recur
    for (int count = between(2, 3); count > 0; --count) {
      if (dice_.chance(0.5)) std::swap(ends[0], ends[1]);
      const int spell_ms = between(2000, 4000) + longest_us_ / 50;
      const std::string one_way = fmt::format("delay_us = {}, one_way = true", 2 * size);
      const int choice = between(1, 5);
      if (choice <= 3)
        impair(at_ms, fmt::format("jitter_us = {}, duration_ms = {}", magnitude(4, choice == 3 ? 2000 : 60),
                                  spell_ms));
      const int within_ms = at_ms + between(0, spell_ms);
      if (choice == 1) {
        const int step = magnitude(22, 4000);
        add_at(
            1000 * within_ms,
            fmt::format(
                R"(kind = "clock_step", target = ["east1", "east2", "east-red", "east-blue"], amount_us = {})",
                dice_.chance(0.5) ? step : -step));
      } else if (choice == 2) {
        impair(within_ms, fmt::format("delay_us = {}", size));
      } else if (choice == 4) {  // a reroute of one way, and then of the other
        impair(at_ms, one_way);
        std::swap(ends[0], ends[1]);
        impair(within_ms, one_way);
      } else if (choice == 5) {  // a longer path is left, and a queue then makes its round trip again
        // Two changes that come closer than this are one, and the same as a step: see docs/guarantees.md.
        const int apart_ms = 150 + longest_us_ / 400 + between(0, 800);
        const int queue_ms = at_ms + spell_ms / 2 + (dice_.chance(0.5) ? apart_ms : -apart_ms);
        impair(at_ms - 200, fmt::format("delay_us = {}, duration_ms = {}", size, 200 + spell_ms / 2));
        impair(queue_ms, fmt::format("{}, duration_ms = {}", one_way, at_ms + spell_ms + 1000 - queue_ms));
      }
      at_ms += spell_ms + between(1500, 3000) + longest_us_ / 100;
    }
    return at_ms / 1000;
  }

  // Links grow one way, and then everything around them starts again, with no neighbour left to remember.
  void add_site_restart() {
    const std::string_view ends = dice_.pick(Names{R"(target = "east2", peer = ["east-red", "east-blue"])",
                                                   R"(target = ["east-red", "east-blue"], peer = "east1")",
                                                   R"(target = "west1", peer = ["west-red", "west-blue"])"});
    add_at(1'500'000,
           fmt::format(R"(kind = "link_impair", {}, one_way = true, delay_us = {}, duration_s = 5)", ends,
                       magnitude(45, 2000)));
    const std::string_view kind = dice_.pick(Names{"kill", "power_loss"});
    const char* const rest = dice_.chance(0.5) ? R"(, "reg", "out")" : "";
    const int at_us = between(1'500'000, 3'000'000);
    add_at(
        at_us,
        fmt::format(R"(kind = "{}", target = ["role:router", "east1", "east2", "west1"{}], duration_ms = {})",
                    kind, rest, between(1, 500)));
  }

  // One clock, a source with one parent, a venue, or any others. A step in most of the plant is the same to
  // every link as the opposite step in the rest.
  Names stepping_clocks() {
    const int choice = between(1, 5);
    if (choice == 1) return {dice_.pick(Names{"east1", "east2", "west1"})};
    if (choice == 2) return dice_.chance(0.5) ? Names{"east1", "east-red"} : Names{"west1", "west-blue"};
    if (choice == 3) return {"east1", "east2", "east-red", "east-blue"};
    if (choice == 4) return {"west1", "west-red", "west-blue"};
    Names names{dice_.pick(Names{"core-red", "core-blue"})};
    for (const char* name : {"east1", "east2", "west1", "east-red", "east-blue", "west-red", "west-blue"}) {
      if (names.size() < 4 && dice_.chance(0.4)) names.emplace_back(name);
    }
    return names;
  }

  void add_step() {
    const Names names = stepping_clocks();
    const int size = magnitude(5, 4000);
    const int amount = dice_.chance(0.5) ? size : -size;
    const std::string back = dice_.chance(0.5) ? fmt::format(", duration_ms = {}", magnitude(8, 1000)) : "";
    add(fmt::format(R"(kind = "clock_step", target = ["{}"], amount_us = {}{})", fmt::join(names, "\", \""),
                    amount, back));
  }

  // Alike in both directions, on one of a venue's links or both.
  void add_reroute() {
    const std::string_view ends =
        dice_.pick(Names{R"(target = "core-red", peer = "east-red")",
                         R"(target = ["core-red", "core-blue"], peer = ["east-red", "east-blue"])"});
    const int delay = magnitude(20, 5000);
    add(fmt::format(R"(kind = "link_impair", {}, delay_us = {}, duration_ms = {})", ends, delay,
                    magnitude(50, 3000)));
  }

  void add_outage() {
    const std::string_view kind = dice_.pick(Names{"kill", "pause"});
    const std::string_view router =
        dice_.pick(Names{"core-red", "core-blue", "east-red", "east-blue", "west-red"});
    add(fmt::format(R"(kind = "{}", target = "{}", duration_ms = {})", kind, router, magnitude(20, 3000)));
  }

  void add(const std::string& event) {
    at_us_ = together_ && at_us_ != 0 ? at_us_ + between(-25'000, 25'000) : between(500'000, 2'000'000);
    add_at(at_us_, event);
  }

  void add_at(int at_us, const std::string& event) {
    events_ += fmt::format("  {{ {}, at_us = {} }},\n", event, at_us);
  }

  std::uint64_t seed_;
  Dice dice_;
  int longest_us_ = 0;
  bool hides_blip_ = false;
  bool changes_paths_ = false;
  bool together_ = false;  // each fault comes before the last can have been noticed
  int at_us_ = 0;
  std::string events_;
};

}  // namespace

Scenario make_clock_scenario(std::uint64_t seed) { return ClockAuthor(seed).write(); }

}  // namespace fabric::lab
