// Which of one node's foreign streams are in step with each other. Every packet states its stream's.
#pragma once

#include <compare>
#include <cstdint>

namespace fabric {

// The streams of a family have timestamps that can be compared. Those that also have one rank are in step.
struct Cohort {
  static constexpr int kFamilyBits = 5;
  static constexpr int kRankBits = 4;

  std::uint8_t family = 0;  // or none
  std::uint8_t rank = 0;

  // Some numbers are kept for streams whose family has no rank left, or no number. They do not say which
  // family that is, so they are taken to be of all. The last is given to any number of streams,
  // and is in step with none.
  static constexpr std::uint8_t kFirstOverflow = 16;
  static constexpr std::uint8_t kLastOverflow = 23;
  static constexpr unsigned kOverflows = (kLastOverflow + 1 - kFirstOverflow) << kRankBits;
  static constexpr Cohort last_resort() { return {kLastOverflow, (1 << kRankBits) - 1}; }
  bool is_overflow() const { return family >= kFirstOverflow && family <= kLastOverflow; }

  // For data that is in step with all of its family.
  static constexpr std::uint8_t kAnyRank = 0;

  // A node may have thousands of inputs that are no open spares, so they are not compared with each other.
  // Each says how many frames after the time in its timestamps it plays, which holds on any node. Failing
  // that, it says which stream of its own source it is in step with.
  static constexpr std::uint8_t kOwnSource = 24;
  static constexpr std::uint8_t kFirstDelay = 25;
  static constexpr std::uint8_t kDelayOnUtc = 31;
  static constexpr int kDelays = (kDelayOnUtc - kFirstDelay) << kRankBits;
  static constexpr int kDelaysOnUtc = 1 << kRankBits;
  static Cohort delayed_by(unsigned frames) { return unpack((kFirstDelay << kRankBits) + frames); }
  static Cohort delayed_on_utc_by(unsigned frames) { return delayed_by(kDelays + frames); }
  static Cohort in_own_source(std::size_t leader) {
    return {kOwnSource, static_cast<std::uint8_t>(leader % (1U << kRankBits))};
  }
  bool is_delay() const { return family >= kFirstDelay; }
  bool is_unsorted() const { return family == kOwnSource || is_delay(); }

  // Two streams may be neither.
  bool is_in_step_with(Cohort other) const {
    if (family == 0 || family != other.family || *this == last_resort()) return false;
    return rank == other.rank ||
           (!is_overflow() && !is_unsorted() && (rank == kAnyRank || other.rank == kAnyRank));
  }
  bool is_out_of_step_with(Cohort other) const {
    if (*this == last_resort() || other == last_resort()) return true;
    if (family == 0 || other.family == 0 || is_in_step_with(other)) return false;
    return (family == other.family && !is_unsorted()) || is_overflow() || other.is_overflow();
  }

  unsigned packed() const { return unsigned{family} << kRankBits | rank; }
  static Cohort unpack(unsigned packed) {
    return {static_cast<std::uint8_t>((packed >> kRankBits) % (1U << kFamilyBits)),
            static_cast<std::uint8_t>(packed % (1U << kRankBits))};
  }

  auto operator<=>(const Cohort&) const = default;
};

}  // namespace fabric
