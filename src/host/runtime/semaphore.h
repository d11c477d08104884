// The C library's semaphore. That of libstdc++ 12 wakes every waiter at each release, and spins.
#pragma once

#include <semaphore.h>

namespace fabric::runtime {

class Semaphore {
 public:
  Semaphore() { sem_init(&count_, 0, 0); }
  ~Semaphore() { sem_destroy(&count_); }
  Semaphore(const Semaphore&) = delete;
  Semaphore& operator=(const Semaphore&) = delete;

  void release() { sem_post(&count_); }
  void acquire() {
    while (sem_wait(&count_) != 0) {  // a signal
    }
  }

 private:
  sem_t count_{};
};

}  // namespace fabric::runtime
