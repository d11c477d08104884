// What a sender says about its clock in every packet, and what a receiver may conclude from it.
#pragma once

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/media/cohort.h"
#include "plant/plant.h"

namespace fabric {

// Part of each label on a trunk: the pass, timescale, bound and confirmed-through time of its flow's node.
//
//   bits:  1        15    4    14   14            8      8       2       3      19
//          assumed  pass  run  tenure  previous tenure  bound  bridge  breaks  flaws  confirmed through
//
// The last three fields are the confirmation: how far the clock is confirmed against every link that the
// stamp has crossed.
//
// An assumed stamp proves nothing, so it spares some of the previous tenure: that field is 0 and the tenure's
// low 13 bits, or 1, a cohort and its low 4 bits.
struct ClockStamp {
  static constexpr std::size_t kBytes = 11;
  static constexpr Nanos kBoundUnit = 100ns;
  static constexpr unsigned kWidestNarrow = 202;  // the code for 25 us: see stamp.cpp
  static constexpr unsigned kNoBound = 255;
  static constexpr unsigned kPassMask = 0x7FFF;
  static constexpr int kTimeShift = 16;  // confirmed-through counts units of 65.5 us, and wraps

  static constexpr int kTimeBits = 19;
  static constexpr int kBreaksShift = kTimeBits + 3;
  static constexpr unsigned kMostBreaks = 3;

  enum Flaw : std::uint8_t {
    thin = 1,      // some link could have missed a step that came back
    objected = 2,  // some link disagrees
    void_ = 4,     // it confirms nothing
  };

  // What one link lets a confirmation say.
  class Gate {
   public:
    Gate() = default;
    explicit Gate(unsigned flaws, std::optional<PlantTime> limit = {});

    // A broken link, beyond which the confirmation still holds of the routers behind it. If it leads away
    // from the plant's middle, any step is more likely on this side. Otherwise it voids all confirmation that
    // had no break.
    static Gate broken(bool outward, bool objects);

    // The same gate, for a source's own link whose noise could hide a step of one sample. A wide bound counts
    // that noise and serves only tolerances, so the confirmation of such a stamp passes, as thin. No bound
    // counts the noise of a link between routers.
    Gate sparing_wide_stamps(bool spares) const {
      Gate gate = *this;
      gate.spares_wide_ = spares;
      return gate;
    }

    bool open() const { return flaws_ == 0 && !limits_ && !breaks_; }
    bool interrupts() const { return breaks_ || (flaws_ >> kTimeBits & void_) != 0; }

    void pass(std::array<std::uint8_t, kBytes>& stamp) const {
      std::uint32_t confirmation = boost::endian::load_big_u24(&stamp[8]);
      if (limits_ && lead(confirmation, limit_) > 0)
        confirmation = confirmation >> kTimeBits << kTimeBits | limit_;
      const bool spared = spares_wide_ && stamp[6] > kWidestNarrow;
      if (breaks_ && !spared) [[unlikely]]
        confirmation = with_break(confirmation);
      boost::endian::store_big_u24(&stamp[8], confirmation | (spared ? thin << kTimeBits : flaws_));
    }

   private:
    std::uint32_t with_break(std::uint32_t confirmation) const;

    std::uint32_t flaws_ = 0;  // in their place
    std::uint32_t limit_ = 0;
    bool limits_ = false;
    bool breaks_ = false;
    bool outward_ = false;
    bool spares_wide_ = false;
  };

  struct Fields {
    unsigned pass = 0;    // changes at a restart or a jump, which makes it another clock to a receiver
    unsigned run = 0;     // changes whenever confirmation breaks off
    unsigned tenure = 0;  // the root's term, which `bound` counts from
    unsigned previous_tenure = 0;
    Nanos bound{0};
    Nanos bridge{0};      // the most that the two tenures differ
    PlantTime confirmed;  // the oscillator had not stepped by then, in this run
  };
  static ClockStamp of(const Fields& fields);

  // What two clocks' bounds may sum to: to prove one sample or a wider `tolerance`, or for a pair that
  // is placed `by_arrival`.
  static Nanos budget(Nanos tolerance = 0ns, bool by_arrival = false);

  std::array<std::uint8_t, kBytes> bytes{};

  bool operator==(const ClockStamp&) const = default;

  // The same stamp, for media that was not captured by the clock as it is now.
  ClockStamp unbounded() const;

  // The same stamp, for a foreign stream that was put on this clock's timeline without proof.
  ClockStamp as_assumed(Cohort cohort = {}) const;

  // The same stamp, for a foreign stream whose own clock is declared to be within `bound` of plant time.
  ClockStamp widened(Nanos bound) const;

  // All but the confirmed-through time, which is what changes from one tick to the next.
  std::uint64_t claim() const { return boost::endian::load_big_u64(bytes.data()); }

  // In units, unwrapped to lie within 17 s of `near`.
  std::int64_t confirmed(std::int64_t near) const {
    return near + lead(boost::endian::load_big_u24(&bytes[8]), static_cast<std::uint32_t>(near));
  }

  unsigned breaks() const { return bytes[8] >> (kBreaksShift - 16); }
  bool has(Flaw flaw) const { return (bytes[8] >> (kTimeBits - 16) & flaw) != 0; }
  bool bounded() const { return bytes[6] != kNoBound; }
  bool narrow() const { return bytes[6] <= kWidestNarrow; }  // enough to have a part in proving one sample
  bool assumed() const { return (bytes[0] & 0x80) != 0; }
  unsigned run() const { return run_of(claim()); }

  // With the pass above it, since runs of different passes have nothing to do with each other.
  static unsigned run_of(std::uint64_t claim) { return claim << 1 >> 45; }

  static std::int32_t lead(std::uint32_t time, std::uint32_t other) {
    return static_cast<std::int32_t>((time - other) << (32 - kTimeBits)) >> (32 - kTimeBits);
  }
};

bool has_only_hosted_sources(const Plant& plant);

// No testimony crosses a tie line, so what comes over one confirms nothing, unless host clocks need none.
bool are_confirmable(const Plant& plant, ProcessId a, ProcessId b);

// Whether some two of a route's nodes would have bounds that sum to more than two clocks may.
bool has_clocks_too_wide(const Plant& plant, std::span<const FlowId> route, Nanos tolerance,
                         const std::function<Nanos(ProcessId)>& bound_of);

// The stamps on the packets of one frame of one essence, summed up. Small and trivially copyable.
class StampSpan {
 public:
  StampSpan() = default;
  explicit StampSpan(ProcessId node) : clock_(node) {}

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

  ProcessId clock() const { return clock_; }
  bool assumed() const { return claim_ >> 63 != 0; }
  Cohort cohort() const;

  // Whether every packet of both is from one pass of one node's clock.
  bool shares_clock(const StampSpan& other) const {
    return sources_ == Sources::one && other.sources_ == Sources::one && clock_ == other.clock_ &&
           (claim_ ^ other.claim_) << 1 >> 49 == 0;
  }

  // Whether both are foreign streams of one node, which says that they began the frame out of step.
  bool is_out_of_step_with(const StampSpan& other) const {
    return (claim_ & other.claim_) >> 63 != 0 && shares_clock(other) &&
           cohort().is_out_of_step_with(other.cohort());
  }

 private:
  friend class ClockLedger;
  enum class Sources : std::uint8_t { none, one, several };

  void merge(std::uint64_t claim);

  std::uint64_t claim_ = 0;  // as in a stamp, and true of every packet in the first one's tenure
  std::optional<std::uint64_t> other_tenure_;  // and of the rest
  PlantTime captured_by_ = PlantTime::max();
  ProcessId clock_ = 0;
  Sources sources_ = Sources::none;
};

// Whether two essences of one frame may play together.
enum class Agreement : std::uint8_t {
  proven,
  assumed,      // one of them is a foreign stream
  unconfirmed,  // a later packet may still prove it
  too_wide,     // the bounds sum to more than their budget, or the timescales differ
};

// What the stamps that reach one node have said about every sender's clock.
//
// Firm confirmation of two clocks by one plane shows that both kept step with a router that they share. So
// does firm confirmation that has the same breaks after that. Any other will do only while nothing speaks
// against it.
class ClockLedger {
 public:
  explicit ClockLedger(const Plant& plant);

  void take_edition(const Plant& plant) {
    clocks_.resize(plant.processes.size());
    wide_clocks_.resize(plant.processes.size());
  }

  // Call at every wake-up. A stamp's time wraps, and is taken to be near this.
  void advance(PlantTime now) { now_ = epoch_ns(now) >> ClockStamp::kTimeShift; }

  // Fetches what note() will write.
  void prefetch_for(ProcessId node, const ClockStamp& stamp) const {
    if (node >= clocks_.size()) return;
    const Record& record = clocks_[node];
    __builtin_prefetch(&record.objected, 1);
    __builtin_prefetch(&record.runs[stamp.run() % record.runs.size()].any, 1);
  }

  // Call for every run, repeats too. Those of one clock come together, and mostly say the same.
  // A stamp must be under 17 s old, or its time would be taken for one to come.
  void note(ProcessId node, const ClockStamp& stamp, Plane plane) {
    auto& [last_node, last] = last_[static_cast<int>(plane)];
    if (stamp != last || node != last_node) note_news(last_node = node, last = stamp, plane);
  }

  // `a` and `b` cover media captured by `end`. With `a` for both, it tells proven from assumed.
  // With `suspect`, a link on the way from either slipped at about that time.
  // With a `tolerance`, it is that which is proven, and not one sample. `by_arrival` is accepts_arrival() of
  // their flows.
  Agreement judge(const StampSpan& a, const StampSpan& b, PlantTime start, PlantTime end,
                  bool suspect = false, Nanos tolerance = 0ns, bool by_arrival = false) const {
    if (!a.shares_clock(b)) return judge_two_clocks(a, b, start, end, suspect, tolerance, by_arrival);
    return (a.claim_ | b.claim_) >> 63 != 0 ? Agreement::assumed : Agreement::proven;
  }

  // Whether both planes have confirmed the span's clock, and no link in either objects just now.
  bool is_doubly_confirmed(const StampSpan& span, PlantTime start, PlantTime end) const;

  // The most by which two essences that agree can have been captured apart.
  Nanos most_apart(const StampSpan& a, const StampSpan& b, PlantTime start) const;

  // Whether that plane has brought any confirmation that the span's clock was confirmed `beyond` its capture.
  bool has_confirmation(const StampSpan& span, PlantTime start, PlantTime end, Nanos beyond,
                        Plane plane) const;

  // Whether what that plane has brought confirms the two clocks against each other. It does not if one's
  // confirmation crossed a failed link that the other's did not.
  bool confirms_alike(const StampSpan& a, const StampSpan& b, PlantTime start, PlantTime end,
                      Plane plane) const;

 private:
  using ByPlane = std::array<std::int64_t, 2>;

  struct Confirmations {
    unsigned run = 0;
    ByPlane any{};
    ByPlane firm{};
    ByPlane firm_before_breaks{};
    std::array<unsigned, 2> breaks{};
  };

  struct Record {
    std::array<Confirmations, 4> runs;  // by the low bits of the run
    ByPlane objected{};                 // when, unless a later confirmation has had no objection
    std::int64_t widest_through = 0;    // of wide stamps: what the latest confirmed, and its bound
    unsigned widest = 0;
  };

  // Of one essence's frame, as masks of planes.
  struct Standing {
    unsigned any = 0;
    unsigned firm = 0;  // and again, shifted for each count of breaks
    bool objected = false;
  };

  void note_news(ProcessId node, const ClockStamp& stamp, Plane plane);
  Agreement judge_two_clocks(const StampSpan& a, const StampSpan& b, PlantTime start, PlantTime end,
                             bool suspect, Nanos tolerance, bool by_arrival) const;
  static Nanos summed_bounds(const StampSpan& a, const StampSpan& b);
  static Standing standing(std::span<const Record> records, const StampSpan& span, PlantTime start,
                           PlantTime end);
  Standing loose_standing(const StampSpan& span, PlantTime start, PlantTime end) const;

  std::int64_t now_ = 0;
  std::vector<Record> clocks_;

  // A wide stamp may have missed a step as large as its bound, so it must confirm no claim to one sample.
  std::vector<Record> wide_clocks_;
  std::array<std::pair<ProcessId, ClockStamp>, 2> last_;
};

}  // namespace fabric
