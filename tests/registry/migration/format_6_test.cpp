// Format 6 had other rules for picks. What its entries must come to is what commit 5102bbfb makes of them.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "control/catalog.h"
#include "control/codec.h"
#include "control/digest.h"
#include "plant/load.h"
#include "registry/state/state.h"

namespace fabric::registry {
namespace {

// Of one destination. Each salvo is named by a letter.
class PickLog {
 public:
  explicit PickLog(std::uint32_t format) : format_(format) {
    pb::Entry entry;
    entry.mutable_catalog()->set_catalog(make_catalog(plant()).SerializeAsString());
    entry.mutable_catalog()->set_lineage(7);
    apply(entry);
  }

  static PlantTime due(std::int64_t frame) { return due_at(plant().destinations[0], FrameNumber{frame}); }

  void cue(PlantTime time) { salvo(time, {}); }
  void open(std::int64_t bound) { salvo(due(bound), due(90)); }

  void pick(char salvo, PlantTime time, PlantTime soonest = {}) {
    pb::Entry entry = amendment(salvo);
    pb::AmendEntry::Picked& picked = *entry.mutable_amend()->mutable_picked();
    picked.set_time(epoch_ns(time));
    picked.set_frame(frame_of(time).value);
    picked.set_soonest_time(epoch_ns(soonest));
    if (soonest != PlantTime{}) picked.set_soonest_frame(frame_of(soonest).value);
    apply(entry);
  }

  void rename(char salvo, std::int64_t frame, bool has_cut) {
    pb::Entry entry = amendment(salvo);
    if (has_cut) entry.mutable_amend()->mutable_picked();
    entry.mutable_amend()->add_rescheduled(0);
    entry.mutable_amend()->add_frames(frame);
    apply(entry);
  }

  void settle_first(TakeState state, std::int64_t held_frame, bool says_what_aired = false) {
    if (state_->timeline(0).takes.empty()) return;
    const Take& first = state_->timeline(0).takes.front();
    pb::Entry entry;
    pb::SettleEntry& settle = *entry.mutable_settle();
    settle.add_destinations(0);
    settle.add_entries(first.entry);
    settle.add_reported(0);
    pb::TakeReport& report = *settle.add_reports();
    report.set_state(static_cast<std::uint32_t>(state));
    report.set_frame(held_frame);
    report.set_held_frame(held_frame);
    if (says_what_aired) append_flows(*report.mutable_to(), first.flows);
    apply(entry);
  }

  void go_through_snapshot() {
    std::vector<std::string> pieces;
    for (const auto next = state_->snapshot(); const auto piece = next();) pieces.push_back(*piece);
    state_.emplace().restore(pieces);
  }

  // The takes in order, each with its place and frame, and then each salvo's frame and that of its route.
  std::string outline() const {
    std::string text;
    for (const Take& take : state_->timeline(0).takes) {
      text += fmt::format("{}:{}/{} ", state_->history().record(take.key)->result.id, take.place.value,
                          take.frame.value);
    }
    text += "|";
    for (char id = 'a'; id < next_; ++id) {
      const SalvoResult salvo = result(id);
      text += fmt::format(" {}:{}/{}{}", id, salvo.frame.value, salvo.routes[0].frame.value,
                          salvo.routes[0].state == TakeState::replaced ? " replaced" : "");
    }
    return text;
  }

  // The takes and results, as they are stored.
  std::string in_full() const {
    std::string bytes;
    for (const Take& take : state_->timeline(0).takes) {
      pb::Take stored;
      encode(take, stored);
      bytes += stored.SerializeAsString();
    }
    for (char id = 'a'; id < next_; ++id) {
      pb::Result stored;
      encode(result(id), stored);
      bytes += stored.SerializeAsString();
    }
    return bytes;
  }

 private:
  static const Plant& plant() {
    static const Plant kPlant = parse_plant(R"(
      house_rate = 50
      formats.small = { width = 32, height = 18 }
      registry = [{ name = "reg" }]
      node = [{ name = "desk" }]
      link = [{ a = "reg", b = "desk", plane = "red" }]
      source = [{ name = "cam{1..4}", video = "small", node = "desk" }]
      destination = [{ name = "mon", video = "small", node = "desk", link_offset = "40ms", route = "cam1" }]
    )");
    return kPlant;
  }
  static FrameNumber frame_of(PlantTime time) { return first_due(plant().destinations[0], time); }
  static pb::Entry amendment(char salvo) {
    pb::Entry entry;
    entry.mutable_amend()->set_key(digest(std::string(1, salvo)));
    return entry;
  }

  SalvoResult result(char id) const { return state_->history().record(digest(std::string(1, id)))->result; }

  void apply(pb::Entry& entry) {
    entry.set_format(format_);
    state_->apply(entry);
  }

  void salvo(PlantTime time, PlantTime opens) {
    pb::Entry entry;
    pb::SalvoEntry& salvo = *entry.mutable_salvo();
    encode({.id = std::string(1, next_),
            .outcome = Outcome::accepted,
            .frame = frame_of(time),
            .time = time,
            .routes = {{.destination = 0, .frame = frame_of(time)}}},
           *salvo.mutable_result());
    append_flows(*salvo.mutable_flows(), plant().sources[next_++ % 4].flows);
    salvo.set_opens(epoch_ns(opens));
    salvo.set_immediate(opens != PlantTime{});
    apply(entry);
  }

  std::uint32_t format_;
  std::optional<State> state_{std::in_place};
  char next_ = 'a';
};

class PicksOfFormat : public testing::TestWithParam<std::uint32_t> {
 protected:
  void expect(std::string_view in_6, std::string_view since) const {
    EXPECT_EQ(log.outline(), GetParam() == 6 ? in_6 : since);
  }

  PickLog log{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Stored, PicksOfFormat, testing::Values(6U, kStoredFormat));

TEST_P(PicksOfFormat, OnTheFrameOfACueForALaterInstant) {
  log.cue(PickLog::due(100));
  log.open(110);
  log.go_through_snapshot();
  log.pick('b', PickLog::due(100) - 5ms);
  expect("b:100/100 a:100/100 | a:100/100 b:100/100", "a:100/100 b:100/100 | a:100/100 b:100/100");
}

TEST_P(PicksOfFormat, ThatAnUnheardNodeMayHoldSooner) {
  log.open(110);
  log.pick('a', PickLog::due(104), PickLog::due(100));
  expect("a:104/104 | a:100/104", "a:100/104 | a:100/104");
}

TEST_P(PicksOfFormat, ThatALaterTakeHasPassedWhileTheirNodeWasUnheard) {
  log.open(110);
  log.open(111);
  log.pick('b', PickLog::due(100));
  log.pick('a', PickLog::due(104), PickLog::due(102));
  expect("a:100/104 b:100/100 | a:102/104 b:100/100", "b:100/100 | a:102/104 replaced b:100/100");
}

TEST_P(PicksOfFormat, WhenNoTakeIsOpenAnyMore) {
  log.open(110);
  log.settle_first(TakeState::unknown, 110);
  log.pick('a', PickLog::due(100));
  expect("| a:100/100", "| a:110/110");
}

TEST_P(PicksOfFormat, ThatOnlyARestartedNodeHeld) {
  log.open(110);
  log.pick('a', PickLog::due(104));
  log.settle_first(TakeState::unknown, 102);
  expect("| a:104/104", "| a:104/102");
}

TEST(PicksOfFormat6, ReplayInAnyOrderAsTheyDid) {
  std::uint64_t all = 0;
  for (std::uint32_t seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    const auto below = [&](std::uint32_t end) { return static_cast<int>(random() % end); };
    PickLog log(6);
    for (int step = 0; step < 20; ++step) {
      const int frame = 100 + below(6);
      const PlantTime time = PickLog::due(frame) - below(3) * 5ms;
      const auto salvo = static_cast<char>('a' + below(step / 3 + 1));
      const bool either = below(2) == 0;
      const int kind = below(10);
      if (kind < 1) {
        log.cue(time);
      } else if (kind < 4) {
        log.open(frame + 4);
      } else if (kind < 7) {
        log.pick(salvo, time, either ? time - below(3) * 20ms : PlantTime{});
      } else if (kind < 8) {
        log.rename(salvo, frame, either);
      } else if (kind < 9) {
        log.settle_first(below(2) == 0 ? TakeState::cut : TakeState::unknown, frame, either);
      } else {
        log.go_through_snapshot();
      }
      all = digest(std::to_string(all) + log.in_full());
    }
  }
  EXPECT_EQ(all, 492241554999366515U);
}

}  // namespace
}  // namespace fabric::registry
