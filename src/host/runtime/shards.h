// The sockets and threads that move big pictures. A process that none can reach has none.
//
// The machine stays one, and decides everything, on one thread at a time. What is sharded is the copying. The
// kernel deals each big stream to one of many sockets on the trunk's port. A thread empties such a socket,
// takes the machine lock for a moment to show the machine the labels, and then runs the jobs that the machine
// handed off, while the bytes are still in its cache. A socket has one thread at a time, so a stream keeps
// its order.
#pragma once

#include <deque>

#include "host/runtime/footing.h"
#include "host/runtime/links.h"
#include "host/runtime/machine_lock.h"
#include "host/runtime/semaphore.h"
#include "host/runtime/worker_pool.h"

namespace fabric::runtime {

// Every call but stop() and send() is for a thread that holds the machine lock.
class Shards {
 public:
  Shards(Links& links, const Oscillator& oscillator, const Footing& footing);
  ~Shards() { stop(); }

  MachineLock& machine_lock() { return machine_lock_; }

  void receive_for(Machine& machine);  // from now on
  void take_edition();                 // after the links
  void stop();

  // The threads read this socket too, until it is dropped, and call `take` with the machine lock. False if
  // they cannot.
  using TakePackets = std::function<void(std::span<const Received>, Machine&)>;
  bool add_input(UdpSocket& socket, TakePackets take);
  void drop_input(const UdpSocket& socket);
  bool has_inputs() const { return !inputs_.empty(); }

  // As in Io.
  void send(PortId port, Lane lane, std::uint32_t stream, Datagrams datagrams);
  void spread(std::size_t count, const std::function<void(std::size_t)>& job);
  void hand_off(std::function<void()> job);
  void await_jobs();  // that were handed off

  void tend(TrueTime now);   // about once a second
  void follow_interfaces();  // after the links and the edges
  Links::Beside counts() const;
  std::uint64_t turns() const { return turns_; }

 private:
  struct Readable {
    bool is_input = false;
    std::mutex receiving;
  };

  // Plain RTP. One that is dropped is kept for the next, since a thread may be on its way to it.
  struct Input : Readable {
    Input() { is_input = true; }

    int descriptor = -1;
    std::uint64_t uses = 0;
    TakePackets take;
  };

  struct Shard : Readable {
    Shard(Outlet twin, std::size_t of_socket) : outlet(std::move(twin)), socket(of_socket) {}

    mutable std::mutex sending;
    Outlet outlet;
    std::uint64_t sends = 0, bytes_sent = 0;

    std::size_t socket;  // that it is a twin of
    DueQueue<Links::Arrival> held_back;
    Descriptor timer;  // for what is held back
  };

  // One thread.
  struct Hand {
    ChunkPool::Chunk chunk;
    std::size_t used = 0;
    std::vector<Received> received;
    std::optional<ReceiveBatch> packets;
    std::vector<BufferHold> holds;  // of what its jobs read
    std::vector<std::function<void()>> jobs;
    std::mutex working;  // held from the machine lock until they end
    std::jthread thread;
  };

  void open();
  void open_twins(std::size_t socket);
  void listen(std::size_t socket);
  int watch(int operation, int descriptor, Readable& readable, std::uint32_t events) const;
  void work(Hand& hand);
  Readable* next_ready(int timeout_ms) const;
  Readable* wait_for_ready();
  bool call_another();
  void call_for_help();
  void serve(Hand& hand, Shard& shard);
  void serve(Hand& hand, Input& input);
  static bool receive(Hand& hand, UdpSocket& socket);
  void take_turn(Hand& hand, Shard& shard);
  void wake_when_due(Shard& shard) const;

  Links& links_;
  const Oscillator& oscillator_;
  Machine* machine_ = nullptr;
  const Footing& footing_;
  MachineLock machine_lock_;
  std::deque<std::deque<Shard>> shards_;  // by the links' socket
  std::deque<Input> inputs_;
  bool opened_ = false;
  std::atomic<bool> usable_ = false;  // every trunk socket has its shards
  std::atomic<bool> roomy_ = false;   // their buffers are as large as is wanted
  Hand* holds_machine_ = nullptr;
  std::uint64_t turns_ = 0;
  Descriptor ready_;  // an epoll set
  Descriptor bell_;   // rung to stop
  std::atomic<bool> stopping_ = false;
  std::atomic<bool> watched_ = false;  // a thread waits on `ready_`
  std::atomic<TrueTime> any_rested_{true_now()};
  std::atomic<int> resting_ = 0;
  Semaphore calls_;
  std::deque<Hand> hands_;
  WorkerPool gang_;
};

}  // namespace fabric::runtime
