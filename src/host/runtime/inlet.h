// Several sockets of one port, read as one queue.
//
// A socket holds no more than the host's limit, which is 16 ms of 2 Gbit/s as a rule, and hosts pause for
// longer. So the kernel deals arrivals to the sockets at random, and their stamps put them back in order.
#pragma once

#include <poll.h>

#include "host/runtime/udp_socket.h"

namespace fabric::runtime {

// For one thread at a time. What it has not given out stays in the kernel, where a successor would find it.
class Inlet {
 public:
  explicit Inlet(const UdpSocket& first) { watch(first); }  // which must outlast it

  void add(UdpSocket twin) { watch(twins_.emplace_back(std::move(twin))); }
  std::size_t depth() const { return queues_.size(); }
  bool is_deep() const { return depth() > 1 && !twins_idle_; }
  void set_twins_idle(bool idle) {
    twins_idle_ = idle;
  }  // the filter gives them nothing, so none need be read

  // As UdpSocket::receive. A deep one also joins the datagrams that came together but that GRO did not merge.
  std::optional<Received> receive(MutableBytes buffer);

  std::vector<int> descriptors() const;

  // These are for the twins alone.
  void follow_interface();  // after the first has
  std::uint64_t overflows() const;

 private:
  struct Head {  // what a socket would give next
    Nanos stamp;
    Address from;
    std::size_t size = 0;
    std::size_t segment = 0;
  };
  struct Queue {
    int descriptor = -1;
    std::optional<Head> head;
  };

  void watch(const UdpSocket& socket) { queues_.push_back({socket.descriptor()}); }
  static void peek(Queue& queue);
  static std::optional<Received> take(Queue& queue, MutableBytes buffer);
  void look();
  Queue* oldest();

  std::vector<UdpSocket> twins_;
  bool twins_idle_ = false;
  std::vector<Queue> queues_;
  std::vector<pollfd> polled_;
  Nanos settled_to_ = Nanos::min();  // nothing older than this is in a socket that has no head
};

}  // namespace fabric::runtime
