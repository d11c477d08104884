#include "host/runtime/occupancy.h"

#include <string_view>
#include <utility>

#include "host/runtime/layout.h"
#include "host/runtime/shared_memory.h"
#include "host/runtime/timing.h"

namespace fabric::runtime {
namespace {

constexpr std::int32_t kPostLifeMs = 500;  // then its process has ended, or is stopped

}  // namespace

Occupancy::Occupancy(const std::filesystem::path& dir, ProcessId self, std::size_t processes)
    : memory_(open_shared(load_board_path(dir), kMaxProcesses * sizeof(Post))),
      board_(reinterpret_cast<std::atomic<Post>*>(memory_->bytes().data()), processes),
      self_(self) {
  static_assert(std::atomic<Post>::is_always_lock_free);
}

bool Occupancy::is_due(TrueTime now) const { return now >= reviewed_ + timing::kPostPeriod; }

void Occupancy::review(TrueTime now, Nanos used, const cpu_set_t& cpus) {
  const Post own{static_cast<std::uint32_t>(now.time_since_epoch() / 1ms),
                 static_cast<std::uint16_t>(
                     std::hash<std::string_view>()({reinterpret_cast<const char*>(&cpus), sizeof cpus})),
                 static_cast<std::uint16_t>(1000 * (used - std::exchange(used_, used)) /
                                            (now - std::exchange(reviewed_, now)))};
  board_[self_].store(own, std::memory_order_relaxed);
  int millicores = 0;
  for (const std::atomic<Post>& slot : board_) {
    const Post post = slot.load(std::memory_order_relaxed);
    const bool fresh = std::abs(static_cast<std::int32_t>(own.at_ms - post.at_ms)) < kPostLifeMs;
    if (fresh && post.cpus == own.cpus) millicores += post.millicores;
  }
  share_ = millicores / 1000.0 / CPU_COUNT(&cpus);
}

}  // namespace fabric::runtime
