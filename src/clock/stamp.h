// What a sender says about its clock in every packet, and what a receiver may conclude from it.
#pragma once

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "plant/plant.h"

namespace fabric {

// Part of each label on a trunk: the clock's identity, timescale, bound and confirmed-through time.
//
//   bits:  1        3     12     4    14   14            8      8       24
//          assumed  pass  clock  run  era  previous era  bound  bridge  confirmed through
struct ClockStamp {
  static constexpr std::size_t kBytes = 11;
  static constexpr Nanos kBoundUnit = 100ns;
  static constexpr unsigned kNoBound = 255;
  static constexpr unsigned kClockMask = 0xFFF;
  static constexpr unsigned kRuns = 16;
  static constexpr int kTimeShift = 16;  // confirmed-through counts units of 65.5 us, and wraps

  struct Fields {
    ProcessId clock = 0;
    unsigned pass = 0;  // changes when the clock jumps, which makes it another clock to a receiver
    unsigned run = 0;   // changes whenever confirmation breaks off
    unsigned era = 0;   // the root's term, which `bound` counts from
    unsigned previous_era = 0;
    Nanos bound{0};
    Nanos bridge{0};      // the most that the two eras differ
    PlantTime confirmed;  // the oscillator had not stepped by then, in this run
  };
  static ClockStamp of(const Fields& fields);

  // What two clocks' bounds may sum to.
  static Nanos budget();

  std::array<std::uint8_t, kBytes> bytes{};

  bool operator==(const ClockStamp&) const = default;

  // The same stamp, for media that was not captured by the clock as it is now.
  ClockStamp unbounded() const;

  // The same stamp, for a foreign stream that was put on this clock's timeline without proof.
  ClockStamp as_assumed() const;

  // The same stamp, for a foreign stream whose own clock is declared to be within `bound` of plant time.
  ClockStamp widened(Nanos bound) const;

  // All but the confirmed-through time, which is what changes from one tick to the next.
  std::uint64_t claim() const { return boost::endian::load_big_u64(bytes.data()); }

  // In units, unwrapped to lie within nine minutes of `near`.
  std::int64_t confirmed(std::int64_t near) const {
    const std::uint32_t scaled = boost::endian::load_big_u32(&bytes[7]) << 8;
    return near + (static_cast<std::int32_t>(scaled - (static_cast<std::uint32_t>(near) << 8)) >> 8);
  }

  bool bounded() const { return bytes[6] != kNoBound; }
  bool assumed() const { return (bytes[0] & 0x80) != 0; }
  std::uint16_t clock() const { return (claim() >> 48) & kClockMask; }
  std::uint8_t run() const { return bytes[2] >> 4; }
};

// The stamps on the packets of one frame of one essence, summed up. Small and trivially copyable.
class StampSpan {
 public:
  void add(const ClockStamp& stamp) {
    const std::uint64_t claim = stamp.claim();
    if (sources_ == Sources::none) {
      claim_ = claim;
      sources_ = Sources::one;
    } else if (claim != claim_) {
      merge(claim);
    }
  }

  // For an essence whose capture is over before the frame's end, so that it needs no later confirmation.
  void captured_by(PlantTime time) { captured_by_ = time; }

  // Of the first packet.
  ProcessId clock() const { return (claim_ >> 48) & ClockStamp::kClockMask; }

 private:
  friend class ClockLedger;
  enum class Sources : std::uint8_t { none, one, several };

  void merge(std::uint64_t claim);

  std::uint64_t claim_ = 0;                 // as in a stamp, and true of every packet in the first one's era
  std::optional<std::uint64_t> other_era_;  // and of the rest
  PlantTime captured_by_ = PlantTime::max();
  Sources sources_ = Sources::none;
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

  void take_edition(const Plant& plant) { confirmed_.resize(plant.processes.size() * ClockStamp::kRuns); }

  // Call at every wake-up. A stamp's time wraps, and is taken to be near this.
  void advance(PlantTime now) { now_ = epoch_ns(now) >> ClockStamp::kTimeShift; }

  // Stamps come late, repeated and out of order. One with no bound may be from a clock that is far out.
  void note(const ClockStamp& stamp) {
    const std::size_t index = std::size_t{stamp.clock()} * ClockStamp::kRuns + stamp.run();
    if (index >= confirmed_.size() || !stamp.bounded()) return;
    const std::int64_t through = stamp.confirmed(now_);
    if (!shortly_after(confirmed_[index], through)) confirmed_[index] = through;
  }

  // `a` and `b` cover media captured by `end`. With `a` for both, it tells proven from assumed.
  Agreement judge(const StampSpan& a, const StampSpan& b, PlantTime /*start*/, PlantTime end) const {
    const bool one_clock = a.sources_ == StampSpan::Sources::one && b.sources_ == StampSpan::Sources::one &&
                           (a.claim_ ^ b.claim_) << 1 >> 49 == 0;
    if (!one_clock) return judge_two_clocks(a, b, end);
    return (a.claim_ | b.claim_) >> 63 != 0 ? Agreement::assumed : Agreement::proven;
  }

 private:
  // A time further ahead than any link offset is left from a fault of this node's own clock.
  static bool shortly_after(std::int64_t later, std::int64_t earlier) {
    return later > earlier && later - earlier < Nanos{60s}.count() >> ClockStamp::kTimeShift;
  }

  Agreement judge_two_clocks(const StampSpan& a, const StampSpan& b, PlantTime end) const;
  bool confirmed(const StampSpan& span, PlantTime end) const;

  std::int64_t now_ = 0;
  std::vector<std::int64_t> confirmed_;  // by clock and run
};

}  // namespace fabric
