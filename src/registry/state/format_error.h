#pragma once

#include <stdexcept>

namespace fabric::registry {

struct FormatError : std::runtime_error {
  FormatError()
      : std::runtime_error("the registry's data is damaged, or was written by a later version of fabric") {}
};

}  // namespace fabric::registry
