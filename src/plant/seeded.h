// Hashes and draws that are the same in every process and with every standard library.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

namespace fabric {

// The SplitMix64 finaliser, over two words.
constexpr std::uint64_t mix(std::uint64_t a, std::uint64_t b) {
  std::uint64_t x = (a + 1) * 0x9E3779B97F4A7C15 + (b + 1) * 0xD1B54A32D192ED03;
  x = (x ^ (x >> 30)) * 0xBF58476D1CE4E5B9;
  x = (x ^ (x >> 27)) * 0x94D049BB133111EB;
  return x ^ (x >> 31);
}

class SeededDraws {
 public:
  explicit SeededDraws(std::uint64_t seed) : seed_(seed) {}

  std::uint64_t next() { return mix(seed_, count_++); }

  // Uniform from -limit to limit.
  double within(double limit) { return (static_cast<double>(next() >> 11) * 0x1p-52 - 1) * limit; }

  template <class T>
  void shuffle(std::vector<T>& items) {
    for (std::size_t left = items.size(); left > 1; --left) std::swap(items[left - 1], items[next() % left]);
  }

 private:
  std::uint64_t seed_;
  std::uint64_t count_ = 0;
};

}  // namespace fabric
