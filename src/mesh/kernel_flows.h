// The big flows that a router leaves to its kernel: it keeps the forwarding table in step with the joins, and
// learns from the table what has passed.
#pragma once

#include <boost/container/flat_map.hpp>

#include "mesh/joins.h"
#include "mesh/keepers.h"

namespace fabric {

class KernelFlows {
 public:
  // What has come by a port since the last call of collect.
  struct News {
    PortId port = 0;
    std::uint64_t bytes = 0;    // that the router has not received itself
    std::optional<Run> newest;  // with no packets: where the stream has got to, and its stamp there
    StreamId stream = 0;
    PacketSpan unseen;  // if the router may not have received those packets itself
  };

  KernelFlows(Io& io, Trunks& trunks, const Joins& joins, Keepers& keepers)
      : io_(io), trunks_(trunks), joins_(joins), keepers_(keepers) {}

  // It takes effect before it returns, since the answer to a join or a leave says that it has.
  void set_ports(StreamId stream, PortMask ports);

  std::span<const News> collect(LocalTime now);  // at each wake-up, which also renews the lease
  void steer();                                  // after that, and whenever joins have moved

  // The end of the latest run of which the router got no copy, if that was within this time.
  std::optional<std::uint32_t> passed_to(LocalTime now, StreamId stream, Nanos within) const;

  // The ports by which the kernel has surely sent a run, of which this is the router's copy.
  PortMask has_sent(const Run& copy);

  std::uint64_t packets_unseen() const { return packets_unseen_; }
  void count(const CounterSink& sink) const;

 private:
  struct Flow {
    PortMask joined_by = 0;
    wire::TableRow* row = nullptr;  // once it has one
    PortId from = 0;
    PortMask ports = 0;   // that the kernel sends it by
    PortMask steady = 0;  // those that it has done so by since the last collect
    bool copy = false;
    bool resting = false;  // its ports were cleared since the last collect

    bool unseen = false;     // since the last collect, batches may have passed with no copy
    std::uint64_t next = 0;  // as the row had it then
    std::optional<std::uint32_t> passed_to;
    LocalTime passed_at;

    // Copies that were waiting in the socket when these ports were added have not been sent by them.
    PortMask owed = 0;
    std::uint32_t owed_before = 0;
  };

  void renew();
  void steer(StreamId stream, Flow& flow);
  PortMask ports_open_to(PortId from, PortMask ports) const;
  void collect(LocalTime now, StreamId stream, Flow& flow);

  Io& io_;
  Trunks& trunks_;
  const Joins& joins_;
  Keepers& keepers_;
  KernelOffer offer_;
  boost::container::flat_map<StreamId, Flow> flows_;
  std::vector<News> news_;
  std::uint64_t packets_unseen_ = 0;
  std::uint64_t packets_copied_ = 0;
  std::uint64_t bytes_sent_ = 0;
};

}  // namespace fabric
