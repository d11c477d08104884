#include "lab/search/disk_themes.h"

#include "lab/search/phrases.h"

namespace fabric::lab {
namespace {

// Takes and outages, for the as-run log to have.
void add_programme(Pen& pen, int from, int until) {
  for (int count = pen.roll(3, 8); count > 0; --count) {
    const std::string when = at_ms(pen.roll(from, until));
    if (pen.dice.chance(0.6)) {
      begin_take(pen, when, pen.roll(1, 4));
      pen.end();
    } else {
      pen.begin("essence_loss", when);
      pen.aim_at({"cam1", "cam2/video", "cam3", "cam4/audio"});
      pen.end_after(pen.roll(20, 1500) * 1ms);
    }
  }
  pen.longest = std::max<Nanos>(pen.longest, until * 1ms + 2s);
}

}  // namespace

// One after another, disks hang, fill or come back damaged. A replica may die with its writes still waiting.
void write_bad_disks(Pen& pen) {
  int at = pen.roll(500, 3000);
  for (int count = pen.roll(1, 3); count > 0; --count) {
    const int replica = pen.roll(1, 3);
    const int length = pen.roll(5000, 9000);
    const auto kind = pen.one_of({"disk_slow", "disk_full", "kill"});
    pen.begin(kind, at_ms(at));
    if (kind == "kill") {
      pen.add(R"(target = "reg{}", disk = "{}")", replica, pen.one_of({"worn", "worn", "corrupt", "empty"}));
      pen.end_after(pen.roll(1, 2500) * 1ms);
    } else {
      const std::string target = pen.dice.chance(0.2) ? "role:registry" : fmt::format("reg{}", replica);
      pen.add("target = \"{}\"", target);
      if (kind == "disk_slow") {
        pen.add("amount_ms = {}", length);
        pen.end_after(1s);
        pen.begin(kind, at_ms(at + 1000));  // which tells the judge how long the last of those writes hangs
        pen.add(R"(target = "{}", amount_us = 1)", target);
      }
      pen.end_after(length * 1ms);
    }
    if (kind != "kill" && pen.dice.chance(0.5)) {
      pen.begin("power_loss", at_ms(at + pen.roll(1000, length)));
      pen.add("target = \"reg{}\"", replica);
      pen.end_after(pen.roll(1, 2000) * 1ms);
    }
    at += length + pen.roll(1000, 3000);
  }
  add_programme(pen, 0, at);
}

// They last about as long as a replica can be away and miss nothing.
void write_power_cuts(Pen& pen) {
  int at = pen.roll(500, 2500);
  for (int count = pen.roll(1, 3); count > 0; --count) {
    const int length = pen.roll(1, 4500);
    pen.begin("power_loss", at_ms(at));
    pen.add("target = [{}]", pen.one_of({R"("role:registry")", R"("site:room")", R"("site:venue")",
                                         R"("site:room", "site:venue")", R"("reg1", "reg2", "out1")",
                                         R"("role:registry", "out2")", R"("reg3", "out2")"}));
    pen.end_after(length * 1ms);
    at += length + pen.roll(100, 6000);
  }
  add_programme(pen, 0, at + 2000);
}

// A replica returns to a snapshot that has dropped what it missed. Rejected routes are the quickest to get
// there.
void write_long_history(Pen& pen) {
  constexpr int kFlood = 6000;
  const int gone = pen.roll(200, 3000);
  add_programme(pen, 0, 3000);
  begin_take(pen, at_ms(100), pen.roll(1, 4));
  pen.add("scheduled_in_ms = {}", pen.roll(3000, 16'000));
  pen.end();
  if (pen.dice.chance(0.7)) add_cancel(pen, at_ms(pen.roll(500, 2900)), pen.salvos);
  const int replica = pen.roll(1, 3);
  const std::vector<std::string_view> routes(10'000, R"({destination="nowhere at all",source="cam1"})");
  int at = kFlood;
  for (int count = pen.roll(26, 32); count > 0; --count, at += 100) {
    pen.begin("request", at_ms(at));
    pen.add(
        R"(via = "reg{}", method = "POST", path = "/api/v1/salvos", body = {{ id = "f{}", routes = [{}] }})",
        replica % 3 + 1, count, fmt::join(routes, ","));
    pen.end();
  }
  pen.begin(pen.one_of({"kill", "power_loss", "pause", "partition"}), at_ms(gone));
  pen.add("target = \"reg{}\"", replica);
  pen.end_after((at + pen.roll(0, 1000) - gone) * 1ms);
  add_programme(pen, at, 14'000);
}

// The links have room for two cameras. A restore would need a third until its cut.
void write_full_restore(Pen& pen) {
  const auto take_all = [&](int at, int left, int right) {
    pen.begin("salvo", at_ms(at + pen.roll(0, 200)));
    pen.add(
        R"(id = "s{0}", require = "all", expect = "accepted", routes = [{{ destination = "mon1", source = "cam{1}" }}, {{ destination = "mon2", source = "cam{1}" }}, {{ destination = "mon3", source = "cam{2}" }}, {{ destination = "mon4", source = "cam{2}" }}])",
        ++pen.salvos, left, right);
    pen.end();
  };
  pen.begin("request", at_ms(100));
  pen.add(R"(id = "backup", path = "/api/v1/admin/backup", expect = "200")");
  pen.end();
  const int camera = pen.roll(2, 3);
  take_all(400, 1, 1);
  take_all(2400, 1, camera);
  const int restored = pen.roll(2800, 5000);
  pen.keep_clear((restored - 300) * 1ms, restored * 1ms);
  if (pen.dice.chance(0.5)) {
    pen.begin(pen.one_of({"kill", "pause"}), at_ms(restored - pen.roll(0, 100)));
    pen.aim_at({"out1", "out2"});
    pen.end_after(pen.roll(100, 2000) * 1ms);
  }
  pen.begin("request", at_ms(restored));
  pen.add(
      R"(method = "POST", path = "/api/v1/admin/restore?confirm=0", body_from = "backup", expect = "409")");
  pen.end();
  pen.longest = 8s;
}

}  // namespace fabric::lab
