// For tables by id, which grow a little with each edition.
#pragma once

#include <cstddef>

namespace fabric {

// With some to spare, since moving a large plant's table would hold up takes. What is spare is never touched.
void make_room(auto& table, std::size_t size) {
  if (size > table.capacity()) table.reserve(size + size / 4);
}

}  // namespace fabric
