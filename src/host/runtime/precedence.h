// Ranks a replica's threads above media, for as long as they take little of the host.
//
// A take needs few cycles, but needs them while its own media fills the CPUs. A flood of requests needs many,
// and must not cost a running frame.
#pragma once

#include <sys/types.h>

#include <map>

#include "base/time/instant.h"

namespace fabric::runtime {

class Precedence {
 public:
  // For the replica's main thread, which is in real time, at each of its turns.
  void review(TrueTime now);

  std::uint64_t times_given_up() const { return times_given_up_; }

 private:
  void find_threads();
  Nanos time_used();
  void rank() const;

  std::map<pid_t, Nanos> threads_;  // those in real time, and the CPU time that each had used
  TrueTime reviewed_;
  TrueTime found_;
  Nanos debt_{0};
  bool ahead_ = true;
  std::size_t cpus_ = 1;
  std::uint64_t times_given_up_ = 0;
};

}  // namespace fabric::runtime
