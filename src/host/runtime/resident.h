// Keeps what a process has finished with out of its resident memory.
#pragma once

namespace fabric::runtime {

// Gives the heap's free pages back to the system, except those at the top of another thread's arena.
void trim_heap();

// From now on `free` gives those back too. By default it keeps megabytes there.
void keep_heap_tight();

}  // namespace fabric::runtime
