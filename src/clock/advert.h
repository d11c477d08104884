// What a clock tells its neighbours about plant time.
#pragma once

#include <array>
#include <tuple>

#include "clock/estimate.h"

namespace fabric::clock {

inline constexpr unsigned kTenureBits = 14;

// The tenure of TAI itself. Every believed host clock is a root of it, and the one followed is named as its
// root.
inline constexpr std::uint16_t kHostTenure = (1U << kTenureBits) - 1;

// An error too large to matter, in nanoseconds. Larger ones are held at this.
inline constexpr double kUnknown = 4e9;

// One root's term. Bounds count from the root, so only bounds of one tenure, or of bridged tenures, can be
// added.
struct Tenure {
  std::uint16_t id = 0;
  std::uint16_t previous = 0;
  ProcessId root = 0;
  BaseTime founded;             // when the first of its line began
  std::int32_t generation = 0;  // low for the part of a plant that has been disturbed least
  BaseTime began;

  bool of_hosts() const { return id == kHostTenure; }
  bool same(const Tenure& other) const { return id == other.id && (root == other.root || of_hosts()); }
};

// A clock's knowledge of a tenure.
struct Timescale {
  Tenure tenure;
  BaseTime beat;  // the root vouched for all this then

  // The most that this tenure differs from the previous: at the beat, and when that is no longer fresh.
  double bridge = kUnknown;
  double last_bridge = kUnknown;

  Slew slew;
  Estimate<BaseTime> base;
  double doubt = 0;            // more error, because two parents disagree here or on the way
  double error_of_length = 0;  // of all the links on the way: see LinkFilter
  std::uint16_t detours = 0;   // nodes and replicas on the way
  std::uint16_t grown_ms = 0;  // by how much the links on the way are longer than the plant file says

  // The beat is that much older when it comes, which says nothing against the root.
  Nanos silence(BaseTime now) const { return now - beat - std::chrono::milliseconds{grown_ms}; }

  // Where two live tenures meet, the plant keeps the one that comes first. An oscillator that is behind
  // founds a tenure at an early date, so where two lines differ plainly in age, that decides.
  bool precedes(const Timescale& other, LocalTime now) const {
    const Tenure& theirs = other.tenure;
    if (tenure.of_hosts() || theirs.of_hosts()) return !theirs.of_hosts();
    const Nanos older_by =
        (base.value_at(now) - tenure.founded) - (other.base.value_at(now) - theirs.founded);
    if (tenure.founded != theirs.founded && abs(older_by) > 1s) return older_by > 0ns;
    return std::tie(tenure.founded, tenure.generation, tenure.root, tenure.id) <
           std::tie(theirs.founded, theirs.generation, theirs.root, theirs.id);
  }
};

// A bid to lead, and where the bidder wants the plant.
struct Bid {
  ProcessId process = 0;
  std::uint8_t priority = 255;
  bool on_host = false;  // it keeps its host's disciplined time, which outranks any priority
  BaseTime at;
  bool steers = false;  // it has led for long enough to be sure, and the rest is set
  Nanos offset{0};      // of the leader's time from base time, at `at`
  double rate = 0;
};

// How far out the time may be that a clock would give the plant as root, where none has it measured. Lower is
// better, and each step up from kSound doubles it.
using Grade = std::uint8_t;
inline constexpr Grade kSound = 0;
inline constexpr Grade kBareOscillator = 4;  // it never had the time: worse than a stall of up to 80 ms
inline constexpr Grade kSetBack = 64;
inline constexpr Grade kUngraded = 128;

// What a clock holds against one parent's time, because another parent's has disagreed with it.
struct Objection {
  static constexpr std::uint8_t kSeveral = kMaxPorts;

  double doubt = 0;
  std::uint8_t witness = kSeveral;  // that clock's port to the other parent
};

struct Advert {
  bool has_time = false;    // the timescale and leader are set
  Grade grade = kUngraded;  // without that: the best that is known of,
  std::uint16_t hops = 0;   // and the hops to that clock, or else to the root
  Timescale timescale;
  Bid leader;
  std::array<double, 2> error_within{};  // by plane: of its own links, from the root that it would have alone

  // For this link alone: what the sender holds against the receiver's time, and what the receiver last held
  // against the sender's. So a doubt outlasts a restart of the one that has it.
  Objection objection;
  Objection returned_objection;
  double own_length = kUnknown;  // see LinkFilter
};

}  // namespace fabric::clock
