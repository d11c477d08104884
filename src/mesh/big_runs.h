// The runs of big flows that wait to be sent. Each flow's go in batches of their own, by a job of their own.
#pragma once

#include <atomic>

#include "mesh/streams.h"

namespace fabric {

// A router does not keep them for its slot, since they fill batches without, and would only leave the cache
// meanwhile.
class BigRuns {
 public:
  struct Way {
    PortId port = 0;
    std::uint16_t datagram_bytes = 0;
    wire::TrunkKind kind = wire::TrunkKind::live;

    bool operator==(const Way&) const = default;
  };

  explicit BigRuns(Io& io) : io_(io) {}

  // Their bytes stay where they are until they are sent.
  void add(const Way& way, const Run& run) {
    const bool same = !parcels_.empty() && parcels_.back().way == way && parcels_.back().stream == run.stream;
    (same ? parcels_.back() : parcel_for(way, run.stream)).runs.push_back(run);
  }

  // For the buffer that those just added lie in, if nothing else keeps it.
  void hold(const BufferHold& hold) {
    if (!parcels_.empty() && (holds_.empty() || holds_.back() != hold)) holds_.push_back(hold);
  }

  void send();      // and returns when all have left
  void hand_off();  // those that have just been received

  std::uint64_t oversized() const { return oversized_; }  // packets that fitted no datagram

 private:
  struct Parcel {
    Way way;
    StreamId stream = 0;
    std::vector<Run> runs;
  };

  Parcel& parcel_for(const Way& way, StreamId stream);
  void send(const Parcel& parcel);

  Io& io_;
  std::vector<Parcel> parcels_;
  std::vector<BufferHold> holds_;
  std::atomic<std::uint64_t> oversized_ = 0;
};

}  // namespace fabric
