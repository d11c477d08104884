#include "host/runtime/kernel_load.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <sstream>
#include <utility>

namespace fabric::runtime {

void KernelLoad::review(std::istream& stat, const std::set<unsigned>& forwarding, const cpu_set_t& own,
                        double own_share) {
  const std::map<unsigned, Ticks> before = std::exchange(ticks_, {});
  std::string line;
  std::getline(stat, line);  // the sum of them all
  while (std::getline(stat, line) && line.starts_with("cpu")) {
    std::istringstream words(line.substr(3));
    unsigned cpu = 0;
    std::array<double, 8> columns{};
    words >> cpu;
    for (double& column : columns) words >> column;
    const auto [user, nice, system, idle, iowait, irq, softirq, stolen] = columns;
    const double all = std::reduce(columns.begin(), columns.end());
    ticks_[cpu] = {irq + softirq, all - idle - iowait, all};
  }
  share_ = 0;
  for (const unsigned cpu : forwarding) {
    if (!before.contains(cpu) || !ticks_.contains(cpu)) continue;
    const Ticks& then = before.at(cpu);
    const Ticks& now = ticks_.at(cpu);
    const double all = std::max(now.all - then.all, 1.0);
    const double counted = (now.softirq - then.softirq) / all + (CPU_ISSET(cpu, &own) ? own_share : 0);
    // Most kernels also charge softirq time to the process that it interrupts.
    share_ = std::max(share_, std::min(counted, (now.busy - then.busy) / all));
  }
}

}  // namespace fabric::runtime
