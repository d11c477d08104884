#pragma once

#include <cstdint>
#include <cstring>
#include <memory_resource>
#include <span>
#include <vector>

namespace fabric {

using Bytes = std::span<const std::uint8_t>;
using MutableBytes = std::span<std::uint8_t>;

inline constexpr std::size_t kCacheLine = 64;

// A long-lived array of the media path. A runtime may put these on huge pages.
template <class T>
using Table = std::pmr::vector<T>;

// For packets. Given a size that it knows to be small, GCC writes `rep movs`, which is slow to start.
inline void copy_short(std::uint8_t* out, Bytes bytes) {
  std::size_t size = bytes.size();
  asm("" : "+r"(size));  // hides the size's range, so that the C library's vector code does the copy
  std::memcpy(out, bytes.data(), size);
}

// A process wakes with cold caches, so the media path asks for its memory a few packets ahead.
template <bool kToWrite = false>
[[gnu::always_inline]] inline void prefetch(const void* start, std::size_t size) {
  asm volatile("");  // or GCC finds that a function of prefetches does nothing, and drops its calls
  const auto* bytes = static_cast<const std::uint8_t*>(start);
  for (std::size_t at = 0; at < size; at += kCacheLine) __builtin_prefetch(bytes + at, kToWrite);
  if (size > 0) __builtin_prefetch(bytes + (size - 1), kToWrite);  // one byte at null is allowed
}

}  // namespace fabric
