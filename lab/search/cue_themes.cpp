#include "lab/search/cue_themes.h"

#include "lab/search/phrases.h"

namespace fabric::lab {
namespace {

constexpr int kHour = 3'600'000;

std::string route_to(int monitor, std::string_view level, int camera) {
  return fmt::format(R"({{ destination = "mon{}", {} = "cam{}" }})", monitor, level, camera);
}

// Times are in milliseconds from the start. Leaves the line open.
void begin_cue(Pen& pen, int sent, int due, const std::string& routes) {
  pen.begin("salvo", at_ms(sent));
  pen.add(R"(id = "s{}", routes = [{}])", ++pen.salvos, routes);
  if (due > sent) pen.add("scheduled_in_ms = {}", due - sent);
}

void add_cue(Pen& pen, int sent, int due, const std::string& routes) {
  begin_cue(pen, sent, due, routes);
  pen.end();
}

void lose(Pen& pen, int from, int camera) {
  pen.begin("essence_loss", at_ms(from));
  pen.add("target = \"cam{}\"", camera);
  pen.end_after(pen.roll(200, 1800) * 1ms, 2s);
}

// The latest salvo's, at each replica in turn.
void read_history(Pen& pen, int from, int until) {
  for (int at = from, turn = 0; at < until; at += pen.roll(20, 200)) {
    pen.begin("request", at_ms(at));
    pen.add(R"(path = "/api/v1/history/s{}", via = "reg{}")", pen.salvos, turn++ % 3 + 1);
    pen.end();
  }
}

// The lock's node goes silent, or the registry loses its quorum, from about `from` until about the salvo's
// frame.
void cut_control(Pen& pen, int monitor, int from, int due) {
  const int start = from + pen.roll(-60, 200);
  const Nanos length = std::max(due - start + pen.roll(-300, 1500), 100) * 1ms;
  const bool silent = pen.dice.chance(0.6);
  if (silent) {
    pen.begin("partition", at_ms(start));
    pen.add(R"(target = "{}", peer = "role:registry", control_only = true)", node_of(monitor));
    if (pen.dice.chance(0.5)) pen.add("one_way = true");
    pen.end_after(length, 2s);
  }
  if (silent && pen.dice.chance(0.5)) return;
  pen.begin("kill", at_ms(start + pen.roll(0, 300)));
  pen.add(R"(target = "{}")", silent ? "registry:follower" : "role:registry");
  pen.end_after(length, 2s);
}

// A saved salvo waits while its destination is switched and locked, overridden, and perhaps unlocked.
void write_long_wait(Pen& pen, int monitor, int playing) {
  const int locked = pen.roll(2700, 3000);
  const int due = locked + pen.roll(300, 2500);
  const auto camera = [&] { return pen.dice.chance(0.6) ? playing : pen.roll(1, 4); };
  const int named = camera();
  add_cue(pen, 2000, 0, route_to(monitor, "source", playing));
  begin_cue(
      pen, locked + (pen.dice.chance(0.7) ? -400 : pen.roll(0, 100)), due,
      route_to(monitor, "source", named) + ", " + route_to((monitor + 1) % 4 + 1, "source", pen.roll(1, 4)));
  pen.add(R"(saved = true, require = "all")");
  pen.end();
  if (pen.dice.chance(0.5))
    add_cue(pen, locked - pen.roll(0, 60), 0,
            route_to(monitor, "source", pen.dice.chance(0.5) ? named : camera()));
  add_lock(pen, at_ms(locked), "lock", monitor);
  for (int count = pen.roll(0, 2); count > 0; --count) {
    const int sent = pen.roll(locked + 20, due);
    const int source = pen.roll(1, 4);
    const int own = pen.dice.chance(0.5) ? sent : pen.roll(sent + 100, due + 200);
    begin_cue(pen, sent, own, route_to(monitor, pen.one_of({"source", "source", "video"}), source));
    pen.add("override = true");
    pen.end();
    if (pen.dice.chance(0.2)) add_cancel(pen, pen.during(pen.salvos, 600'000), pen.salvos);
    if (pen.dice.chance(0.3)) lose(pen, own - pen.roll(60, 120), source);
  }
  if (pen.dice.chance(0.3))
    post(pen, at_ms(due + pen.roll(-200, 200)), "unlock",
         fmt::format(R"(id = "unlock", destinations = ["mon{}"])", monitor));
  if (pen.dice.chance(0.7))
    cut_control(pen, monitor, pen.dice.chance(0.6) ? locked : pen.roll(locked, due), due);
}

}  // namespace

// Cues for an hour ahead, and a few that fall due a house frame or so apart, which are sent in any order.
void write_running_order(Pen& pen) {
  const int monitor = pen.roll(1, 4);
  const int first = pen.salvos + 1;
  for (int count = pen.roll(10, 100); count > 0; --count) {
    const int due = kHour + 1000 * pen.roll(0, 3000);
    const std::string own = route_to(monitor, "source", pen.roll(1, 4));
    begin_cue(pen, 25 * count, due, own + ", " + route_to(monitor % 4 + 1, "source", pen.roll(1, 4)));
    if (pen.dice.chance(0.5)) pen.add("require = \"all\"");
    pen.end();
  }
  const int due = pen.roll(1500, 2800);
  for (int count = pen.roll(2, 5); count > 0; --count) {
    const int sent = pen.roll(0, 1200);
    const int own = due + pen.roll(0, 40);
    add_cue(pen, sent, own, route_to(monitor, "source", pen.roll(1, 4)));
  }
  for (int count = pen.roll(0, 3); count > 0; --count) {
    const int salvo = pen.roll(first, pen.salvos);
    add_cancel(pen, pen.during(salvo, 1'000'000), salvo);
  }
  if (pen.dice.chance(0.5)) add_lock(pen, at_ms(pen.roll(1000, 4000)), "lock", monitor);
  if (pen.dice.chance(0.5)) post(pen, at_ms(pen.roll(2600, 4400)), "undo", R"(id = "undo")");
  if (!pen.dice.chance(0.25)) return;
  pen.begin("partition", at_ms(due - pen.roll(0, 400)));
  pen.add("target = \"{}\"", node_of(monitor));
  pen.end_after(pen.roll(500, 3000) * 1ms, 2s);
}

// A saved salvo, which may restate what a destination plays, meets a lock of that destination.
void write_saved(Pen& pen) {
  const int monitor = pen.roll(1, 4);
  const int playing = pen.roll(1, 4);
  if (pen.dice.chance(0.5)) return write_long_wait(pen, monitor, playing);
  const int camera = pen.dice.chance(0.5) ? playing : pen.roll(1, 4);
  const int sent = pen.roll(2600, 3000);
  const int due = pen.dice.chance(0.6) ? sent + pen.roll(300, 1200) : sent;
  add_cue(pen, sent - 600, 0, route_to(monitor, "source", playing));
  begin_cue(pen, sent, due,
            route_to(monitor, "source", camera) + ", " + route_to(monitor % 4 + 1, "source", pen.roll(1, 4)));
  pen.add("saved = true, require = \"{}\"", pen.one_of({"all", "all", "all", "any"}));
  pen.end();
  const int fired = pen.salvos;
  const bool locked_first = pen.dice.chance(0.4);
  const std::string near = due > sent ? at_ms(due - pen.roll(0, 250)) : pen.during(fired, 20'000);
  add_lock(pen, locked_first ? at_ms(sent - 300) : near, "lock", monitor);
  if (locked_first) {
    const bool overrides = pen.dice.chance(0.4);
    if (!overrides)
      post(pen, at_ms(sent + 100), "unlock",
           fmt::format(R"(id = "unlock", destinations = ["mon{}"])", monitor));
    begin_take(pen, at_ms(sent + pen.roll(120, 600)), monitor);
    if (overrides) pen.add("override = true");
    pen.end();
  } else if (pen.dice.chance(0.6)) {
    lose(pen, due - pen.roll(60, 120), camera);
  }
  if (pen.dice.chance(0.2)) add_cancel(pen, pen.during(fired, 900'000), fired);
  if (pen.dice.chance(0.3))
    post(pen, at_ms(due + pen.roll(0, 300)), "undo", fmt::format(R"(id = "undo", salvo = "s{}")", fired));
}

// The history is read while a take cuts behind one that keeps missing, or at a node that the leader cannot
// hear.
void write_readings(Pen& pen) {
  const int monitor = pen.roll(1, 4);
  const int camera = pen.roll(1, 4);
  const int due = pen.roll(1000, 2500);
  add_cue(pen, due - 600, due, route_to(monitor, "source", camera));
  if (pen.dice.chance(0.5)) {
    lose(pen, due - pen.roll(100, 300), camera);
    const int next = due + pen.roll(40, 300);
    add_cue(pen, due - 500, next, route_to(monitor, pen.one_of({"video", "audio"}), camera % 4 + 1));
    return read_history(pen, next, next + 1200);
  }
  pen.begin("partition", at_ms(due - pen.roll(0, 400)));
  pen.add(R"(target = "{}", peer = "registry:leader", control_only = true)", node_of(monitor));
  pen.end_after(pen.roll(1500, 3500) * 1ms, 2s);
  const int stopped = due + pen.roll(100, 1500);
  read_history(pen, due, stopped);
  pen.dice.chance(0.5) ? add_lock(pen, at_ms(stopped), "lock", monitor)
                       : add_cancel(pen, at_ms(stopped), pen.salvos);
}

}  // namespace fabric::lab
