#include "lab/search/edition_themes.h"

#include <array>

#include "lab/search/phrases.h"

namespace fabric::lab {
namespace {

// It comes first in the file, so that the file alone would number every source differently.
void add_guest(Pen& pen, int at, std::string_view name = "guest") {
  pen.begin("apply", at_ms(at));
  pen.add(R"(id = "{0}", after = "source = [", insert = "{{ name = '{0}', node = 'in{1}' }}, ")", name,
          pen.roll(1, 2));
  pen.end();
}

void add_takes(Pen& pen, int from, int until, std::string_view more = "") {
  for (int count = pen.roll(1, 3); count > 0; --count) {
    pen.begin("salvo", at_ms(pen.roll(from, until)));
    pen.add("id = \"s{}\", {}{}", ++pen.salvos, pen.routes(), more);
    pen.end();
  }
}

void take_guest(Pen& pen, int at, std::string_view more = "") {
  pen.begin("salvo", at_ms(at));
  pen.add(R"(id = "s{}", routes = [{{ destination = "mon{}", source = "guest" }}]{})", ++pen.salvos,
          pen.roll(1, 4), more);
  pen.end();
}

constexpr std::string_view kMustPass = R"(, require = "all", expect = "accepted")";

constexpr int kDisksLost = 2900;

// Cues, of one level or all, that fall due before the registry is lost, while it has no quorum, or after its
// recovery. Some miss their frames, and some are cancelled before or after.
void add_cues(Pen& pen, int recovered, int doomed) {
  std::array<bool, 4> has_whole{};  // by monitor
  for (int count = pen.roll(0, 4); count > 0; --count) {
    const int sent = pen.roll(100, 2200);
    const int due = pen.roll(sent + 300, recovered + 3000);
    const int monitor = pen.roll(1, 4);
    // A miss waits for the recovery, and the judge allows no wait so long for one that is then replaced
    // whole.
    const bool is_whole = !std::exchange(has_whole.at(monitor - 1), true);
    const auto level = is_whole ? "source" : pen.one_of({"video", "audio"});
    const int camera = pen.roll(1, 4);
    pen.begin("salvo", at_ms(sent));
    pen.add(R"(id = "s{}", routes = [{{ destination = "mon{}", {} = "cam{}" }}], scheduled_in_ms = {})",
            ++pen.salvos, monitor, level, camera, due - sent);
    pen.end();
    if (is_whole && pen.dice.chance(0.5)) {
      pen.begin("essence_loss", at_ms(due - 100));
      pen.add("target = \"cam{}\"", camera);
      pen.end_after(pen.roll(200, 700) * 1ms);
      // The record of its new frames may go with the disks, so the judge must have seen it by then.
      if (due < kDisksLost) {
        pen.begin("request", at_ms(kDisksLost - 30));
        pen.add(R"(via = "reg{}", path = "/api/v1/salvos/s{}")", doomed, pen.salvos);
        pen.end();
      }
    }
    if (pen.dice.chance(0.15)) add_cancel(pen, at_ms(pen.roll(sent + 100, 2400)), pen.salvos);
    if (pen.dice.chance(0.15)) add_cancel(pen, at_ms(recovered + pen.roll(500, 2500)), pen.salvos);
  }
}

// It requires a route at each node.
void add_whole_cue(Pen& pen, int recovered) {
  const int sent = pen.roll(100, 2200);
  const int first = pen.roll(1, 2);
  const int second = pen.roll(3, 4);
  pen.begin("salvo", at_ms(sent));
  pen.add(R"(id = "s{}", require = "all", scheduled_in_ms = {})", ++pen.salvos,
          pen.roll(300, recovered + 3000 - sent));
  pen.add(R"(routes = [{{ destination = "mon{0}", source = "cam{2}" }}, )"
          R"({{ destination = "mon{1}", source = "cam{2}" }}])",
          first, second, pen.roll(1, 4));
  pen.end();
}

// It spans two nodes, and a lock meets it after the recovery. Either node may be away until past its frame.
void add_locked_whole_cue(Pen& pen, int recovered) {
  const int sent = pen.roll(100, 2200);
  const int locked = recovered + pen.roll(1000, 1500);
  const int due = locked + pen.roll(100, 1000);
  const int camera = pen.roll(1, 4);
  pen.begin("salvo", at_ms(sent));
  pen.add(R"(id = "s{0}", require = "all", scheduled_in_ms = {1}, routes = [)"
          R"({{ destination = "mon1", source = "cam{2}" }}, {{ destination = "mon3", source = "cam{2}" }}])",
          ++pen.salvos, due - sent, camera);
  pen.end();
  add_lock(pen, at_ms(locked), "lock-cue", 2 * pen.roll(0, 1) + 1);
}

}  // namespace

// One process is away over the change. Takes go on, of the new source too, and none is refused in the end.
void write_missed_apply(Pen& pen) {
  const int back = pen.roll(900, 3000);
  pen.begin(pen.one_of({"kill", "kill", "power_loss", "pause", "partition"}), at_ms(pen.roll(0, 400)));
  pen.aim_at({"in1", "in2", "out1", "out2", "red1", "blue2", "registry:follower"});
  pen.end_after(back * 1ms, 6s);
  add_guest(pen, pen.roll(500, 800));
  add_takes(pen, 0, back + 1500);
  for (int count = pen.roll(1, 3); count > 0; --count) take_guest(pen, pen.roll(1000, back + 1500));
  take_guest(pen, back + 6000, kMustPass);
}

// The source must stay for as long as the node may be playing it, and can go once that has been put back.
void write_removal(Pen& pen) {
  const int monitor = pen.roll(1, 4);
  const int cut_off = pen.roll(1300, 1600);
  const int back = cut_off + pen.roll(6000, 7000);
  const std::string guest = fmt::format("{{ name = 'guest', node = 'in{}' }}, ", pen.roll(1, 2));
  const auto change = [&](int at, std::string_view how, std::string_view outcome) {
    pen.begin("apply", at_ms(at));
    pen.add(R"(id = "at{}", after = "source = [", {} = "{}", expect = "{}")", at, how, guest, outcome);
    pen.end();
  };
  change(100, "insert", "accepted");
  pen.begin("salvo", at_ms(1100));
  pen.add(R"(id = "s{}", routes = [{{ destination = "mon{}", source = "guest" }}])", ++pen.salvos, monitor);
  pen.add("scheduled_in_ms = {}", pen.roll(1200, 2500));
  pen.end();
  pen.begin("partition", at_ms(cut_off));
  pen.add(R"(target = "{}", peer = "role:registry", control_only = true)", node_of(monitor));
  pen.end_after((back - cut_off) * 1ms, 5s);
  const std::string stopped = at_ms(cut_off + pen.roll(50, 500));
  pen.dice.chance(0.5) ? add_lock(pen, stopped, "lock", monitor) : add_cancel(pen, stopped, pen.salvos);
  change(pen.roll(3800, 4500), "erase", "rejected");
  change(back + 3000, "erase", "accepted");
}

// Processes die around each change or after it, so that they come back on different editions. One plane
// stays whole, or a change would rightly be refused.
void write_kept_editions(Pen& pen) {
  constexpr int kApart = 1500;
  const int changes = pen.roll(1, 3);
  for (int change = 0; change < changes; ++change)
    add_guest(pen, 300 + kApart * change, change == 0 ? "guest" : fmt::format("guest{}", change));
  const int last = 300 + kApart * (changes - 1);
  Words spared{"in1", "in2", "out1", "out2", "red1", "red2", "registry:follower"};
  for (int count = pen.roll(1, 4); count > 0; --count) {
    const int near = 300 + kApart * pen.roll(0, changes - 1) + pen.roll(0, 40);
    const int at = pen.dice.chance(0.5) ? near : pen.roll(0, last + 1000);
    const std::string_view target = pen.one_of(spared);
    std::erase(spared, target);
    pen.begin(pen.one_of({"kill", "power_loss"}), at_ms(at));
    pen.add("target = \"{}\"", target);
    pen.end_after(pen.roll(1, 2000) * 1ms);
  }
  const int quiet = last + 3500;
  if (pen.dice.chance(0.5)) {
    pen.begin("power_loss", at_ms(quiet));
    pen.aim_at({"role:registry", "role:registry", "role:node", "role:router", "site:room"});
    pen.end_after(pen.roll(1, 500) * 1ms);
  }
  add_takes(pen, 0, quiet + 1000);
  for (int count = pen.roll(1, 3); count > 0; --count) take_guest(pen, pen.roll(800, quiet + 1000));
  take_guest(pen, quiet + 6000, kMustPass);
  pen.longest = (quiet + 4500) * 1ms;
}

namespace {

// The only disk that is left has missed takes, cues and locks, and perhaps a change. It is recovered, or
// given a backup of what plays, perhaps while a node is away. Every output must cut as if no disk had been
// lost.
void tell_recovery(Pen& pen, bool locks_whole_cue) {
  constexpr int kRecovered = 6500;
  const int left = pen.roll(1, 3);
  const bool changed = pen.dice.chance(0.5);
  const bool restores = pen.dice.chance(0.3);
  const auto ask = [&](int at, int replica, std::string_view rest) {
    pen.begin("request", at_ms(at));
    pen.add(R"(via = "reg{}", {})", replica, rest);
    pen.end();
  };
  const int lost = changed ? 0 : std::max(0, pen.roll(-500, 2000));
  pen.begin("kill", at_ms(lost));
  pen.add("target = \"reg{}\"", left);
  pen.end_after((3000 - lost) * 1ms);
  add_takes(pen, 400, 2200);
  // It must lack something of each node, or two empty disks would make a quorum with it, and leave nothing to
  // recover.
  ask(2500, left % 3 + 1,
      R"(method = "POST", path = "/api/v1/unlock", body = { id = "last", destinations = ["mon2", "mon4"] })");
  // A restore cancels cues, which the judge would not know.
  if (!restores && locks_whole_cue) {
    add_locked_whole_cue(pen, kRecovered);
  } else if (!restores) {
    add_cues(pen, kRecovered, left % 3 + 1);
  }
  for (int count = pen.roll(-1, 2); count > 0; --count) {
    const int at = pen.dice.chance(0.7) ? pen.roll(400, 2200) : kRecovered + pen.roll(1500, 3000);
    // A restore that waits for a silent node would lift a sooner one. The unlock below is lost with the
    // disks.
    add_lock(pen, at_ms(at), fmt::format("lock{}", count), 2 * pen.roll(0, 1) + 1);
  }
  if (changed) add_guest(pen, pen.roll(500, 1200));
  if (changed && pen.dice.chance(0.6)) take_guest(pen, pen.roll(1600, 2200));
  if (pen.dice.chance(0.5)) {
    const int away = pen.roll(2800, kRecovered);
    pen.begin("partition", at_ms(away));
    pen.add(R"(target = "out{}", peer = "role:registry", control_only = true)", pen.roll(1, 2));
    pen.end_after((kRecovered + pen.roll(0, 2500) - away) * 1ms);
  }
  pen.begin("kill", at_ms(kDisksLost));
  pen.add(R"(target = ["reg{}", "reg{}"], disk = "empty")", left % 3 + 1, (left + 1) % 3 + 1);
  pen.end_after(pen.roll(100, 1000) * 1ms);
  pen.keep_clear(restores ? 2600ms : 2800ms, kDisksLost * 1ms);
  if (restores) ask(2700, left % 3 + 1, R"(id = "backup", path = "/api/v1/admin/backup", expect = "200")");
  ask(kRecovered, left,
      fmt::format(
          R"(method = "POST", path = "/api/v1/admin/{}?confirm=0", asks_again = true, expect = "accepted"{})",
          restores ? "restore" : "recover", restores ? R"(, body_from = "backup")" : ""));
  add_takes(pen, kRecovered + 300, 10'000);
  post(pen, at_ms(10'500), "unlock", R"(id = "unlock", destinations = ["mon1", "mon2", "mon3", "mon4"])");
  add_takes(pen, 11'000, 11'500, kMustPass);
  pen.longest = 10s;
  // These come last, so that each seed keeps what it drew before.
  if (!restores && pen.dice.chance(0.5)) add_whole_cue(pen, kRecovered);
  const int monitor = pen.roll(1, 4);
  if (pen.dice.chance(0.3)) add_lock(pen, at_ms(pen.roll(400, 2200)), "lifted", monitor + monitor % 2);
  if (pen.dice.chance(0.3)) add_lock(pen, at_ms(kRecovered + pen.roll(0, 1500)), "soon", monitor);
}

}  // namespace

void write_recovery(Pen& pen) { tell_recovery(pen, false); }
void write_locked_recovery(Pen& pen) { tell_recovery(pen, true); }

}  // namespace fabric::lab
