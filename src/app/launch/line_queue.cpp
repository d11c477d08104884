#include "app/launch/line_queue.h"

#include <poll.h>

#include <algorithm>
#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <climits>
#include <csignal>
#include <thread>

#include "host/runtime/priority.h"
#include "host/runtime/semaphore.h"

namespace fabric::launch {

// There is no lock, for the writer has no priority and could be left holding it.
struct LineQueue::Shared {
  static constexpr std::size_t kBytes = 512 << 10;  // a line for each link of a large plant, all at once

  void run() {
    pthread_setname_np(pthread_self(), "log");
    runtime::run_in_turn();
    std::string text;
    for (wake.acquire(); !ended; wake.acquire()) {
      char block[PIPE_BUF];
      while (const std::size_t size = bytes.pop(block, sizeof block)) {
        text.append(block, size);
        // A line to a write, so that those of processes which share a pipe do not mix.
        while (const std::size_t length = text.find('\n') + 1) {
          if (!write_line(std::string_view(text).substr(0, length))) ++dropped;
          text.erase(0, length);
          unwritten -= length;
        }
      }
      if (const std::uint64_t count = dropped; count > 0 && write_line(notice(count))) dropped -= count;
    }
  }

  bool write_line(std::string_view line) const {
    while (!line.empty()) {
      const ssize_t written = ::write(descriptor, line.data(), line.size());
      if (written >= 0) {
        line.remove_prefix(written);
      } else if (pollfd room{descriptor, POLLOUT}; errno == EAGAIN || errno == EINTR) {
        ::poll(&room, 1, -1);
      } else {
        return false;
      }
    }
    return true;
  }

  const int descriptor;
  const Notice notice;
  boost::lockfree::spsc_queue<char> bytes{kBytes};
  runtime::Semaphore wake;
  std::atomic<std::size_t> unwritten = 0;
  std::atomic<std::uint64_t> dropped = 0;
  std::atomic<bool> ended = false;
};

// The thread is never joined, since it may never return from a write. Signals are left to the others.
LineQueue::LineQueue(int descriptor, Notice notice) : shared_(new Shared{descriptor, std::move(notice)}) {
  sigset_t all;
  sigset_t usual;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &usual);
  std::thread(&Shared::run, shared_).detach();
  pthread_sigmask(SIG_SETMASK, &usual, nullptr);
}

LineQueue::~LineQueue() {
  flush();
  shared_->ended = true;
  shared_->wake.release();
}

void LineQueue::add(std::string_view line) {
  if (shared_->bytes.write_available() < line.size()) {
    ++shared_->dropped;
  } else {
    shared_->unwritten += line.size();
    shared_->bytes.push(line.data(), line.size());
  }
  shared_->wake.release();
}

void LineQueue::flush() const {
  constexpr int kPatienceMs = 1000;
  for (int waited = 0; waited < kPatienceMs && shared_->unwritten > 0; ++waited) ::poll(nullptr, 0, 1);
}

}  // namespace fabric::launch
