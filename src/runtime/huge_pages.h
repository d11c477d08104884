// Memory on huge pages. The media path touches many pages a little, and a virtual machine's TLB misses are
// slow.
#pragma once

#include "runtime/mapping.h"

namespace fabric::runtime {

// Only the pages that are ever used take memory.
class HugePages {
 public:
  explicit HugePages(std::size_t size);

  MutableBytes bytes() const { return bytes_; }

 private:
  Mapping mapping_;
  MutableBytes bytes_;
};

// From now on, std::pmr containers take memory from huge pages and never give it back. They are for the media
// path's long-lived tables, on the machine's thread.
void put_tables_on_huge_pages();

}  // namespace fabric::runtime
