// A flow sent out as plain RTP from the node that captures it.
#pragma once

#include "base/io/io.h"
#include "base/media/tap.h"
#include "node/edge/counts.h"
#include "node/edge/schedule.h"

namespace fabric::edge {

// Packets keep their pacing, numbers and timestamps, and lose the clock stamp. Every leg gets the same bytes,
// as ST 2022-7 asks.
class FlowOutput final : public Tap {
 public:
  using Legs = std::vector<EdgeAddress>;

  FlowOutput(Io& io, EdgeSocket socket, Counts& counts) : io_(io), socket_(socket), counts_(counts) {}

  void set(Schedule<Legs> schedule) { schedule_ = std::move(schedule); }
  void take(PlantTime captured, Bytes packet) override;

 private:
  Io& io_;
  EdgeSocket socket_;
  Counts& counts_;
  Schedule<Legs> schedule_;
};

}  // namespace fabric::edge
