// Lines on their way to a reader that may stall: a pipe, a terminal or a disk.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

namespace fabric::launch {

// A thread of its own writes them, and is the only one that ever waits for the reader.
class LineQueue {
 public:
  // Gives the line that says how many were dropped. It is called on that thread, once the reader is back.
  using Notice = std::function<std::string(std::uint64_t dropped)>;

  LineQueue(int descriptor, Notice notice);
  LineQueue(const LineQueue&) = delete;
  LineQueue& operator=(const LineQueue&) = delete;
  ~LineQueue();

  // For one thread at a time. The line is dropped if there is no room for it.
  void add(std::string_view line);

  // Waits until all are written, or for a second at most. Safe on any thread, and in a signal's handler.
  void flush() const;

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;
};

}  // namespace fabric::launch
