// Where a kernel forwards a stream, no gate sees its stamps. So their confirmation travels apart from there
// on, through each router's gate, as a run with no packets.
#pragma once

#include <unordered_map>

#include "mesh/trunks.h"

namespace fabric {

class Confirmations {
 public:
  explicit Confirmations(Trunks& trunks) : trunks_(trunks) {}

  static std::optional<Run> read(const wire::Confirmation& message);

  void send(LocalTime now, const Run& newest, PortMask ports);

  // For a neighbour that has just joined, since its backfill may bring none.
  void repeat(StreamId stream, PortId port);
  void expire(LocalTime now);

  void flush();

 private:
  void add(const Run& newest, PortId port);

  Trunks& trunks_;
  std::unordered_map<StreamId, std::pair<LocalTime, Run>> latest_;
  std::vector<wire::TrunkMessage> unsent_;  // by port
};

}  // namespace fabric
