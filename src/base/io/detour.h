// The plant's own links, as a second way for control messages. A runtime sends each message by its direct
// connection, and gives a copy to this if it is urgent, or if that connection is missing or has stalled.
#pragma once

#include "base/io/io.h"

namespace fabric {

// A connection has stalled once nothing has been acknowledged for this long beyond its round trip. It
// outlasts a delayed acknowledgement, and has passed by a node's next report.
inline constexpr Nanos kStalledAfter = 100ms;

// For the machine's thread. What it is given leaves at the next poll.
class Detour {
 public:
  virtual ~Detour() = default;

  virtual bool reaches(ProcessId peer) = 0;

  // The bytes come out at the other end's Io::on_detoured. They are dropped unless it reaches that end.
  virtual void carry(ProcessId to, Delivery delivery, std::string bytes) = 0;

  // A replica answers a process by the way that it last heard from it, since that end finds a stall first.
  virtual void note_way(ProcessId from, bool detoured) = 0;
  virtual bool is_wanted_by(ProcessId peer) const = 0;
};

}  // namespace fabric
