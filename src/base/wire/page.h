// A page is a media datagram for a link with no MTU. Its labels lie together, so that a reader fetches only
// the content that it wants, and need not wait for each label to learn where the next is.
//
//   page:  kind 8 | where in the body its labels begin 20 | zeros 12 | content | content | ... | label |
//   label | ...
//
// No label begins like that, since no packet is empty.
#pragma once

#include "base/wire/trunk.h"

namespace fabric::wire {

inline constexpr std::size_t kPageHeadBytes = 4;

inline bool is_page(Bytes body) {
  return body.size() >= kPageHeadBytes && get32(body.data()) != 0 &&
         get32(body.data()) % (1U << kStreamShift) == 0;
}

// As read_runs.
inline bool read_page(Bytes body, std::size_t stream_count, Run*& out) {
  const std::size_t labels_at = get32(body.data()) >> kStreamShift;
  if (labels_at < kPageHeadBytes || labels_at > body.size()) return false;
  Bytes content = body.first(labels_at).subspan(kPageHeadBytes);
  Bytes labels = body.subspan(labels_at);
  prefetch(labels.data(), labels.size());
  while (labels.size() >= kRunLabelBytes) {
    const std::size_t label = read_label(labels, stream_count, *out);
    if (label == 0 || out->big || out->size() > content.size()) return false;
    out->data = content.data();
    content = content.subspan(out->size());
    labels = labels.subspan(label);
    ++out;
  }
  return labels.empty() && content.empty();
}

}  // namespace fabric::wire
