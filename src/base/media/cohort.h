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

  bool is_out_of_step_with(Cohort other) const {
    return family != 0 && family == other.family && rank != other.rank;
  }

  unsigned packed() const { return unsigned{family} << kRankBits | rank; }
  static Cohort unpack(unsigned packed) {
    return {static_cast<std::uint8_t>((packed >> kRankBits) % (1U << kFamilyBits)),
            static_cast<std::uint8_t>(packed % (1U << kRankBits))};
  }

  auto operator<=>(const Cohort&) const = default;
};

}  // namespace fabric
