#pragma once

#include <stdexcept>
#include <string>

namespace fabric::lab {

// Runs `read`, and puts `where` before any complaint about its input.
template <class Read>
auto placed(const std::string& where, const Read& read) {
  try {
    return read();
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(where + ": " + error.what());
  }
}

}  // namespace fabric::lab
