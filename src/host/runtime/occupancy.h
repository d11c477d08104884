// How much of its CPUs a plant is using, which tells of an overload before anything is late.
//
// Each process on a host posts its own use on a shared board, and adds up those that have the same CPUs. The
// kernel's idle time would not do: it also counts other programs, which give way to media.
#pragma once

#include <sched.h>

#include <atomic>
#include <filesystem>
#include <span>

#include "host/runtime/mapping.h"
#include "plant/plant.h"

namespace fabric::runtime {

class Occupancy {
 public:
  Occupancy(const std::filesystem::path& dir, ProcessId self, std::size_t processes);

  bool is_due(TrueTime now) const;

  // `used` is this process's CPU time so far, and `cpus` are those that its media may run on.
  void review(TrueTime now, Nanos used, const cpu_set_t& cpus);

  // From 0 to about 1, over the last few frames.
  double share() const { return share_; }

 private:
  struct alignas(8) Post {
    std::uint32_t at_ms = 0;  // wraps
    std::uint16_t cpus = 0;   // a hash of them
    std::uint16_t millicores = 0;
  };

  std::unique_ptr<Mapping> memory_;
  std::span<std::atomic<Post>> board_;
  ProcessId self_;
  TrueTime reviewed_;
  Nanos used_{0};
  double share_ = 0;
};

}  // namespace fabric::runtime
