// Copies that are decided now and made later, perhaps on another thread.
#pragma once

#include "base/io/bytes.h"

namespace fabric {

class Copies {
 public:
  explicit Copies(std::size_t expected) { list_.reserve(expected); }

  void add(std::uint8_t* to, Bytes from) { list_.emplace_back(to, from); }
  bool empty() const { return list_.empty(); }

  // For bytes that will have left the cache before they are read.
  void make() const;

 private:
  std::vector<std::pair<std::uint8_t*, Bytes>> list_;
};

}  // namespace fabric
