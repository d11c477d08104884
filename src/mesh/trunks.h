// The sending ends of one process's trunks.
#pragma once

#include "base/io/counters.h"
#include "base/wire/trunk.pb.h"
#include "mesh/big_runs.h"
#include "mesh/kinship.h"
#include "mesh/page_packer.h"
#include "mesh/run_packer.h"
#include "mesh/spans.h"
#include "mesh/streams.h"
#include "mesh/tie_lines.h"

namespace fabric {

// One lane of one trunk. What does not fill a batch waits here.
class TrunkQueue {
 public:
  TrunkQueue(Io& io, BigRuns& big, const BigRuns::Way& way);

  [[gnu::always_inline]] void add(const Run& run) {
    bytes_ += run.label_bytes() + run.size();
    if (run.big) [[unlikely]] {
      big_bytes_ += run.size();
      if (way_.kind == wire::TrunkKind::live) spans_.add(run.stream, {run.first, run.end(), run.count});
      return big_->add(way_, run);
    }
    // Only one of the two is open at a time, which keeps the runs in order.
    if (packer_.is_open() || !(pages_.is_open() || pages_.open())) return packer_.add(run);
    if (const std::size_t taken = pages_.add(run); taken < run.count) [[unlikely]]
      packer_.add(run.part(taken, run.count - taken));
  }

  // By the kernel.
  void note_sent(std::uint64_t bytes) { bytes_ += bytes; }
  void note_sent(StreamId stream, const PacketSpan& span) { spans_.add(stream, span); }

  std::uint64_t bytes() const { return bytes_; }          // ever queued
  std::uint64_t big_bytes() const { return big_bytes_; }  // of those

  // In which all but big runs have left.
  std::uint32_t datagrams() const { return packer_.datagrams() + pages_.datagrams(); }

 private:
  friend class Trunks;

  void flush() { pages_.is_open() ? pages_.flush() : packer_.flush(); }
  void flush(const wire::Cue& cue) { pages_.is_open() ? pages_.flush(cue) : packer_.flush(cue); }

  std::uint64_t bytes_ = 0;
  RunPacker packer_;
  PagePacker pages_;
  std::uint64_t big_bytes_ = 0;
  BigRuns* big_;
  BigRuns::Way way_;
  SpansSent spans_;
};

class Trunks {
 public:
  Trunks(const Plant& plant, ProcessId self, Io& io, LocalTime now);

  void take_edition(const Plant& plant, ProcessId self);

  Io& io() const { return io_; }
  std::size_t port_count() const { return live_.size(); }
  TrunkQueue& live(PortId port) { return live_[port]; }
  TrunkQueue& backlog(PortId port) { return backlog_[port]; }
  std::uint64_t bytes_sent(PortId port) const { return live_[port].bytes() + backlog_[port].bytes(); }
  std::uint64_t control_bytes_sent(PortId port) const { return control_bytes_[port]; }

  std::size_t datagram_bytes(PortId port) const { return datagram_bytes_[port]; }

  // How much of a control message's size is free for its lists.
  std::size_t control_room(PortId port) const;
  void keep_control_small(PortId port, bool small) {
    small_ = small ? small_ | port_bit(port) : small_ & ~port_bit(port);
  }

  Kinship& kinship() { return kinship_; }
  const Kinship& kinship() const { return kinship_; }
  TieLines& ties() { return ties_; }
  const TieLines& ties() const { return ties_; }

  // Numbers and signs the message, sends it, and clears it for reuse.
  void send(PortId port, Lane lane, wire::TrunkMessage& message);
  void send_full_size(PortId port);  // as large as any of media
  void send_spans(PortId port);      // after each hello
  void send_manifest(PortId port);   // of a tie line: what is due of it

  void flush_live(PortId port, wire::Cue cue);  // which is sent even if nothing else is
  void flush_live();                            // with no cue
  void flush_backlog();
  BigRuns& big() { return big_; }  // which those leave waiting
  void count(const CounterSink& sink) const;

 private:
  Io& io_;
  BigRuns big_;
  Kinship kinship_;
  TieLines ties_;
  std::vector<TrunkQueue> live_;
  std::vector<TrunkQueue> backlog_;
  std::vector<std::size_t> datagram_bytes_;
  std::vector<std::uint64_t> control_bytes_;
  std::vector<std::uint8_t> control_;
  PortMask small_ = 0;
  std::uint64_t sequence_;
};

}  // namespace fabric
