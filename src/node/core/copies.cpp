#include "node/core/copies.h"

#if defined(__SSE2__) && !defined(__SANITIZE_THREAD__) && !defined(__SANITIZE_ADDRESS__)
#include <emmintrin.h>

#include <algorithm>

// An ordinary store first reads the line that it is about to replace, which takes nearly half of the time.
void fabric::Copies::make() const {
  constexpr std::size_t kStep = sizeof(__m128i);
  for (const auto& [to, from] : list_) {
    std::size_t at = std::min(from.size(), -reinterpret_cast<std::uintptr_t>(to) % kStep);
    if (at != 0) copy_short(to, from.first(at));
    const std::uint8_t* const source = from.data();
    std::uint8_t* const target = to;
    for (const std::size_t size = from.size(); at + kStep <= size; at += kStep) {
      _mm_stream_si128(reinterpret_cast<__m128i*>(target + at),
                       _mm_loadu_si128(reinterpret_cast<const __m128i*>(source + at)));
    }
    if (at != from.size()) copy_short(to + at, from.subspan(at));
  }
  _mm_sfence();
}

#else

void fabric::Copies::make() const {
  for (const auto& [to, from] : list_) copy_short(to, from);
}

#endif
