// Measures one flow's sound, and notices silence, black and a frozen picture.
//
// It runs where the flow is captured, so its cost does not grow with the destinations. It reads a few
// thousand points of four pictures a second, and is left off the test signal, whose content is known.
#pragma once

#include <vector>

#include "base/io/bytes.h"
#include "base/media/content.h"
#include "plant/plant.h"

namespace fabric {

class ContentWatch {
 public:
  static bool suits(const Plant& plant, FlowId flow);

  ContentWatch(const Format& format, ContentRule rule) : format_(format), rule_(rule) {}

  void set_rule(ContentRule rule) { rule_ = rule; }
  void see(PlantTime now, Bytes picture);
  void hear(PlantTime now, Bytes samples);

  // It is none once the flow has stopped, which has an alarm of its own.
  ContentFault fault(PlantTime now) const;

  // Each channel's peak in the latest whole period, in dB below full scale. Empty unless sound is coming.
  std::string levels(PlantTime now) const;

 private:
  bool is_stale(PlantTime now) const;
  bool is_time_to_judge(PlantTime now);
  void note(PlantTime now, ContentFault found);
  std::vector<std::uint8_t> points_of(Bytes picture) const;

  Format format_;
  ContentRule rule_;
  PlantTime judged_;
  ContentFault found_ = ContentFault::none;
  PlantTime since_;
  std::vector<std::uint8_t> still_;  // the picture's points, when it last moved
  std::vector<int> peaks_;           // in this period, of 32,768
  std::vector<int> last_peaks_;
};

}  // namespace fabric
