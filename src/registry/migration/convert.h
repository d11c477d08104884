// The one step from the state that earlier releases kept to today's.
#pragma once

#include <span>
#include <string>
#include <vector>

namespace fabric::registry {

// From the pieces of a snapshot in format 2 to those of one in today's format.
std::vector<std::string> convert(std::span<const std::string> old_pieces);

}  // namespace fabric::registry
