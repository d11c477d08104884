#include "host/runtime/host_clock.h"

#include <gtest/gtest.h>

namespace fabric::runtime {
namespace {

constexpr long kUnknownUs = 16'000'000;

struct Row {
  const char* host;
  int state;
  int flags;
  long max_error_us;
  long estimated_error_us;
  bool disciplined;
};

TEST(HostClock, IsDisciplinedOnlyWhileADaemonVouchesForIt) {
  const Row rows[] = {
      {"no daemon", TIME_ERROR, STA_UNSYNC, kUnknownUs, kUnknownUs, false},
      {"the call failed", -1, 0, 0, 0, false},
      {"phc2sys", TIME_OK, 0, 500, kUnknownUs, true},
      {"phc2sys, on the day of a leap second", TIME_INS, STA_INS, 500, kUnknownUs, true},
      {"phc2sys, dead for 11 s", TIME_OK, 0, 5500, kUnknownUs, false},
      {"chrony", TIME_OK, 0, 2003, 1, true},
      {"chrony, further out than stated", TIME_OK, 0, 2003, 3, false},
      {"chrony without rtcsync", TIME_ERROR, STA_UNSYNC, 2003, 1, false},
  };
  for (const Row& row : rows) {
    timex status{};
    status.status = row.flags;
    status.maxerror = row.max_error_us;
    status.esterror = row.estimated_error_us;
    EXPECT_EQ(is_disciplined(row.state, status, {.within = 2us}), row.disciplined) << row.host;
  }
}

TEST(HostClock, KnowsTaiWhetherOrNotTheKernelWasTold) {
  for (const auto& [kernel, seconds] : {std::pair{0, 37s}, {1, 38s}, {37, 37s}, {38, 38s}}) {
    timex status{};
    status.tai = kernel;
    EXPECT_EQ(tai_minus_utc(status), seconds);
  }
}

}  // namespace
}  // namespace fabric::runtime
