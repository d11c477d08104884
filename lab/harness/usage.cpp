#include "lab/harness/usage.h"

#include <fmt/format.h>

#include <ctime>
#include <fstream>

#include "host/runtime/system.h"

namespace fabric::lab {

namespace {

double mebibytes(pid_t pid, std::string_view file, std::string_view key) {
  std::ifstream lines(fmt::format("/proc/{}/{}", pid, file));
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(key)) return std::stod(line.substr(key.size())) / 1024;
  }
  return 0;
}

}  // namespace

// This clock sums every thread's user and kernel time, and unlike /proc's ticks it is not sampled.
Nanos cpu_time_of(pid_t pid) {
  clockid_t clock{};
  timespec spent{};
  if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &spent);
  return runtime::to_nanos(spent);
}

Usage usage_of(pid_t pid) {
  Usage usage;
  usage.cpu_seconds = std::chrono::duration<double>(cpu_time_of(pid)).count();
  usage.peak_rss_mib = mebibytes(pid, "status", "VmHWM:");
  usage.pss_mib = mebibytes(pid, "smaps_rollup", "Pss:");
  return usage;
}

}  // namespace fabric::lab
