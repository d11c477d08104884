// A mutex for threads of unlike priority.
#pragma once

#include <pthread.h>

namespace fabric {

// Its holder runs at the priority of the most urgent waiter. On a full host, an ordinary thread that is
// interrupted while it holds a plain mutex can wait seconds for a CPU, and media or takes then wait with it.
class LendingMutex {
 public:
  LendingMutex() {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
    // Some sandboxes cannot lend a priority.
    if (pthread_mutex_init(&mutex_, &attributes) != 0) pthread_mutex_init(&mutex_, nullptr);
    pthread_mutexattr_destroy(&attributes);
  }
  LendingMutex(const LendingMutex&) = delete;
  LendingMutex& operator=(const LendingMutex&) = delete;
  ~LendingMutex() { pthread_mutex_destroy(&mutex_); }

  void lock() { pthread_mutex_lock(&mutex_); }
  bool try_lock() { return pthread_mutex_trylock(&mutex_) == 0; }
  void unlock() { pthread_mutex_unlock(&mutex_); }

 private:
  pthread_mutex_t mutex_{};
};

}  // namespace fabric
