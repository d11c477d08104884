// Brings what a process will need into its resident memory, and keeps out what it has finished with.
#pragma once

#include <cstddef>

namespace fabric::runtime {

// Makes them resident ahead of their use, and then lets others of the caller's rank go first. The kernel
// holds the memory map's lock meanwhile, for which every mmap, brk or mprotect of the process waits, and it
// lends the holder no priority. So in a real-time process the caller must be in real time too.
void touch_pages(void* start, std::size_t size);

// Gives the heap's free pages back to the system, except those at the top of another thread's arena.
void trim_heap();

// From now on `free` gives those back too. By default it keeps megabytes there.
void keep_heap_tight();

// While this lives, a large block goes back when it is freed. A table that grows otherwise leaves each of its
// earlier sizes behind as a hole in the heap.
struct LeanLoading {
  LeanLoading();
  LeanLoading(const LeanLoading&) = delete;
  LeanLoading& operator=(const LeanLoading&) = delete;
  ~LeanLoading();
};

}  // namespace fabric::runtime
