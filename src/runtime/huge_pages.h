// The media path's memory. It is on huge pages, since that path touches many pages a little and a virtual
// machine's TLB misses are slow.
#pragma once

#include <atomic>
#include <memory_resource>
#include <thread>

#include "runtime/mapping.h"

namespace fabric::runtime {

// While this lives, std::pmr containers take their memory here and never give it back. They are for the
// machine's thread. The first touch of a huge page can take 10 ms, so another thread touches pages ahead.
class HugePages final : private std::pmr::memory_resource {
 public:
  explicit HugePages(std::size_t expected_bytes);
  ~HugePages() override;

 private:
  void* do_allocate(std::size_t size, std::size_t alignment) override;
  void do_deallocate(void* /*start*/, std::size_t /*size*/, std::size_t /*alignment*/) override {}
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }
  void touch_ahead();

  Mapping mapping_;
  MutableBytes bytes_;
  std::pmr::monotonic_buffer_resource arena_;
  std::size_t expected_;
  std::size_t used_ = 0;
  std::atomic<std::size_t> wanted_{0};  // bytes that should be touched
  std::jthread toucher_;
};

}  // namespace fabric::runtime
