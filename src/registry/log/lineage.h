// Which life of the plant a log belongs to. The application draws a number for its first entry, and appends
// no other kind until that is committed. Terms and indexes mean nothing between logs whose numbers differ.
#pragma once

#include "registry/log/local_log.h"

namespace fabric::log {

struct Lineage {
  std::uint64_t id = 0;
  bool firm = false;  // its entry is known to be committed
};

// Looks at the log again only when the answer may have changed.
class LineageWatch {
 public:
  explicit LineageWatch(std::optional<LineageReader> reader) : reader_(std::move(reader)) {}

  Lineage of(const LocalLog& local, Index commit);

 private:
  std::optional<LineageReader> reader_;
  Lineage known_;
  std::weak_ptr<const Snapshot> snapshot_;
  std::tuple<Index, Term, Index> extent_;  // the last entry, its term, and the last committed
};

}  // namespace fabric::log
