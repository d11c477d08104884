#include "host/runtime/standby_thread.h"

#include <gtest/gtest.h>

#include "host/runtime/layout.h"
#include "host/runtime/shared_memory.h"
#include "host/runtime/true_clock.h"

namespace fabric::runtime {
namespace {

TrueTime far_off() { return true_now() + 600s; }

// Two processes of a plant, far apart on the board.
class StandbyThreads : public testing::Test {
 protected:
  static constexpr std::size_t kProcesses = 100;

  StandbyThreads() { neighbour.lead(far_off); }
  ~StandbyThreads() override { remove_shared(cue_board_path(dir)); }

  void neighbour_runs_until(const std::function<bool()>& done) {
    for (const TrueTime limit = true_now() + 20s; !done() && true_now() < limit;) {
      neighbour.lead(far_off);
      std::this_thread::sleep_for(100us);
    }
  }

  TrueTime take_turn() {
    overlapped = overlapped || on_stage.exchange(true);
    std::this_thread::sleep_for(200us);
    on_stage = false;
    return true_now();
  }

  const std::filesystem::path dir = testing::TempDir() + "understudy-" + std::to_string(getpid());
  std::atomic<int> stood_in = 0;
  std::atomic<bool> on_stage = false;
  std::atomic<bool> overlapped = false;
  StandbyThread neighbour{dir, 0, kProcesses, far_off};
  StandbyThread late{dir, kProcesses - 1, kProcesses, [this] {
                       ++stood_in;
                       return take_turn();
                     }};
};

TEST_F(StandbyThreads, StandInOnlyFromWhenTheLeadIsLateUntilItIsBack) {
  const auto stays_idle = [&] {
    late.lead(far_off);
    stood_in = 0;
    neighbour_runs_until([until = true_now() + 50ms] { return true_now() > until; });
    return stood_in == 0;
  };
  EXPECT_TRUE(stays_idle());
  late.lead(true_now);
  neighbour_runs_until([&] { return stood_in >= 10; });
  EXPECT_GE(stood_in, 10);
  EXPECT_TRUE(stays_idle());
}

TEST_F(StandbyThreads, NeverShareATurnWithTheLead) {
  for (int round = 1; round <= 30; ++round) {
    late.lead([this] { return take_turn(); });
    neighbour_runs_until([&, before = stood_in.load()] { return stood_in > before; });
  }
  EXPECT_GE(stood_in, 30);
  EXPECT_FALSE(overlapped);
}

TEST_F(StandbyThreads, TakeNoTurnOnceStopped) {
  late.lead(true_now);
  neighbour_runs_until([&] { return stood_in > 0; });
  late.stop();
  stood_in = 0;
  neighbour_runs_until([until = true_now() + 20ms] { return true_now() > until; });
  EXPECT_EQ(stood_in, 0);
}

}  // namespace
}  // namespace fabric::runtime
