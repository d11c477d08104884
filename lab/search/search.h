// Runs many seeds' scenarios, each in a process of its own so that a crash is one more finding.
#pragma once

#include <cstdint>
#include <filesystem>
#include <thread>
#include <vector>

namespace fabric::lab {

struct SearchOptions {
  std::uint64_t first = 1;
  std::uint64_t seeds = 1'000;
  unsigned jobs = std::max(std::thread::hardware_concurrency(), 1U);
  std::uint64_t stop_after = 20;
  std::filesystem::path keep;
  std::vector<std::string> themes;  // if any, seeds with another are passed over
};

// Prints each failure, and returns how many seeds failed.
std::uint64_t search(const SearchOptions& options);

}  // namespace fabric::lab
