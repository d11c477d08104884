// Copies whose bytes will have left the cache before they are read.
#pragma once

#include "base/io/bytes.h"

namespace fabric {

// Below this, the fence and the lines at each end cost more than is saved.
inline constexpr std::size_t kLeastUncachedBytes = 4096;

void copy_uncached(std::uint8_t* to, Bytes from);

// Those that are decided now and made later, perhaps on another thread.
class Copies {
 public:
  explicit Copies(std::size_t expected) { list_.reserve(expected); }

  void add(std::uint8_t* to, Bytes from) { list_.emplace_back(to, from); }
  bool empty() const { return list_.empty(); }
  void make() const;

 private:
  std::vector<std::pair<std::uint8_t*, Bytes>> list_;
};

}  // namespace fabric
