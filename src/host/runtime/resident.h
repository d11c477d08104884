// Keeps what a process has finished with out of its resident memory.
#pragma once

namespace fabric::runtime {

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
