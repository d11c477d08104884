// Small wrappers for system calls.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <ctime>
#include <string>
#include <system_error>
#include <utility>

#include "base/time/instant.h"

namespace fabric::runtime {

// Passes on a call's result, or throws with `what` and the system's reason.
template <class Result>
Result checked(Result result, const std::string& what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), what);
  return result;
}

// Owns a file descriptor.
class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (number_ >= 0) close(number_);
  }

  int get() const { return number_; }

 private:
  int number_;
};

inline Nanos to_nanos(const timespec& time) {
  return std::chrono::seconds{time.tv_sec} + Nanos{time.tv_nsec};
}
inline timespec to_timespec(Nanos time) { return {time / 1s, (time % 1s).count()}; }

}  // namespace fabric::runtime
