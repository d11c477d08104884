// Owns a range of mapped memory.
#pragma once

#include <sys/mman.h>

#include "base/io/bytes.h"
#include "host/runtime/system.h"

namespace fabric::runtime {

inline constexpr std::size_t kHugePage = 2 << 20;

class Mapping {
 public:
  // Readable and writable. Pass -1 as `file` with MAP_ANONYMOUS.
  Mapping(std::size_t size, int flags, int file, void* at = nullptr) {
    void* start = mmap(at, size, PROT_READ | PROT_WRITE, flags, file, 0);
    checked(start == MAP_FAILED ? -1 : 0, "cannot map " + std::to_string(size) + " bytes");
    bytes_ = {static_cast<std::uint8_t*>(start), size};
  }
  ~Mapping() { munmap(bytes_.data(), bytes_.size()); }

  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;

  MutableBytes bytes() const { return bytes_; }

 private:
  MutableBytes bytes_;
};

}  // namespace fabric::runtime
