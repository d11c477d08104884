// Where a node keeps the IS-05 values that are only staged.
#pragma once

#include <functional>
#include <string>

namespace fabric::nmos_node {

// Both are unset if the node has no disk, and either may throw.
struct StagedFile {
  std::function<std::string()> read;
  std::function<void(const std::string&)> write;  // durably
};

}  // namespace fabric::nmos_node
