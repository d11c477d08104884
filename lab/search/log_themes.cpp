#include "lab/search/log_themes.h"

#include "lab/search/phrases.h"

namespace fabric::lab {

// Both followers' disks stall over a lock's entry, and takes to its destination keep coming.
void write_slow_commit(Pen& pen) {
  const int from = pen.roll(300, 1500);
  const int stall = pen.roll(2100, 4500);
  for (const char* follower : {"registry:follower", "registry:follower2"}) {
    pen.begin("disk_slow", at_ms(from));
    pen.add(R"(target = "{}", amount_ms = {})", follower, stall);
    pen.end_after(stall * 1ms);
  }
  const int monitor = pen.roll(1, 4);
  add_lock(pen, at_ms(from + 20), "lock", monitor);
  for (int count = pen.roll(2, 5); count > 0; --count) {
    begin_take(pen, at_ms(from + pen.roll(100, stall)), monitor);
    if (pen.dice.chance(0.8)) pen.add("scheduled_in_ms = {}", stall + 1000);
    pen.end();
  }
  pen.longest = std::max<Nanos>(pen.longest, 2 * stall * 1ms + 2s);
}

// A replica is asked to fire what it has yet to learn was saved.
void write_lagging(Pen& pen) {
  pen.begin("control_delay", at_ms(0));
  pen.add(R"(target = "registry:follower", amount_ms = {})", pen.roll(60, 200));
  pen.end_after(3s);
  for (int round = 0; round < 3; ++round) {
    const int saved = 200 + 900 * round + pen.roll(0, 100);
    pen.begin("request", at_ms(saved));
    pen.add(
        R"(via = "registry:leader", method = "PUT", path = "/api/v1/saved/wall", expect = "accepted", body = {{ id = "save{0}", routes = [{{ destination = "mon1", source = "cam{1}" }}] }})",
        round, pen.roll(1, 4));
    pen.end();
    pen.begin("request", at_ms(saved + pen.roll(40, 100)));
    pen.add(
        R"(via = "registry:follower", method = "POST", path = "/api/v1/saved/wall/fire", expect = "accepted", body = {{ id = "fire{}", dry_run = true }})",
        round);
    pen.end();
  }
}

// The links between the sites have room for two of the four cameras, and carry no more. Every camera is asked
// for, now and then while a node is down.
void write_full_links(Pen& pen) {
  for (const char* plane : {"red", "blue"}) {
    pen.begin("link_impair", at_ms(0));
    pen.add(R"(target = "{0}1", peer = "{0}2", queue = true)", plane);
    pen.end();
  }
  const int from = pen.roll(200, 800);
  if (pen.dice.chance(0.7)) {
    pen.begin("kill", at_ms(from));
    pen.aim_at({"in1", "in2", "out1", "out2"});
    pen.end_after(pen.roll(1200, 2000) * 1ms, 6s);
  }
  for (int count = pen.roll(4, 8); count > 0; --count) {
    const std::string when = at_ms(from + pen.roll(300, 1200));
    begin_take(pen, when, pen.roll(1, 4));
    pen.end();
  }
}

// What a full disk refused must change nothing when space is freed.
void write_full_disks(Pen& pen) {
  const bool restores = pen.dice.chance(0.5);
  const int replica = pen.roll(1, 3);
  const int monitor = pen.roll(1, 4);
  const int freed = pen.roll(8000, 10'000);
  const auto take = [&](int at, int camera, int via) {
    pen.begin("salvo", at_ms(at));
    pen.add(R"(id = "s{}", via = "reg{}", routes = [{{ destination = "mon{}", source = "cam{}" }}])",
            ++pen.salvos, via, monitor, camera);
    pen.end();
  };
  const auto ask = [&](int at, std::string_view rest) {
    pen.begin("request", at_ms(at));
    pen.add(R"({}, via = "reg{}")", rest, replica);
    pen.end();
  };
  ask(100, R"(id = "backup", path = "/api/v1/admin/backup", expect = "200")");
  take(400, 2, replica);
  pen.begin("disk_full", at_ms(1500));
  pen.add("target = \"{}\"", restores ? fmt::format("reg{}", replica) : "role:registry");
  pen.end_after((freed - 1500) * 1ms, 3s);
  if (restores)
    ask(pen.roll(1600, 2000),
        R"(method = "POST", path = "/api/v1/admin/restore?confirm=0", body_from = "backup")");
  take(restores ? freed - 1000 : pen.roll(1510, 3000), 3, replica % 3 + 1);
  pen.begin("expect", at_ms(freed + 4000));
  pen.add(R"(target = "mon{}", active = "cam{}")", monitor, restores ? 3 : 2);
  pen.end();
}

}  // namespace fabric::lab
