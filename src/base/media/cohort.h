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
  // family that is, so they are taken to be of all. The last is given to any number of streams.
  static constexpr std::uint8_t kFirstOverflow = 16;
  static constexpr std::uint8_t kLastOverflow = 23;
  static constexpr unsigned kOverflows = (kLastOverflow + 1 - kFirstOverflow) << kRankBits;
  static constexpr Cohort last_resort() { return {kLastOverflow, (1 << kRankBits) - 1}; }
  bool is_overflow() const { return family >= kFirstOverflow && family <= kLastOverflow; }

  bool is_out_of_step_with(Cohort other) const {
    if (family == 0 || other.family == 0) return false;
    if (*this == other) return other == last_resort();
    return family == other.family || is_overflow() || other.is_overflow();
  }

  unsigned packed() const { return unsigned{family} << kRankBits | rank; }
  static Cohort unpack(unsigned packed) {
    return {static_cast<std::uint8_t>((packed >> kRankBits) % (1U << kFamilyBits)),
            static_cast<std::uint8_t>(packed % (1U << kRankBits))};
  }

  auto operator<=>(const Cohort&) const = default;
};

}  // namespace fabric
