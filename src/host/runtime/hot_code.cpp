#include "host/runtime/hot_code.h"

#include <link.h>
#include <linux/mman.h>

#include <bit>
#include <span>

#include "host/runtime/mapping.h"

namespace fabric::runtime {

void gather_hot_code() {
  constexpr std::size_t kHotBytes = 2 * kHugePage;  // the linker puts first what every process runs
  const auto gather = [](dl_phdr_info* program, std::size_t, void*) {
    for (const auto& segment : std::span(program->dlpi_phdr, program->dlpi_phnum)) {
      if (segment.p_type == PT_LOAD && (segment.p_flags & PF_X) != 0)
        madvise(std::bit_cast<void*>(program->dlpi_addr + segment.p_vaddr), kHotBytes, MADV_COLLAPSE);
    }
    return 1;  // the rest are libraries
  };
  dl_iterate_phdr(gather, nullptr);
}

}  // namespace fabric::runtime
