// In a large plant nearly every look-up misses the caches. Asked for together, the misses overlap.
#pragma once

#include "base/io/bytes.h"

namespace fabric {

template <class Object>
void prefetch(const Object& object) {
  const auto* bytes = reinterpret_cast<const char*>(&object);
  for (std::size_t at = 0; at < sizeof object; at += kCacheLine) __builtin_prefetch(bytes + at);
  __builtin_prefetch(bytes + sizeof object - 1);
}

}  // namespace fabric
