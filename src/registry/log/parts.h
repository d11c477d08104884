// A proposal that is too large for one entry is stored as several in a row, and applied with the last.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace fabric::log {

// Each is an entry of the log's own.
std::vector<std::string> cut_into_parts(std::string_view data);

class Parts {
 public:
  // Takes the log's entries in order, and gives what is to be applied, which is valid until the next call.
  // Parts that a leader did not get to finish give nothing.
  std::optional<std::string_view> add(std::string_view entry);

  bool is_midway() const { return midway_; }

 private:
  std::string gathered_;
  bool midway_ = false;
};

}  // namespace fabric::log
