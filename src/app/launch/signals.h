// The signals that ask a process to stop.
#pragma once

#include <csignal>

namespace fabric::launch {

// Blocks them, here and in threads and children started later, so that they can be waited for.
inline sigset_t block_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  return signals;
}

}  // namespace fabric::launch
