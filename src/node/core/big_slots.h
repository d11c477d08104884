// Gets big pictures into their slots of the ring, with as few passes over their bytes as can be.
//
// A destination lends its next few slots to the feed that it is playing, so that packets go straight there.
// Anything else that a slot is to show is drawn, by as many threads as that is worth. Neither decides what
// plays: a slot is not published until playout has, and a feed takes its picture back from a slot that is
// wanted for another.
#pragma once

#include <boost/container/flat_map.hpp>

#include "node/core/feeds.h"
#include "node/core/ring_writer.h"

namespace fabric {

// Destinations are named as in RingWriter.
class BigSlots {
 public:
  BigSlots(Io& io, Feeds& feeds, RingWriter& ring) : io_(io), feeds_(feeds), ring_(ring) {}

  struct Wanted {
    std::size_t index = 0;
    FlowId flow = kNoFlow;  // whose picture is whole, or none for black, unless it is compressed
  };

  // Puts those pictures in the destinations' next slots, unless they are there.
  void fill(const Format& format, FrameNumber frame, std::span<const Wanted> wanted);

  // That slot has been published.
  void published(FrameNumber frame, const Wanted& shown);

  // Or it has been published with the name of another's picture, and holds nothing of use.
  void passed_over(std::size_t index) {
    outputs_[index].filled = {kNoFlow, {}};
    outputs_[index].black_frames = 0;
  }

  // Before the destination's ring is unmapped.
  void remove(std::size_t index);

  void start_afresh() { outputs_.clear(); }  // in other rings, if it has published none

 private:
  struct Output {
    std::pair<FlowId, FrameNumber> filled{kNoFlow, {}};  // what its next slot holds
    std::uint32_t black_frames = 0;                      // in a row, until every slot has one
    std::array<FlowId, RingWriter::kMostSlots> tenants;  // by slot

    Output() { tenants.fill(kNoFlow); }
  };
  struct Piece {
    MutableBytes to;
    const std::uint8_t* from = nullptr;  // null for black
  };

  Feed* tenant_of(std::size_t index, std::uint32_t ahead);
  void evict(std::size_t index, std::uint32_t ahead);
  void add_pieces(MutableBytes to, const std::uint8_t* from);
  void draw_pieces(const Format& format);

  Io& io_;
  Feeds& feeds_;
  RingWriter& ring_;
  boost::container::flat_map<std::size_t, Output> outputs_;
  std::vector<Piece> pieces_;
};

}  // namespace fabric
