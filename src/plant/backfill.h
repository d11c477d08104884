// How fast a flow's past is sent, and how often. Senders keep to this, and nodes wait by it.
#pragma once

#include "plant/paths.h"
#include "plant/timing.h"

namespace fabric::backfill {

// This much of the oldest media leaves at once: the frame that a hint expects, and two for the margins. So a
// take waits for the same amount at any link offset. So does a round trip's worth more, which may have been
// played by the time that the answer comes.
inline constexpr Nanos kAtOnce = 60ms;

// The rest follows this many times as fast as it plays, which soon leaves time for repairs.
inline constexpr int kPace = 4;

// Whether a flow is joined in order, with its live media behind its backfill, on a link with so much to spare
// beside it. That is for a line that only a few such sources would fill: on a wider one, flows of many link
// offsets share the queue. A big picture may be forwarded by the kernel, which queues nothing.
inline bool comes_in_order(const Plant& plant, FlowId flow, std::int64_t capacity, std::int64_t spare) {
  constexpr std::int64_t kFew = 8;
  std::int64_t heaviest = 0;
  for (const FlowId each : plant.source_of(flow).flows) {
    if (plant.flows[each].format.big()) return false;
    heaviest = std::max(heaviest, trunk_bit_rate(plant.flows[each].format));
  }
  return kFew * heaviest > capacity && kPace * spare >= heaviest;  // with less, it would never catch up
}

// It goes in steps, at wake-ups that come anyway. Those are a slot apart at most.
inline constexpr Nanos kShortestStep = 6ms;
inline constexpr Nanos kLongestStep = kShortestStep + 10ms;

// How much has left, this long after the first.
constexpr Nanos sent_after(Nanos time) { return kAtOnce + kPace * std::max(time, 0ns); }

// Whether a second taker, whose first frame lies so `deep` in an answer that began so long `ago`, can share
// it.
constexpr bool comes_in_time(Nanos deep, Nanos ago) { return deep <= sent_after(ago) - kAtOnce / 3; }

// What has no time to be asked for again is sent again unasked, on a link that is measured to lose packets.
struct Repeats {
  int count = 0;
  Nanos gap{0};
};

inline Repeats repeats_on(const Paths& paths, ProcessId self, const Port& port) {
  constexpr double kHeavyLoss =
      0.002;  // from here on, two copies leave a hole in 1% of salvos of 2,500 packets
  const WayFigures& way = paths.figures_out(port);
  // Where the loss comes of a full link or process, more would only add to it.
  if (way.loss_ppm == 0 || way.rate != 0 ||
      std::max(paths.strain(self), paths.strain(port.peer)) >= Strain::full)
    return {};
  // Three bursts apart, a copy shares one in twenty of the first's.
  return {way.loss() < kHeavyLoss ? 1 : 2, std::min<Nanos>(3 * way.burst, 20ms)};
}

}  // namespace fabric::backfill
