#include "lab/search/themes.h"

#include "lab/search/clock_scenario.h"
#include "lab/search/cue_themes.h"
#include "lab/search/disk_themes.h"
#include "lab/search/edition_themes.h"
#include "lab/search/log_themes.h"
#include "lab/search/offset_themes.h"
#include "lab/search/phrases.h"
#include "lab/search/region_scenario.h"
#include "lab/search/repair_scenario.h"
#include "lab/search/spare_scenario.h"
#include "lab/search/weather_themes.h"

namespace fabric::lab {
namespace {

void write_locks(Pen& pen) {
  for (int count = pen.roll(1, 3); count > 0; --count) {
    const int monitor = pen.roll(1, 4);
    add_lock(pen, pen.when(), fmt::format("lock{}", count), monitor);
    if (pen.dice.chance(0.5))
      post(pen, pen.any_time(), "unlock",
           fmt::format(R"(id = "unlock{}", destinations = ["mon{}"])", count, monitor));
    if (pen.dice.chance(0.7)) continue;
    begin_take(pen, pen.any_time(), monitor);
    pen.add("override = true");
    pen.end();
  }
}

void write_undos(Pen& pen) {
  for (int count = pen.roll(1, 4); count > 0; --count) {
    const std::string named =
        pen.dice.chance(0.4) ? fmt::format(R"(, salvo = "s{}")", pen.roll(1, pen.salvos)) : "";
    post(pen, pen.dice.chance(0.5) ? pen.when() : at_ms(pen.roll(2000, 4000)), "undo",
         fmt::format(R"(id = "undo{}"{})", count, named));
  }
}

// A take is accepted just as its node is cut off, and is then cancelled, locked out, or replaced and undone.
void write_cut_off(Pen& pen) {
  const int monitor = pen.roll(1, 4);
  const int from = pen.roll(0, 2000);
  const int length = pen.roll(300, 5000);
  pen.begin("partition", at_ms(from));
  pen.add(R"(target = "{}", peer = "role:registry", control_only = true)", node_of(monitor));
  if (pen.dice.chance(0.3)) pen.add("one_way = true");
  pen.end_after(length * 1ms, 2s);
  const int sent = std::max(0, from + pen.roll(-100, 500));
  begin_take(pen, at_ms(sent), monitor);
  if (pen.dice.chance(0.4)) pen.add("scheduled_in_ms = {}", pen.roll(100, 2000));
  pen.end();
  const std::string later = at_ms(sent + pen.roll(20, length));
  if (const int choice = pen.roll(1, 5); choice <= 2) {
    add_cancel(pen, later, pen.salvos);
  } else if (choice <= 4) {
    add_lock(pen, later, "lock", monitor);
  } else {
    begin_take(pen, at_ms(sent + pen.roll(20, 400)), monitor);
    pen.end();
    post(pen, at_ms(from + length + 1000), "undo", R"(id = "undo")");
  }
}

// A lock or cancel meets an all-or-nothing salvo around its frame, while a fault makes some of its takes
// miss.
void write_all_or_nothing(Pen& pen) {
  const int sent = pen.roll(300, 2000);
  const int wait = pen.dice.chance(0.7) ? pen.roll(100, 600) : 0;
  pen.begin("salvo", at_ms(sent));
  pen.add(R"(id = "s{}", require = "all", {})", ++pen.salvos, pen.routes());
  if (wait > 0) pen.add("scheduled_in_ms = {}", wait);
  pen.end();
  const int frame = sent + wait + 20;
  const std::string when =
      at_ms(std::max(sent, frame + (pen.dice.chance(0.7) ? pen.roll(-50, 10) : pen.roll(-300, 400))));
  if (pen.dice.chance(0.3)) {
    add_cancel(pen, when, pen.salvos);
  } else {
    const int monitor = pen.roll(1, 4);
    for (int count = pen.roll(1, 2); count > 0; --count) add_lock(pen, when, "lock", monitor);
  }
  const auto kind = pen.one_of({"essence_loss", "essence_loss", "pause", "kill", "partition"});
  pen.begin(kind, at_ms(frame - pen.roll(0, 180)));
  pen.aim_at(kind == "essence_loss" ? Words{"cam1", "cam2/audio", "cam3/video", "cam4"}
                                    : Words{"out1", "out2"});
  if (kind == "partition") pen.add(R"(peer = "role:registry", control_only = true)");
  pen.end_after(pen.roll(100, 1800) * 1ms, 2s);
}

// Takes of single levels crowd one destination, with locks and undos, while its node or the registry stalls.
void write_crowd(Pen& pen) {
  const int monitor = pen.roll(1, 4);
  const int from = pen.roll(300, 1500);
  const auto soon = [&] { return at_ms(from + pen.roll(0, 500)); };
  for (int count = pen.roll(4, 12); count > 0; --count) {
    const auto level = pen.one_of({"source", "video", "audio", "data"});
    pen.begin("salvo", soon());
    pen.add(R"(id = "s{}", routes = [{{ destination = "mon{}", {} = "cam{}" }}])", ++pen.salvos, monitor,
            level, pen.roll(1, 4));
    if (pen.dice.chance(0.3)) pen.add("scheduled_in_ms = {}", pen.roll(50, 400));
    pen.end();
    if (!pen.dice.chance(0.25)) continue;
    add_cancel(pen, pen.during(pen.salvos, 300'000), pen.salvos);
  }
  if (pen.dice.chance(0.4)) add_lock(pen, soon(), "lock", monitor);
  for (int count = pen.roll(0, 2); count > 0; --count)
    post(pen, at_ms(from + pen.roll(0, 1200)), "undo", fmt::format(R"(id = "undo{}")", count));
  const std::string node = node_of(monitor);
  for (int count = pen.roll(1, 5); count > 0; --count) {
    pen.begin("pause", soon());
    pen.aim_at({node, node, node, "in1", "registry:leader"});
    pen.end_after(pen.roll(10, 300) * 1ms, 2s);
  }
}

void write_dead_node(Pen& pen) {
  const int monitor = pen.roll(1, 4);
  const int killed = pen.roll(200, 1500);
  for (int count = pen.roll(1, 3); count > 0; --count) {
    begin_take(pen, at_ms(killed - pen.roll(0, 200)), monitor);
    pen.add("scheduled_in_ms = {}", pen.roll(100, 1500));
    pen.end();
  }
  pen.begin(pen.one_of({"kill", "kill", "pause"}), at_ms(killed));
  pen.add("target = \"{}\"", node_of(monitor));
  pen.end_after(pen.roll(100, 3000) * 1ms, 2s);
  if (pen.dice.chance(0.3)) {
    begin_take(pen, at_ms(killed + pen.roll(0, 200)), monitor);
    pen.end();
    add_lock(pen, pen.during(pen.salvos, 200'000), "lock", monitor);
  }
  if (pen.dice.chance(0.5)) post(pen, at_ms(6000), "undo", R"(id = "undo")");
  pen.longest = std::max<Nanos>(pen.longest, 3500ms);
}

// No replica that was running at the cues' frames is left when they are stopped.
void write_rolling_restart(Pen& pen) {
  const int monitor = pen.roll(1, 4);
  const int killed = pen.roll(300, 1000);
  for (int count = pen.roll(1, 2); count > 0; --count) {
    begin_take(pen, at_ms(killed - pen.roll(50, 200)), monitor);
    pen.add("scheduled_in_ms = {}", pen.roll(100, 1500));
    pen.end();
  }
  int at = killed + 1500;
  for (int replica = 1; replica <= 3; ++replica, at += pen.roll(1000, 1500)) {
    pen.begin("restart", at_ms(at));
    pen.add("target = \"reg{}\"", replica);
    pen.end();
  }
  pen.dice.chance(0.5) ? add_lock(pen, at_ms(at), "lock", monitor) : add_cancel(pen, at_ms(at), pen.salvos);
  pen.begin("kill", at_ms(killed));
  pen.add("target = \"{}\"", node_of(monitor));
  pen.end_after((at - killed + pen.roll(1000, 5000)) * 1ms, 2s);
}

// One absence that may fail a take, or so many short ones that its destinations keep losing frames.
void write_absences(Pen& pen) {
  const auto essence =
      pen.one_of({"cam1/video", "cam1/audio", "cam2/audio", "cam3/data", "cam4/video", "cam4/audio"});
  const auto lose = [&](const std::string& when, int length_ms) {
    pen.begin("essence_loss", when);
    pen.add("target = \"{}\"", essence);
    pen.end_after(length_ms * 1ms);
  };
  if (pen.dice.chance(0.5)) {
    const int from = pen.roll(0, 2500);
    lose(at_ms(from), pen.roll(20, 2000));
    pen.begin("salvo", at_ms(from + pen.roll(0, 60)));
    pen.add(
        R"(id = "s{}", routes = [{{ destination = "mon1", source = "{}" }}, {{ destination = "mon2", source = "cam2" }}])",
        ++pen.salvos, essence.substr(0, 4));
    pen.end();
    if (pen.dice.chance(0.5))
      post(pen, at_ms(from + pen.roll(500, 2500)), "acknowledge", R"(id = "seen", destinations = ["mon1"])");
    return;
  }
  const int period = pen.roll(100, 900);
  for (int at = 0; at < 6000; at += period) lose(at_ms(at), pen.roll(20, period / 3));
  pen.longest = std::max<Nanos>(pen.longest, 4s);
}

void write_lossy_plane(Pen& pen) {
  pen.begin("link_impair", at_ms(pen.roll(0, 1500)));
  pen.add("{}", pen.one_of({R"(target = "red1", peer = "red2")", R"(target = "blue1", peer = "blue2")",
                            R"(target = "in1", peer = "red1")", R"(target = "blue2", peer = "out1")"}));
  if (pen.dice.chance(0.5)) pen.add("one_way = true");
  pen.add("loss = {}", pen.roll(5, 70) / 100.0);
  pen.end_after(pen.roll(3500, 6000) * 1ms);
}

// One plane is later than planned, by up to more than the link offset. Then the other loses a router or link.
void write_late_plane(Pen& pen) {
  const bool red = pen.dice.chance(0.5);
  const auto part = [&](std::string_view plane) {
    const auto link = pen.one_of({R"(target = "{0}1", peer = "{0}2")", R"(target = "in2", peer = "{0}1")",
                                  R"(target = "{0}2", peer = "out1")"});
    return fmt::format(fmt::runtime(link), plane);
  };
  pen.begin("link_impair", at_ms(0));
  pen.add("{}, delay_us = {}", part(red ? "red" : "blue"), pen.roll(1000, 90'000));
  pen.end_after(4400ms);
  const bool cuts = pen.dice.chance(0.5);
  pen.begin(cuts ? "link_cut" : "kill", at_ms(pen.roll(2600, 3300)));
  pen.add("{}", cuts ? part(red ? "blue" : "red")
                     : fmt::format("target = \"{}{}\"", red ? "blue" : "red", pen.roll(1, 2)));
  pen.end_after(1100ms);
}

// The registry comes back without takes that the nodes have played. It must acknowledge none that they
// ignore.
void write_old_disks(Pen& pen) {
  const auto add_takes = [&](int from, int until) {
    for (int count = pen.roll(1, 4); count > 0; --count) {
      pen.begin("salvo", at_ms(pen.roll(from, until)));
      pen.add("id = \"s{}\", {}", ++pen.salvos, pen.routes());
      pen.end();
    }
  };
  add_takes(0, 1000);
  pen.begin("save_disk", at_ms(pen.roll(0, 1000)));
  pen.aim_at({"role:registry"});
  pen.end();
  add_takes(1000, 1500);
  pen.keep_clear(1900ms, 2s);
  pen.begin("kill", at_ms(2000));
  pen.add(R"(target = "role:registry", disk = "old")");
  pen.end_after(pen.roll(1, 1000) * 1ms, 2s);
  add_takes(3000, 5000);
  add_takes(3000, 5000);
}

std::string hostile_route(Pen& pen) {
  const int monitor = pen.roll(1, 4);
  const auto rest =
      pen.one_of({R"(source = "cam9")", R"(audio7 = "cam1")", R"(video = "cam1:audio")", R"(source = "")",
                  R"(audio = "cam2:")", R"(source = "cam2")", R"(data = "cam3")", R"(source = 7)"});
  if (pen.dice.chance(0.1)) return fmt::format(R"({{ destination = "mon{}" }})", monitor);
  if (pen.dice.chance(0.8)) return fmt::format(R"({{ destination = "mon{}", {} }})", monitor, rest);
  return fmt::format(R"({{ destination = "\u009b{}", {} }})", std::string(pen.roll(0, 3000), 'x'), rest);
}

// Requests that no operator means: each must be refused for its real cause, and harm nothing.
void write_hostile(Pen& pen) {
  for (int count = pen.roll(2, 6); count > 0; --count) {
    const std::string when = pen.when();
    const std::string id =
        pen.dice.chance(0.1) ? std::string(pen.roll(120, 140), 'a' + count) : fmt::format("h{}", count);
    const auto extra = pen.one_of({"", "", "", R"(require = "all", )", "frame = 1, ", "frame = -1, ",
                                   "frame = 9223372036854775807, ", "frame = 130000000000, ", "force = 1, "});
    std::vector<std::string> routes(pen.roll(1, 4));
    for (std::string& route : routes) route = hostile_route(pen);
    // Refusals are longer than the routes that they refuse, so this many make an entry too large to log.
    if (pen.dice.chance(0.03))
      routes.resize(pen.roll(20'000, 60'000), R"({ destination = "mon1", source = "cam2" })");
    post(pen, when, "salvos",
         fmt::format(R"(id = "{}", {}routes = [{}])", id, extra, fmt::join(routes, ", ")));
  }
  post(pen, pen.when(), "undo", R"(id = "undo", salvo = "nobody's")");
  add_lock(pen, pen.when(), "lock", 9);
}

// The tiny plant takes about a quarter of a CPU, and each of its processes a fiftieth.
void write_weather(Pen& pen) {
  for (int count = pen.roll(1, 2); count > 0; --count) {
    const bool all = pen.dice.chance(0.4);
    const bool stalls = pen.dice.chance(0.6);
    pen.begin(stalls ? "stall" : "squeeze", at_ms(pen.roll(0, 1500)));
    if (!all) pen.aim_at({"out1", "in1", "red1", "blue2", "role:router", "role:registry", "registry:leader"});
    if (stalls) {
      pen.add("share = {}", pen.roll(2, all ? 15 : 40) / 100.0);
      pen.add("longest_ms = {}", pen.roll(5, 50));
      if (pen.dice.chance(0.3)) pen.add("together = true");
    } else {
      pen.add("cpus = {}", pen.roll(15, 40) / (all ? 100.0 : 400.0));
    }
    pen.end_after(pen.roll(200, stalls ? 3000 : 1200) * 1ms, 4s);
  }
}

void write_nothing(Pen& /*pen*/) {}

constexpr Theme kRegions{.name = "regions", .author = make_region_scenario};

constexpr Theme kThemes[] = {
    {"plain"},
    {"locks", write_locks},
    {"undo", write_undos},
    {"cut-off", write_cut_off},
    {"all-or-nothing", write_all_or_nothing},
    {"crowd", write_crowd},
    {"dead-node", write_dead_node},
    {"absences", write_absences},
    {"lossy-plane", write_lossy_plane},
    {.name = "old-disks", .write = write_old_disks, .alone = true, .heals = false},
    {"hostile", write_hostile},
    {"weather", write_weather},
    {"far-venue", write_nothing, 100},
    {"long-link", write_nothing, 300},
    {.name = "running-order", .write = write_running_order, .crowded = true, .half_rate = true},
    {"saved", write_saved},
    {"readings", write_readings},
    {.name = "late-plane", .write = write_late_plane, .alone = true},
    {"slow-commit", write_slow_commit},
    {.name = "lagging", .write = write_lagging, .alone = true},
    {.name = "full-links",
     .write = write_full_links,
     .alone = true,
     .capacity = "2.4Mbit/s",
     .has_room = false},
    {.name = "missed-apply", .write = write_missed_apply, .alone = true},
    {.name = "recovery", .write = write_recovery, .alone = true},
    {.name = "absent-and-lossy", .author = make_repair_scenario, .heals = false},
    {.name = "kept-editions", .write = write_kept_editions, .alone = true, .keeps_editions = true},
    {"rolling-restart", write_rolling_restart},
    {.name = "full-disks", .write = write_full_disks, .alone = true, .bears_takes = false},
    {.name = "removal", .write = write_removal, .alone = true},
    {"bad-disks", write_bad_disks},
    {"power-cuts", write_power_cuts},
    {.name = "full-restore",
     .write = write_full_restore,
     .alone = true,
     .capacity = "2.4Mbit/s",
     .has_room = false,
     .bears_takes = false},
    {.name = "long-history", .write = write_long_history, .alone = true},
    {"host-stalls", write_host_stalls},
    {"burst-loss", write_burst_loss},
    {.name = "narrow-link", .write = write_narrow_link, .has_room = false},
    {.name = "offset-changes", .write = write_offset_changes, .alone = true, .keeps_editions = true},
    {.name = "passing-router", .author = make_spare_scenario},
    {.name = "locked-recovery", .write = write_locked_recovery, .alone = true},
    {.name = "clocks", .author = make_clock_scenario},
};

}  // namespace

std::span<const Theme> themes() { return kThemes; }

const Theme& theme_of(std::uint64_t seed) {
  if (seed >= kFirstRegionSeed && seed < kEndOfRegionSeeds) return kRegions;
  if (is_clock_seed(seed)) return themes().back();
  // The journal cites lower seeds, so those keep the themes that they had.
  const std::size_t choices = seed < 500'000'000        ? 13
                              : seed < 1'000'000'000    ? 20
                              : seed < 2'000'000'000    ? 23
                              : seed < 100'000'000'000  ? 24
                              : seed < kFirstHealedSeed ? 27
                              : seed < kFirstMappedSeed ? 31
                                                        : std::size(kThemes) - 2;
  Dice dice(seed, 4);
  return kThemes[dice.chance(seed < kFirstMappedSeed ? 0.5 : 0.25) ? 0 : 1 + dice.below(choices)];
}

}  // namespace fabric::lab
