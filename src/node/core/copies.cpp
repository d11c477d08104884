#include "node/core/copies.h"

#if defined(__SSE2__) && !defined(__SANITIZE_THREAD__) && !defined(__SANITIZE_ADDRESS__)
#define FABRIC_STREAMS
#include <emmintrin.h>

#include <algorithm>
#endif

namespace fabric {
namespace {

using Copy = std::pair<std::uint8_t*, Bytes>;

#ifdef FABRIC_STREAMS

// An ordinary store first reads the line that it is about to replace, which takes nearly half of the time.
// Where one copy ends as the next begins they are stitched, since a single such store in a line would cost as
// much.
void make_uncached(std::span<const Copy> list) {
  constexpr std::size_t kStep = sizeof(__m128i);
  const auto stream = [](std::uint8_t* to, const std::uint8_t* from) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(to), _mm_loadu_si128(reinterpret_cast<const __m128i*>(from)));
  };
  _mm_sfence();  // or a ring's reader could see these stores before the one that withdrew the slot
  bool stitched = false;
  for (auto each = list.begin(); each != list.end(); ++each) {
    std::uint8_t* const to = each->first;
    const std::uint8_t* const from = each->second.data();
    const std::size_t size = each->second.size();
    std::size_t at = std::min(size, -reinterpret_cast<std::uintptr_t>(to) % kStep);
    if (at != 0 && !stitched) copy_short(to, {from, at});
    for (; at + 4 * kStep <= size; at += 4 * kStep) {
      for (std::size_t i = 0; i < 4 * kStep; i += kStep) stream(to + at + i, from + at + i);
    }
    for (; at + kStep <= size; at += kStep) stream(to + at, from + at);
    const auto next = each + 1;
    stitched = at != size && size >= kStep && next != list.end() && next->first == to + size &&
               next->second.size() >= kStep;
    if (stitched) {
      std::uint8_t seam[2 * kStep];
      std::memcpy(seam, from + size - kStep, kStep);
      std::memcpy(seam + kStep, next->second.data(), kStep);
      stream(to + at, seam + kStep - (size - at));
    } else if (at != size) {
      copy_short(to + at, {from + at, size - at});
    }
  }
  _mm_sfence();
}

#else

void make_uncached(std::span<const Copy> list) {
  for (const auto& [to, from] : list) copy_short(to, from);
}

#endif

}  // namespace

void copy_uncached(std::uint8_t* to, Bytes from) {
  const Copy copy{to, from};
  make_uncached({&copy, 1});
}

void Copies::make() const { make_uncached(list_); }

}  // namespace fabric
