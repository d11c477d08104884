// How a link's loss of big pictures is counted. They come by other sockets than the hellos, and a kernel may
// send them at any moment, so their place among the hellos says nothing. The sender therefore says how many
// packets it sent of a span of each stream's numbers. What was lost before this link is in neither count.
#pragma once

#include <boost/container/flat_map.hpp>
#include <utility>
#include <vector>

#include "base/time/rate.h"
#include "base/wire/trunk.h"

namespace fabric {

struct PacketSpan {
  std::uint32_t first = 0;
  std::uint32_t end = 0;
  std::uint32_t packets = 0;  // of those numbers

  std::int64_t length() const { return std::max(wrapped_lead(end, first), 0); }
  std::int64_t lacks() const { return length() - packets; }
};

// Of one link, since they were last taken.
class SpansSent {
 public:
  using ByStream = boost::container::flat_map<wire::StreamId, PacketSpan>;

  void add(wire::StreamId stream, const PacketSpan& more);
  ByStream take() { return std::exchange(spans_, {}); }

 private:
  ByStream spans_;
};

class SpansHeard {
 public:
  struct Count {
    std::int64_t sent = 0;
    std::int64_t come = 0;
  };

  void note_run(const wire::Run& run) { note_come(run.stream, {run.first, run.end(), run.count}, false); }
  void note_passed(wire::StreamId stream, const PacketSpan& span) { note_come(stream, span, true); }
  void note_sent(wire::StreamId stream, const PacketSpan& span);

  // At each hello. It counts the spans that their streams have passed, each once.
  Count settle();

  // What has come since, and the most that can have been sent.
  Count unsettled() const;

 private:
  struct Stream {
    std::uint32_t from = 0;  // `come` has all that came from this number on
    std::uint32_t next = 0;
    int silent_hellos = 0;
    bool by_kernel = false;  // which says how many of a span passed, and not which
    std::vector<PacketSpan> come;
    std::vector<PacketSpan> sent;
  };

  void note_come(wire::StreamId id, const PacketSpan& span, bool by_kernel);
  static void settle(Stream& stream, const PacketSpan& sent, Count& count);

  boost::container::flat_map<wire::StreamId, Stream> streams_;
};

}  // namespace fabric
