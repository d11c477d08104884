#include "host/runtime/resident.h"

#include <malloc.h>
#include <sched.h>
#include <sys/mman.h>

namespace fabric::runtime {

void touch_pages(void* start, std::size_t size) {
  madvise(start, size, MADV_POPULATE_WRITE);
  sched_yield();
}

void trim_heap() { malloc_trim(0); }

void keep_heap_tight() {
  constexpr int kMostKeptAtTop = 512 << 10;
  mallopt(M_TRIM_THRESHOLD, kMostKeptAtTop);
}

LeanLoading::LeanLoading() { mallopt(M_MMAP_THRESHOLD, 64 << 10); }
LeanLoading::~LeanLoading() { mallopt(M_MMAP_THRESHOLD, 4 << 20); }

}  // namespace fabric::runtime
