// The media path's memory. Where there is much, it is on huge pages, since that path touches many pages a
// little and a virtual machine's TLB misses are slow.
#pragma once

#include <chrono>
#include <condition_variable>
#include <memory_resource>
#include <mutex>
#include <thread>

#include "base/io/lending_mutex.h"
#include "host/runtime/extents.h"
#include "host/runtime/mapping.h"

namespace fabric::runtime {

// While this lives, std::pmr containers take their memory here. The first touch of a huge page can take 10
// ms, so another thread touches pages ahead. It also gives back those that have lain unused for `patience`.
class HugePages final : private std::pmr::memory_resource {
 public:
  // `expected` bytes are kept ready, however little is in use.
  explicit HugePages(std::size_t expected = 0, std::chrono::milliseconds patience = std::chrono::seconds(10));
  ~HugePages() override;

  // Until this is called, only what is in use is made ready. If the caller is in real time, so is that other
  // thread from then on: see touch_pages.
  void make_ready();
  void await_ready();

 private:
  void* do_allocate(std::size_t size, std::size_t alignment) override;
  void do_deallocate(void* address, std::size_t size, std::size_t alignment) override;
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }
  std::size_t wanted() const;  // bytes that should be touched
  void keep(const std::stop_token& stop);
  void give_back(std::unique_lock<LendingMutex>& lock);

  Mapping mapping_;
  MutableBytes bytes_;
  std::size_t expected_;
  std::chrono::milliseconds patience_;
  LendingMutex mutex_;
  std::condition_variable_any changed_;
  Extents extents_;
  std::size_t ready_ = 0;
  std::size_t touched_ = 0;
  bool real_time_ = false;
  std::uint64_t large_frees_ = 0;  // since memory was last given back
  std::jthread keeper_;
};

}  // namespace fabric::runtime
