#include <gtest/gtest.h>

#include <future>

#include "host/runtime/chunk_pool.h"
#include "host/runtime/huge_pages.h"
#include "host/runtime/layout.h"
#include "host/runtime/pin.h"
#include "host/runtime/priority.h"
#include "host/runtime/shared_memory.h"

namespace fabric::runtime {
namespace {

std::size_t resident(void* start, std::size_t size) {
  std::vector<unsigned char> pages(size / getpagesize());
  checked(mincore(start, size, pages.data()), "cannot examine memory");
  return static_cast<std::size_t>(std::ranges::count(pages, 1)) * getpagesize();
}

TEST(ChunkPool, PacksWhatIsHeldAndRewindsWhenNothingIs) {
  ChunkPool pool(ChunkPool::kChunkBytes);
  ChunkPool::Cursor room(pool);
  std::uint8_t* const start = room.space().data();
  BufferHold hold = room.keep(128);
  EXPECT_EQ(room.space().data(), start + 128);
  hold.reset();
  EXPECT_EQ(room.space().data(), start);
}

TEST(ChunkPool, IsBoundedAndReusesTheLowestFirst) {
  ChunkPool pool(3 * ChunkPool::kChunkBytes);
  ChunkPool::Cursor room(pool);
  std::vector<BufferHold> chunks;
  while (!room.space().empty()) {
    const BufferHold& hold = room.keep(60'000);
    if (chunks.empty() || chunks.back() != hold) chunks.push_back(hold);
  }
  ASSERT_EQ(chunks.size(), 3U);
  const void* const lower = std::min(chunks[0].get(), chunks[1].get(), std::less());
  chunks[0].reset();
  chunks[1].reset();
  EXPECT_EQ(room.space().data(), lower);
}

TEST(HugePages, WhatATableHasOutgrownIsUsedAgain) {
  const HugePages memory;
  Table<std::uint8_t> growing(1 << 20);
  const std::uint8_t* const first = growing.data();
  growing.resize(2 << 20);
  const Table<std::uint8_t> one(1 << 19);
  const Table<std::uint8_t> two(1 << 19);
  const Table<std::uint8_t> three(1 << 19);
  EXPECT_EQ(one.data(), first);
  EXPECT_EQ(two.data(), first + (1 << 19));
  EXPECT_EQ(three.data(), growing.data() + growing.size());
}

TEST(HugePages, WhatIsExpectedIsMadeReadyAndNotRoundedUpToAHugePage) {
  constexpr std::size_t kExpected = 5 << 20;
  HugePages memory(kExpected);
  memory.make_ready();
  Table<std::uint8_t> first(1);
  while (resident(first.data(), 2 * kExpected) < kExpected) std::this_thread::yield();
  EXPECT_EQ(resident(first.data(), 2 * kExpected), kExpected);
}

TEST(HugePages, InARealTimeProcessPagesAreTouchedAtTheRankOfMedia) {
  const std::vector<pid_t> others = threads_of(getpid());
  HugePages memory;
  std::vector<pid_t> added = threads_of(getpid());
  std::erase_if(added, [&](pid_t thread) { return std::ranges::count(others, thread) != 0; });
  const bool allowed = std::async(std::launch::async, [&] {
                         const bool raised = run_in_real_time(Urgency::control);
                         memory.make_ready();
                         return raised;
                       }).get();
  if (!allowed) GTEST_SKIP() << "real-time scheduling is not allowed";
  constexpr std::size_t kUsed = 1 << 20;
  void* const untouched = std::pmr::get_default_resource()->allocate(kUsed);
  while (resident(untouched, kUsed) < kUsed) std::this_thread::yield();
  sched_param priority{};
  sched_getparam(std::ranges::max(added), &priority);
  EXPECT_EQ(static_cast<Urgency>(priority.sched_priority), Urgency::media);
}

TEST(HugePages, WhatABurstTookGoesBackAndWhatIsInUseStays) {
  constexpr std::size_t kBurst = 24 << 20;
  const HugePages memory(0, 1ms);
  Table<std::uint8_t> below(4096, 1);
  ChunkPool pool(kBurst);
  ChunkPool::Cursor room(pool);
  std::vector<BufferHold> burst;
  while (!room.space().empty()) burst.push_back(room.keep(60'000));
  const Table<std::uint8_t> above(4096, 2);
  EXPECT_GE(resident(below.data(), 2 * kBurst), kBurst);
  burst.clear();
  for (int second = 0; second < 30; ++second) pool.tend();
  while (resident(below.data(), 2 * kBurst) > kBurst / 8) std::this_thread::yield();
  EXPECT_EQ(std::ranges::count(below, 1) + std::ranges::count(above, 2), 8192);
  EXPECT_FALSE(room.space().empty());
}

TEST(RingFile, IsKeptAtTheSameSizeAndReplacedAtAnother) {
  const auto dir = std::filesystem::path(testing::TempDir()) / ("fabric-ring-" + std::to_string(getpid()));
  open_ring(dir, "node", 4096)->bytes()[7] = 42;
  const auto again = open_ring(dir, "node", 4096);
  EXPECT_EQ(again->bytes()[7], 42);

  EXPECT_EQ(open_ring(dir, "node", 8192)->bytes()[7], 0);
  EXPECT_EQ(again->bytes()[7], 42) << "a reader of the old ring is not disturbed";

  const auto memory = std::filesystem::read_symlink(ring_path(dir, "node"));
  EXPECT_EQ(std::filesystem::file_size(memory), 8192U);
  remove_ring(dir, "node");
  EXPECT_FALSE(std::filesystem::exists(memory));
  std::filesystem::remove_all(dir);
}

}  // namespace
}  // namespace fabric::runtime
