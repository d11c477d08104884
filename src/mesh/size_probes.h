// Whether a dialled line passes full-size datagrams. Some drop them without a word, as behind PPPoE or a
// tunnel, while clocks and hellos cross. Each end therefore sends one, padded, ahead of its hellos.
#pragma once

#include "mesh/trunks.h"

namespace fabric {

class SizeProbes {
 public:
  SizeProbes(const Plant& plant, ProcessId self, Trunks& trunks);

  void take_edition(const Plant& plant);

  void send_ahead_of(LocalTime now, PortId port, wire::Hello& hello);  // which is about to leave
  void on_probe(PortId port);
  void on_hello(PortId port, const wire::Hello& hello);

  PortMask narrow() const { return narrow_; }  // those whose way in drops them

 private:
  struct Line {
    LocalTime probed;
    int sent = 0;    // up to the number that settles it
    int missed = 0;  // in a row, of those whose hellos came
  };

  const Plant* plant_ = nullptr;
  ProcessId self_;
  Trunks& trunks_;
  std::vector<Line> lines_;
  PortMask narrow_ = 0;
};

}  // namespace fabric
