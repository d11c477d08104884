// Packs runs into the equal datagrams that segmentation offload needs.
#pragma once

#include <functional>

#include "base/wire/trunk.h"

namespace fabric {

using SendBatch = std::function<void(Datagrams)>;

// Copies each run into a batch as it comes, while its bytes are still in the cache, and sends each batch as
// it fills. A run is cut where a datagram ends, and the parts that an earlier hop cut share a label again.
class RunPacker {
 public:
  // `room` is the largest datagram. With no `buffer` it has its own, which grows with its traffic.
  RunPacker(std::size_t room, wire::TrunkKind kind, SendBatch send, MutableBytes buffer = {})
      : room_(room), kind_(kind), send_(std::move(send)), buffer_(buffer) {}

  void add(const wire::Run& run) {
    const std::size_t size = run.size();
    if (run.label_bytes() + size > std::size_t(datagram_end_ - next_) || run.stream == stream_)
      return add_in_parts(run);
    wire::write_label(label_ = next_, run);
    stream_ = run.stream;
    next_ += run.label_bytes() + size;
    copy_short(next_ - size, {run.data, size});
  }

  bool is_open() const { return next_ != nullptr; }  // something waits in it
  void flush();
  void flush(const wire::Cue& cue);  // on the last datagram, which is sent even with no run to carry

  std::uint64_t oversized() const { return oversized_; }  // packets that fitted no datagram
  std::uint32_t datagrams() const { return datagrams_; }  // sent; it wraps

 private:
  static constexpr wire::StreamId kNoStream = ~wire::StreamId{0};

  struct Rest {
    const std::uint8_t* data;
    std::uint32_t first;
    std::uint32_t count;
    std::uint32_t packet_bytes;
  };

  std::uint8_t add_packets(Rest& rest);
  void add_in_parts(const wire::Run& run);
  void open_datagram();

  std::uint8_t* next_ = nullptr;  // null while there is no batch
  std::uint8_t* datagram_end_ = nullptr;
  std::uint8_t* label_ = nullptr;      // the last in this datagram
  wire::StreamId stream_ = kNoStream;  // that label's
  std::size_t fullest_ = 0;            // of the batch's other datagrams
  std::size_t warm_ = 0;               // so much of the buffer has been used since the last cue
  std::size_t room_;
  wire::TrunkKind kind_;
  SendBatch send_;
  MutableBytes buffer_;
  Table<std::uint8_t> own_;
  std::uint64_t oversized_ = 0;
  std::uint32_t datagrams_ = 0;
};

struct Packaging {
  std::size_t room = 0;  // the largest datagram
  wire::TrunkKind kind = wire::TrunkKind::live;
};

// Sends the runs, in order, and those that lie as a whole batch without copying them. `scratch` has
// kMaxBatchBytes. Returns how many packets fitted no datagram.
std::size_t pack_runs(std::span<const wire::Run> runs, const Packaging& packaging, MutableBytes scratch,
                      const SendBatch& send);

}  // namespace fabric
