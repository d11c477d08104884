#include "host/runtime/huge_pages.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "host/runtime/priority.h"
#include "host/runtime/resident.h"

namespace fabric::runtime {
namespace {

constexpr std::size_t kTouchedAtOnce = 128 << 10;           // on a huge page, the first touch brings it all
constexpr std::size_t kArenaBytes = std::size_t{16} << 30;  // of address space; more comes from the heap

// Below this, only what is expected is on huge pages, since rounding up to one would add too large a share.
constexpr std::size_t kAlwaysHuge = 32 << 20;

// For the next receive chunk, or a few new feeds.
constexpr std::size_t headroom(std::size_t used) { return std::min(used / 8, kHugePage / 4) + used / 32; }

constexpr std::size_t round_up(std::size_t size, std::size_t unit) { return (size + unit - 1) / unit * unit; }
constexpr std::size_t taken_for(std::size_t size) {
  return round_up(std::max<std::size_t>(size, 1), kCacheLine);
}

MutableBytes aligned(MutableBytes bytes) {
  return bytes.subspan(kHugePage - reinterpret_cast<std::uintptr_t>(bytes.data()) % kHugePage, kArenaBytes);
}

}  // namespace

HugePages::HugePages(std::size_t expected, std::chrono::milliseconds patience)
    : mapping_(kArenaBytes + kHugePage, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1),
      bytes_(aligned(mapping_.bytes())),
      expected_(std::min(expected, kArenaBytes)),
      patience_(patience) {
  madvise(bytes_.data(), bytes_.size(), MADV_HUGEPAGE);
  if (const std::size_t from = expected_ / kHugePage * kHugePage; from < kAlwaysHuge)
    madvise(&bytes_[from], kAlwaysHuge - from, MADV_NOHUGEPAGE);
  keeper_ = std::jthread(std::bind_front(&HugePages::keep, this));
  std::pmr::set_default_resource(this);
}

HugePages::~HugePages() { std::pmr::set_default_resource(nullptr); }

void HugePages::make_ready() {
  const std::scoped_lock lock(mutex_);
  ready_ = expected_;
  real_time_ = sched_getscheduler(0) == SCHED_RR;
  changed_.notify_one();
}

// The caller shares the work, since it has nothing else to do.
void HugePages::await_ready() { madvise(bytes_.data(), expected_, MADV_POPULATE_WRITE); }

void* HugePages::do_allocate(std::size_t size, std::size_t alignment) {
  const std::scoped_lock lock(mutex_);
  if (alignment > kCacheLine || extents_.top() + taken_for(size) > kArenaBytes)
    return std::pmr::new_delete_resource()->allocate(size, alignment);
  const std::size_t start = extents_.take(taken_for(size));
  if (wanted() > touched_) changed_.notify_one();
  return &bytes_[start];
}

void HugePages::do_deallocate(void* address, std::size_t size, std::size_t alignment) {
  const std::size_t start =
      reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(bytes_.data());
  if (start >= kArenaBytes) return std::pmr::new_delete_resource()->deallocate(address, size, alignment);
  const std::scoped_lock lock(mutex_);
  extents_.give({start, taken_for(size)});
  if (size >= kTouchedAtOnce && large_frees_++ == 0) changed_.notify_one();
}

std::size_t HugePages::wanted() const {
  const std::size_t top = extents_.top();
  return std::min(round_up(std::max(top + headroom(top), ready_), kTouchedAtOnce), kArenaBytes);
}

// While large blocks come and go, as big pictures' feeds do, what is free will soon be needed again.
// The reserve is a long job for a process that is only starting, so it must not hold up others' media.
void HugePages::keep(const std::stop_token& stop) {
  const auto short_of_pages = [this] { return wanted() > touched_; };
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return short_of_pages() || large_frees_ > 0; }) &&
         !stop.stop_requested()) {
    if (const std::uint64_t frees = large_frees_; changed_.wait_for(lock, stop, patience_, short_of_pages)) {
      const std::size_t from = std::exchange(touched_, touched_ + kTouchedAtOnce);
      if (real_time_) run_in_real_time(from < ready_ ? Urgency::control : Urgency::media);
      lock.unlock();
      touch_pages(&bytes_[from], kTouchedAtOnce);
      lock.lock();
    } else if (frees == large_frees_) {
      if (real_time_) run_in_real_time(Urgency::media);
      give_back(lock);
    }
  }
}

// Free extents are taken for the while, so that the lock need not be held through the system calls.
void HugePages::give_back(std::unique_lock<LendingMutex>& lock) {
  large_frees_ = 0;
  const std::size_t kept = wanted();
  const std::size_t top = extents_.top();
  const std::vector<Extent> unused = extents_.take_all(kTouchedAtOnce, round_up(touched_, kHugePage));
  touched_ = std::min(touched_, kept);
  lock.unlock();
  for (const auto [start, size] : unused) {
    const std::size_t from = round_up(std::max(start, start >= top ? kept : expected_), kTouchedAtOnce);
    const std::size_t to = (start + size) / kTouchedAtOnce * kTouchedAtOnce;
    if (from < to) madvise(&bytes_[from], to - from, MADV_DONTNEED);
  }
  lock.lock();
  for (const Extent extent : unused) extents_.give(extent);
}

}  // namespace fabric::runtime
