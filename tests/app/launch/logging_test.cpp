#include "app/launch/logging.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "app/launch/line_queue.h"

namespace fabric::launch {
namespace {

constexpr int kManyLines = 20'000;  // more than a pipe and the queue hold

TEST(LineQueue, CountsEveryLineThatAStalledReaderCosts) {
  int ends[2];
  ASSERT_EQ(pipe(ends), 0);
  LineQueue queue(ends[1], [](std::uint64_t dropped) { return std::to_string(dropped) + '\n'; });
  const std::string sent(99, 'x');
  for (int i = 0; i < kManyLines; ++i) queue.add(sent + '\n');

  std::ifstream reader("/proc/self/fd/" + std::to_string(ends[0]));
  int read = 0;
  int dropped = 0;
  for (std::string line; read + dropped < kManyLines && std::getline(reader, line);)
    line == sent ? ++read : dropped += std::stoi(line);
  EXPECT_GT(read, 1000);
  EXPECT_GT(dropped, 0);
  EXPECT_EQ(read + dropped, kManyLines);
}

void log_and_crash(int lines, bool is_read) {
  if (int ends[2]; !is_read && pipe(ends) == 0) dup2(ends[1], STDERR_FILENO);
  alarm(60);
  const ProcessLog log("node", false);
  for (int i = 1; i <= lines; ++i) spdlog::warn("line {} of {}", i, lines);
  if (!is_read) Herald(false).trouble("ended", "nor does `up` wait");
  std::abort();
}

TEST(ProcessLogDeathTest, NothingWaitsForAStalledReader) {
  EXPECT_EXIT(log_and_crash(kManyLines, false), testing::KilledBySignal(SIGABRT), "");
}

TEST(ProcessLogDeathTest, TheLastWordsOfACrashComeOut) {
  EXPECT_EXIT(log_and_crash(200, true), testing::KilledBySignal(SIGABRT), "line 200 of 200");
}

}  // namespace
}  // namespace fabric::launch
