#include "host/runtime/heap_ahead.h"

#include <malloc.h>
#include <sys/mman.h>

#include "host/runtime/resident.h"

namespace fabric::runtime {
namespace {

constexpr std::size_t kLargePlant = 30'000;  // destinations
constexpr int kHeapStep = 16 << 20;
constexpr std::uintptr_t kHeapPage = 2 << 20;

char* heap_page_at(char* address) { return address - reinterpret_cast<std::uintptr_t>(address) % kHeapPage; }

// None of this advice changes what a page holds, so it may race with the allocator.
void keep_heap_ahead(const std::stop_token& stop, char* ready) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(10ms)) {
    char* const end = heap_page_at(static_cast<char*>(sbrk(0)));
    if (ready < end) madvise(ready, end - ready, MADV_HUGEPAGE);
    for (; ready < end; ready += kHeapPage) touch_pages(ready, kHeapPage);
    ready = end;
  }
}

}  // namespace

HeapAhead::HeapAhead(const Plant& plant) {
  if (plant.destinations.size() < kLargePlant) return;
  mallopt(M_TOP_PAD, kHeapStep);
  mallopt(M_TRIM_THRESHOLD, 4 * kHeapStep);
  mallopt(M_MMAP_THRESHOLD, 2 * kHeapStep);
  char* const end = heap_page_at(static_cast<char*>(sbrk(0)));
  keeper_ = std::jthread(keep_heap_ahead, end);
}

}  // namespace fabric::runtime
