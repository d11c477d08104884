// The sockets by which big pictures come, and the threads that share a heavy load.
//
// The kernel deals each big stream to one of many shards of the trunk's port. At each wake-up the machine's
// thread empties them, with as many helpers as there are megabytes to move. The machine stays one, and
// decides everything. A thread receives, takes the machine lock for a moment to show it the labels, and then
// runs the jobs that it handed off, while the bytes are still in its cache. A shard has one thread at a time,
// so a stream keeps its order.
#pragma once

#include <sys/epoll.h>

#include <deque>

#include "base/io/lending_mutex.h"
#include "host/runtime/footing.h"
#include "host/runtime/links.h"
#include "host/runtime/machine_lock.h"
#include "host/runtime/worker_pool.h"

namespace fabric::runtime {

// Every call but send() is for the thread that runs the machine.
class Shards {
 public:
  Shards(Links& links, const Oscillator& oscillator, const Footing& footing);

  void open();          // the sockets, or later if a hand-over is under way
  void take_edition();  // after the links

  // This socket is read likewise until it is dropped, and `take` is called with the machine lock. False if it
  // cannot be.
  using TakePackets = std::function<void(std::span<const Received>, Machine&)>;
  bool add_input(UdpSocket& socket, TakePackets take);
  void drop_input(const UdpSocket& socket);  // not while it delivers

  // All that has come, unless that would take too long. Call it after the links have delivered, so that the
  // machine hears no cue without the pictures that were sent before it.
  void deliver(Machine& machine);
  TrueTime wake_by() const { return wake_by_; }
  int urgent_descriptor() const { return urgent_.get(); }  // readable while backfill waits, or -1

  // As in Io.
  void send(PortId port, Lane lane, std::uint32_t stream, Datagrams datagrams);
  void spread(std::size_t count, const std::function<void(std::size_t)>& job);
  void hand_off(std::function<void()> job);

  void tend(TrueTime now);   // about once a second
  void follow_interfaces();  // after the links and the edges
  Links::Beside counts() const;
  std::uint64_t turns() const { return turns_; }
  std::uint64_t helpers_called() const { return helpers_called_; }

 private:
  struct Readable {
    bool is_input = false;
    std::uint64_t listed_in = 0;  // the last round that had it
    std::uint64_t emptied_in = 0;
    std::size_t last_bytes = 0;  // that it gave then
  };

  struct Input : Readable {  // of plain RTP
    int descriptor = -1;
    TakePackets take;
  };

  struct Shard : Readable, ShardSockets {
    Shard(ShardSockets sockets, std::size_t of_socket)
        : ShardSockets(std::move(sockets)), socket(of_socket) {}

    mutable LendingMutex sending;  // by the outlet
    std::uint64_t sends = 0, bytes_sent = 0;

    std::size_t socket;  // that it is a twin of
    Links::Siding siding;
    TrueTime counted_from;
    std::size_t counted = 0;  // what it has received since, as its socket would count that
  };

  // What one thread works with.
  struct Hand {
    ChunkPool::Chunk chunk;
    std::size_t used = 0;
    std::vector<Received> received;
    std::optional<ReceiveBatch> packets;
    std::vector<BufferHold> holds;  // of what its jobs read
    std::vector<std::function<void()>> jobs;
  };

  void put(PortId port, Lane lane, std::uint32_t stream, Datagrams datagrams);
  void listen(Shard& shard) const;
  std::size_t list_ready(TrueTime now);
  bool take_turn(Hand& hand, Shard& shard, Machine& machine);
  bool take_turn(Hand& hand, Input& input, Machine& machine);
  static bool receive(Hand& hand, Inlet& inlet);
  void show(Hand& hand, Shard& shard, Machine& machine);
  void note_load(Shard& shard, TrueTime now);
  void deepen_the_busy();
  void plan_wake(TrueTime began);

  Links& links_;
  const Oscillator& oscillator_;
  const Footing& footing_;
  MachineLock machine_lock_;
  std::deque<std::deque<Shard>> shards_;  // by the links' socket
  std::map<int, Input> inputs_;
  Nanos input_period_ = Nanos::max();
  bool failed_ = false;
  bool usable_ = false;  // every trunk socket has its shards
  Descriptor all_;       // epoll sets
  Descriptor urgent_;

  std::uint64_t round_ = 0;
  std::vector<epoll_event> events_;
  std::vector<Readable*> ready_;
  std::vector<Shard*> delayed_;    // their sidings hold something
  std::vector<std::size_t> busy_;  // the links' sockets with a shard that a pause would overflow
  Hand* holds_machine_ = nullptr;
  TrueTime wake_by_ = TrueTime::max();
  TrueTime measured_at_;
  TrueTime emptied_at_;  // all of them
  double bytes_a_second_ = 0;
  std::uint64_t turns_ = 0;
  std::uint64_t helpers_called_ = 0;
  std::deque<Hand> hands_;
  WorkerPool gang_;
};

}  // namespace fabric::runtime
