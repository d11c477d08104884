#include "lab/search/scenario.h"

#include <fmt/format.h>

#include <cmath>

#include "lab/drawn/link_kind.h"
#include "lab/search/fallbacks.h"
#include "lab/search/features.h"
#include "lab/search/mapped_sound.h"
#include "lab/search/themes.h"

namespace fabric::lab {
namespace {

constexpr std::string_view kPlant = R"(house_rate = "{house}"
tick = "4ms"
allow_faults = true
formats.small = {{ {picture} }}
formats.mono = {{ channels = 1, encoding = "L16", packet_time = "4ms" }}
defaults.source = {{ video = "small", audio = "mono", data = true{own} }}
defaults.destination = {{ video = "small", audio = "mono", data = true, link_offset = "{offset}ms"{own} }}
defaults.process.clock = {{ max_offset = "5ms", max_drift_ppm = 20, max_wander_ppb_per_s = 10 }}
defaults.link = {{ max_asymmetry = "1us", asymmetry = "random" }}
registry = [{{ name = "reg1", site = "{first_site}" }}, {{ name = "reg{{2..3}}", site = "room" }}]
router = [{{ name = "{{red,blue}}1", site = "venue" }}, {{ name = "{{red,blue}}2", site = "room" }}]
node = [{{ name = "in{{1..2}}", site = "venue" }}, {{ name = "out{{1..2}}", site = "room" }}]
link = [
  {{ a = "red1", b = "{{in1,in2}}", plane = "red" }},
  {{ a = "red{first_end}", b = "reg1", plane = "red" }},
  {{ a = "blue1", b = "{{in1,in2}}", plane = "blue" }},
  {{ a = "blue{first_end}", b = "reg1", plane = "blue" }},
  {{ a = "red1", b = "red2", plane = "red", {red}, jitter = "{jitter}us", capacity = "{capacity}" }},
  {{ a = "blue1", b = "blue2", plane = "blue", {blue}, jitter = "{jitter}us", capacity = "{capacity}" }},
  {{ a = "red2", b = "{{out1,reg2}}", plane = "red" }},
  {{ a = "blue2", b = "{{out1,reg2}}", plane = "blue" }},
  {{ a = "red2", b = "{{out2,reg3}}", plane = "red", {far} }},
  {{ a = "blue2", b = "{{out2,reg3}}", plane = "blue", {far} }},
]
source = [{{ name = "cam{{1..3}}", node = "in{{1..2}}" }}, {{ name = "cam4", node = "in1", audio.node = "in2" }}]
destination = [{{ name = "mon{{1..4}}", node = "out{{1..2}}", route = "cam{{1,4}}"{twins} }}]
)";

constexpr std::string_view kDrill = R"(# Theme: {}
plant = "plants/{}.toml"
seed = {}
warm_up_ms = 200
poll_ms = 200
seconds = {}
settle_s = 3
linearizable = {}
keeps_editions = {}
event = [
{}]
)";

const Words kReplicas = {"registry:leader", "registry:leader", "registry:follower", "reg1", "reg2", "reg3"};
const Words kRouters = {"red1", "red2", "blue1", "blue2"};
const Words kNodes = {"in1", "in2", "out1", "out2"};
const Words kLinks = {R"(target = "red1", peer = "red2")", R"(target = "blue2", peer = "blue1")",
                      R"(target = "in1", peer = "red1")",  R"(target = "blue1", peer = "in2")",
                      R"(target = "red2", peer = "out1")", R"(target = "out2", peer = "blue2")"};
const Words kWaysOut = {R"(target = "in1", peer = "role:router")", R"(target = "role:router", peer = "in2")",
                        R"(target = "out1", peer = "role:router")",
                        R"(target = "site:venue", peer = "site:room")",
                        R"(target = "site:room", peer = "site:venue")"};

class Author : Pen {
 public:
  Author(std::uint64_t seed, Features features)
      : Pen(seed, features.moves_offsets ? kSlewNotice : 0ns),
        seed_(seed),
        theme_(theme_of(seed)),
        features_(features) {}

  Scenario write() {
    const std::string name = fmt::format("seed-{}", seed_);
    std::string plant = features_.falls_back ? with_fallbacks(write_plant(), seed_) : write_plant();
    if (features_.picks) plant.insert(0, "pick_frames = true\n");
    if (!theme_.alone) {
      for (int count = roll(4, theme_.write != nullptr ? 8 : 14); count > 0; --count) add_salvo();
    }
    if (theme_.write != nullptr) theme_.write(*this);
    if (theme_.write == nullptr || (!theme_.alone && dice.chance(0.5))) add_faults();
    if (dice.chance(0.1)) add_hand_over();
    if (features_.arms) add_armed_salvos(*this, theme_);
    if (features_.picks) add_open_salvos(*this, theme_);
    if (features_.moves_offsets) add_offset_changes(*this, offset_ms_);
    if (features_.falls_back) add_source_failures(*this);
    const Scenario scenario{name, plant,
                            fmt::format(kDrill, theme_.name, name, seed_, length() / 1ms / 1000.0,
                                        !theme_.alone && !theme_.crowded, theme_.keeps_editions, events)};
    return features_.maps_sound ? with_mapped_sound(scenario, seed_, theme_.has_room) : scenario;
  }

 private:
  void add_faults() {
    if (dice.chance(0.2)) {
      add_lone_failure();
    } else {
      for (int count = roll(1, 4); count > 0; --count) add_fault();
      // Beside that theme's own bad disks, it could leave no copy of an entry.
      const bool may_spoil_disk = theme_.name != "bad-disks" || seed_ < kFirstMappedSeed;
      if (dice.chance(0.25) && may_spoil_disk) add_bad_disk();
      if (dice.chance(0.25)) {
        add_clock_fault();
      } else if (dice.chance(0.2)) {
        dice.chance(0.7) ? add_any_step() : add_queue();
      }
    }
  }

  // The successor is ready about a second later.
  void add_hand_over() {
    begin("hand_over", fmt::format("at_ms = {}", roll(0, 1800)));
    dice.chance(0.3) ? add(R"(target = "role:node")") : aim_at(kNodes);
    if (dice.chance(0.1)) add("kill_successor_after_ms = {}", roll(500, 1500));
    end();
  }

  std::string write_plant() {
    const auto rate = one_of({"25", "50", "29.97", "59.94"});
    const int away_ms = theme_.farthest_ms > 0 ? roll(theme_.farthest_ms / 3, theme_.farthest_ms) : 0;
    const bool replica_away = away_ms <= 100;  // past that, the registry is kept in one place
    const LinkKind kind = draw_link_kind(seed_);
    offset_ms_ = away_ms * (kind == LinkKind::unstated ? 2 : 1) + roll(50, 80);
    const int red = 1000 * away_ms + roll(200, 4000);
    const int blue = red + roll(0, 3000);
    const int jitter = roll(0, 500);
    const bool european = rate == "25" || rate == "50";
    const std::string_view house = !theme_.half_rate ? rate : european ? "50" : "59.94";
    const std::string own =
        theme_.half_rate ? fmt::format(R"(, rate = "{}")", european ? "25" : "29.97") : "";
    return fmt::format(
        kPlant, fmt::arg("house", house), fmt::arg("own", own), fmt::arg("capacity", theme_.capacity),
        fmt::arg("picture", features_.compresses ? draw_compressed_format(seed_) : "width = 32, height = 2"),
        fmt::arg("offset", offset_ms_), fmt::arg("red", delay_keys(kind, red * 1us)),
        fmt::arg("first_site", replica_away ? "venue" : "room"), fmt::arg("first_end", replica_away ? 1 : 2),
        fmt::arg("blue", delay_keys(kind, blue * 1us)), fmt::arg("jitter", jitter),
        fmt::arg("twins", features_.has_twins ? R"(, twin = ["out2", "out1"])" : ""),
        fmt::arg("far", delay_keys(kind, roll(0, 2000) * 1us)));
  }

  void add_fault() {
    const std::string time = when();
    const int choice = roll(1, 100);
    if (choice <= 40) {
      begin(one_of({"kill", "power_loss", "pause"}), time);
      aim_at(choice <= 24 ? kReplicas : choice <= 32 ? kRouters : kNodes);
    } else if (choice <= 44) {
      begin("power_loss", time);
      aim_at({"role:registry"});
    } else if (choice <= 66) {
      add_partition(time);
    } else if (choice <= 80) {
      add_link_fault(time);
    } else if (choice <= 88) {
      begin(one_of({"control_delay", "control_replay"}), time);
      aim_at(dice.chance(0.5) ? kReplicas : kNodes);
      const int late_ms = roll(1, dice.chance(0.5) ? 50 : 4000);
      add("amount_ms = {}", late_ms);
      return end_after_a_while(late_ms * 1ms);
    } else if (choice <= 94) {
      begin("essence_loss", time);
      aim_at({"cam1", "cam2", "cam3", "cam1/audio", "cam2/video", "cam4/audio"});
    } else {
      begin(choice <= 97 ? "disk_slow" : "disk_full", time);
      aim_at(kReplicas);
      if (choice <= 97) add("amount_ms = {}", roll(1, 200));
    }
    end_after_a_while();
  }

  // With nothing else wrong, the judge excuses no split salvo.
  void add_lone_failure() {
    const std::string time = during(salvos, 8'000);
    begin(one_of({"kill", "kill", "power_loss", "pause", "partition"}), time);
    aim_at(kReplicas);
    end_after_a_while();
  }

  void add_partition(const std::string& time) {
    begin("partition", time);
    const int choice = roll(1, 10);
    const Words& side = choice <= 5 ? kReplicas : kNodes;
    if (choice == 10) {
      aim_at({"site:venue", "site:room"});
    } else if (choice % 4 == 0) {
      add(R"(target = "role:registry", peer = "{}")", one_of(side));
    } else {
      aim_at(side);
    }
    if (dice.chance(0.4)) add("one_way = true");
    if (dice.chance(0.6)) add("control_only = true");
  }

  void add_link_fault(const std::string& time) {
    const int choice = roll(1, 6);
    begin(choice <= 2 ? "link_cut" : "link_impair", time);
    add("{}", one_of(kLinks));
    if (dice.chance(0.3)) add("one_way = true");
    if (choice == 3) add("loss = {}", roll(1, 30) / 100.0);
    if (choice == 4) add("reorder = {}", roll(1, 50) / 100.0);
    if (choice == 5) add("jitter_ms = {}", roll(1, 20));
    if (choice == 6) add("clump_ms = {}", roll(1, 20));
  }

  void add_bad_disk() {
    const int replica = roll(1, 3);
    begin("save_disk", "at_us = 0");
    add("target = \"reg{}\"", replica);
    end();
    const int at_ms = roll(1000, 2500);
    const bool alone = dice.chance(0.5);
    begin("kill", alone ? when() : fmt::format("at_ms = {}", at_ms));
    add(R"(target = "reg{}", disk = "{}")", replica, one_of({"old", "old", "empty", "corrupt"}));
    if (alone) return end_after_a_while();

    // The worst case: it returns beside a replica that lags, while the only good copy is away.
    add("duration_ms = 1");
    end();
    begin("kill", "at_ms = 0");
    add(R"(target = "reg{}", duration_ms = {})", replica % 3 + 1, at_ms);
    end();
    begin("kill", fmt::format("at_ms = {}", at_ms));
    add(R"(target = "reg{}")", (replica + 1) % 3 + 1);
    end_after_a_while();
  }

  void add_clock_fault() {
    const int choice = roll(1, 4);
    const int sign = dice.chance(0.5) ? 1 : -1;
    begin(choice <= 2 ? "clock_step" : choice == 3 ? "clock_rank" : "link_impair", any_time());
    if (choice == 4) {
      add("{}, one_way = true", one_of(kLinks));
      add("delay_us = {}", roll(1, 300));
      return end_after_a_while();
    }
    aim_at(dice.chance(0.5) ? kRouters : kNodes);
    if (choice <= 2) add("amount_us = {}", sign * roll(1, choice == 1 ? 50 : 2000));
    if (choice == 3) add("priority = 0, insist = {}", dice.chance(0.5));
    end();
  }

  // From a microsecond to ten seconds, evenly by order of magnitude.
  void add_any_step() {
    begin("clock_step", any_time());
    aim_at(dice.chance(0.25) ? kRouters : kNodes);
    const double size_us = std::pow(10, 7 * dice.fraction());
    add("amount_us = {}", std::llround(dice.chance(0.5) ? size_us : -size_us));
    end();
  }

  // On every path of a node or a site, and never reported in correctionField.
  void add_queue() {
    begin("link_impair", any_time());
    add("{}, one_way = true", one_of(kWaysOut));
    add("delay_ms = {}", roll(1, 80));
    if (dice.chance(0.5)) add("loss = {}", roll(1, 30) / 100.0);
    end_after_a_while();
  }

  std::uint64_t seed_;
  const Theme& theme_;
  Features features_;
  int offset_ms_ = 0;  // every destination's link offset, at first
};

}  // namespace

Scenario make_scenario(std::uint64_t seed) {
  const Theme& theme = theme_of(seed);
  Scenario scenario = theme.author != nullptr ? theme.author(seed) : Author(seed, features_of(seed)).write();
  if (theme.heals && seed >= kFirstHealedSeed)
    scenario.drill.insert(scenario.drill.find("seed = "), "heals = true\n");
  return scenario;
}

}  // namespace fabric::lab
