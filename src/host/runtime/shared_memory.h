// POSIX shared memory, known by a path in the plant's folder.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "host/runtime/mapping.h"

namespace fabric::runtime {

// The whole of a file of shared memory, on huge pages if it can be.
std::unique_ptr<Mapping> map_shared(int file, std::size_t size);

// Zeros at first. Keeps memory of the same size, and replaces any other so that its readers never fault.
std::unique_ptr<Mapping> open_shared(const std::filesystem::path& key, std::size_t size);
void remove_shared(const std::filesystem::path& key);

// A node's output ring, which the folder also links to for its readers.
std::unique_ptr<Mapping> open_ring(const std::filesystem::path& dir, const std::string& node,
                                   std::size_t size);
// The same, while another process writes to it. Throws if it has another size.
std::unique_ptr<Mapping> share_ring(const std::filesystem::path& dir, const std::string& node,
                                    std::size_t size);
void remove_ring(const std::filesystem::path& dir, const std::string& node);

}  // namespace fabric::runtime
