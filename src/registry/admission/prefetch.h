// In a large plant nearly every look-up misses the caches. Asked for together, the misses overlap.
#pragma once

#include "base/io/bytes.h"

namespace fabric {

template <class Object>
[[gnu::always_inline]] inline void prefetch(const Object& object) {
  prefetch(&object, sizeof object);
}

}  // namespace fabric
