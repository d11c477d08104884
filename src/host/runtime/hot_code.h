// Puts the code that every turn runs on huge pages, which all processes of the host share.
//
// A process that shares its CPU wakes with none of its pages in the TLB, and in a virtual machine each miss
// is slow.
#pragma once

namespace fabric::runtime {

// It can hold up every thread for some milliseconds. A kernel or file system that cannot do it does nothing.
void gather_hot_code();

}  // namespace fabric::runtime
