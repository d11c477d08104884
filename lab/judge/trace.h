// The evidence of a run, written out so that a person can trace a charge. docs/drills.md lists the files.
#pragma once

#include <filesystem>
#include <fstream>

#include "lab/judge/hearing.h"

namespace fabric::lab {

class Trace {
 public:
  // Throws if the folder cannot be written.
  Trace(const Plant& plant, const std::filesystem::path& folder);

  // Written as they come, since a long run's replies would not fit in memory.
  void add(const Exchange& exchange);

  // Once every check has been made.
  void close(const Hearing& hearing);

 private:
  const Plant& plant_;
  std::ofstream requests_;
  std::ofstream outputs_;
  std::ofstream host_;
};

}  // namespace fabric::lab
