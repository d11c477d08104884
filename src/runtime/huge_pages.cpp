#include "runtime/huge_pages.h"

#include <memory_resource>

namespace fabric::runtime {
namespace {

constexpr std::size_t kHugePage = 2 << 20;
constexpr std::size_t kTableBytes = std::size_t{1} << 30;  // more comes from the heap

}  // namespace

HugePages::HugePages(std::size_t size)
    : mapping_(size + kHugePage, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1) {
  const std::size_t past = reinterpret_cast<std::uintptr_t>(mapping_.bytes().data()) % kHugePage;
  bytes_ = mapping_.bytes().subspan(kHugePage - past, size);
  madvise(bytes_.data(), size, MADV_HUGEPAGE);
}

void put_tables_on_huge_pages() {
  static const HugePages pages(kTableBytes);
  static std::pmr::monotonic_buffer_resource tables(pages.bytes().data(), kTableBytes);
  std::pmr::set_default_resource(&tables);
}

}  // namespace fabric::runtime
