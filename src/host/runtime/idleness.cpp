#include "host/runtime/idleness.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <numeric>
#include <string>
#include <utility>

namespace fabric::runtime {
namespace {

constexpr Nanos kShortestSpan = 200ms;  // the kernel counts in hundredths of a second
constexpr Nanos kLongestSpan = 1s;
constexpr int kRoomPercent = 25;

}  // namespace

bool Idleness::has_room(TrueTime now) {
  if (read_at_ != TrueTime{} && now < read_at_ + kShortestSpan) return has_room_;
  const CpuTicks before = std::exchange(ticks_, ticks_of(cpus_));
  const bool fresh = before.all > 0 && now < read_at_ + kLongestSpan;
  read_at_ = now;
  has_room_ = !fresh || 100 * (ticks_.idle - before.idle) >= kRoomPercent * (ticks_.all - before.all);
  return has_room_;
}

CpuTicks ticks_of(const std::vector<int>& cpus) {
  CpuTicks sum;
  std::ifstream file("/proc/stat");
  std::array<std::int64_t, 10> ticks{};  // the fourth and fifth are idle, and the last two are counted twice
  for (std::string name; file >> name && name.starts_with("cpu");) {
    for (std::int64_t& count : ticks) file >> count;
    if (name == "cpu" || !std::ranges::binary_search(cpus, std::stoi(name.substr(3)))) continue;
    sum.idle += ticks[3] + ticks[4];
    sum.all += std::reduce(ticks.begin(), ticks.end() - 2);
  }
  return sum;
}

}  // namespace fabric::runtime
