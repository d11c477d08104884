#include "lab/search/features.h"

#include "lab/search/offset_themes.h"
#include "lab/search/phrases.h"
#include "lab/search/themes.h"

namespace fabric::lab {
namespace {

// These have twins, and no others, so that earlier seeds keep their stories.
constexpr std::uint64_t kFirstTwinsSeed = 2'480'000'000'000;
constexpr std::uint64_t kTwinsSeeds = 10'000'000'000;

// Up to `lead` before one of the first `story` turning points.
std::string just_before(Pen& pen, std::size_t story, Nanos lead) {
  if (story == 0) return pen.any_time();
  const std::string point = pen.turning_points[pen.dice.below(story)];
  return moved(point, -pen.dice.between(0ns, lead));
}

// It requires all of several routes, so it is armed.
void add_whole_salvo(Pen& pen, const std::string& when) {
  pen.begin("salvo", when);
  const std::string routes = pen.routes(2);
  pen.add(R"(id = "s{}", require = "all", {})", ++pen.salvos, routes);
  pen.end();
}

// The salvo stays armed for as long as one of its nodes is slow to answer. Returns about how long that is.
Nanos slow_a_node(Pen& pen, const std::string& when) {
  const Nanos wait = pen.roll(20, 400) * 1ms;
  const bool pauses = pen.dice.chance(0.5);
  pen.begin(pauses ? "pause" : "control_delay", moved(when, -5ms));
  pen.aim_at({"out1", "out2"});
  if (!pauses) pen.add("amount_ms = {}", wait / 2ms);
  pen.end_after(wait);
  return wait;
}

void interrupt(Pen& pen, Nanos within) {
  const std::string when = pen.during(pen.salvos, static_cast<int>(within / 1us));
  if (const int choice = pen.roll(1, 4); choice == 1) {
    add_cancel(pen, when, pen.salvos);
  } else if (choice == 2) {
    add_lock(pen, when, fmt::format("lock-s{}", pen.salvos), pen.roll(1, 4));
  } else {
    pen.begin(pen.one_of({"kill", "power_loss", "pause", "partition"}), when);
    pen.aim_at({"registry:leader"});
    pen.end_after(pen.roll(1, 1500) * 1ms);
  }
}

}  // namespace

Features features_of(std::uint64_t seed) {
  const Theme& theme = theme_of(seed);
  if (seed < kFirstMappedSeed || theme.author != nullptr) return {};
  const bool has_twins =
      seed / kTwinsSeeds == kFirstTwinsSeed / kTwinsSeeds && !theme.alone && theme.has_room;
  Dice dice(seed, 10);
  return {.maps_sound = dice.chance(0.5),
          .compresses = dice.chance(0.5) && theme.has_room,
          .arms = dice.chance(0.5) && theme.bears_takes,
          .moves_offsets = dice.chance(0.5) && theme.write != write_offset_changes,
          .falls_back = seed >= kFirstFallbackSeed && Dice(seed, 31).chance(0.5) && theme.has_room &&
                        theme.bears_takes && !theme.alone && !has_twins,
          .picks = dice.chance(0.6) && seed >= kFirstPickedSeed,
          .has_twins = has_twins};
}

std::string draw_compressed_format(std::uint64_t seed) {
  Dice dice(seed, 11);
  const auto codec =
      dice.pick(Words{R"("h264")", R"("h264")", R"("jpeg-xs")", R"("jpeg-xs", interlaced = true)"});
  return fmt::format(R"(width = 32, height = 16, codec = {}, max_bit_rate = "{}kbit/s")", codec,
                     400 + dice.below(1200));
}

void add_armed_salvos(Pen& pen, const Theme& theme) {
  const std::size_t story = pen.turning_points.size();
  bool may_interrupt = !theme.alone;  // such a story says how it must end
  for (int count = pen.roll(1, 3); count > 0; --count) {
    const bool is_slow = !theme.alone && pen.dice.chance(0.5);
    const std::string when = just_before(pen, story, is_slow ? 100ms : 15ms);
    if (pen.is_kept_clear(when)) continue;
    const Nanos wait = is_slow ? slow_a_node(pen, when) : 15ms;
    add_whole_salvo(pen, when);
    if (pen.dice.chance(0.5) && std::exchange(may_interrupt, false)) interrupt(pen, wait);
  }
}

// Each waits for a slow node, while later takes and cues come for the same destinations.
void add_open_salvos(Pen& pen, const Theme& theme) {
  if (theme.alone || !theme.bears_takes) return;
  const std::string when = just_before(pen, pen.turning_points.size(), 100ms);
  if (pen.is_kept_clear(when)) return;
  const Nanos wait = slow_a_node(pen, when);
  const int first = pen.salvos + 1;
  for (int count = pen.roll(2, 4); count > 0; --count) {
    const bool is_first = pen.salvos < first;
    pen.begin("salvo", is_first ? when : pen.during(first, static_cast<int>(wait / 1us)));
    const std::string routes = pen.routes(1);
    pen.add(R"(id = "s{}", {})", ++pen.salvos, routes);
    if (pen.dice.chance(0.2))
      is_first ? pen.add(R"(require = "all")") : pen.add("scheduled_in_ms = {}", pen.roll(60, 400));
    pen.end();
  }
  if (pen.dice.chance(0.5)) interrupt(pen, wait);
}

// The first moves as the story begins. Others are asked for, or move, at its turning points.
void add_offset_changes(Pen& pen, int least_ms) {
  const std::size_t story = pen.turning_points.size();
  std::string when = moved(at_ms(pen.roll(0, 1500)), -kSlewNotice);
  for (int count = pen.roll(1, 3); count > 0; --count) {
    // Of two changes at one moment, one is refused, and the drill could not tell which plant runs.
    if (!pen.is_kept_clear(when) && !pen.is_near_an_apply(when))
      add_offset_change(pen, when, count, least_ms);
    when = just_before(pen, story, pen.dice.chance(0.5) ? 50ms : 2 * kSlewNotice);
  }
}

}  // namespace fabric::lab
