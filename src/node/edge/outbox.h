// Gathers a node's outgoing packets, so that many leave in one call.
#pragma once

#include <utility>

#include "base/io/io.h"

namespace fabric::edge {

// Packets of one size for one receiver form a batch, which passes through the kernel as one.
class Outbox {
 public:
  Outbox(Io& io, EdgeSocket socket);

  void send_by(Metronome* metronome) { metronome_ = metronome; }  // in place of the socket
  bool unsent(const EdgeAddress& to) const;

  // Sends what is here if the next receiver's packets might not fit after it.
  void make_room();

  // A packet is written at `next`, and then added. `to`, and a `second` leg for the same bytes, must last
  // until it is sent.
  std::uint8_t* next() { return &bytes_[used_]; }
  void add(const EdgeAddress& to, std::size_t size, const EdgeAddress* second = nullptr);

  void send();
  void send_alone(const EdgeAddress& to, Bytes packet);

 private:
  Io& io_;
  EdgeSocket socket_;
  Metronome* metronome_ = nullptr;
  std::vector<std::uint8_t> bytes_;
  std::size_t used_ = 0;
  std::vector<EdgeBatch> batches_;
  std::vector<std::pair<std::size_t, const EdgeAddress*>> second_legs_;  // of those batches
};

}  // namespace fabric::edge
