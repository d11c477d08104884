// A row for each stream that a process has had to do with, which is seldom more than a small part of the
// plant's.
#pragma once

#include "mesh/streams.h"

namespace fabric {

// Rows come in pages, which are made when first used. A node's flows lie together, and so does a plane.
template <class Row>
class StreamTable {
 public:
  void grow(const Streams& streams) { pages_.resize(streams.count() / kRows + 1); }

  Row& operator[](StreamId stream) {
    Table<Row>& page = pages_[stream / kRows];
    if (page.empty()) [[unlikely]]
      page.resize(kRows);
    return page[stream % kRows];
  }

  const Row& operator[](StreamId stream) const {
    static const Row kUnused{};
    const Table<Row>& page = pages_[stream / kRows];
    return page.empty() ? kUnused : page[stream % kRows];
  }

 private:
  static constexpr std::size_t kRows = 128;

  std::vector<Table<Row>> pages_;
};

}  // namespace fabric
