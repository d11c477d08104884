// One client's conversation, in any of the protocols. It is given bytes and the time, and does no I/O.
#pragma once

#include <atomic>

#include "panels/matrix.h"
#include "panels/timing.h"

namespace fabric::panels {

// Any thread may read them.
struct Counts {
  std::atomic<std::uint64_t> connections = 0;
  std::atomic<std::uint64_t> strangers = 0;  // connections and datagrams from addresses that are not allowed
  std::atomic<std::uint64_t> dropped = 0;    // clients that read too slowly, spoke no protocol or made room
  std::atomic<std::uint64_t> malformed = 0;
  std::atomic<std::uint64_t> requests = 0;
  std::atomic<std::uint64_t> refused = 0;  // requests, wholly or in part
  std::atomic<std::uint64_t> tally_received = 0;
  std::atomic<std::uint64_t> tally_sent = 0;
  std::atomic<std::uint64_t> tally_unsent = 0;
};

// What a panel asks of the routing service.
struct Order {
  using Accepted = std::set<Number>;  // destinations

  Intent intent;                  // a take, a lock or an unlock
  std::vector<Connect> connects;  // only a take reads more than their destinations
  std::string who;
  bool override_locks = false;
  std::optional<Time> came;                        // at the earliest; its connection fills this in
  std::function<void(const Accepted&)> on_answer;  // not called once the session has ended
};

// Changes for every client. The first session of each dialect puts them into words for the others.
struct Bulletin {
  MatrixChanges changes;
  std::optional<std::string> swp08, swp08_extended, videohub;
};

// What a session leaves for its connection to do.
struct Outbox {
  std::string bytes;
  std::vector<Order> orders;
  bool hang_up = false;
};

class Session {
 public:
  virtual ~Session() = default;

  // Reads up to the end of one message, since each may have a long answer. Returns how many bytes it took.
  virtual std::size_t read(Time now, std::string_view bytes) = 0;
  virtual void tell(Bulletin& /*bulletin*/) {}

  // Whether it has read the beginning of an order that is not yet in the outbox.
  virtual bool is_gathering() const { return false; }

  // Call it when the client has been read to its end. Returns when to call it again.
  virtual Time on_quiet(Time /*now*/) { return Time::max(); }

  Outbox outbox;
};

}  // namespace fabric::panels
