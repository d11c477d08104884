// The sending ends of one process's trunks.
#pragma once

#include "io/counters.h"
#include "router/streams.h"
#include "wire/trunk.pb.h"

namespace fabric {

// Packs labelled packets into equal datagrams, and sends them as one batch.
class TrunkPacker {
 public:
  TrunkPacker(Io& io, PortId port, wire::TrunkKind kind, std::size_t datagram_bytes);

  void add(StreamId stream, Bytes packet) {
    const std::size_t size = wire::kLabelBytes + packet.size();
    if (size > static_cast<std::size_t>(datagram_end_ - next_)) [[unlikely]] {
      if (!start_datagram(size)) return;
    }
    wire::write_label(next_, stream, packet.size());
    copy_short(next_ + wire::kLabelBytes, packet);
    __builtin_prefetch(next_ + 512, 1);
    __builtin_prefetch(next_ + 512 + kCacheLine, 1);
    next_ += size;
  }

  void flush();

  std::uint64_t bytes_sent() const { return bytes_sent_; }
  std::uint64_t oversized() const { return oversized_; }

 private:
  bool start_datagram(std::size_t needed);

  std::uint8_t* next_ = nullptr;  // both null while the batch is empty
  std::uint8_t* datagram_end_ = nullptr;
  Io& io_;
  PortId port_;
  wire::TrunkKind kind_;
  std::size_t datagram_bytes_;
  Table<std::uint8_t> batch_;
  std::uint64_t bytes_sent_ = 0;
  std::uint64_t oversized_ = 0;
};

class Trunks {
 public:
  Trunks(const Plant& plant, ProcessId self, Io& io, LocalTime now);

  std::size_t port_count() const { return live_.size(); }
  TrunkPacker& live(PortId port) { return live_[port]; }
  TrunkPacker& backlog(PortId port) { return backlog_[port]; }
  std::uint64_t bytes_sent(PortId port) const {
    return live_[port].bytes_sent() + backlog_[port].bytes_sent();
  }

  // How much of a control message's size is free for its lists.
  std::size_t control_room(PortId port) const;

  // Numbers the message, sends it, and clears it for reuse.
  void send(PortId port, Lane lane, wire::TrunkMessage& message);

  void flush_live();
  void flush_backlog();
  void count(const CounterSink& sink) const;

 private:
  Io& io_;
  std::vector<TrunkPacker> live_;
  std::vector<TrunkPacker> backlog_;
  std::vector<std::size_t> datagram_bytes_;
  std::vector<std::uint8_t> control_;
  std::uint64_t sequence_;
};

}  // namespace fabric
