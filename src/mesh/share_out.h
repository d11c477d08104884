// Gives a process as many threads as its load is worth, whatever the sizes of its flows.
#pragma once

#include "base/io/io.h"

namespace fabric {

// Returns once `work` has been done on every item. They are dealt out in jobs that each move a megabyte or
// so, which takes ten times as long as to wake a thread.
template <class Item>
void share_out(Io& io, const std::vector<Item>& items, const auto& bytes_of, const auto& work) {
  constexpr std::size_t kJobBytes = 1'000'000;
  std::vector<std::size_t> starts;
  for (std::size_t at = 0, bytes = kJobBytes; at < items.size(); bytes += bytes_of(items[at++])) {
    if (bytes < kJobBytes) continue;
    starts.push_back(at);
    bytes = 0;
  }
  starts.push_back(items.size());
  const auto job = [&](std::size_t number) {
    for (std::size_t at = starts[number]; at < starts[number + 1]; ++at) work(items[at]);
  };
  if (starts.size() == 2) job(0);
  if (starts.size() > 2) io.spread(starts.size() - 1, job);
}

}  // namespace fabric
