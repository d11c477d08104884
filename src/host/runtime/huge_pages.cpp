#include "host/runtime/huge_pages.h"

#include <algorithm>

namespace fabric::runtime {
namespace {

constexpr std::size_t kHugePage = 2 << 20;
constexpr std::size_t kTouchedAtOnce = 256 << 10;           // on a huge page, the first touch brings it all
constexpr std::size_t kArenaBytes = std::size_t{16} << 30;  // of address space; more comes from the heap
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
      toucher_([this] { touch_ahead(); }) {
  madvise(bytes_.data(), bytes_.size(), MADV_HUGEPAGE);
  std::pmr::set_default_resource(this);
}

HugePages::~HugePages() {
  std::pmr::set_default_resource(nullptr);
  wanted_ = kStop;
  wanted_.notify_one();
}

// The smallest gap that fits, and of those the lowest, so that the arena's top is the first to come free.
void* HugePages::do_allocate(std::size_t size, std::size_t alignment) {
  const std::size_t taken = round_up(std::max<std::size_t>(size, 1), kCacheLine);
  const std::scoped_lock lock(mutex_);
  const auto fit = by_size_.lower_bound({taken, 0});
  if (alignment > kCacheLine || (fit == by_size_.end() && used_ + taken > kArenaBytes))
    return std::pmr::new_delete_resource()->allocate(size, alignment);
  if (fit != by_size_.end()) {
    const auto [room, start] = *fit;
    remove_gap(start, room);
    if (room > taken) add_gap(start + taken, room - taken);
    return &bytes_[start];
  }
  used_ += taken;
  want_enough();
  return &bytes_[used_ - taken];
}

void HugePages::do_deallocate(void* address, std::size_t size, std::size_t alignment) {
  std::size_t start =
      reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(&bytes_[0]);
  if (start >= kArenaBytes) return std::pmr::new_delete_resource()->deallocate(address, size, alignment);
  std::size_t end = start + round_up(std::max<std::size_t>(size, 1), kCacheLine);
  const std::scoped_lock lock(mutex_);
  if (const auto after = gaps_.find(end); after != gaps_.end()) {
    end += after->second;
    remove_gap(after->first, after->second);
  }
  if (auto before = gaps_.lower_bound(start); before != gaps_.begin()) {
    if (--before; before->first + before->second == start) {
      start = before->first;
      remove_gap(before->first, before->second);
    }
  }
  if (end == used_) {
    used_ = start;
  } else {
    add_gap(start, end - start);
  }
}

void HugePages::add_gap(std::size_t start, std::size_t size) {
  gaps_.emplace(start, size);
  by_size_.emplace(size, start);
}

void HugePages::remove_gap(std::size_t start, std::size_t size) {
  gaps_.erase(start);
  by_size_.erase({size, start});
}

// What is made ready ends on small pages, so that it is not rounded up to a huge one.
void HugePages::expect(std::size_t bytes) {
  const std::size_t from = bytes / kHugePage * kHugePage;
  const std::size_t to = round_up(bytes + headroom(bytes), kHugePage);
  if (to <= kArenaBytes) madvise(&bytes_[from], to - from, MADV_NOHUGEPAGE);
  const std::scoped_lock lock(mutex_);
  expected_ = bytes;
  want_enough();
}

void HugePages::want_enough() {
  const std::size_t enough = round_up(std::max(used_ + headroom(used_), expected_), kTouchedAtOnce);
  const std::size_t wanted = std::min(enough, kArenaBytes);
  if (wanted <= wanted_) return;
  wanted_ = wanted;
  wanted_.notify_one();
}

void HugePages::touch_ahead() {
  for (std::size_t touched = 0;; touched += kTouchedAtOnce) {
    wanted_.wait(touched);
    if (wanted_ == kStop) return;
    madvise(&bytes_[touched], kTouchedAtOnce, MADV_POPULATE_WRITE);
  }
}

}  // namespace fabric::runtime
