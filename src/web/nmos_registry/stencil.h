// Most of the plant's resources differ from their neighbours in a few strings, such as the id and the label.
// They share one text with blanks, and a blank is filled in only when a reply or a filter needs it.
#pragma once

#include "web/nmos/resources.h"
#include "web/nmos_registry/item.h"

namespace fabric::nmos {

// What tells a resource from the others of its stencil.
struct Particulars {
  FlowId flow = kNoFlow;  // its own, or the one that a receiver plays
  ReceiverRef receiver = {};
  PlantTime cut = {};  // a receiver's last
};

class Stencils {
 public:
  explicit Stencils(const Resources& resources);

  // A source, flow, sender or receiver on which IS-05 has left no mark.
  ItemPtr item(Item::Place place, const Particulars& of);

  struct Edition;
  class Stencil;

 private:
  // All that a resource's text depends on, but for its kind, its node and its blanks.
  struct Shape {
    Format format;
    Colorimetry colour = {};
    PlaneSet planes = {};
    bool connected = false;
    std::shared_ptr<const Stencil> stencil = {};
  };

  std::shared_ptr<const Edition> edition_;
  std::map<std::pair<ProcessId, Kind>, std::vector<Shape>> shapes_;
};

}  // namespace fabric::nmos
