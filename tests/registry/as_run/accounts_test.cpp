// Under random faults, what the as-run log says of outages is compared with the frames in the outputs' rings.
#include "base/media/ring_layout.h"
#include "tests/registry/as_run/kept_log.h"

namespace fabric::lab {
namespace {

class TroubledLog : public KeptLog, public testing::WithParamInterface<int> {
 protected:
  static constexpr std::int64_t kJoined = 20;  // frames: losses that are nearer than this are one run

  struct Played {
    std::map<std::int64_t, bool> is_clean;  // by frame, of those that were written with routes
    std::set<std::int64_t> starts;
    std::uint64_t writes = 0;
    bool is_starting = true;
  };

  TroubledLog() {
    world_.on_ring = [this](ProcessId node, Bytes ring) { ring_ = node == id_of("out") ? ring : ring_; };
    world_.on_output = [this](ProcessId) { read_ring(); };
  }

  template <class T>
  const T& in_ring(std::size_t offset) const {
    return *reinterpret_cast<const T*>(ring_.data() + offset);
  }

  void read_ring() {
    if (ring_.empty()) return;
    const auto& entry = in_ring<RingEntry>(in_ring<RingHeader>(0).entries_offset);
    for (; pgm_.writes < in_ring<std::uint64_t>(in_ring<RingHeader>(0).heads_offset); ++pgm_.writes) {
      const std::size_t slot = entry.slots_offset + pgm_.writes % entry.slot_count * entry.slot_bytes;
      const std::int64_t frame = in_ring<SlotHeader>(slot).frame;
      const auto mark = static_cast<Mark>(in_ring<SlotLevel>(slot + sizeof(SlotHeader)).mark);
      if (mark == Mark::no_routes_yet) continue;
      pgm_.is_clean[frame] = mark == Mark::none;
      if (std::exchange(pgm_.is_starting, false)) pgm_.starts.insert(frame);
    }
  }

  // Each process has one kill or pause at a time.
  void stop(std::vector<const char*> names, Nanos time, bool only_pause) {
    std::erase_if(names, [&](const char* name) { return !stopped_.insert(name).second; });
    for (const char* name : names) {
      only_pause ? world_.set_paused(id_of(name), true) : kill(name);
      if (!only_pause && id_of(name) == id_of("out")) {
        pgm_.is_starting = true;
        kills_.push_back(
            first_due(three_replicas().destinations[0], PlantTime{world_.now().time_since_epoch()}).value);
      }
      world_.at(world_.now() + time, [=, this] {
        only_pause ? world_.set_paused(id_of(name), false) : start(name);
        stopped_.erase(name);
      });
    }
  }

  void make_trouble() {
    const Nanos time = dice_.between(100ms, dice_.below(3) == 0   ? 9000ms
                                            : dice_.below(2) == 0 ? 4000ms
                                                                  : 900ms);
    const char* replica = kReplicas[dice_.below(3)];
    const char* other = kReplicas[dice_.below(3)];
    const auto cut = [&](std::vector<ProcessId> targets, std::vector<ProcessId> peers, bool control_only) {
      world_.inject({.kind = FaultKind::partition,
                     .start = world_.now(),
                     .end = world_.now() + time,
                     .targets = std::move(targets),
                     .peers = std::move(peers),
                     .control_only = control_only});
    };
    const std::function<void()> troubles[] = {[&] { begin_loss("cam1", 0, time / 4); },
                                              [&] { begin_loss("cam1", 0, time); },
                                              [&] { stop({"out"}, time, dice_.below(2) == 0); },
                                              [&] { stop({replica}, time, dice_.below(2) == 0); },
                                              [&] {
                                                stop({"out", replica, other}, time, dice_.below(3) == 0);
                                              },
                                              [&] {
                                                stop({"reg1", "reg2", "reg3"}, time, dice_.below(2) == 0);
                                              },
                                              [&] { cut({id_of("out")}, {}, dice_.below(2) == 0); },
                                              [&] {
                                                cut({id_of("out")}, {id_of(replica), id_of(other)}, true);
                                              },
                                              [&] {
                                                cut({id_of("out"), id_of(replica)}, {}, true);
                                              },
                                              [&] { cut({id_of(replica)}, {}, true); }};
    troubles[dice_.below(std::size(troubles))]();
  }

  static std::int64_t frame_of(const json::value& time) {
    const std::string text = time.as_string().c_str();
    const PlantTime at{1s * std::stoll(text) + 1ns * std::stoll(text.substr(text.find(':') + 1))};
    return first_due(three_replicas().destinations[0], at).value;
  }

  // The earliest first.
  json::array log_of(const char* replica) {
    json::array log = get("/api/v1/as-run?all=true&limit=9999&since=" + began_, replica).as_array();
    std::ranges::reverse(log);
    return log;
  }

  static std::string text_of(const json::array& log) {
    std::string text;
    for (const json::value& line : log) {
      text += fmt::format("{} {}", frame_of(line.at("time")), line.at("time").as_string().c_str());
      for (const char* key : {"destination", "result", "from", "to", "since", "reason"}) {
        if (const auto* value = line.as_object().if_contains(key)) text += ' ' + json::serialize(*value);
      }
      text += '\n';
    }
    return text;
  }

  bool is_clean(std::int64_t frame) const { return pgm_.is_clean.contains(frame) && pgm_.is_clean.at(frame); }

  void expect_true_lines(const json::array& log) const {
    std::int64_t unheard = 0;
    for (const json::value& line : log) {
      const json::value& result = line.at("result");
      const std::int64_t frame = frame_of(line.at("time"));
      bool is_true = result != "horizon";
      if (result == "started") is_true = pgm_.starts.contains(frame);
      if (result == "marked") is_true = pgm_.is_clean.contains(frame) && !is_clean(frame);
      if (result == "skipped") is_true = !pgm_.is_clean.contains(frame);
      if (result == "clear") is_true = is_clean(frame) && !is_clean(frame - 1);
      if (result == "unheard") unheard = frame;
      if (result == "heard" && json::serialize(line).find("started again") == std::string::npos)
        is_true = unheard != 0 &&
                  std::ranges::none_of(kills_, [&](auto at) { return unheard <= at && at < frame; });
      EXPECT_TRUE(is_true) << frame << ' ' << line;
    }
  }

  void expect_every_frame_told(const json::array& log) const {
    std::map<std::int64_t, std::string> said{{0, "clear"}};  // from each frame on
    std::set<std::int64_t> admitted;
    std::set<std::int64_t> starts;
    std::optional<std::int64_t> unheard;
    const auto admit = [&](std::int64_t from, std::int64_t until) {
      for (; from <= until; ++from) admitted.insert(from);
    };
    for (const json::value& line : log) {
      const std::string result = line.at("result").as_string().c_str();
      const std::int64_t frame = frame_of(line.at("time"));
      if (result == "started") starts.insert(frame);
      if (unheard && (result == "heard" || result == "started")) admit(*std::exchange(unheard, {}), frame);
      if (result == "unheard") unheard = unheard.value_or(frame);
      if (result == "missing") admit(frame_of(line.at("since")), frame);
      if (result != "missing" && result != "unheard" && result != "heard") said[frame] = result;
    }
    EXPECT_FALSE(unheard) << "its node is back";
    for (std::int64_t frame = frame_of(began_.c_str()); frame < pgm_.is_clean.rbegin()->first; ++frame) {
      if (admitted.contains(frame)) continue;
      ASSERT_EQ(starts.contains(frame), pgm_.starts.contains(frame)) << frame;
      const std::string& last = std::prev(said.upper_bound(frame))->second;
      if (last == "clear" || last == "started") {
        ASSERT_TRUE(is_clean(frame)) << frame << " has no line";
      } else {
        std::int64_t end = frame;
        while (is_clean(end) && !admitted.contains(end)) ++end;
        ASSERT_LE(end - frame, kJoined) << frame << " played";
      }
    }
  }

  Dice dice_{static_cast<std::uint64_t>(GetParam())};
  std::set<std::string> stopped_;
  std::vector<std::int64_t> kills_;  // of the output's node, as frames
  Bytes ring_;
  Played pgm_;
};

TEST_P(TroubledLog, OnceHealedEveryReplicaTellsWhatPlayed) {
  for (int trouble = 0; trouble < 14; ++trouble) {
    make_trouble();
    wait(dice_.between(100ms, dice_.below(2) == 0 ? 1s : 8s));
  }
  wait(45s);
  const json::array log = log_of("reg1");
  SCOPED_TRACE(text_of(log));
  expect_true_lines(log);
  expect_every_frame_told(log);
  EXPECT_EQ(text_of(log_of("reg2")), text_of(log));
  EXPECT_EQ(text_of(log_of("reg3")), text_of(log));

  kill("reg3");
  lose_disk("reg3");
  start("reg3");
  wait(25s);
  EXPECT_EQ(text_of(log_of("reg3")), text_of(log));
}

INSTANTIATE_TEST_SUITE_P(Seeds, TroubledLog, testing::Range(0, 30));
INSTANTIATE_TEST_SUITE_P(OnceFailed, TroubledLog, testing::Values(146, 382, 404, 631, 647));

}  // namespace
}  // namespace fabric::lab
