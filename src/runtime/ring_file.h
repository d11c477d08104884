// A node's output ring: POSIX shared memory, which the plant's folder links to.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "runtime/mapping.h"

namespace fabric::runtime {

// Keeps the contents of a ring of the same size. Any other is replaced, so that its readers never fault.
std::unique_ptr<Mapping> open_ring(const std::filesystem::path& dir, const std::string& node,
                                   std::size_t size);

void remove_ring(const std::filesystem::path& dir, const std::string& node);

}  // namespace fabric::runtime
