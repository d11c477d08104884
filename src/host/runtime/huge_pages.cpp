#include "host/runtime/huge_pages.h"

#include <algorithm>

namespace fabric::runtime {
namespace {

constexpr std::size_t kHugePage = 2 << 20;
constexpr std::size_t kTouchedAtOnce = 256 << 10;          // on a huge page, the first touch brings it all
constexpr std::size_t kArenaBytes = std::size_t{2} << 30;  // of address space; more comes from the heap
constexpr std::size_t kSmallestSpare = 4096;
constexpr std::size_t kStop = ~std::size_t{0};

// Enough for one salvo's backfill or new feeds.
constexpr std::size_t headroom(std::size_t used) { return std::min(used, kHugePage / 2) + used / 16; }

constexpr std::size_t round_up(std::size_t size, std::size_t unit) { return (size + unit - 1) / unit * unit; }

MutableBytes aligned(MutableBytes bytes) {
  return bytes.subspan(kHugePage - reinterpret_cast<std::uintptr_t>(bytes.data()) % kHugePage, kArenaBytes);
}

}  // namespace

HugePages::HugePages()
    : mapping_(kArenaBytes + kHugePage, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1),
      bytes_(aligned(mapping_.bytes())),
      arena_(bytes_.data(), bytes_.size(), std::pmr::new_delete_resource()),
      toucher_([this] { touch_ahead(); }) {
  madvise(bytes_.data(), bytes_.size(), MADV_HUGEPAGE);
  std::pmr::set_default_resource(this);
}

HugePages::~HugePages() {
  std::pmr::set_default_resource(nullptr);
  wanted_ = kStop;
  wanted_.notify_one();
}

void* HugePages::do_allocate(std::size_t size, std::size_t alignment) {
  size = round_up(size, kCacheLine);
  alignment = std::max(alignment, kCacheLine);
  if (const auto fit = spare_.lower_bound(size); fit != spare_.end() && alignment == kCacheLine) {
    const auto [room, start] = *fit;
    spare_.erase(fit);
    do_deallocate(start + size, room - size, alignment);
    return start;
  }
  used_ += size;
  want_enough();
  return arena_.allocate(size, alignment);
}

void HugePages::do_deallocate(void* start, std::size_t size, std::size_t /*alignment*/) {
  if (size >= kSmallestSpare) spare_.emplace(round_up(size, kCacheLine), static_cast<std::uint8_t*>(start));
}

// What is made ready ends on small pages, so that it is not rounded up to a huge one.
void HugePages::expect(std::size_t bytes) {
  const std::size_t from = bytes / kHugePage * kHugePage;
  const std::size_t to = round_up(bytes + headroom(bytes), kHugePage);
  if (to <= kArenaBytes) madvise(&bytes_[from], to - from, MADV_NOHUGEPAGE);
  expected_ = bytes;
  want_enough();
}

void HugePages::want_enough() {
  const std::size_t enough = round_up(std::max(used_ + headroom(used_), expected_), kTouchedAtOnce);
  const std::size_t wanted = std::min(enough, kArenaBytes);
  if (wanted_.exchange(wanted) != wanted) wanted_.notify_one();
}

void HugePages::touch_ahead() {
  for (std::size_t touched = 0;; touched += kTouchedAtOnce) {
    wanted_.wait(touched);
    if (wanted_ == kStop) return;
    madvise(&bytes_[touched], kTouchedAtOnce, MADV_POPULATE_WRITE);
  }
}

}  // namespace fabric::runtime
