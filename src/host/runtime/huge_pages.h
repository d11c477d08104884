// The media path's memory. It is on huge pages, since that path touches many pages a little and a virtual
// machine's TLB misses are slow.
#pragma once

#include <atomic>
#include <map>
#include <memory_resource>
#include <mutex>
#include <set>
#include <thread>

#include "host/runtime/mapping.h"

namespace fabric::runtime {

// While this lives, std::pmr containers take their memory here and it never goes back to the system. The
// first touch of a huge page can take 10 ms, so another thread touches pages
// ahead.
class HugePages final : private std::pmr::memory_resource {
 public:
  HugePages();
  ~HugePages() override;

  // Has this much made ready, however little is in use.
  void expect(std::size_t bytes);

 private:
  void* do_allocate(std::size_t size, std::size_t alignment) override;
  void do_deallocate(void* start, std::size_t size, std::size_t alignment) override;
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }
  void add_gap(std::size_t start, std::size_t size);
  void remove_gap(std::size_t start, std::size_t size);
  void want_enough();
  void touch_ahead();

  Mapping mapping_;
  MutableBytes bytes_;
  std::mutex mutex_;
  std::map<std::size_t, std::size_t> gaps_;  // the size of each free stretch below `used_`, by its start
  std::set<std::pair<std::size_t, std::size_t>> by_size_;  // their sizes and starts
  std::size_t expected_ = 0;
  std::size_t used_ = 0;
  std::atomic<std::size_t> wanted_{0};  // bytes that should be touched
  std::jthread toucher_;
};

}  // namespace fabric::runtime
