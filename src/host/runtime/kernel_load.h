// How full the CPUs are on which the kernel forwards for a router. That work is softirq time, and belongs to
// no process. Each link's falls on one CPU, so the fullest counts, however many others are idle.
#pragma once

#include <sched.h>

#include <istream>
#include <map>
#include <set>

namespace fabric::runtime {

class KernelLoad {
 public:
  // `stat` is /proc/stat. The plant's processes use `own_share` of each of the router's `own` CPUs.
  void review(std::istream& stat, const std::set<unsigned>& forwarding, const cpu_set_t& own,
              double own_share);

  double share() const { return share_; }  // from 0 to 1, between the last two reviews

 private:
  struct Ticks {
    double softirq = 0;
    double busy = 0;
    double all = 0;
  };

  std::map<unsigned, Ticks> ticks_;  // by CPU
  double share_ = 0;
};

}  // namespace fabric::runtime
