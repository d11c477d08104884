// What a sender says about its clock in every packet, and what a receiver may conclude from it.
#pragma once

#include <array>
#include <cstdint>

#include "plant/plant.h"

namespace fabric {

// The body of the RTP header extension: the clock's identity, timescale, bound and confirmed-through time.
struct ClockStamp {
  static constexpr std::size_t kBytes = 11;  // 11 or 15, so that the extension needs no padding
  std::array<std::uint8_t, kBytes> bytes{};

  bool operator==(const ClockStamp&) const = default;

  // The same stamp, for a foreign stream that was put on this clock's timeline without proof.
  ClockStamp as_assumed() const;
};

// The stamps on the packets of one frame of one essence, summed up. Small and trivially copyable.
class StampSpan {
 public:
  void add(const ClockStamp& stamp);
};

// Whether two essences of one frame may play together.
enum class Agreement : std::uint8_t {
  proven,
  assumed,      // one of them is a foreign stream
  unconfirmed,  // a later packet may still prove it
  too_wide,     // the bounds sum to more than one sample, or the timescales differ
};

// What the stamps that reach one node have said about every sender's clock.
class ClockLedger {
 public:
  explicit ClockLedger(const Plant& plant);

  // Stamps come late, repeated and out of order.
  void note(const ClockStamp& stamp);

  // `a` and `b` cover media captured from `start` to `end`. With `a` for both, it tells proven from assumed.
  Agreement judge(const StampSpan& a, const StampSpan& b, PlantTime start, PlantTime end) const;
};

}  // namespace fabric
