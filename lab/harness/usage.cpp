#include "lab/harness/usage.h"

#include <fmt/format.h>

#include <ctime>
#include <fstream>

namespace fabric::lab {

Usage usage_of(pid_t pid) {
  Usage usage;
  // This clock sums every thread's user and kernel time, and unlike /proc's ticks it is not sampled.
  clockid_t clock{};
  timespec spent{};
  if (clock_getcpuclockid(pid, &clock) == 0 && clock_gettime(clock, &spent) == 0) {
    usage.cpu_seconds = static_cast<double>(spent.tv_sec) + static_cast<double>(spent.tv_nsec) * 1e-9;
  }
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("VmHWM:")) usage.peak_rss_mib = std::stod(line.substr(line.find(':') + 1)) / 1024;
  }
  return usage;
}

}  // namespace fabric::lab
